package org.guardmesh.core.api.session;

import java.util.Arrays;
import org.guardmesh.core.service.video.VideoFrame;

/** The frames that one viewer was given, which decide whether it can decode the next one. */
final class ReferenceTracker {
  /** Enhancement frames reference a frame at most a few frames back. */
  private static final int RECENT_FRAME_COUNT = 16;

  private final long[] recentNumbers = new long[RECENT_FRAME_COUNT];
  private int nextIndex;
  private long lastBaseNumber = VideoFrame.NO_REFERENCE;

  boolean canDecode(VideoFrame frame) {
    if (frame.isKeyframe() || frame.reference() == lastBaseNumber) {
      return true;
    }
    if (lastBaseNumber != VideoFrame.NO_REFERENCE) {
      for (long number : recentNumbers) {
        if (number == frame.reference()) {
          return true;
        }
      }
    }
    return false;
  }

  void addFrame(VideoFrame frame) {
    if (frame.isKeyframe()) {
      Arrays.fill(recentNumbers, VideoFrame.NO_REFERENCE);
    }
    if (frame.isKeyframe() || frame.layer() == 0) {
      lastBaseNumber = frame.number();
    }
    recentNumbers[nextIndex] = frame.number();
    nextIndex = (nextIndex + 1) % RECENT_FRAME_COUNT;
  }

  /** Forgets every frame, so that only a keyframe is decodable. */
  void reset() {
    lastBaseNumber = VideoFrame.NO_REFERENCE;
  }
}
