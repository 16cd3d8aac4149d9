package org.guardmesh.core.link;

/** What the estimates of all of a node's radio links have in common. */
final class RadioEnvironment {
  /** 802.11 requires reception at -82 dBm, and a driver's reading can be 3 dB high. */
  private static final float MAX_SENSITIVITY_DBM = -79;

  /** A slow broadcast can arrive with less, but a unicast at 24 Mbps cannot. */
  private static final float MIN_SENSITIVITY_DBM = -86;

  /** With fewer fair links than this, every link matters. */
  private static final int MIN_FAIR_LINKS = 6;

  /** With fading, over half of the devices heard are weak; with a sharp range, hardly any. */
  private static final double RARE_SENDER_SHARE = 0.3;

  private float sensitivityDbm = MAX_SENSITIVITY_DBM;
  private float utilization;

  private boolean isUnsettled = true;
  private boolean hasRareSenders;
  private boolean isSparse = true;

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

  /** Records a survey of the links. */
  void update(double newUtilization, int fairCount, double weakShare, boolean isNowUnsettled) {
    hasRareSenders = weakShare > RARE_SENDER_SHARE;
    utilization = (float) newUtilization;
    isSparse = fairCount < MIN_FAIR_LINKS;
    isUnsettled = isNowUnsettled;
  }
}
