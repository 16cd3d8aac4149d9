package org.guardmesh.core.routing;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Limits link state to a node's surroundings: the radius in hops that holds about {@link
 * #MAX_RECORD_COUNT} records. One venue fits in it. Beyond it, routes follow {@link AreaRecord}s.
 */
final class LinkStateScope {
  static final int MAX_RADIUS = 60;

  /** Areas form from this distance on, so that they exist when a cold start reaches the radius. */
  private static final int MAX_VENUE_DISTANCE = 52;

  /** Includes the landmarks of the adjacent areas, however dense the network is. */
  private static final int MIN_RADIUS = 14;

  /** The members among about 3,000 guards. */
  private static final int MAX_RECORD_COUNT = 800;

  /** Records this far outside the radius are kept, so that it does not oscillate. */
  private static final int MARGIN_HOPS = 2;

  /** A link that costs more has carried a record only by fading, over the distance of two hops. */
  private static final int MAX_SINGLE_HOP_COST = 8 * Neighbor.UNIT_COST;

  /** Without this, the surroundings of every wired radio would be near each of the others. */
  private static final int LAN_HOPS = 9;

  private static final long UPDATE_INTERVAL_US = 500_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final LinkStateDatabase database;
  private long updatedUs = Timer.DISTANT_PAST_US;

  LinkStateScope(NodeContext context, LinkLayer link, LinkStateDatabase database) {
    this.context = context;
    this.link = link;
    this.database = database;
  }

  /** Returns whether the number of records, and not {@link #MAX_RADIUS}, sets the radius. */
  boolean isFull() {
    return database.getRadius() < MAX_RADIUS;
  }

  /** Returns whether a record from {@code distance} hops away shows that areas are needed. */
  boolean needsAreas(int distance) {
    return distance >= Math.min(MAX_VENUE_DISTANCE, database.getRadius());
  }

  /** Returns the distance that a record covers on its hop from {@code sender}. */
  int countHops(Neighbor sender) {
    if (sender.getMedium() == Medium.LAN
        && isFull()
        && link.findNeighbor(Medium.RADIO, sender.getId()) == null) {
      return LAN_HOPS;
    }
    return sender.getStableCost() > MAX_SINGLE_HOP_COST ? 2 : 1;
  }

  /** A wired node keeps all that arrives: it routes between the LAN's radios. */
  int getMaxStoredDistance() {
    return context.getConfig().role().isWired()
        ? Integer.MAX_VALUE
        : database.getRadius() + MARGIN_HOPS;
  }

  /** Adapts the radius to the stored records, and removes those far outside it. */
  void updateRadius() {
    if (database.getOriginCount() <= MAX_RECORD_COUNT
        || context.getNowUs() - updatedUs < UPDATE_INTERVAL_US) {
      return;
    }
    updatedUs = context.getNowUs();
    int[] countsByDistance = new int[LinkStateUpdate.MAX_DISTANCE + 1];
    for (int index = 0; index < database.getOriginCount(); index++) {
      countsByDistance[database.getDistanceAt(index)] += database.hasRecordAt(index) ? 1 : 0;
    }
    int radius = 0;
    int recordCount = countsByDistance[0];
    while (radius < MAX_RADIUS && (radius < MIN_RADIUS || recordCount < MAX_RECORD_COUNT)) {
      recordCount += countsByDistance[++radius];
    }
    database.setRadius(radius);
    database.removeBeyond(getMaxStoredDistance());
  }
}
