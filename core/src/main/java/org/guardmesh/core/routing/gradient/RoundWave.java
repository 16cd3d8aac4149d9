package org.guardmesh.core.routing.gradient;

import static org.guardmesh.core.routing.gradient.CommandGradient.NO_PATH;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Passes each of command's rounds on, in the order of the nodes' costs, as Dijkstra's algorithm
 * would. A node that hears of a newer round waits in proportion to what it adds to the cost, so
 * that the cheaper neighbors' adverts arrive first. It then joins the round, and sends its own.
 *
 * <p>Rounds are DSDV's sequence numbers. Unlike DSDV's, they travel ahead of the beacons, and a
 * node that has heard enough peers stays silent, as in Trickle. It is then a <i>standby</i> until
 * the next round, so a crowd has about as many adverts and forwarders as open ground. See
 * journal/design/command-gradient.md.
 */
final class RoundWave {
  /** The costs that the rounds rebuild. */
  interface Costs {
    /** Returns the anypath cost through the adverts from {@code minRound} on. */
    int computeAnypathCost(long minRound);

    /** Returns the mesh cost through the adverts from {@code minRound} on. */
    int computeMeshCost(long minRound);

    /** Recomputes the costs, because this node has joined a round. */
    void onRoundJoined(boolean isStandby);

    void sendAdvert(Medium medium);
  }

  /** The wait for each transmission that a node adds to the anypath cost. */
  private static final double DELAY_PER_HOP_US = 6_000;

  /** Over a link that adds more, the better links' adverts have been lost or do not exist. */
  private static final double MAX_DELAY_HOPS = 6;

  private static final double JITTER_HOPS = 0.4;

  /** With more neighbors, the waits stretch, so that a node hears its peers before it sends. */
  private static final double USUAL_NEIGHBOR_COUNT = 30;

  /** A peer is this close to a node's anypath cost, and has a link of at most the next cost. */
  private static final int PEER_RANGE = AnypathCost.UNIT / 2;

  private static final int MAX_PEER_LINK_COST = 4 * Neighbor.UNIT_COST;

  /** A node is a standby once this many peers have sent their adverts. */
  private static final int STANDBY_PEER_COUNT = 6;

  /** With fewer peers, the next hops depend on this node's advert, so it may go twice. */
  private static final int REDUNDANT_PEER_COUNT = 3;

  /**
   * The previous round's adverts stand in for lost ones, unless they lower the anypath cost by more
   * than this. It is under one hop, so the cost still exceeds that of a neighbor in the new round.
   */
  private static final int ANYPATH_TOLERANCE = AnypathCost.UNIT * 4 / 5;

  /** The same for the mesh cost, which also rises by up to 3/4 of a hop if few adverts arrive. */
  private static final int MESH_TOLERANCE = Neighbor.UNIT_COST * 8 / 5;

  /** A path that is cheaper by more than this is passed on like a new round. */
  private static final int MIN_FALL = 5 * Neighbor.UNIT_COST;

  /** Longer than a burst of video from a hidden sender. */
  private static final long SECOND_COPY_DELAY_US = 4_000;

  private static final double SECOND_COPIES_PER_LOAD = 3;

  private static final int MAX_REPEAT_COUNT = 2;
  private static final long REPEAT_INTERVAL_US = 35_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final AdvertTable adverts;
  private final Costs costs;
  private final Counters<GradientCounter> counters;
  private final Timer joinTimer;
  private final Timer secondCopyTimer;
  private final Timer repeatTimer;

  private long round;
  private long minRound;
  private long newestRound;
  private long jitterUs;
  private int advertisedCost = NO_PATH;
  private int repeatCount;
  private boolean isFromLan;

  RoundWave(NodeContext context, LinkLayer link, AdvertTable adverts, Costs costs) {
    this.context = context;
    this.link = link;
    this.adverts = adverts;
    this.costs = costs;
    counters = context.getCounters(GradientCounter.class);
    joinTimer = context.createTimer(this::joinRound);
    secondCopyTimer = context.createTimer(() -> costs.sendAdvert(Medium.RADIO));
    repeatTimer = context.createTimer(this::repeatAdvert);
  }

  /** Returns the round that this node has joined. */
  long getRound() {
    return round;
  }

  /** Returns the oldest round whose adverts count. */
  long getMinRound() {
    return minRound;
  }

  void onAdvertised(int meshCost) {
    advertisedCost = meshCost;
  }

  /** Starts the next round at a screen. */
  void startRound() {
    newestRound = Math.min(GradientAdvert.MAX_ROUND, newestRound + 1);
    isFromLan = false;
    joinRound();
  }

  /** Handles an advert that is in the table. */
  void onAdvert(Neighbor sender, GradientAdvert advert, int ownMeshCost) {
    if (advert.round() < minRound && ownMeshCost == NO_PATH && !joinTimer.isPending()) {
      // This node's round came from screens that it no longer reaches, and that counted further.
      round = advert.round();
      minRound = round;
      newestRound = round;
    }
    if (advert.round() < newestRound) {
      return;
    }
    newestRound = advert.round();
    boolean isFall = advert.meshCost() + sender.getCost() + MIN_FALL < advertisedCost;
    if (newestRound > round || isFall || joinTimer.isPending()) {
      scheduleJoin(sender, advert);
    } else if (advert.meshCost() > ownMeshCost) {
      repeatTimer.cancel();
    }
  }

  private void scheduleJoin(Neighbor sender, GradientAdvert advert) {
    double hopUs =
        DELAY_PER_HOP_US
            * Math.max(1, link.getNeighbors(Medium.RADIO).size() / USUAL_NEIGHBOR_COUNT);
    if (!joinTimer.isPending()) {
      jitterUs = context.getRandom().nextLong((long) (JITTER_HOPS * hopUs));
      isFromLan = false;
    }
    isFromLan |= sender.getMedium() == Medium.LAN;
    int addedCost =
        sender.getMedium() == Medium.LAN
            ? 0
            : Math.max(0, costs.computeAnypathCost(newestRound) - advert.anypathCost());
    double hopCount = Math.min(MAX_DELAY_HOPS, (double) addedCost / AnypathCost.UNIT);
    joinTimer.scheduleNoLaterThan(context.getNowUs() + jitterUs + (long) (hopUs * hopCount));
  }

  private void joinRound() {
    joinTimer.cancel();
    int meshCost = costs.computeMeshCost(newestRound);
    if (meshCost == NO_PATH) {
      newestRound = round;
      return;
    }
    int anypathCost = costs.computeAnypathCost(newestRound);
    int peerCount = meshCost == 0 ? 0 : countPeers(anypathCost);
    boolean isStandby = peerCount >= STANDBY_PEER_COUNT;
    if (newestRound > round) {
      boolean hasRisen =
          anypathCost - costs.computeAnypathCost(round) > ANYPATH_TOLERANCE
              || meshCost - costs.computeMeshCost(round) > MESH_TOLERANCE;
      minRound = hasRisen ? newestRound : round;
      round = newestRound;
      counters.increment(GradientCounter.GRADIENT_ROUNDS_JOINED);
      counters.add(GradientCounter.GRADIENT_ROUNDS_ON_STANDBY, isStandby ? 1 : 0);
      counters.add(GradientCounter.GRADIENT_ROUNDS_WITH_RISE, hasRisen ? 1 : 0);
    }
    costs.onRoundJoined(isStandby);
    advertisedCost = meshCost;
    if (!isFromLan) {
      costs.sendAdvert(Medium.LAN);
    }
    repeatCount = 0;
    repeatTimer.cancel();
    if (!isStandby) {
      sendOnRadio();
    }
    if (peerCount < REDUNDANT_PEER_COUNT && drawSecondCopy()) {
      secondCopyTimer.scheduleAt(context.getNowUs() + SECOND_COPY_DELAY_US + jitterUs / 2);
    }
  }

  /** Hidden senders destroy adverts in proportion to the load. A jam leaves no room for a copy. */
  private boolean drawSecondCopy() {
    LoadMonitor load = link.getLoadMonitor();
    return !load.isSaturated()
        && context.getRandom().nextDouble() < SECOND_COPIES_PER_LOAD * load.getUtilization();
  }

  private int countPeers(int anypathCost) {
    int peerCount = 0;
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      GradientAdvert advert = adverts.find(neighbor, newestRound);
      if (advert != null
          && Math.abs(advert.anypathCost() - anypathCost) <= PEER_RANGE
          && neighbor.getCost() <= MAX_PEER_LINK_COST) {
        peerCount++;
      }
    }
    return peerCount;
  }

  private void sendOnRadio() {
    costs.sendAdvert(Medium.RADIO);
    if (repeatCount++ < MAX_REPEAT_COUNT) {
      repeatTimer.scheduleAt(context.getNowUs() + REPEAT_INTERVAL_US + jitterUs);
    }
  }

  /** No costlier neighbor has passed the round on, so one that depends on this node may lack it. */
  private void repeatAdvert() {
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      if (adverts.find(neighbor, round) == null && neighbor.getStableCost() != NO_PATH) {
        sendOnRadio();
        return;
      }
    }
  }
}
