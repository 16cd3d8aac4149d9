package org.guardmesh.core.service.revocation;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Limits one kind of datagram under the recovery key. A revoked device or a replay can draw on it,
 * so each peer has a limit of its own, well below that of its medium.
 */
final class RecoveryBudget {
  /** With a whole update in each datagram, this is 4% of the airtime. */
  private static final int RADIO_RATE_PER_S = 50;

  /** Serves all guards of a venue within seconds when their cell returns. */
  private static final int WIRED_RATE_PER_S = 2000;

  private static final int BURST_S = 2;
  private static final int MAX_PEER_COUNT = 16_384;

  private record Peer(Medium medium, long address) {}

  private final int peerRatePerS;
  private final TokenBucket radioBudget = createBucket(RADIO_RATE_PER_S);
  private final TokenBucket wiredBudget = createBucket(WIRED_RATE_PER_S);
  private final Map<Peer, TokenBucket> budgetsByPeer = new HashMap<>();

  RecoveryBudget(int peerRatePerS) {
    this.peerRatePerS = peerRatePerS;
  }

  /** Takes the token for one datagram to {@code address}, and returns whether there was one. */
  boolean tryTake(Medium medium, long address, long nowUs) {
    TokenBucket mediumBudget = medium == Medium.RADIO ? radioBudget : wiredBudget;
    if (mediumBudget.getTokens(nowUs) < 1) {
      return false;
    }
    if (budgetsByPeer.size() == MAX_PEER_COUNT) {
      budgetsByPeer.clear();
    }
    return budgetsByPeer
            .computeIfAbsent(new Peer(medium, address), unused -> createBucket(peerRatePerS))
            .tryTake(1, nowUs)
        && mediumBudget.tryTake(1, nowUs);
  }

  private static TokenBucket createBucket(int ratePerS) {
    return new TokenBucket(ratePerS, BURST_S * ratePerS);
  }
}
