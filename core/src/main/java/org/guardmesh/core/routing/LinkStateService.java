package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;

/** Exchanges link state among the members, inside a fixed byte budget. */
final class LinkStateService {
  private static final int BYTES_PER_SECOND = 2500;

  /** Lets a cold start or a healed partition move a whole database at the size limit of updates. */
  private static final int BURST_BYTES = 64_000;

  private static final int USUAL_MEMBER_NEIGHBORS = 8;
  private static final int MAX_UPDATE_BYTES = 1400;
  private static final long MEAN_UPDATE_INTERVAL_US = 250_000;
  private static final long MIN_UPDATE_INTERVAL_US = 180_000;

  /**
   * While nothing moves, an update waits this much longer for a beacon to share a datagram with.
   */
  private static final long BEACON_WAIT_US = 400_000;

  /** Each update repeats this much of the database in rotation, to repair losses. */
  private static final int REPAIR_BYTES = 20;

  /** The same, of recent records, inside a moving crowd: members that disagree there form loops. */
  private static final int UNSETTLED_REPAIR_BYTES = 200;

  /** The same while a neighboring member knows fewer devices, and the budget has a reserve. */
  private static final int CATCH_UP_BYTES = 600;

  private static final int CATCH_UP_RESERVE_BYTES = 4000;

  /** While new devices keep arriving, a neighbor is behind only by the updates in flight. */
  private static final long CATCH_UP_DELAY_US = 1_000_000;

  /** Shared by all of a node's bridging uplinks, which may cross one congested cell. */
  private static final int UPLINK_BYTES_PER_SECOND = 4 * BYTES_PER_SECOND;

  /** Where the network exceeds the scope, neighbors always differ by their scopes' edges. */
  private static final double MIN_SCOPED_DEVICE_SHARE = 0.7;

  /** A link that costs more often loses both broadcasts of a record. */
  private static final int MAX_RELIABLE_LINK_COST = 3 * Neighbor.UNIT_COST / 2;

  /** More weak links are a sign of collisions, to which the retries of unicasts would add. */
  private static final int MAX_WEAK_LINK_COUNT = 8;

  private static final long UPDATE_LIFETIME_US = 1_000_000;
  private static final long EXPIRY_INTERVAL_US = 10_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final Backbone backbone;
  private final LinkStateDatabase database;
  private final LinkStateOriginator originator;
  private final LinkStateOutbox outbox;
  private final LinkStateScope scope;
  private final AreaService areas;
  private final Counters<RoutingCounter> counters;
  private final TokenBucket budget = new TokenBucket(BYTES_PER_SECOND, BURST_BYTES);
  private final TokenBucket uplinkBudget =
      new TokenBucket(UPLINK_BYTES_PER_SECOND, 2 * BURST_BYTES);
  private final Timer updateTimer;
  private final Timer expiryTimer;

  /** The origins of the unsent records that name a new device. */
  private final Set<Integer> newDeviceOrigins = new HashSet<>();

  private boolean isNeighborBehind;
  private long newDeviceUs;
  private long earliestUpdateUs;

  LinkStateService(
      NodeContext context,
      LinkLayer link,
      NeighborStatuses statuses,
      Backbone backbone,
      LinkStateDatabase database,
      AreaService areas) {
    this.areas = areas;
    this.scope = new LinkStateScope(context, link, database);
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.backbone = backbone;
    this.database = database;
    this.originator = new LinkStateOriginator(context, link, statuses, backbone, database);
    this.outbox = new LinkStateOutbox(database);
    this.counters = context.getCounters(RoutingCounter.class);
    this.updateTimer = context.createTimer(this::sendUpdate);
    this.expiryTimer = context.createTimer(this::removeExpired);
  }

  void start() {
    expiryTimer.scheduleAt(context.getNowUs() + EXPIRY_INTERVAL_US);
    link.register(LinkStateUpdate.TYPE, this::onUpdate);
    link.addRemovalListener(this::onNeighborRemoved);
    backbone.setChangeListener(() -> scheduleUpdate(0));
    link.addBeaconSource((medium, beacon) -> onBeacon(medium));
  }

  /** Sends an update that is nearly due now, so that it shares the beacon's datagram. */
  private void onBeacon(Medium medium) {
    if (medium == Medium.RADIO
        && updateTimer.isPending()
        && context.getNowUs() >= earliestUpdateUs) {
      updateTimer.cancel();
      sendUpdate();
    }
  }

  /** A device that is driven to another venue would pass the old one's records on as nearby. */
  private void onNeighborRemoved(Neighbor neighbor) {
    if (areas.isActive()
        && neighbor.getMedium() == Medium.RADIO
        && !context.getConfig().role().isWired()
        && link.getNeighbors(Medium.RADIO).stream().allMatch(Neighbor::isRemoved)) {
      database.removeBeyond(0);
    }
  }

  private void removeExpired() {
    database.removeExpired();
    expiryTimer.scheduleAt(context.getNowUs() + EXPIRY_INTERVAL_US);
  }

  private void onUpdate(Neighbor sender, LinkStateUpdate update) {
    boolean isDownlink = sender.getMedium() == Medium.UPLINK && !isRelay();
    scope.updateRadius();
    isNeighborBehind |= isBehind(update);
    int hopCount = scope.countHops(sender);
    int maxDistance = scope.getMaxStoredDistance() - hopCount;
    List<LinkStateUpdate.Entry> entries = update.entries();
    for (int index = 0; index < entries.size(); index++) {
      LinkStateUpdate.Entry entry = entries.get(index);
      LinkStateRecord record = entry.record();
      if (record.origin() == context.getDeviceId()) {
        originator.onOwnRecord(record);
        scheduleUpdate(0);
      } else if (entry.distance() <= maxDistance && database.isNew(entry)) {
        if (scope.needsAreas(entry.distance() + hopCount)) {
          areas.activate();
        }
        boolean isNewMember =
            !entry.isMinor()
                && !record.isWithdrawal()
                && database.findRecord(record.origin()) == null;
        boolean hasNewDevice = database.store(entry.advance(hopCount, isDownlink), sender.getId());
        if (hasNewDevice) {
          newDeviceUs = context.getNowUs();
        }
        if (backbone.isBackbone()) {
          outbox.markChanged(record.origin(), hasNewDevice || isNewMember);
          if (hasNewDevice) {
            newDeviceOrigins.add(record.origin());
          }
        }
      } else {
        if (entry.distance() == 0) {
          correctRestartedOrigin(sender, record);
        }
        if (areas.isActive()
            && database.shortenDistance(entry, hopCount)
            && backbone.isBackbone()) {
          outbox.markChanged(record.origin(), false);
        }
      }
    }
  }

  /** Returns whether the sender of {@code update} lacks devices that this node can supply. */
  private boolean isBehind(LinkStateUpdate update) {
    if (!areas.isActive()) {
      return update.deviceCount() < database.getDeviceCount();
    }
    // A wired node also counts the devices around the LAN's other radios.
    return !context.getConfig().role().isWired()
        && update.deviceCount() < MIN_SCOPED_DEVICE_SHARE * database.getDeviceCount();
  }

  /** Tells an origin that restarted its sequence which version it has to exceed. */
  private void correctRestartedOrigin(Neighbor sender, LinkStateRecord record) {
    LinkStateUpdate.Entry stored =
        database.createEntryAt(database.findOriginIndex(record.origin()));
    long nowUs = context.getNowUs();
    if (stored != null
        && backbone.isBackbone()
        && LinkStateRecord.isNewer(stored.record().sequence(), record.sequence())
        && budget.tryTake(MAX_UPDATE_BYTES / 4.0, nowUs)) {
      LinkStateUpdate correction = createUpdate(List.of(stored));
      link.unicast(sender, TrafficClass.CONTROL, correction, nowUs + UPDATE_LIFETIME_US);
    }
  }

  private void scheduleUpdate(long beaconWaitUs) {
    if (!updateTimer.isPending()) {
      long delayUs =
          MEAN_UPDATE_INTERVAL_US / 2 + context.getRandom().nextLong(MEAN_UPDATE_INTERVAL_US);
      earliestUpdateUs = context.getNowUs() + (long) (MIN_UPDATE_INTERVAL_US * getCrowdingFactor());
      updateTimer.scheduleAt(
          context.getNowUs() + beaconWaitUs + (long) (delayUs * getCrowdingFactor()));
    }
  }

  /** Loss and movement multiply the members, which then share the budget of the usual number. */
  private double getCrowdingFactor() {
    return Math.max(1, (double) backbone.getMemberNeighborCount() / USUAL_MEMBER_NEIGHBORS);
  }

  /** Updates are not part of beacons, whose interval would stretch with their size. */
  private void sendUpdate() {
    if (!originator.isIdle()) {
      scheduleUpdate(backbone.isChangeUrgent() ? 0 : BEACON_WAIT_US);
    }
    LinkStateUpdate.Entry ownEntry = originator.pollEntry();
    if (ownEntry != null) {
      counters.increment(RoutingCounter.LINK_STATE_ORIGINATED);
      if (database.store(ownEntry, context.getDeviceId())) {
        newDeviceOrigins.add(context.getDeviceId());
      }
      outbox.markChanged(ownEntry.record().origin(), true);
    } else if (!backbone.isBackbone()) {
      return;
    }
    long nowUs = context.getNowUs();
    int maxBytes = (int) Math.min(MAX_UPDATE_BYTES, budget.getTokens(nowUs));
    boolean isCatchingUp =
        isNeighborBehind
            && nowUs - newDeviceUs > CATCH_UP_DELAY_US
            && budget.getTokens(nowUs) > CATCH_UP_RESERVE_BYTES;
    isNeighborBehind = false;
    boolean isRecentOnly = link.isUnsettled() && !isCatchingUp;
    int repairBytes =
        isCatchingUp ? CATCH_UP_BYTES : isRecentOnly ? UNSETTLED_REPAIR_BYTES : REPAIR_BYTES;
    List<LinkStateUpdate.Entry> entries =
        outbox.takeEntries(maxBytes, repairBytes, isRecentOnly, context.getRandom());
    if (!backbone.isBackbone()) {
      outbox.clear();
      newDeviceOrigins.clear();
    }
    if (!entries.isEmpty()) {
      budget.take(outbox.getEncodedBytes() * getCrowdingFactor(), nowUs);
      counters.add(RoutingCounter.LINK_STATE_BYTES_SENT, outbox.getEncodedBytes());
      LinkStateUpdate update = createUpdate(entries);
      link.broadcast(Medium.RADIO, TrafficClass.CONTROL, update, nowUs + UPDATE_LIFETIME_US);
      link.broadcast(Medium.LAN, TrafficClass.CONTROL, update, nowUs + UPDATE_LIFETIME_US);
      sendOverWeakLinks(entries, nowUs);
      if (backbone.getBridgeCount() > 0) {
        sendOverBridges(update, nowUs);
      }
    }
  }

  /**
   * Unicasts the records that name a new device to each member that depends on a weak link, because
   * the radio retries a unicast. Every node behind that link would otherwise wait for the repair.
   */
  private void sendOverWeakLinks(List<LinkStateUpdate.Entry> sentEntries, long nowUs) {
    List<LinkStateUpdate.Entry> entries = new ArrayList<>();
    for (LinkStateUpdate.Entry entry : sentEntries) {
      if (newDeviceOrigins.remove(entry.record().origin())) {
        entries.add(entry);
      }
    }
    if (entries.isEmpty()) {
      return;
    }
    List<Neighbor> members = new ArrayList<>(link.getNeighbors(Medium.RADIO));
    members.removeIf(neighbor -> !statuses.isBackbone(neighbor));
    List<Neighbor> dependents = new ArrayList<>(members);
    dependents.removeIf(member -> !dependsOnWeakLink(member, members));
    if (dependents.size() <= MAX_WEAK_LINK_COUNT) {
      for (Neighbor member : dependents) {
        link.unicast(
            member, TrafficClass.CONTROL, createUpdate(entries), nowUs + UPDATE_LIFETIME_US);
      }
    }
  }

  /** Returns whether the link to {@code member} is weak, and none of {@code members} spans it. */
  private static boolean dependsOnWeakLink(Neighbor member, List<Neighbor> members) {
    int cost = member.getStableCost();
    return cost > MAX_RELIABLE_LINK_COST
        && cost < Neighbor.UNUSABLE_COST
        && members.stream()
            .noneMatch(
                other -> other.getStableCost() < cost && other.getCostTo(member.getId()) < cost);
  }

  private void sendOverBridges(LinkStateUpdate update, long nowUs) {
    List<LinkStateUpdate.Entry> entries = new ArrayList<>(update.entries());
    if (!isRelay() && !link.getUplinkPort().isReturningLinkState()) {
      entries.removeIf(LinkStateUpdate.Entry::isFromDownlink);
    }
    if (entries.isEmpty()) {
      return;
    }
    if (uplinkBudget.tryTake(
        (double) outbox.getEncodedBytes() * backbone.getBridgeCount(), nowUs)) {
      link.broadcast(
          Medium.UPLINK, TrafficClass.CONTROL, createUpdate(entries), nowUs + UPDATE_LIFETIME_US);
    } else {
      counters.increment(RoutingCounter.LINK_STATE_DROPPED_UPLINK_BUDGET);
    }
  }

  private LinkStateUpdate createUpdate(List<LinkStateUpdate.Entry> entries) {
    return new LinkStateUpdate(database.getDeviceCount(), entries);
  }

  private boolean isRelay() {
    return context.getConfig().role() == Role.RELAY;
  }
}
