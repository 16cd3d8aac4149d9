package org.guardmesh.core.service.voice;

/**
 * One encoded frame of speech. The mesh never looks inside {@code payload}.
 *
 * @param number non-negative, and increasing while a talker speaks
 * @param captureTimeUs on this device's monotonic clock; for a received frame, a lower bound
 */
public record VoiceFrame(long number, long captureTimeUs, byte[] payload) {
  public static final int MAX_PAYLOAD_BYTES = 400;
  public static final long MAX_AGE_US = 400_000;

  /**
   * Added to the number of a stored frame that was spoken while another client of its device held
   * the talk button, so that an export can separate the two talkers.
   */
  public static final long CONCURRENT_NUMBER_OFFSET = 1L << 62;

  /** Returns the time on this device's clock after which the frame must not be played. */
  public long getDeadlineUs() {
    return captureTimeUs + MAX_AGE_US;
  }
}
