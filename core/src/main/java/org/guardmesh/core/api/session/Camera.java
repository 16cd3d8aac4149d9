package org.guardmesh.core.api.session;

import java.util.function.BooleanSupplier;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** The device's one outgoing feed, which one client at a time publishes. */
final class Camera {
  private final VideoApi video;
  private final BooleanSupplier isSuspended;
  private @Nullable SessionListener publisher;
  private @Nullable SessionListener lastPublisher;
  private long lastPreviewNumber;

  Camera(VideoApi video, BooleanSupplier isSuspended) {
    this.isSuspended = isSuspended;
    this.video = video;
  }

  boolean isInUse() {
    return publisher != null;
  }

  void start(SessionListener client, String codec) throws RefusedException {
    if (publisher != null && !publisher.equals(client) && !publisher.isCameraIdle()) {
      throw new RefusedException("camera_in_use", "another client of this device is publishing");
    }
    video.startPublishing(codec);
    if (lastPublisher != null && !lastPublisher.equals(client)) {
      lastPublisher.onCameraTaken();
    }
    publisher = client;
    lastPublisher = client;
    lastPreviewNumber = -1;
  }

  void publishFrame(SessionListener client, VideoFrame frame) throws RefusedException {
    checkPublisher(client, "a video frame");
    video.publishFrame(frame);
  }

  void checkStoredFrame(SessionListener client, VideoFrame frame) throws RefusedException {
    checkPublisher(client, "a video frame");
    if (frame.payload().length > VideoFrame.MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          "too_large",
          "frame has "
              + frame.payload().length
              + " bytes; the limit is "
              + VideoFrame.MAX_PAYLOAD_BYTES);
    }
  }

  void publishPreview(SessionListener client, Preview preview) throws RefusedException {
    checkPublisher(client, "a preview");
    if (preview.number() <= lastPreviewNumber) {
      throw new RefusedException(
          "invalid",
          "preview number is " + preview.number() + "; it must exceed " + lastPreviewNumber);
    }
    if (preview.payload().length == 0) {
      throw new RefusedException("invalid", "preview " + preview.number() + " has no payload");
    }
    video.publishPreview(preview);
    lastPreviewNumber = preview.number();
  }

  private void checkPublisher(SessionListener client, String subject) throws RefusedException {
    if (isSuspended.getAsBoolean()) {
      throw new RefusedException("suspended", "a suspended device cannot publish " + subject);
    }
    if (!client.equals(publisher)) {
      throw new RefusedException("not_publishing", subject + " needs a preceding publish request");
    }
  }

  void stop(SessionListener client) {
    if (client.equals(publisher)) {
      publisher = null;
      video.stopPublishing();
    }
  }

  /** Ends the feed of a suspended device. After a reinstatement, a client must publish again. */
  void stopIfSuspended() {
    if (publisher != null && isSuspended.getAsBoolean()) {
      stop(publisher);
    }
  }

  void onKeyframeRequest() {
    if (publisher != null) {
      publisher.onKeyframeRequest();
    }
  }

  void onPreviewRequest() {
    if (publisher != null) {
      publisher.onPreviewRequest();
    }
  }
}
