package org.guardmesh.node.evidence.export;

import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/**
 * A video or voice frame of an export, without its payload.
 *
 * @param timeUs the capture time; see {@link RecordingClock}
 * @param label the codec of a keyframe, or the talkgroup of voice
 * @param address of the record that holds the payload
 * @param runId equal for the frames of consecutive uploaded clips, between which nothing is
 *     missing; {@link #LIVE} or {@link #LIVE_FINAL} for a frame that no clip lists
 * @param isFirst whether the source says that its camera started with this frame
 * @param bootId that of its clip, or 0 for a frame that no clip lists
 */
record Frame(
    long timeUs,
    long number,
    long reference,
    String label,
    long hash,
    long address,
    @Nullable Identity holder,
    int runId,
    boolean isFirst,
    long bootId) {
  /** The source is expected to upload the frame's clip. */
  static final int LIVE = 0;

  /** The frame is private speech or older than uploads, so no clip will list it. */
  static final int LIVE_FINAL = -1;

  boolean isKeyframe() {
    return reference == VideoFrame.NO_REFERENCE;
  }

  /** Returns whether this is speech that overlaps another client's on the same talkgroup. */
  boolean isConcurrentSpeech() {
    return number >= VoiceFrame.CONCURRENT_NUMBER_OFFSET;
  }

  /** Returns whether one person captured both frames. A move to another zone is no handover. */
  boolean hasSameHolder(Frame other) {
    if (holder == null || other.holder == null) {
      return holder == null && other.holder == null;
    }
    return holder.staffId().equals(other.holder.staffId());
  }

  boolean isUploaded() {
    return runId > 0;
  }

  /**
   * Returns whether the export has all that the source stored between this frame and {@code next}.
   */
  boolean isCompleteUntil(Frame next) {
    return isUploaded() && runId == next.runId;
  }
}
