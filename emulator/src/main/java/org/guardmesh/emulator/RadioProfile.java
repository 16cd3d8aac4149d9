package org.guardmesh.emulator;

/** A radio model with its parameters. */
public sealed interface RadioProfile permits RadioParameters, FieldParameters {
  /** Returns whether stations can read their interface signals. */
  boolean signals();

  /** Returns the rate of broadcast frames. */
  default int broadcastMbps() {
    return Timing.UNICAST_MBPS;
  }

  /** Returns the number of senders from which a radio accepts frames at one time. */
  default int maxStations() {
    return Network.MAX_STATIONS;
  }

  /** Returns the distance up to which a frame has any effect. */
  double computeInterferenceRangeM();
}
