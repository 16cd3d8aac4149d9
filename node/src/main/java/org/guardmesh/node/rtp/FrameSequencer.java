package org.guardmesh.node.rtp;

import java.util.Arrays;
import org.guardmesh.core.service.video.VideoFrame;

/**
 * Turns pictures into mesh frames. A frame references the latest one in its own or a lower layer.
 * After a lost picture, none is passed on until a keyframe. After a late one, they are only stored.
 */
final class FrameSequencer {
  /** Takes the frames that a decoder can use. */
  interface Output {
    void publishFrame(VideoFrame frame);

    /** Takes a frame that is too late for viewers, or that references one that they lack. */
    void storeFrame(VideoFrame frame);

    void onOversizedFrame();
  }

  private final InputMonitor monitor;
  private final Output output;
  private final long[] referenceByLayer = new long[VideoFrame.MAX_LAYER + 1];
  private boolean isDecodable;
  private boolean isLive;
  private boolean hasDroppedFrame;
  private long nextNumber;

  FrameSequencer(InputMonitor monitor, Output output) {
    this.monitor = monitor;
    this.output = output;
  }

  /** Returns whether every picture since the latest keyframe has been passed on. */
  boolean isDecodable() {
    return isDecodable;
  }

  /** Returns whether viewers are missing frames for lack of a keyframe. */
  boolean isWaitingForKeyframe() {
    return hasDroppedFrame;
  }

  /** Discards the pictures before the next keyframe. */
  void restartAtKeyframe() {
    isDecodable = false;
  }

  /** Only stores the pictures before the next keyframe. */
  void restartViewersAtKeyframe() {
    isLive = false;
  }

  void onPictureLost() {
    isDecodable = false;
    hasDroppedFrame = true;
  }

  void onOversizedPicture() {
    output.onOversizedFrame();
  }

  void addPicture(Depacketizer.Picture picture, long captureTimeUs, long nowUs) {
    if (!isDecodable && !picture.isKeyframe()) {
      monitor.reportGap(
          RtpCounter.RTP_DROPPED_UNDECODABLE, "discarded pictures while waiting for a keyframe");
      onPictureLost();
      return;
    }
    if (picture.warning() != null) {
      monitor.reportDiscard(RtpCounter.RTP_FRAME_WARNINGS, picture.warning());
    }
    long number = nextNumber++;
    long reference =
        picture.isKeyframe() ? VideoFrame.NO_REFERENCE : referenceByLayer[picture.layer()];
    Arrays.fill(referenceByLayer, picture.layer(), referenceByLayer.length, number);
    long ageUs = nowUs - captureTimeUs;
    boolean isLate = ageUs > VideoFrame.MAX_AGE_US;
    isDecodable = true;
    isLive = !isLate && (isLive || picture.isKeyframe());
    hasDroppedFrame = !isLive;
    VideoFrame frame =
        new VideoFrame(
            number,
            picture.layer(),
            reference,
            RtpGateway.limitStoredAge(captureTimeUs, nowUs),
            picture.payload());
    if (isLive) {
      output.publishFrame(frame);
      return;
    }
    if (isLate) {
      monitor.reportDiscard(RtpCounter.RTP_DROPPED_LATE, RtpGateway.describeLateMedia(ageUs));
    } else {
      monitor.reportDiscard(
          RtpCounter.RTP_DROPPED_UNDECODABLE, "only stored pictures while viewers need a keyframe");
    }
    output.storeFrame(frame);
  }
}
