package org.guardmesh.emulator;

/** Sees each frame that goes on the air, retries and acknowledgements included. */
public interface AirFrameObserver {
  /**
   * Runs at the frame's start.
   *
   * @param initiator the station that began the exchange: the sender of a data frame, and the
   *     addressee of an acknowledgement
   */
  void onFrameStart(int initiator, int sender, int rateMbps, int frameBits);
}
