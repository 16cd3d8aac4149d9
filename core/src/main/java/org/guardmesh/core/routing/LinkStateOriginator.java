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
  private final Backbone backbone;
  private final LinkStateDatabase database;
  private LinkStateRecord record;
  private long originatedUs = NEVER;
  private int nextSequence;
  private boolean isSuperseded;

  LinkStateOriginator(
      NodeContext context,
      LinkLayer link,
      NeighborStatuses statuses,
      Backbone backbone,
      LinkStateDatabase database) {
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.backbone = backbone;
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

  /** Returns whether this node is no member and has nothing to withdraw. */
  boolean isIdle() {
    return !backbone.isBackbone() && record.isWithdrawal() && !isSuperseded;
  }

  /** Returns a new version of the record, or null if the last one still serves. */
  @Nullable LinkStateRecord pollRecord() {
    long elapsedUs = context.getNowUs() - originatedUs;
    if (elapsedUs < MIN_INTERVAL_US || isIdle()) {
      return null;
    }
    LinkStateRecord candidate =
        backbone.isBackbone()
            ? buildRecord()
            : LinkStateRecord.createWithdrawal(
                context.getDeviceId(), nextSequence, backbone.getAdvertiserId());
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
    for (int memberId : candidate.memberIds()) {
      LinkStateRecord other = database.findRecord(memberId);
      if (!record.hasMember(memberId) && (other == null || !other.hasMember(record.origin()))) {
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
    for (int index = 0; index < record.memberIds().length; index++) {
      int newIndex = Arrays.binarySearch(candidate.memberIds(), record.memberIds()[index]);
      if (newIndex < 0
          || candidate.memberCosts()[newIndex] >= MAX_COST_RATIO * record.memberCosts()[index]) {
        return true;
      }
    }
    return false;
  }

  private LinkStateRecord buildRecord() {
    TreeMap<Integer, Integer> memberCosts = new TreeMap<>();
    TreeSet<Integer> selectorIds = new TreeSet<>();
    for (Neighbor neighbor : link.getNeighbors()) {
      if (statuses.isBackbone(neighbor)) {
        if (isAdvertisable(neighbor) && memberCosts.size() < LinkStateRecord.MAX_MEMBERS) {
          memberCosts.merge(neighbor.getId(), neighbor.getStableCost(), Math::min);
        }
      } else if (statuses.getAdvertiserId(neighbor) == context.getDeviceId()
          && neighbor.getStableCost() < Neighbor.UNUSABLE_COST
          && selectorIds.size() < LinkStateRecord.MAX_SELECTORS) {
        selectorIds.add(neighbor.getId());
      }
    }
    return new LinkStateRecord(
        context.getDeviceId(),
        nextSequence,
        false,
        toArray(memberCosts.keySet()),
        toArray(memberCosts.values()),
        toArray(selectorIds));
  }

  private boolean isAdvertisable(Neighbor member) {
    int cost = Backbone.getSettledCost(member);
    return cost <= MAX_NEW_LINK_COST
        || (cost <= MAX_OLD_LINK_COST && record.hasMember(member.getId()))
        || (cost < Neighbor.UNUSABLE_COST
            && (member.getMedium() != Medium.RADIO || backbone.getDependents().contains(member)));
  }

  private static int[] toArray(Collection<Integer> values) {
    return values.stream().mapToInt(Integer::intValue).toArray();
  }
}
