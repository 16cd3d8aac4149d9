package org.guardmesh.core.service.video;

/**
 * One encoded picture. The mesh never looks inside {@code payload}.
 *
 * @param number non-negative, and increasing while a camera publishes
 * @param layer the temporal layer: 0 is the base, 1 and 2 are enhancements
 * @param reference the number of the frame that must be decoded first, or {@link #NO_REFERENCE} for
 *     a keyframe; a layer-0 frame references the previous layer-0 frame
 * @param captureTimeUs on this device's monotonic clock; for a received frame, a lower bound
 */
public record VideoFrame(
    long number, int layer, long reference, long captureTimeUs, byte[] payload) {
  public static final long NO_REFERENCE = -1;
  public static final int MAX_LAYER = 2;
  public static final int MAX_PAYLOAD_BYTES = 256 * 1024;
  public static final long MAX_AGE_US = 1_500_000;

  public boolean isKeyframe() {
    return reference == NO_REFERENCE;
  }

  /** Returns the time on this device's clock after which the frame must not be shown. */
  public long getDeadlineUs() {
    return captureTimeUs + MAX_AGE_US;
  }
}
