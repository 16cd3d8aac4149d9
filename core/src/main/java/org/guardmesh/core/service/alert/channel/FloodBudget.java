package org.guardmesh.core.service.alert.channel;

import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;

/**
 * Stops this node's floods of routine records on the radio while they arrive faster than a flood
 * can carry them.
 *
 * <p>A flood has no feedback, and several neighbors send each copy. Under a sustained load it takes
 * the airtime that the repair of its own losses needs. The pull replaces it, since its windows
 * follow the receiver.
 */
public final class FloodBudget {
  private static final double BYTES_PER_SECOND = 100_000;
  private static final double BURST_BYTES = 200_000;

  private final TokenBucket budget = new TokenBucket(BYTES_PER_SECOND, BURST_BYTES);

  /** Charges {@code bundle} whether it is sent or not, and returns whether to send it. */
  public boolean tryAdmit(Bundle bundle, long nowUs) {
    budget.take(bundle.getSize(), nowUs);
    return budget.getTokens(nowUs) > BURST_BYTES / 4
        || bundle.records().stream().anyMatch(AlertRecord::isUrgent);
  }
}
