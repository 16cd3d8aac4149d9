package org.guardmesh.emulator;

import java.util.SplittableRandom;

/**
 * Turns received power into what a driver reports: whole dBm, with a fixed error for each radio.
 */
public final class SignalMeters {
  private static final double MAX_ERROR_DB = 3;

  private final boolean hasSignals;
  private final double[] errorsDb;

  public SignalMeters(FieldParameters radio, int stationCount, SplittableRandom random) {
    hasSignals = radio.signals();
    errorsDb = random.doubles(stationCount, -MAX_ERROR_DB, MAX_ERROR_DB).toArray();
  }

  /** Returns the reading of {@code station}, or {@link Receptions#NO_SIGNAL}. */
  public int readSignalDbm(int station, double powerDbm) {
    return hasSignals ? (int) Math.round(powerDbm + errorsDb[station]) : Receptions.NO_SIGNAL;
  }
}
