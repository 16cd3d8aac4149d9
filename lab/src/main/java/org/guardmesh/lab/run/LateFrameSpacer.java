package org.guardmesh.lab.run;

import java.util.SplittableRandom;

/**
 * Chooses when one ordered stream's datagrams enter the model: when they are due, or soon after if
 * the model is already past that time.
 *
 * <p>Frames that are queued at one instant collide. A late datagram is therefore delayed by a
 * random part of a tick, and those behind it keep three quarters of their spacing, which catches
 * up; otherwise batching would cause collisions that the nodes did not.
 */
final class LateFrameSpacer {
  private final SplittableRandom random;
  private long lastDueUs = Long.MIN_VALUE / 2;
  private long lastEntryUs = Long.MIN_VALUE / 2;

  LateFrameSpacer(SplittableRandom random) {
    this.random = random;
  }

  long chooseEntryUs(long dueUs, long modelTimeUs) {
    if (dueUs >= Math.max(modelTimeUs, lastEntryUs)) {
      lastEntryUs = dueUs;
    } else if (lastEntryUs >= modelTimeUs) {
      lastEntryUs += Math.max(dueUs - lastDueUs, 0) * 3 / 4;
    } else {
      lastEntryUs = modelTimeUs + random.nextLong(Arbiter.TICK_US);
    }
    lastDueUs = dueUs;
    return lastEntryUs;
  }
}
