package org.guardmesh.node.rtp;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an RTP input has passed on and discarded since the node started.
 *
 * @param setting the input's configuration key
 * @param frameAgeMs the time since the mesh last took a frame, or null if it has taken none
 * @param receiveBufferBytes the kernel's buffer for the input's packets, or 0 while it is not bound
 */
public record InputStatus(
    String setting,
    long frameCount,
    @Nullable Long frameAgeMs,
    int receiveBufferBytes,
    List<Discard> discards) {
  /** A smaller buffer overflows when the largest video frame arrives as one burst. */
  public static final int MIN_VIDEO_BUFFER_BYTES = 1 << 20;

  /** The discards of one cause. {@code ageMs} and {@code detail} are those of the latest. */
  public record Discard(Enum<?> counter, long count, long ageMs, String detail) {}
}
