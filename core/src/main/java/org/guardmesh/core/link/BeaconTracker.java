package org.guardmesh.core.link;

/** Counts one neighbor's lost beacons, and judges its silence in units of its beacon interval. */
final class BeaconTracker {
  static final int MIN_INTERVAL_US = 250_000;

  /** After this many intervals without a datagram, the link is unusable. */
  private static final int SILENT_INTERVALS = 6;

  /** A clean link's long-term cost holds through this many. */
  private static final float STABLE_INTERVALS = 3.6f;

  /** Collisions on a full channel add this many. */
  private static final float LOADED_STABLE_INTERVALS = 6;

  /**
   * The neighbor leaves the table when this many of its beacons should have arrived and none has.
   * That time exceeds the age limit, against replays.
   */
  private static final int EXPIRED_INTERVALS = 16;

  /** A rarely heard device keeps its entry, and so its handshake, up to 1 / this times as long. */
  private static final float MIN_EXPIRY_DELIVERY = 0.2f;

  /** A datagram that ends a silence of more intervals reveals lost beacons. */
  private static final int LOSS_REVEALING_INTERVALS = 3;

  private long lastHeardUs;
  private int intervalUs;
  private int sequence = -1;

  /** The beacons since the last one received that are already counted as lost. */
  private int countedLostCount;

  BeaconTracker(int intervalUs, long nowUs) {
    this.intervalUs = intervalUs;
    this.lastHeardUs = nowUs;
  }

  long getLastHeardUs() {
    return lastHeardUs;
  }

  int getIntervalUs() {
    return intervalUs;
  }

  void onHeard(long nowUs) {
    lastHeardUs = nowUs;
  }

  void onBeacon(Beacon beacon) {
    sequence = beacon.sequence();
    intervalUs = Math.max(MIN_INTERVAL_US, beacon.intervalUs());
  }

  boolean hasBeacon() {
    return sequence >= 0;
  }

  /** Returns whether {@code beacon} is neither the first nor an overtaken one. */
  boolean isSuccessor(Beacon beacon) {
    return countMissingBefore(beacon) >= 0;
  }

  /** Returns the beacons lost before {@code beacon} that no earlier call has returned. */
  int takeLostCount(Beacon beacon) {
    int lostCount = Math.max(0, countMissingBefore(beacon) - countedLostCount);
    countedLostCount = 0;
    return lostCount;
  }

  /**
   * Returns the beacons lost in a long silence that another datagram ends. Without this, one stray
   * frame would restore the cost of a device that has moved away.
   */
  int takeLostCountInSilence(long nowUs) {
    int lostCount =
        sequence >= 0 && isSilentFor(LOSS_REVEALING_INTERVALS, nowUs) ? countOverdue(nowUs) : 0;
    countedLostCount += lostCount;
    return lostCount;
  }

  /** Returns how many beacons were certainly due in the present silence, despite their jitter. */
  int countOverdue(long nowUs) {
    return (int) Math.min(Byte.MAX_VALUE, (nowUs - lastHeardUs) * 5 / (intervalUs * 6L));
  }

  /** Returns {@code cost} raised for the present silence, up to {@link Neighbor#UNUSABLE_COST}. */
  int toCurrentCost(int cost, long nowUs) {
    if (isSilent(nowUs)) {
      return Neighbor.UNUSABLE_COST;
    }
    if (nowUs - lastHeardUs < intervalUs * 5L / 4) {
      return cost;
    }
    // One lost beacon is common on a clean link, and each further one is about ten times rarer.
    int lostCount = countOverdue(nowUs);
    return Math.min(
        Neighbor.UNUSABLE_COST - 1, lostCount <= 1 ? cost * 3 / 2 : cost << (2 * (lostCount - 1)));
  }

  /**
   * Returns whether the silence is longer than {@code utilization} explains, with {@code
   * lossIntervalCount} more intervals for the link's own loss.
   */
  boolean isLost(float lossIntervalCount, float utilization, long nowUs) {
    float intervalCount =
        STABLE_INTERVALS + LOADED_STABLE_INTERVALS * utilization + lossIntervalCount;
    return (float) (nowUs - lastHeardUs) > intervalCount * intervalUs;
  }

  boolean isSilent(long nowUs) {
    return isSilentFor(SILENT_INTERVALS, nowUs);
  }

  /** Returns whether the silence is long enough to remove a neighbor with this delivery ratio. */
  boolean isExpired(float delivery, long nowUs) {
    return (float) (nowUs - lastHeardUs) * Math.max(MIN_EXPIRY_DELIVERY, delivery * delivery)
        > (float) EXPIRED_INTERVALS * intervalUs;
  }

  private boolean isSilentFor(int intervalCount, long nowUs) {
    return nowUs - lastHeardUs > (long) intervalCount * intervalUs;
  }

  private int countMissingBefore(Beacon beacon) {
    return sequence < 0 ? -1 : (byte) (beacon.sequence() - sequence - 1);
  }
}
