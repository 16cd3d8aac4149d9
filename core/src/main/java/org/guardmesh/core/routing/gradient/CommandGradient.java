package org.guardmesh.core.routing.gradient;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.airtime.CongestionMeter;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * This node's path cost and next hops to the command post: a distance vector in the beacons.
 *
 * <p>As in BATMAN, command is an originator whose sequence number proves that a path exists, and a
 * node keeps only its neighbors' costs. Unlike BATMAN's, the number rides on beacons, so it costs
 * no transmission.
 *
 * <p>Behind a break, a distance vector's costs would count up one hop at a time. Command therefore
 * numbers <i>rounds</i>, each of which rebuilds the costs outwards from it: see {@link RoundWave}.
 *
 * <p>A chunk moves only to a neighbor of lower cost. Among those it prefers the lowest loaded cost,
 * which spreads feeds over the approaches. Load stays out of the first metric because it changes
 * faster than a distance vector converges: see journal/design/command-path.md.
 */
public final class CommandGradient {
  public static final int NO_PATH = Neighbor.UNUSABLE_COST;

  private static final long UPLINK_TIMEOUT_US = 700_000;
  private static final long UPLINK_TIMEOUT_PER_COST_US = 3_000;
  private static final int MAX_UPLINK_DETOUR_COST = 48 * Neighbor.UNIT_COST;

  /** An uplink with a longer round trip cannot carry voice, and serves only without a mesh path. */
  private static final long MAX_LIVE_ROUND_TRIP_US = 250_000;

  /**
   * A fast uplink stays in the gradient with a queue of up to this round trip and duration, which
   * its grants drain. Otherwise feeds would move to the neighbors' uplinks in the same cell.
   */
  private static final long MAX_QUEUED_ROUND_TRIP_US = 450_000;

  private static final long MAX_QUEUED_US = 3_000_000;

  /**
   * A node that has just booted or resumed lacks a mesh path only because it has not listened. It
   * listens this long before it draws the neighbors' feeds to a slow uplink.
   */
  private static final long PATH_SEARCH_US = 700_000;

  /** Hop costs added at full utilization. */
  private static final double LOAD_WEIGHT = 6;

  /** Gain for each beacon. Load is smoothed over seconds, so that paths do not follow bursts. */
  private static final double LOAD_GAIN = 0.15;

  private static final double CONGESTED_UTILIZATION = 0.5;
  private static final int MIN_PROGRESS = Neighbor.UNIT_COST * 3 / 4;
  private static final int UNANSWERED_PENALTY = 24;

  /** A round raises the mesh cost by less than this if it has only lost some adverts. */
  private static final int MIN_DETOUR_COST = 4 * Neighbor.UNIT_COST;

  private static final long ADVERT_LIFETIME_US = 100_000;

  // The results of the last computeCost: the lowest costs, and the neighbor of the first.
  private final BestCosts bestCosts = new BestCosts();
  private int bestId;

  private final NodeContext context;
  private final LinkLayer link;
  private final AdvertTable adverts = new AdvertTable();

  private final CommandTicks ticks = new CommandTicks();
  private final LanMembers lanMembers;
  private final RoundWave wave;
  private final @Nullable RoundClock clock;
  private final PathHeadroom pathHeadroom;
  private final AnypathGradient anypath;
  private long screenExpiryUs = Long.MIN_VALUE / 2;
  private long uplinkConfirmedUs = Long.MIN_VALUE / 2;
  private long pathSearchEndUs = Long.MAX_VALUE;
  private double load;
  private int meshCost = NO_PATH;

  private int meshNextHopId;
  private int loadedCost = NO_PATH;
  private int uplinkCost = NO_PATH;
  private @Nullable Neighbor relay;
  private long relayRoundTripUs;
  private long uplinkFastUs = Timer.DISTANT_PAST_US;
  private boolean isUplinkLive;
  private boolean hasRisen;

  public CommandGradient(NodeContext context, LinkLayer link, RadioAirtime airtime) {
    pathHeadroom = new PathHeadroom(airtime);
    anypath = new AnypathGradient(context, link, this::isCommand, this::getMeshPathAgeUs);
    this.context = context;
    this.link = link;
    lanMembers = new LanMembers(context, link);
    wave = new RoundWave(context, link, adverts, new RoundCosts());
    clock =
        context.getConfig().role() == Role.SCREEN
            ? new RoundClock(context, link.getLoadMonitor(), wave::startRound)
            : null;
    link.register(GradientAdvert.TYPE, this::onAdvert);
    link.addRemovalListener(neighbor -> adverts.store(neighbor, null));
    link.addBeaconSource(this::appendAdvert);
  }

  /** Returns whether this node is a screen, or a relay or wired radio with a LAN link to one. */
  public boolean isCommand() {
    return context.getConfig().role() == Role.SCREEN || context.getNowUs() < screenExpiryUs;
  }

  public LanMembers getLanMembers() {
    return lanMembers;
  }

  /** Returns the {@link Site#id} of the LAN at which the mesh path ends. */
  public int getPathSiteId() {
    return ticks.getPathSite().id();
  }

  /** Returns whether the mesh path ends at a LAN on which relay {@code relayId} is not heard. */
  public boolean isRelayMissing(int relayId) {
    return ticks.getPathSite().missingRelayIds().contains(relayId);
  }

  /** Returns whether {@link #isRelayMissing} holds for some relay. */
  public boolean isAnyRelayMissing() {
    return !ticks.getPathSite().missingRelayIds().isEmpty();
  }

  /** Returns whether {@link #isRelayMissing} holds for all enrolled relays, and there is one. */
  public boolean areAllRelaysMissing() {
    List<Integer> missingIds = ticks.getPathSite().missingRelayIds();
    return !missingIds.isEmpty() && missingIds.containsAll(lanMembers.listEnrolledIds(Role.RELAY));
  }

  /** Returns whether radio and LAN links alone lead to command. */
  public boolean hasMeshPath() {
    return getMeshPathAgeUs() < CommandTicks.PATH_TIMEOUT_US;
  }

  /** Returns the time since the last proof of a mesh path. */
  public long getMeshPathAgeUs() {
    return isCommand() ? 0 : ticks.getAgeUs(context.getNowUs());
  }

  /** Returns whether command's ticks stopped before {@code timeUs}. */
  public boolean isSilentSince(long timeUs) {
    return ticks.isOverdueSince(timeUs, link.getBeaconIntervalUs(), context.getNowUs());
  }

  /** Returns whether many frames collide here, or on the path. */
  public boolean isCongested() {
    return link.getLoadMonitor().getSharedUtilization() > CONGESTED_UTILIZATION
        || pathHeadroom.getHeadroom() < -CongestionMeter.FEED_LOAD;
  }

  /** Returns whether the latest round has raised the costs, so that they lead around a break. */
  public boolean hasRisen() {
    return hasRisen;
  }

  /** Returns the path that costs less now. */
  public CommandPath getBestPath() {
    return uplinkCost < meshCost ? CommandPath.UPLINK : CommandPath.MESH;
  }

  /** Returns this node's cost to command over {@code path}, or {@link #NO_PATH}. */
  public int getCost(CommandPath path) {
    return switch (path) {
      case MESH, RESEND -> meshCost;
      case UPLINK -> uplinkCost;
    };
  }

  /** Returns the next hops to {@code destination} if it is a screen where the mesh path ends. */
  public List<Neighbor> rankNextHops(int destination) {
    boolean isOnPath =
        getPathSiteId() == 0
            ? lanMembers.listEnrolledIds(Role.SCREEN).contains(destination)
            : getPathSiteId() == destination;
    return isOnPath ? rankNeighbors(CommandPath.MESH, 1) : List.of();
  }

  /** Returns the best next hop to command on any medium, or null at command or without a path. */
  public @Nullable Neighbor getNextHop() {
    List<Neighbor> ranked = rankNeighbors(getBestPath(), 1);
    return ranked.isEmpty() ? null : ranked.get(0);
  }

  /**
   * Adopts the cost that {@code neighbor} has sent with data. A chunk that enters a dead end raises
   * the cost of each node that it visits, and so leaves in milliseconds instead of beacon periods.
   */
  public void onCostHeard(Neighbor neighbor, int cost) {
    GradientAdvert advert = adverts.find(neighbor, 0);
    if (advert != null
        && advert.meshCost() != NO_PATH
        && Math.abs(cost - advert.meshCost()) > Neighbor.UNIT_COST / 4) {
      adverts.correct(neighbor, advert, cost);
    }
  }

  /**
   * Penalizes a candidate until its next beacon, after {@code retryCount} unanswered retries. If no
   * other links lead to it, as in a chain, a penalty would only turn chunks back.
   */
  public void onUnanswered(Neighbor neighbor, int retryCount) {
    if (!neighbor.isBypassed()
        || link.getNeighbors().stream().filter(other -> other.getMedium() != Medium.UPLINK).count()
            <= 2) {
      return;
    }
    int penalty = UNANSWERED_PENALTY * Math.min(retryCount, 4);
    GradientAdvert advert = adverts.find(neighbor, 0);
    if (advert != null && advert.meshCost() != NO_PATH) {
      adverts.correct(neighbor, advert, advert.meshCost() + penalty);
    }
  }

  /** Has a screen rebuild the costs soon, because a stream has stalled. */
  public void requestRound() {
    if (clock != null) {
      clock.requestRound();
    }
  }

  /** Tells a screen of media that is bound for it, for which it keeps the costs more current. */
  public void onMedia() {
    if (clock != null) {
      clock.onMedia();
    }
  }

  /** Offers this guard's uplink to the gradient, or withdraws it with null. */
  public void setUplink(@Nullable Neighbor relay, long roundTripUs) {
    this.relay = relay;
    this.relayRoundTripUs = roundTripUs;
    long nowUs = context.getNowUs();
    uplinkFastUs = relay != null && isUplinkFast() ? nowUs : uplinkFastUs;
    isUplinkLive = roundTripUs <= MAX_QUEUED_ROUND_TRIP_US && nowUs - uplinkFastUs < MAX_QUEUED_US;
    updateCosts();
  }

  /** Returns whether this guard's uplink is fast enough for voice. */
  public boolean isUplinkFast() {
    return relayRoundTripUs <= MAX_LIVE_ROUND_TRIP_US;
  }

  /** Returns the round trip of this guard's uplink, or 0 if it has not been measured. */
  public long getUplinkRoundTripUs() {
    return relayRoundTripUs;
  }

  /**
   * Returns the neighbors that are closer to command, by their cost plus the weighted link cost.
   */
  public List<Neighbor> rankNeighbors(CommandPath path, double linkWeight) {
    List<Neighbor> ranked = new ArrayList<>();
    if (isCommand()) {
      return ranked;
    }
    updateCosts();
    double linkFactor = linkWeight * (path == CommandPath.UPLINK ? 1 : getLoadFactor());
    List<Neighbor> neighbors = link.getNeighbors();
    long[] keys = new long[neighbors.size()];
    int keyCount = 0;
    for (int index = 0; index < keys.length && getCost(path) != NO_PATH; index++) {
      int cost = getAdvertisedCost(path, neighbors.get(index));
      int linkCost =
          isCloser(neighbors.get(index), cost, getCost(path))
              ? getLinkCost(neighbors.get(index))
              : NO_PATH;
      if (linkCost < NO_PATH) {
        keys[keyCount++] =
            (long) (getLoadedCost(path, neighbors.get(index)) + linkCost * linkFactor)
                    << Integer.SIZE
                | index;
      }
    }
    Arrays.sort(keys, 0, keyCount);
    for (int index = 0; index < keyCount; index++) {
      ranked.add(neighbors.get((int) keys[index]));
    }
    return ranked;
  }

  /** Returns the cost to command that {@code neighbor} advertises, or {@link #NO_PATH}. */
  public int getAdvertisedCost(CommandPath path, Neighbor neighbor) {
    return getAdvertisedCost(path, neighbor, wave.getMinRound());
  }

  private int getAdvertisedCost(CommandPath path, Neighbor neighbor, long minRound) {
    if (neighbor.getMedium() == Medium.UPLINK) {
      boolean isUsable =
          path == CommandPath.UPLINK && neighbor.equals(relay) && (isUplinkLive || isCutOff());
      return isUsable ? 0 : NO_PATH;
    }
    GradientAdvert advert = adverts.find(neighbor, path == CommandPath.UPLINK ? 0 : minRound);
    if (advert == null || path == CommandPath.UPLINK) {
      return advert == null ? NO_PATH : advert.uplinkCost();
    }
    return advert.nextHopId() == context.getDeviceId() || ticks.isStale(advert, context.getNowUs())
        ? NO_PATH
        : advert.meshCost();
  }

  /** Two radio neighbors of nearly equal cost can each take the other to be closer. */
  private static boolean isCloser(Neighbor neighbor, int advertisedCost, int ownCost) {
    return advertisedCost <= ownCost - (neighbor.getMedium() == Medium.RADIO ? MIN_PROGRESS : 1);
  }

  private boolean isCutOff() {
    return !hasMeshPath() && context.getNowUs() >= pathSearchEndUs;
  }

  private static int getLinkCost(Neighbor neighbor) {
    return neighbor.getMedium() == Medium.UPLINK ? 2 * Neighbor.UNIT_COST : neighbor.getCost();
  }

  /** Advertising a shadow on a link without an alternative would only turn traffic back. */
  private static int getAdvertisedLinkCost(Neighbor neighbor) {
    return neighbor.getMedium() == Medium.RADIO && !neighbor.isBypassed()
        ? neighbor.getStableCost()
        : getLinkCost(neighbor);
  }

  private void updateCosts() {
    if (isCommand()) {
      meshCost = 0;
      meshNextHopId = 0;
      loadedCost = 0;
      return;
    }
    meshCost = hasMeshPath() ? computeCost(CommandPath.MESH, false) : NO_PATH;
    meshNextHopId = meshCost == NO_PATH ? 0 : bestId;
    loadedCost = computeCost(CommandPath.MESH, true);
    long nowUs = context.getNowUs();
    pathSearchEndUs =
        getMeshPathAgeUs() < CommandTicks.PATH_TIMEOUT_US / 2
            ? Long.MAX_VALUE
            : Math.min(pathSearchEndUs, nowUs + PATH_SEARCH_US);
    if (relay != null && getAdvertisedCost(CommandPath.UPLINK, relay) == 0) {
      uplinkConfirmedUs = nowUs;
    }
    int cost = computeCost(CommandPath.UPLINK, false);
    // Without the age limit, costs would count to infinity after the last uplink has failed.
    uplinkCost =
        cost < MAX_UPLINK_DETOUR_COST
                && nowUs - uplinkConfirmedUs < UPLINK_TIMEOUT_US + cost * UPLINK_TIMEOUT_PER_COST_US
            ? cost
            : NO_PATH;
  }

  private int computeCost(CommandPath path, boolean isLoaded) {
    return computeCost(path, isLoaded, wave.getMinRound());
  }

  private int computeCost(CommandPath path, boolean isLoaded, long minRound) {
    bestCosts.clear();
    bestId = 0;
    double linkFactor = isLoaded ? getLoadFactor() : 1;
    for (Neighbor neighbor : link.getNeighbors()) {
      int cost = getAdvertisedCost(path, neighbor, minRound);
      if (isLoaded) {
        cost = isCloser(neighbor, cost, meshCost) ? getLoadedCost(path, neighbor) : NO_PATH;
      }
      if (cost < bestCosts.getBound()
          && bestCosts.add(cost + (int) (linkFactor * getAdvertisedLinkCost(neighbor)))) {
        bestId = neighbor.getId();
      }
    }
    return bestCosts.getMean((int) (linkFactor * Neighbor.UNIT_COST));
  }

  private double getLoadFactor() {
    return 1 + LOAD_WEIGHT * load * load;
  }

  /** Returns the same as {@link #getAdvertisedCost}, with each link weighted by its load. */
  public int getLoadedCost(CommandPath path, Neighbor neighbor) {

    GradientAdvert advert =
        path == CommandPath.UPLINK ? null : adverts.find(neighbor, wave.getMinRound());
    return advert == null ? getAdvertisedCost(path, neighbor) : advert.loadedCost();
  }

  private void onAdvert(Neighbor sender, GradientAdvert advert) {
    adverts.store(sender, advert);
    if (sender.getMedium() == Medium.RADIO) {
      pathHeadroom.onAdvert(advert, anypath.getCost());
    }
    if (advert.uplinkCost() != NO_PATH) {
      uplinkConfirmedUs = Math.max(uplinkConfirmedUs, context.getNowUs() - advert.uplinkAgeUs());
    }
    if (advert.meshCost() == 0
        && sender.getMedium() == Medium.LAN
        && isGateway()
        && lanMembers.hasTwoWayLink(sender.getId())
        && !advert.site().missingRelayIds().contains(context.getDeviceId())) {
      screenExpiryUs = context.getNowUs() + LanMembers.TIMEOUT_US;
    }
    boolean hasPath = advert.meshCost() != NO_PATH && sender.getStableCost() != NO_PATH;
    if (isTickSource()) {
      // After all screens were down, only the guards remember how far the counter had got.
      ticks.catchUp(advert.sequence());
    } else if (hasPath && (advert.isInBeacon() || !hasMeshPath())) {
      // A tick that overtook the beacons would be followed by a gap, which looks like a break.
      ticks.onTick(advert, context.getNowUs());
      followTick(advert, context.getNowUs());
    }
    if (hasPath || isCommand()) {
      if (advert.round() > wave.getRound()) {
        ticks.onRound(context.getNowUs());
      }
      wave.onAdvert(sender, advert, isCommand() ? 0 : meshCost);
    }
  }

  /**
   * After a break, the costs behind it would rise by one hop for each beacon until they reach the
   * detour's. Dropping the neighbors with stale ticks takes one pass instead.
   */
  private void followTick(GradientAdvert advert, long nowUs) {
    if (meshCost == NO_PATH || isCommand()) {
      ticks.onPathTick(advert, nowUs);
      updateCosts();
    } else if (advert.meshCost() < meshCost && ticks.isFresherThanPath(advert)) {
      ticks.onPathTick(advert, nowUs);
    } else if (ticks.revealsBreak(advert, link.getBeaconIntervalUs(), nowUs)) {
      context
          .getCounters(GradientCounter.class)
          .increment(GradientCounter.GRADIENT_BREAKS_DETECTED);
      ticks.onBreak(advert, nowUs);
      updateCosts();
    }
  }

  /** A wired radio that only repeated the LAN's ticks would lag, which looks like a break. */
  private boolean isTickSource() {
    return isCommand() && context.getConfig().role() != Role.RELAY;
  }

  private boolean isGateway() {
    Role role = context.getConfig().role();
    return role == Role.RELAY || role == Role.WIRED_RADIO;
  }

  private void appendAdvert(Medium medium, List<Message> beacon) {
    if (!isAdvertisedOn(medium)) {
      return;
    }
    if (medium == Medium.RADIO) {
      load += LOAD_GAIN * (link.getLoadMonitor().getBusyShare() - load);
    }
    updateCosts();
    updateAnypathCost();
    beacon.add(createAdvert(medium, true));
  }

  private boolean isAdvertisedOn(Medium medium) {
    return medium == Medium.RADIO
        || (medium == Medium.LAN && context.getConfig().role() != Role.RELAY);
  }

  private void updateAnypathCost() {
    int sample = anypath.compute(adverts, ticks, wave.getMinRound());
    anypath.update(hasMeshPath() ? sample : NO_PATH);
  }

  private final class RoundCosts implements RoundWave.Costs {
    @Override
    public int computeAnypathCost(long minRound) {
      return isCommand() ? 0 : anypath.compute(adverts, ticks, minRound);
    }

    @Override
    public int computeMeshCost(long minRound) {
      return isCommand()
          ? 0
          : hasMeshPath() ? computeCost(CommandPath.MESH, false, minRound) : NO_PATH;
    }

    @Override
    public void onRoundJoined(boolean isStandby) {
      int previousCost = meshCost;
      updateCosts();
      hasRisen = previousCost == NO_PATH || meshCost - previousCost > MIN_DETOUR_COST;
      updateAnypathCost();
      anypath.setStandby(isStandby);
      if (clock != null) {
        clock.onRound();
      }
    }

    @Override
    public void sendAdvert(Medium medium) {
      if (medium == Medium.RADIO
          && link.isSuspended(TrafficClass.BEACON, GradientAdvert.TYPE.code())) {
        return;
      }
      if (isAdvertisedOn(medium) && context.getConfig().media().contains(medium)) {
        context
            .getCounters(GradientCounter.class)
            .increment(GradientCounter.GRADIENT_ROUND_ADVERTS_SENT);
        link.broadcast(
            medium,
            TrafficClass.BEACON,
            createAdvert(medium, false),
            context.getNowUs() + ADVERT_LIFETIME_US);
      }
    }
  }

  private GradientAdvert createAdvert(Medium medium, boolean isInBeacon) {
    wave.onAdvertised(meshCost);
    int tick = isTickSource() ? ticks.advance(lanMembers.describeSite()) : ticks.getPathTick();
    // On the LAN only a screen advertises 0, so two wired radios cannot take each other for one.
    int minCost = medium == Medium.LAN && isGateway() ? Neighbor.LAN_COST : 0;
    return new GradientAdvert(
        tick,
        wave.getRound(),
        isInBeacon,
        Math.max(minCost, meshCost),
        meshNextHopId,
        Math.max(minCost, loadedCost),
        uplinkCost,
        context.getNowUs() - uplinkConfirmedUs,
        anypath.getAdvertisedCost(),
        pathHeadroom.getHeadroom(),
        pathHeadroom.getLevel(),
        ticks.getPathSite());
  }

  public AnypathGradient getAnypath() {
    return anypath;
  }

  public PathHeadroom getPathHeadroom() {
    return pathHeadroom;
  }
}
