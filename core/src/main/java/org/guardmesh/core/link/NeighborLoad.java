package org.guardmesh.core.link;

/** The load that one neighbor reports, and the part of its airtime that this node did not hear. */
final class NeighborLoad {
  /** The sender's airtime counter cannot wrap within this time. */
  private static final long MAX_PERIOD_US = 4_000_000;

  /** Keeps an early beacon from turning one frame into a large share. */
  private static final long MIN_PERIOD_US = 125_000;

  private int sentAirtimeUnits;
  private int heardAirtimeUs;
  private long beaconUs;
  private float utilization;
  private float unheardShare;

  void onFrame(int airtimeUs) {
    heardAirtimeUs += airtimeUs;
  }

  /** Records {@code beacon}; {@code isSuccessor} if it is newer than a previous radio beacon. */
  void onBeacon(Beacon beacon, boolean isSuccessor, long nowUs) {
    long periodUs = nowUs - beaconUs;
    if (isSuccessor && periodUs < MAX_PERIOD_US) {
      int sentUs =
          ((beacon.sentAirtimeUnits() - sentAirtimeUnits) & 0xffff) * Beacon.AIRTIME_UNIT_US;
      unheardShare = (float) (sentUs - heardAirtimeUs) / (float) Math.max(periodUs, MIN_PERIOD_US);
    }
    sentAirtimeUnits = beacon.sentAirtimeUnits();
    heardAirtimeUs = 0;
    beaconUs = nowUs;
    utilization = (float) beacon.utilization();
  }

  float getUtilization() {
    return utilization;
  }

  /** Returns the airtime share that the neighbor reports beyond the frames that arrived here. */
  float getUnheardShare() {
    return unheardShare;
  }

  void clearUnheardShare() {
    unheardShare = 0;
  }
}
