package org.guardmesh.node.wifi;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * Converts the kernel's receive timestamps, which are on the wall clock, to the device clock. A
 * result is never earlier than the true arrival, because that would make media look younger than it
 * is.
 */
final class KernelTimestamps {
  /** A datagram that waited longer, as in a paused process, must not count as recent. */
  static final long MAX_WAIT_US = 250_000;

  private final LongSupplier deviceClockUs;
  private final LongSupplier wallClockUs;

  /** The least lead of the wall clock over the device clock since the socket was last empty. */
  private long minOffsetUs;

  KernelTimestamps(LongSupplier deviceClockUs) {
    this(deviceClockUs, () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  KernelTimestamps(LongSupplier deviceClockUs, LongSupplier wallClockUs) {
    this.deviceClockUs = deviceClockUs;
    this.wallClockUs = wallClockUs;
    onSocketEmpty();
  }

  void onSocketEmpty() {
    minOffsetUs = wallClockUs.getAsLong() - deviceClockUs.getAsLong();
  }

  long toDeviceTimeUs(long timestampUs) {
    long wallTimeUs = wallClockUs.getAsLong();
    long nowUs = deviceClockUs.getAsLong();
    // If the wall clock has stepped, the timestamp can be from before or after the step.
    minOffsetUs = Math.min(minOffsetUs, wallTimeUs - nowUs);
    return Math.max(nowUs - MAX_WAIT_US, Math.min(nowUs, timestampUs - minOffsetUs));
  }
}
