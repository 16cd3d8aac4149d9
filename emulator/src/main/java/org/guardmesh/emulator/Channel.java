package org.guardmesh.emulator;

/**
 * The physical layer: which radios sense a frame, and which decode it. {@link Radio} calls the
 * three methods in order for each frame, whose times are in the sender's {@link Transceiver}.
 */
interface Channel {
  /**
   * Announces that the state of {@code station} matters from {@code timeUs} on: while it has frames
   * to send, and at least until {@code endUs}.
   */
  default void trackRadio(int station, long timeUs, long endUs) {}

  /** See {@link Network#setLocalStations}. */
  default void setLocalRadios(int[] stations) {}

  void startFrame(int sender, int rateMbps, int frameBits);

  /** Makes the channel busy at the radios that sense the frame, and starts their receptions. */
  void detectFrame(int sender, long timeUs);

  /** Ends the frame's receptions, and adds the successful ones to {@code decoders}. */
  void endFrame(int sender, Receptions decoders);
}
