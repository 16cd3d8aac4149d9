package org.guardmesh.emulator;

import java.util.Arrays;

/**
 * The radios at which a host of a distributed run evaluates frames: its own, and the remote ones
 * that contend for the channel or are addressed by a frame. Any other radio affects nothing until
 * it has a frame to send, and can then derive its state from the frames on the air.
 */
final class TrackedRadios {
  /** Any post-transmission backoff has expired after an idle period of this length. */
  private static final int MAX_BACKOFF_US = 250;

  private static final long UNTRACKED = Long.MIN_VALUE;

  private final Transceiver<?>[] transceivers;
  private final int localCount;

  /** The local radios, followed by the tracked remote ones. */
  private final int[] stations;

  private final int[] nearStations;

  /** For each station, the time until which it is tracked in any case, or {@link #UNTRACKED}. */
  private final long[] minEndsUs;

  private int count;

  TrackedRadios(Transceiver<?>[] transceivers, int[] localRadios) {
    this.transceivers = transceivers;
    localCount = localRadios.length;
    count = localCount;
    stations = Arrays.copyOf(localRadios, transceivers.length);
    nearStations = new int[transceivers.length];
    minEndsUs = new long[transceivers.length];
    Arrays.fill(minEndsUs, UNTRACKED);
    for (int station : localRadios) {
      minEndsUs[station] = Network.NEVER;
    }
  }

  /** Tracks {@code station} at least until {@code endUs}, and returns whether it was untracked. */
  boolean add(int station, long endUs) {
    boolean isNew = minEndsUs[station] == UNTRACKED;
    if (isNew) {
      stations[count++] = station;
    }
    minEndsUs[station] = Math.max(minEndsUs[station], endUs);
    return isNew;
  }

  /** Returns the other tracked radios within reach of {@code sender}, and drops the idle ones. */
  int[] findNear(int sender, Topology topology, long timeUs) {
    int nearCount = 0;
    int index = 0;
    while (index < count) {
      int station = stations[index];
      if (station != sender && topology.isInReach(sender, station)) {
        if (index >= localCount && isIdle(station, timeUs)) {
          minEndsUs[station] = UNTRACKED;
          stations[index] = stations[--count];
          continue;
        }
        nearStations[nearCount++] = station;
      }
      index++;
    }
    return Arrays.copyOf(nearStations, nearCount);
  }

  private boolean isIdle(int station, long timeUs) {
    Transceiver<?> radio = transceivers[station];
    return timeUs > minEndsUs[station]
        && radio.activeQueue == null
        && radio.accessEventUs == Network.NEVER
        && (!radio.hasBackoff || timeUs > radio.idleFromUs + MAX_BACKOFF_US);
  }
}
