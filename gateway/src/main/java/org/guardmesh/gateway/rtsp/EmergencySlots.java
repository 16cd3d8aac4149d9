package org.guardmesh.gateway.rtsp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Assigns the guards with an open emergency to the paths {@code /emergency/N}. */
final class EmergencySlots {
  static final int NO_SOURCE = 0;

  private final int[] sources;

  EmergencySlots(int count) {
    sources = new int[count];
  }

  /** Returns the device on the path {@code number}, which starts at 1. */
  int getSource(int number) {
    return sources[number - 1];
  }

  /**
   * Chooses as many guards as there are paths: live cameras first, and one of each incident before
   * further ones. A guard who stays chosen keeps their path.
   *
   * @param sendersByIncident the guards with an open emergency, in each incident; all oldest first
   */
  void assignSources(List<List<Integer>> sendersByIncident, Set<Integer> liveSources) {
    record Candidate(int source, boolean isOff, int indexInIncident) {}
    Comparator<Integer> byAvailability =
        Comparator.<Integer, Boolean>comparing(source -> !liveSources.contains(source))
            .thenComparing(source -> findIndex(source) < 0);
    List<Candidate> candidates = new ArrayList<>();
    for (List<Integer> senders : sendersByIncident) {
      int index = 0;
      for (int source : senders.stream().distinct().sorted(byAvailability).toList()) {
        candidates.add(new Candidate(source, !liveSources.contains(source), index++));
      }
    }
    List<Integer> chosen =
        candidates.stream()
            .sorted(
                Comparator.comparing(Candidate::isOff)
                    .thenComparing(Candidate::indexInIncident)
                    .thenComparing(Candidate::source, byAvailability))
            .map(Candidate::source)
            .distinct()
            .limit(sources.length)
            .toList();
    Arrays.setAll(sources, index -> chosen.contains(sources[index]) ? sources[index] : NO_SOURCE);
    for (int source : chosen) {
      if (findIndex(source) < 0) {
        sources[findIndex(NO_SOURCE)] = source;
      }
    }
  }

  boolean contains(int source) {
    return findIndex(source) >= 0;
  }

  private int findIndex(int source) {
    for (int index = 0; index < sources.length; index++) {
      if (sources[index] == source) {
        return index;
      }
    }
    return -1;
  }
}
