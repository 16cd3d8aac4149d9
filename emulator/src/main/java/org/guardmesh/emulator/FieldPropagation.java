package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The received power of the field profile. It is a pure function of the frame, the receiver and the
 * positions, so it is evaluated only where it matters: at the radios that might sense a frame, and
 * at those that are receiving another one.
 */
final class FieldPropagation extends Topology {
  private static final double MARGIN_M = 6;

  private final Venue venue;
  private final FieldParameters radio;
  private final long seed;
  private final Shadowing shadowing;
  private final Fading fading;
  private final WallIndex walls;
  private final float powerAt1MDbm;
  private final float halfExponent;
  private final ReceivedPowers powers;

  /** A random odd number for each station. A product with it is a multiply-shift hash. */
  private final long[] keys;

  private final int[][] candidates;
  private final long[] candidatesRebuildUs;

  FieldPropagation(Venue venue, FieldParameters radio, Mobility mobility, long seed, long startUs) {
    super(venue, mobility, radio.computeSenseRangeM(), MARGIN_M, startUs);
    this.venue = venue;
    this.radio = radio;
    this.seed = seed;
    shadowing = new Shadowing(radio.shadowSigmaDb(), radio.shadowCorrelationS());
    fading = new Fading(radio.nakagamiM());
    walls = new WallIndex(venue.walls(), mobility);
    powerAt1MDbm = (float) radio.computeMeanPowerDbm(1);
    halfExponent = (float) (radio.exponent() / 2);
    keys = new SplittableRandom(seed).longs(venue.stations().size()).map(key -> key | 1).toArray();
    powers = new ReceivedPowers(keys.length);
    candidates = new int[venue.stations().size()][0];
    candidatesRebuildUs = new long[candidates.length];
    Arrays.fill(candidatesRebuildUs, Long.MIN_VALUE);
  }

  Transmission createTransmission(int sender, long startUs, long endUs, ErrorTable errors) {
    advanceTo(startUs);
    long fadingKey = Distributions.hash(Distributions.hash(seed + sender) + startUs);
    return new Transmission(sender, startUs, endUs, errors, shadowing.getStep(startUs), fadingKey);
  }

  /**
   * Returns the entries of {@code stations} that {@code frame} reaches with at least {@code
   * minDbm}. The next call overwrites the result.
   */
  ReceivedPowers findPowers(Transmission frame, int[] stations, float minDbm) {
    int openCount = findOpenPathPowers(frame, stations, minDbm);
    int count = 0;
    for (int i = 0; i < openCount; i++) {
      int index = powers.indexes[i];
      float powerDbm =
          powers.powersDbm[i] - (float) getObstacleLossDb(frame.sender(), stations[index]);
      powers.indexes[count] = index;
      powers.powersDbm[count] = powerDbm;
      count += countIfAtLeast(powerDbm, minDbm);
    }
    powers.count = count;
    return powers;
  }

  @Override
  int[] getCandidates(int station) {
    if (candidatesRebuildUs[station] != rebuildUs && venue.stations().get(station).hasRadio()) {
      candidatesRebuildUs[station] = rebuildUs;
      candidates[station] = grid.findNeighbors(station);
    }
    return candidates[station];
  }

  @Override
  boolean isTwoWay(int first, int second) {
    double distanceM = Math.sqrt(getSquaredDistance(first, second));
    return radio.computeMeanPowerDbm(distanceM) - getObstacleLossDb(first, second)
        >= FieldParameters.LINK_DBM;
  }

  /** Takes the present shadowing, and the greatest gain that fading can add. */
  @Override
  boolean canSense(int sender, int station, long timeUs) {
    float powerDbm =
        computeMeanPowerDbm(getSquaredDistance(sender, station))
            + shadowing.getGainDb(keys[sender] * keys[station], shadowing.getStep(timeUs))
            + fading.getMaxGainDb();
    return powerDbm >= FieldParameters.DETECTION_DBM
        && powerDbm - getObstacleLossDb(sender, station) >= FieldParameters.DETECTION_DBM;
  }

  /** A list has no state that depends on earlier ones, so none is built before it is needed. */
  @Override
  void mergeCandidates(int radioCount) {}

  @Override
  void onPositionsChanged() {
    walls.updateMasks();
  }

  private int findOpenPathPowers(Transmission frame, int[] stations, float minDbm) {
    int meanCount = findMeanPowers(frame, stations, minDbm);
    long senderKey = keys[frame.sender()];
    int count = 0;
    for (int i = 0; i < meanCount; i++) {
      int index = powers.indexes[i];
      long key = keys[stations[index]];
      float powerDbm =
          powers.powersDbm[i]
              + shadowing.getGainDb(senderKey * key, frame.shadowStep())
              + fading.getGainDb(frame.fadingKey() * key);
      powers.indexes[count] = index;
      powers.powersDbm[count] = powerDbm;
      count += countIfAtLeast(powerDbm, minDbm);
    }
    return count;
  }

  /**
   * Lists the mean power at each station where the gains' upper bounds raise it to {@code minDbm}.
   * This is the emulator's innermost loop.
   */
  private int findMeanPowers(Transmission frame, int[] stations, float minDbm) {
    double[] xM = mobility.xM;
    double[] yM = mobility.yM;
    double[] zM = mobility.zM;
    double senderXM = xM[frame.sender()];
    double senderYM = yM[frame.sender()];
    double senderZM = zM[frame.sender()];
    long senderKey = keys[frame.sender()];
    int count = 0;
    for (int index = 0; index < stations.length; index++) {
      int station = stations[index];
      double dx = xM[station] - senderXM;
      double dy = yM[station] - senderYM;
      double dz = zM[station] - senderZM;
      float meanDbm = computeMeanPowerDbm(dx * dx + dy * dy + dz * dz);
      float boundDbm =
          meanDbm
              + shadowing.boundGainDb(senderKey * keys[station], frame.shadowStep())
              + fading.boundGainDb(frame.fadingKey() * keys[station]);
      powers.indexes[count] = index;
      powers.powersDbm[count] = meanDbm;
      count += countIfAtLeast(boundDbm, minDbm);
    }
    return count;
  }

  private float computeMeanPowerDbm(double squaredDistanceM) {
    return powerAt1MDbm - halfExponent * Decibels.fromRatioAtLeastOne((float) squaredDistanceM);
  }

  /** Returns 1 or 0 without a branch, which the processor could not predict. */
  private static int countIfAtLeast(float value, float min) {
    return ~Float.floatToRawIntBits(value - min) >>> (Integer.SIZE - 1);
  }

  private double getObstacleLossDb(int first, int second) {
    return radio.computeObstacleLossDb(walls.countWalls(first, second), countFloors(first, second));
  }
}
