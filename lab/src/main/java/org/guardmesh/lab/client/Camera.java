package org.guardmesh.lab.client;

import java.util.ArrayDeque;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.history.HistoryEvent;
import org.jspecify.annotations.Nullable;

/**
 * Publishes 30 frames a second, with a keyframe first and after each request for one. A requested
 * preview is captured with the next frame.
 */
final class Camera {
  private static final double FRAME_PERIOD_US = 1e6 / 30;

  private final ClientContext context;

  /** For each pending keyframe request, the time from which the encoder serves it. */
  private final ArrayDeque<Long> keyframeDueTimesUs = new ArrayDeque<>();

  private ClientContext.@Nullable Ticker ticker;
  private double keyframeScale;
  private long nextNumber;
  private boolean isKeyframeDue;
  private long nextPreviewNumber;
  private boolean isPreviewDue;

  Camera(ClientContext context) {
    this.context = context;
  }

  void start(double keyframeScale) {
    this.keyframeScale = keyframeScale;
    context.history.accept(new HistoryEvent.Publish(context.clock.getTimeMs(), context.deviceId));
    if (ticker == null) {
      ScriptedMedia.Encoder encoder = context.media.openEncoder(context.deviceId, nextNumber);
      isKeyframeDue = true;
      isPreviewDue = false;
      context.getSession().startPublishing(context.media.getCodec());
      ticker = context.startTicker(FRAME_PERIOD_US, () -> captureFrame(encoder));
    }
  }

  void stop() {
    reset();
    context.history.accept(new HistoryEvent.Unpublish(context.clock.getTimeMs(), context.deviceId));
    context.getSession().stopPublishing();
  }

  /** Stops without a request to the node, as a crash does. */
  void reset() {
    if (ticker != null) {
      ticker.cancel();
      ticker = null;
    }
  }

  void requestKeyframe() {
    keyframeDueTimesUs.add(context.clock.getTimeUs() + context.keyframeDelayUs);
  }

  void requestPreview() {
    isPreviewDue = true;
  }

  private void captureFrame(ScriptedMedia.Encoder encoder) {
    while (!keyframeDueTimesUs.isEmpty()
        && keyframeDueTimesUs.element() <= context.clock.getTimeUs()) {
      keyframeDueTimesUs.remove();
      isKeyframeDue = true;
    }
    long number = nextNumber++;
    ScriptedMedia.Picture picture = encoder.encodePicture(number, isKeyframeDue, keyframeScale);
    isKeyframeDue = false;
    // The device's timestamp precedes the history's, so that it never understates a frame's age.
    long captureTimeUs = context.getSession().getTimeUs();
    VideoFrame frame =
        new VideoFrame(
            number, picture.layer(), picture.reference(), captureTimeUs, picture.payload());
    context.history.accept(
        new HistoryEvent.VideoCapture(
            context.clock.getTimeMs(),
            context.deviceId,
            number,
            frame.layer(),
            frame.isKeyframe() ? null : frame.reference(),
            frame.payload().length));
    context.getSession().publishFrame(frame);
    if (isPreviewDue) {
      isPreviewDue = false;
      publishPreview(context.media.createPreview(context.deviceId, nextPreviewNumber));
    }
  }

  private void publishPreview(byte[] payload) {
    Preview preview = new Preview(nextPreviewNumber++, context.getSession().getTimeUs(), payload);
    context.history.accept(
        new HistoryEvent.PreviewCapture(
            context.clock.getTimeMs(), context.deviceId, preview.number(), payload.length));
    context.getSession().publishPreview(preview);
  }
}
