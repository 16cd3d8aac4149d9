package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Decides when a changed cost to command is advertised ahead of the next beacon.
 *
 * <p>Until its neighbors learn that a node's cost has risen, they route through it and it routes
 * through them. With beacons alone, such a loop moves outwards by one hop for each beacon, and a
 * dead end fills at the same rate.
 */
final class AdvertTrigger {
  /** A smaller rise cannot make a node that is one hop behind look closer to command. */
  private static final int MIN_RISE = Neighbor.UNIT_COST;

  /** A fall causes no loop, so it is urgent only if it reveals a much better path. */
  private static final int MIN_FALL = 16 * Neighbor.UNIT_COST;

  /** A neighborhood's adverts then take about a tenth of the airtime, while their budget lasts. */
  private static final long JITTER_PER_NEIGHBOR_US = 1_500;

  private static final long MIN_DELAY_US = 5_000;

  /** Enough to fill a dead end whose detour is about 30 hops long. */
  private static final int BURST_COUNT = 20;

  private static final double ADVERTS_PER_SECOND = 1;

  /** With more neighbors than this, an advert is charged in proportion. */
  private static final double USUAL_NEIGHBOR_COUNT = 40;

  private final NodeContext context;
  private final LinkLayer link;
  private final Timer timer;
  private final TokenBucket budget = new TokenBucket(ADVERTS_PER_SECOND, BURST_COUNT);
  private int advertisedCost = CommandGradient.NO_PATH;

  /** Creates the trigger; {@code check} computes the cost and calls {@link #tryTrigger}. */
  AdvertTrigger(NodeContext context, LinkLayer link, Runnable check) {
    this.context = context;
    this.link = link;
    timer = context.createTimer(check);
  }

  static boolean isSignificant(int oldCost, int newCost) {
    return newCost - oldCost >= MIN_RISE || oldCost - newCost >= MIN_FALL;
  }

  void onAdvertised(int cost) {
    advertisedCost = cost;
  }

  /** Runs the check soon, because an input of the cost has changed. */
  void scheduleCheck() {
    if (!timer.isPending()) {
      long jitterUs = JITTER_PER_NEIGHBOR_US * (1 + link.getNeighbors(Medium.RADIO).size());
      timer.scheduleAt(context.getNowUs() + MIN_DELAY_US + context.getRandom().nextLong(jitterUs));
    }
  }

  /** Returns whether to advertise {@code cost} now, and charges the budget if so. */
  boolean tryTrigger(int cost) {
    double charge = Math.max(1, link.getNeighbors(Medium.RADIO).size() / USUAL_NEIGHBOR_COUNT);
    return isSignificant(advertisedCost, cost)
        && !link.isCrowded()
        && budget.tryTake(charge, context.getNowUs());
  }
}
