package org.guardmesh.core.routing;

import java.util.Arrays;
import java.util.Collection;
import java.util.TreeMap;
import java.util.TreeSet;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** Builds this node's link-state record, and decides when a new version is worth sending. */
final class LinkStateOriginator {
  private static final long REFRESH_INTERVAL_US = 60_000_000;
  private static final long MIN_INTERVAL_US = 400_000;

  /** A link joins the record up to this cost. */
  private static final int MAX_NEW_LINK_COST = 24;

  /** An advertised link stays up to this cost. */
  private static final int MAX_OLD_LINK_COST = 192;

  private static final int MAX_COST_RATIO = 4;
  private static final int SEQUENCE_MASK = 0xffff;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final RelaySet relaySet;
  private final LinkStateDatabase database;
  private LinkStateRecord record;
  private long originatedUs = NEVER;
  private int nextSequence;
  private boolean isSuperseded;

  LinkStateOriginator(
      NodeContext context,
      LinkLayer link,
      NeighborStatuses statuses,
      RelaySet relaySet,
      LinkStateDatabase database) {
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.relaySet = relaySet;
    this.database = database;
    this.record = LinkStateRecord.createWithdrawal(context.getDeviceId(), 0, 0);
    // A random start keeps a version of this boot from equalling a different one of the last.
    this.nextSequence = context.getRandom().nextInt(SEQUENCE_MASK + 1);
  }

  /** Handles a record of this device from an earlier boot: the next version has to exceed it. */
  void onOwnRecord(LinkStateRecord heard) {
    if (originatedUs == NEVER || !LinkStateRecord.isNewer(nextSequence, heard.sequence())) {
      nextSequence = (heard.sequence() + 1) & SEQUENCE_MASK;
      isSuperseded = true;
    }
  }

  /** Returns whether this node is no relay and has nothing to withdraw. */
  boolean isIdle() {
    return !relaySet.isRelay() && record.isWithdrawal() && !isSuperseded;
  }

  /** Returns a new version of the record, or null if the last one still serves. */
  @Nullable LinkStateRecord pollRecord() {
    long elapsedUs = context.getNowUs() - originatedUs;
    if (elapsedUs < MIN_INTERVAL_US || isIdle()) {
      return null;
    }
    LinkStateRecord candidate =
        relaySet.isRelay()
            ? buildRecord()
            : LinkStateRecord.createWithdrawal(
                context.getDeviceId(), nextSequence, relaySet.getSelectedRelay());
    if (!isWorthSending(candidate) && !isSuperseded && elapsedUs < REFRESH_INTERVAL_US) {
      return null;
    }
    record = candidate;
    originatedUs = context.getNowUs();
    nextSequence = (nextSequence + 1) & SEQUENCE_MASK;
    isSuperseded = false;
    return record;
  }

  /**
   * A new link that the other end already advertises can wait, and so can a departed selector. One
   * that returns is still listed, but other nodes now locate it elsewhere.
   */
  private boolean isWorthSending(LinkStateRecord candidate) {
    for (int relayId : candidate.relayIds()) {
      LinkStateRecord other = database.findRecord(relayId);
      if (!record.hasRelay(relayId) && (other == null || !other.hasRelay(record.origin()))) {
        return true;
      }
    }
    return candidate.isWithdrawal() != record.isWithdrawal()
        || hasDegradedLink(candidate)
        || !Arrays.stream(candidate.selectorIds())
            .allMatch(id -> record.hasSelector(id) && database.getLocation(id) == record.origin());
  }

  /** Returns whether an advertised link has gone, or now costs far more than others assume. */
  private boolean hasDegradedLink(LinkStateRecord candidate) {
    for (int index = 0; index < record.relayIds().length; index++) {
      int newIndex = Arrays.binarySearch(candidate.relayIds(), record.relayIds()[index]);
      if (newIndex < 0
          || candidate.relayCosts()[newIndex] >= MAX_COST_RATIO * record.relayCosts()[index]) {
        return true;
      }
    }
    return false;
  }

  private LinkStateRecord buildRecord() {
    TreeMap<Integer, Integer> relayCosts = new TreeMap<>();
    TreeSet<Integer> selectorIds = new TreeSet<>();
    for (Neighbor neighbor : link.getNeighbors()) {
      if (statuses.isRelay(neighbor)) {
        if (isAdvertisable(neighbor) && relayCosts.size() < LinkStateRecord.MAX_RELAYS) {
          relayCosts.merge(neighbor.getId(), neighbor.getStableCost(), Math::min);
        }
      } else if (statuses.getSelectedRelay(neighbor) == context.getDeviceId()
          && neighbor.getStableCost() < Neighbor.UNUSABLE_COST
          && selectorIds.size() < LinkStateRecord.MAX_SELECTORS) {
        selectorIds.add(neighbor.getId());
      }
    }
    return new LinkStateRecord(
        context.getDeviceId(),
        nextSequence,
        false,
        toArray(relayCosts.keySet()),
        toArray(relayCosts.values()),
        toArray(selectorIds));
  }

  private boolean isAdvertisable(Neighbor relay) {
    int cost = RelaySet.getSettledCost(relay);
    return cost <= MAX_NEW_LINK_COST
        || (cost <= MAX_OLD_LINK_COST && record.hasRelay(relay.getId()))
        || (cost < Neighbor.UNUSABLE_COST
            && (relay.getMedium() != Medium.RADIO || relaySet.getDependents().contains(relay)));
  }

  private static int[] toArray(Collection<Integer> values) {
    return values.stream().mapToInt(Integer::intValue).toArray();
  }
}
