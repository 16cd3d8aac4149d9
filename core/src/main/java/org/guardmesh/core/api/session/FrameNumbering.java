package org.guardmesh.core.api.session;

import org.guardmesh.core.service.video.VideoFrame;

/** Keeps the frame numbers of one watch increasing when a restarted camera reuses them. */
final class FrameNumbering {
  private long offset;
  private long lastNumber = -1;

  VideoFrame mapFrame(VideoFrame frame) {
    if (frame.isKeyframe() && frame.number() + offset <= lastNumber) {
      offset = lastNumber + 1 - frame.number();
    }
    lastNumber = frame.number() + offset;
    long reference = frame.isKeyframe() ? frame.reference() : frame.reference() + offset;
    return offset == 0
        ? frame
        : new VideoFrame(
            lastNumber, frame.layer(), reference, frame.captureTimeUs(), frame.payload());
  }
}
