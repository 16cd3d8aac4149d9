package org.guardmesh.core.link;

/** What the estimates of all of a node's radio links have in common. */
final class RadioEnvironment {
  /** 802.11 requires reception at -82 dBm, and a driver's reading can be 3 dB high. */
  private static final float MAX_SENSITIVITY_DBM = -79;

  /** A slow broadcast can arrive with less, but a unicast at 24 Mbps cannot. */
  private static final float MIN_SENSITIVITY_DBM = -86;

  /** How long the links count as unsettled after a boot or the last sign of movement. */
  private static final long SETTLING_US = 3_000_000;

  /** Shadowing changes links one at a time, and movement this share of them at once. */
  private static final double MOVEMENT_SHARE = 0.3;

  private static final int MIN_MOVED_LINKS = 4;

  /** With fewer fair links than this, every link matters. */
  private static final int MIN_FAIR_LINKS = 6;

  /** With fading, over half of the devices heard are weak; with a sharp range, hardly any. */
  private static final double RARE_SENDER_SHARE = 0.3;

  private float sensitivityDbm = MAX_SENSITIVITY_DBM;
  private float utilization;
  private long settledUs;
  private boolean isUnsettled = true;
  private boolean hasRareSenders;
  private boolean isSparse = true;

  RadioEnvironment(long bootUs) {
    settledUs = bootUs + SETTLING_US;
  }

  /**
   * Returns by how much {@code signalDbm} exceeds the weakest frame received so far. The difference
   * cancels the driver's calibration error.
   */
  float toMarginDb(float signalDbm) {
    sensitivityDbm = Math.max(MIN_SENSITIVITY_DBM, Math.min(sensitivityDbm, signalDbm));
    return signalDbm - sensitivityDbm;
  }

  float getUtilization() {
    return utilization;
  }

  /** Returns whether this node has just booted, or it or many of its neighbors are moving. */
  boolean isUnsettled() {
    return isUnsettled;
  }

  /** Returns whether this node has so few fair links that it needs the weak ones too. */
  boolean isSparse() {
    return isSparse;
  }

  /** Returns whether a device that is heard for the first time is probably a distant one. */
  boolean hasRareSenders() {
    return hasRareSenders;
  }

  void setWeakShare(double share) {
    hasRareSenders = share > RARE_SENDER_SHARE;
  }

  /** Records a survey of the links; {@code movedCount} of them contradict their long-term mean. */
  void update(double newUtilization, int goodCount, int fairCount, int movedCount, long nowUs) {
    utilization = (float) newUtilization;
    isSparse = fairCount < MIN_FAIR_LINKS;
    if (movedCount >= Math.max(MIN_MOVED_LINKS, MOVEMENT_SHARE * goodCount)) {
      settledUs = nowUs + SETTLING_US;
    }
    isUnsettled = nowUs < settledUs;
  }
}
