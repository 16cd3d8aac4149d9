package org.guardmesh.emulator;

import java.util.Arrays;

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
  private final float wallLossDb;
  private final int[][] candidates;
  private final long[] candidatesRebuildUs;

  FieldPropagation(Venue venue, FieldParameters radio, Mobility mobility, long seed, long startUs) {
    super(venue, mobility, radio.computeRangeM(FieldParameters.DETECTION_DBM), MARGIN_M, startUs);
    this.venue = venue;
    this.radio = radio;
    this.seed = seed;
    shadowing = new Shadowing(radio.shadowSigmaDb(), radio.shadowCorrelationS(), ~seed);
    fading = new Fading(radio.nakagamiM());
    walls = new WallIndex(venue.walls(), mobility.xM, mobility.yM);
    powerAt1MDbm = (float) radio.computeMeanPowerDbm(1);
    halfExponent = (float) (radio.exponent() / 2);
    wallLossDb = (float) radio.wallLossDb();
    candidates = new int[venue.stations().size()][0];
    candidatesRebuildUs = new long[candidates.length];
    Arrays.fill(candidatesRebuildUs, Long.MIN_VALUE);
  }

  Transmission createTransmission(int sender, long startUs, long endUs, ErrorTable errors) {
    advanceTo(startUs);
    long fadingKey = Distributions.hash(Distributions.hash(seed + sender) + startUs);
    return new Transmission(sender, startUs, endUs, errors, shadowing.getStep(startUs), fadingKey);
  }

  /** Returns a frame's power at {@code receiver}. A result under {@code minDbm} is a bound only. */
  float getPowerDbm(Transmission frame, int receiver, float minDbm) {
    int sender = frame.sender();
    float squareM = (float) getSquaredDistance(sender, receiver);
    float powerDbm =
        powerAt1MDbm
            - (squareM > 1 ? halfExponent * Decibels.fromRatio(squareM) : 0)
            + shadowing.getGainDb(sender, receiver, frame.shadowStep())
            + fading.getGainDb(Distributions.hash(frame.fadingKey() + receiver));
    return powerDbm < minDbm ? powerDbm : powerDbm - getObstacleLossDb(sender, receiver);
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

  @Override
  void onPositionsChanged() {
    walls.updateSides();
  }

  private float getObstacleLossDb(int first, int second) {
    return wallLossDb * walls.countWalls(first, second);
  }
}
