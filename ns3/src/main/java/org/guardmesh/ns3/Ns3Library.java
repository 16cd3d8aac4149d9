package org.guardmesh.ns3;

/**
 * The functions of {@code ns3_library.cc}. A process has one ns-3 simulation, whose clock starts at
 * 0. A queue index is the ordinal of an access category.
 */
final class Ns3Library {
  /** The values for each reception that {@link #runUntil} returns: frame ID, station and dBm. */
  static final int RECEPTION_LENGTH = 3;

  static {
    System.loadLibrary("ns3radio");
  }

  private Ns3Library() {}

  /** Creates the radios, powered off. {@code wallsM} has four coordinates for each wall. */
  static native void createRadios(
      int stationCount,
      long seed,
      double txPowerDbm,
      double exponent,
      double wallLossDb,
      double shadowSigmaDb,
      double shadowCorrelationS,
      double nakagamiM,
      int broadcastMbps,
      double[] wallsM);

  static native void setPosition(int station, double xM, double yM);

  static native void setPowered(int station, boolean isPowered);

  /** Returns the frame's ID. A negative {@code destination} broadcasts. */
  static native long sendFrame(int sender, int destination, int queueIndex, int payloadBytes);

  /** Returns the time of the next event, or -1. */
  static native long getNextEventUs();

  /** Runs every event up to and including {@code timeUs}, and returns the receptions. */
  static native double[] runUntil(long timeUs);

  /** Returns the frames in a queue, the one on the air included. */
  static native int getQueueLength(int station, int queueIndex);

  static native long getBusyUs(int station);

  static native long getTransmitUs(int station);
}
