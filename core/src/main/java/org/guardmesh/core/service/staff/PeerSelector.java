package org.guardmesh.core.service.staff;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.link.Neighbor;

/**
 * Selects the neighbor to send a request to. Each request doubles that neighbor's cost, so one that
 * cannot answer gives way to the next best.
 */
final class PeerSelector {
  private final Map<Neighbor, Integer> requestCounts = new LinkedHashMap<>();

  void addPeer(Neighbor neighbor) {
    requestCounts.putIfAbsent(neighbor, 0);
  }

  /** Returns a view of the peers in order of addition, which supports removal. */
  Set<Neighbor> getPeers() {
    return requestCounts.keySet();
  }

  void resetRequestCounts() {
    requestCounts.replaceAll((neighbor, count) -> 0);
  }

  /** Returns the best peer, and counts a request to it. There must be a peer. */
  Neighbor selectPeer() {
    Map.Entry<Neighbor, Integer> best =
        Collections.min(
            requestCounts.entrySet(),
            Comparator.comparingDouble(
                entry -> Math.scalb((double) entry.getKey().getCost(), entry.getValue())));
    best.setValue(best.getValue() + 1);
    return best.getKey();
  }
}
