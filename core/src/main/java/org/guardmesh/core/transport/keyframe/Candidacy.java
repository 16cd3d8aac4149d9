package org.guardmesh.core.transport.keyframe;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.send.ChannelTiming;

/**
 * This node's pending offer to replace a neighbor's next hop to command. The candidate with the
 * most progress and the highest rank goes first, and silences the others.
 */
final class Candidacy {
  static final int MIN_PROGRESS = Neighbor.UNIT_COST / 2;
  private static final double FULL_PROGRESS = 2 * Neighbor.UNIT_COST;
  private static final long ELECTION_US = 8_000;

  private final ChannelTiming timing;
  private int senderId;
  private long dueUs = Timer.NEVER;

  Candidacy(ChannelTiming timing) {
    this.timing = timing;
  }

  long getDueUs() {
    return dueUs;
  }

  /** Handles a symbol of {@code sender} at a node of {@code ownCost} and {@code ownRank}. */
  void onSymbol(Neighbor sender, Recoding recoding, int ownCost, int ownRank, long nowUs) {
    int progress = recoding.corridorCost() - ownCost;
    if (recoding.candidateRank() == 0) {
      onReplaced(sender.getId());
    } else if (dueUs == Timer.NEVER
        && progress >= MIN_PROGRESS
        && ownRank >= recoding.candidateRank()) {
      double rankShare = Math.min(1, (double) ownRank / recoding.rank());
      double fitness =
          Math.min(1, progress / FULL_PROGRESS) * rankShare * sender.getDeliveryRatio();
      senderId = sender.getId();
      dueUs = nowUs + (long) ((1 - fitness) * ELECTION_US) + timing.drawUs(ELECTION_US / 2);
    }
  }

  /** Records that device {@code deviceId} has another candidate, or needs none. */
  void onReplaced(int deviceId) {
    dueUs = deviceId == senderId ? Timer.NEVER : dueUs;
  }

  /** Returns the neighbor to which the offer is now due, or 0. */
  int takeDueOffer(long nowUs) {
    if (dueUs > nowUs) {
      return 0;
    }
    dueUs = Timer.NEVER;
    return senderId;
  }
}
