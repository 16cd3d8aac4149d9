package org.guardmesh.emulator;

/** A radio model with its parameters. */
public sealed interface RadioProfile permits RadioParameters, FieldParameters {
  /** An assumption for a concrete floor at 5 GHz. */
  double DEFAULT_LEVEL_LOSS_DB = 13;

  /** Returns the loss between adjacent levels. */
  double levelLossDb();

  /** Returns whether stations can read their interface signals. */
  boolean signals();

  /** Returns the rate of broadcast frames. */
  default int broadcastMbps() {
    return Timing.UNICAST_MBPS;
  }

  /** Returns the time on air of one attempt to send a UDP payload, without an acknowledgement. */
  default int getFrameUs(int payloadBytes, boolean isBroadcast) {
    return Timing.getFrameUs(
        Timing.getFrameBits(payloadBytes), isBroadcast ? broadcastMbps() : Timing.UNICAST_MBPS);
  }

  /** Returns the number of senders from which a radio accepts frames at one time. */
  default int maxStations() {
    return Network.MAX_STATIONS;
  }

  /** Returns the distance up to which a frame can be sensed or decoded. */
  double computeSenseRangeM();

  /** Returns the distance up to which a frame has any effect. */
  double computeInterferenceRangeM();
}
