package org.guardmesh.core.transport.tree.credit;

import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;

import java.util.List;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.message.SymbolRequest.Deficit;

/** The requests of a neighbor that is deeper in the tree than device 1. */
final class Requests {
  static final int DEPTH = 10 * SourceDepth.UNIT;

  private Requests() {}

  static SymbolRequest createNamed(int supplierId, Deficit... deficits) {
    return new SymbolRequest(
        FEED, supplierId, false, false, 0, DEPTH, List.of(deficits), -1, List.of());
  }

  static SymbolRequest createOpen(Deficit... deficits) {
    return new SymbolRequest(FEED, 0, true, false, 0, DEPTH, List.of(deficits), -1, List.of());
  }

  /** Returns the request of a branch that grows through device 1. */
  static SymbolRequest createRouted(int nextSequence, Integer... recentIds) {
    return new SymbolRequest(
        FEED,
        OWN_ID,
        false,
        false,
        0,
        SourceDepth.UNKNOWN,
        List.of(),
        nextSequence,
        List.of(recentIds));
  }
}
