package org.guardmesh.core.service.video;

/**
 * A small still picture that decodes by itself, for viewers whose video is refused. The mesh never
 * looks inside {@code payload}.
 *
 * @param number non-negative, and increasing while a camera publishes; independent of frame numbers
 * @param captureTimeUs on this device's monotonic clock; for a received preview, a lower bound
 */
public record Preview(long number, long captureTimeUs, byte[] payload) {
  /** The size that a camera aims for. */
  public static final int TARGET_PAYLOAD_BYTES = 2400;

  /** The limit for a client. Encryption adds a header and a tag to it. */
  public static final int MAX_PAYLOAD_BYTES = 3600;

  /** Returns the time on this device's clock after which the preview must not be shown. */
  public long getDeadlineUs() {
    return captureTimeUs + VideoFrame.MAX_AGE_US;
  }
}
