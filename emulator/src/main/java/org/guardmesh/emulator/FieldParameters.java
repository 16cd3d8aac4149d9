package org.guardmesh.emulator;

/**
 * The field profile: path loss, shadowing, fading and interference, with Linux's IBSS queues.
 *
 * @param exponent the exponent of the log-distance path loss
 * @param shadowSigmaDb the standard deviation of each pair's shadowing
 * @param shadowCorrelationS the lag at which the shadowing's autocorrelation is 1/e
 * @param nakagamiM the shape of the fading of each frame at each receiver, or 0 for no fading
 * @param broadcastMbps 6, 12 or 24
 * @param maxStations the capacity of each radio's station table
 */
public record FieldParameters(
    double txPowerDbm,
    double exponent,
    double wallLossDb,
    double levelLossDb,
    double shadowSigmaDb,
    double shadowCorrelationS,
    double nakagamiM,
    int broadcastMbps,
    int maxStations,
    boolean signals)
    implements RadioProfile {
  public static final FieldParameters DEFAULTS =
      new FieldParameters(
          13.606, 3.5, 20, DEFAULT_LEVEL_LOSS_DB, 5, 2, 2, 24, Network.MAX_STATIONS, true);

  /** The mean received power from which a pair counts as linked in the connected components. */
  public static final double LINK_DBM = -76;

  /** The received power from which a frame makes the channel busy and can be decoded. */
  static final float DETECTION_DBM = -82;

  /** The received power under which a signal is ignored. */
  static final float SENSITIVITY_DBM = -101;

  private static final double LOSS_AT_1_M_DB = 46.6777;

  /** With the fading's own margin, this leaves about 1 frame in 10,000 above a range's power. */
  private static final double RANGE_MARGIN_SIGMAS = 3.5;

  public FieldParameters {
    if (!(shadowSigmaDb >= 0)) {
      throw new IllegalArgumentException(
          "shadowSigmaDb must be at least 0, but is " + shadowSigmaDb);
    }
  }

  /** Returns the received power over an open path, without shadowing and fading. */
  public double computeMeanPowerDbm(double distanceM) {
    return txPowerDbm - LOSS_AT_1_M_DB - 10 * exponent * StrictMath.log10(Math.max(distanceM, 1));
  }

  double computeObstacleLossDb(int wallCount, int floorCount) {
    return wallLossDb * wallCount + levelLossDb * floorCount;
  }

  @Override
  public double computeSenseRangeM() {
    return computeRangeM(DETECTION_DBM);
  }

  @Override
  public double computeInterferenceRangeM() {
    return computeRangeM(SENSITIVITY_DBM);
  }

  /** Returns the distance beyond which frames are taken never to arrive with {@code powerDbm}. */
  private double computeRangeM(double powerDbm) {
    double marginDb =
        StrictMath.hypot(RANGE_MARGIN_SIGMAS * shadowSigmaDb, new Fading(nakagamiM).getMaxGainDb());
    return computeMeanRangeM(powerDbm - marginDb);
  }

  /** Returns the length of the open path whose mean received power is {@code powerDbm}. */
  public double computeMeanRangeM(double powerDbm) {
    return StrictMath.pow(10, (computeMeanPowerDbm(1) - powerDbm) / (10 * exponent));
  }
}
