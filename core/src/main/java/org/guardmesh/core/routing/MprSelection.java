package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The greedy choice of multipoint relays (MPRs) of RFC 7181, appendix B: few neighbors that
 * together reach every two-hop neighbor.
 */
final class MprSelection {
  /** A neighbor, and the two-hop neighbors that it reaches. */
  record Candidate(int id, List<Integer> reachedIds) {}

  private MprSelection() {}

  /** Returns the IDs of the selected {@code candidates}, ascending. Ties go to the earlier one. */
  static int[] selectIds(List<Candidate> candidates) {
    Map<Integer, Integer> coverCounts = new HashMap<>();
    for (Candidate candidate : candidates) {
      candidate.reachedIds().forEach(id -> coverCounts.merge(id, 1, Integer::sum));
    }
    List<Candidate> selected = new ArrayList<>(candidates);
    selected.removeIf(
        candidate ->
            candidate.reachedIds().stream().allMatch(id -> coverCounts.getOrDefault(id, 0) > 1));
    Set<Integer> uncoveredIds = coverCounts.keySet();
    selected.forEach(candidate -> candidate.reachedIds().forEach(uncoveredIds::remove));
    while (!uncoveredIds.isEmpty()) {
      Candidate best = candidates.get(0);
      long bestCount = 0;
      for (Candidate candidate : candidates) {
        long count = candidate.reachedIds().stream().filter(uncoveredIds::contains).count();
        if (count > bestCount) {
          best = candidate;
          bestCount = count;
        }
      }
      selected.add(best);
      best.reachedIds().forEach(uncoveredIds::remove);
    }
    return selected.stream().mapToInt(Candidate::id).sorted().toArray();
  }
}
