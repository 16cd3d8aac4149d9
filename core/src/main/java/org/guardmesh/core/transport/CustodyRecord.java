package org.guardmesh.core.transport;

import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.jspecify.annotations.Nullable;

/** This node's part in taking one chunk to command. */
final class CustodyRecord {
  /** How far custody has got at this node. */
  enum Phase {
    /** Others have custody; this node only overhears them. */
    OBSERVING,
    /** Named as a candidate, and waiting for its slot or for missing symbols. */
    OFFERED,
    /** Responsible until a node closer to command claims the chunk. */
    HOLDING,
    DONE
  }

  Phase phase = Phase.OBSERVING;
  CommandPath route = CommandPath.MESH;

  /**
   * The lowest cost on {@link #route} at which the chunk is known to have had a custodian. Costs in
   * the gradient fluctuate, so each handover fixes a strictly lower one, and a custodian lets go
   * only for a lower cost than its own. The chunk therefore cannot loop, and always has a
   * custodian.
   */
  int cost = Integer.MAX_VALUE;

  @Nullable Neighbor offerer;
  int rank;

  /** When this node's slot starts, and when the last candidate's ends. */
  long slotUs;

  long slotsEndUs;

  List<Neighbor> candidates = List.of();
  int attemptCount;
  long timeoutUs;
  boolean isTimed;

  static boolean isOffered(Chunk chunk) {
    return chunk.custody != null && chunk.custody.phase == Phase.OFFERED;
  }

  /** Returns the neighbor whose offer this node is still completing, if any. */
  @Nullable Neighbor getOfferer() {
    return phase == Phase.OFFERED ? offerer : null;
  }
}
