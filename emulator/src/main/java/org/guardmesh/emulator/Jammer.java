package org.guardmesh.emulator;

import java.util.SplittableRandom;

/**
 * Foreign traffic in a disc. Bursts fall due on a schedule that has the given share, and each waits
 * until no station in the disc transmits, so later gaps shrink by the time that it waited.
 */
final class Jammer {
  private static final long BURST_US = 1000;

  private final Scheduler scheduler;
  private final Mobility mobility;
  private final RadioModel<?> radio;
  private final SplittableRandom random;
  private final Point center;
  private final double radiusM;
  private final int[] members;
  private int memberCount;
  private long membersExpiryUs = Long.MIN_VALUE;
  private double meanGapUs;
  private long dueUs;
  private long endUs;

  Jammer(
      Scheduler scheduler,
      Mobility mobility,
      RadioModel<?> radio,
      SplittableRandom random,
      Point center,
      double radiusM) {
    this.scheduler = scheduler;
    this.mobility = mobility;
    this.radio = radio;
    this.random = random;
    this.center = center;
    this.radiusM = radiusM;
    members = new int[mobility.xM.length];
  }

  void start(double share, long durationUs) {
    meanGapUs = BURST_US * (1 - share) / share;
    dueUs = scheduler.getTimeUs();
    endUs = dueUs + durationUs;
    scheduleBurst(dueUs);
  }

  private void scheduleBurst(long earliestUs) {
    double gapUs = Distributions.toExponential(random.nextDouble(), meanGapUs);
    dueUs += Math.round(Math.min(gapUs, (double) (endUs - dueUs)));
    scheduler.schedule(Math.max(dueUs, earliestUs), this::tryBurst);
  }

  private void tryBurst() {
    long timeUs = scheduler.getTimeUs();
    if (timeUs >= endUs) {
      return;
    }
    updateMembers(timeUs);
    long clearUs = timeUs;
    for (int i = 0; i < memberCount; i++) {
      clearUs = Math.max(clearUs, radio.getExchangeEndUs(members[i]));
    }
    if (clearUs > timeUs) {
      scheduler.schedule(clearUs, this::tryBurst);
      return;
    }
    for (int i = 0; i < memberCount; i++) {
      radio.addForeignBurst(members[i], timeUs + BURST_US);
    }
    dueUs += BURST_US;
    scheduleBurst(timeUs + BURST_US);
  }

  private void updateMembers(long timeUs) {
    if (timeUs >= membersExpiryUs) {
      membersExpiryUs = mobility.advanceTo(timeUs);
      memberCount = 0;
      for (int station = 0; station < members.length; station++) {
        if (center.getDistanceM(mobility.xM[station], mobility.yM[station]) <= radiusM) {
          members[memberCount++] = station;
        }
      }
    }
  }
}
