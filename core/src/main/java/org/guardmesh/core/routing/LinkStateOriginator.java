package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** Builds this node's link-state record, and decides when a new version is worth sending. */
final class LinkStateOriginator {
  private static final long REFRESH_INTERVAL_US = 60_000_000;
  private static final long MIN_INTERVAL_US = 400_000;

  /** The same for changes that forwarders can work around with their two-hop knowledge. */
  private static final long MINOR_INTERVAL_US = 15_000_000;

  /** A link joins the record up to this cost. */
  private static final int MAX_NEW_LINK_COST = 32;

  /** An advertised link stays up to this cost. */
  private static final int MAX_OLD_LINK_COST = 192;

  /** The same in a moving crowd, where a link that degrades is about to break. */
  private static final int MAX_UNSETTLED_LINK_COST = 64;

  private static final int MAX_COST_RATIO = 4;
  private static final int SEQUENCE_MASK = 0xffff;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final Backbone backbone;
  private final LinkStateDatabase database;
  private LinkStateRecord record;

  /** The adjacent members at the last poll, some of which only the other end advertises. */
  private int[] adjacentIds = {};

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
  LinkStateUpdate.@Nullable Entry pollEntry() {
    long elapsedUs = context.getNowUs() - originatedUs;
    if (elapsedUs < MIN_INTERVAL_US || isIdle()) {
      return null;
    }
    LinkStateRecord candidate =
        backbone.isBackbone()
            ? buildRecord()
            : LinkStateRecord.createWithdrawal(
                context.getDeviceId(), nextSequence, backbone.getAdvertiserId());
    boolean isMinorDue = backbone.isChangeUrgent() || elapsedUs >= MINOR_INTERVAL_US;
    boolean hasLostLink =
        Arrays.stream(adjacentIds)
            .anyMatch(id -> !candidate.hasMember(id) && getPathCost(id) > MAX_OLD_LINK_COST);
    adjacentIds = candidate.isWithdrawal() ? new int[0] : candidate.memberIds();
    if (!hasLostLink
        && !isWorthSending(candidate, isMinorDue)
        && !isSuperseded
        && elapsedUs < REFRESH_INTERVAL_US) {
      return null;
    }
    boolean isMinor =
        !backbone.isChangeUrgent()
            && !isSuperseded
            && !hasLostLink
            && Arrays.stream(candidate.selectorIds()).allMatch(id -> isLocated(id, false));
    record = candidate;
    originatedUs = context.getNowUs();
    nextSequence = (nextSequence + 1) & SEQUENCE_MASK;
    isSuperseded = false;
    return new LinkStateUpdate.Entry(record, 0, false, isMinor, 0);
  }

  /**
   * A new link that the other end already advertises can wait, and so can a departed selector. One
   * that returns is still listed, but other nodes now locate it elsewhere.
   */
  private boolean isWorthSending(LinkStateRecord candidate, boolean isMinorDue) {
    for (int memberId : candidate.memberIds()) {
      LinkStateRecord other = database.findRecord(memberId);
      if (!record.hasMember(memberId)
          && (other == null || !other.hasMember(record.origin()))
          && (isMinorDue || (other != null && !sharesMember(other, candidate)))) {
        return true;
      }
    }
    return candidate.isWithdrawal() != record.isWithdrawal()
        || (isMinorDue && hasDegradedLink(candidate))
        || !Arrays.stream(candidate.selectorIds()).allMatch(id -> isLocated(id, isMinorDue));
  }

  /** Returns whether a third member is advertised as adjacent to both, and still is. */
  private boolean sharesMember(LinkStateRecord other, LinkStateRecord candidate) {
    return Arrays.stream(other.memberIds())
        .anyMatch(id -> record.hasMember(id) && candidate.hasMember(id));
  }

  /** Returns whether other nodes locate a selector here or, unless {@code isExact}, nearby. */
  private boolean isLocated(int selectorId, boolean isExact) {
    int location = database.getLocation(selectorId);
    return location == record.origin()
        ? record.hasSelector(selectorId)
        : !isExact && location != 0 && getPathCost(location) <= MAX_OLD_LINK_COST;
  }

  /** Returns the least long-term cost to {@code deviceId} in one or two hops. */
  private int getPathCost(int deviceId) {
    int bestCost = Neighbor.UNUSABLE_COST;
    for (Neighbor neighbor : link.getNeighbors()) {
      int cost = neighbor.getStableCost();
      if (cost < bestCost && neighbor.getId() != deviceId) {
        cost += neighbor.getCostTo(deviceId);
      }
      bestCost = Math.min(bestCost, cost);
    }
    return bestCost;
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
    // Of too many links, those that nothing bypasses stay. The other ends advertise the rest.
    Set<Integer> memberIds = new LinkedHashSet<>();
    for (Neighbor dependent : backbone.getDependents()) {
      if (statuses.isBackbone(dependent) && dependent.getStableCost() < Neighbor.UNUSABLE_COST) {
        memberIds.add(dependent.getId());
      }
    }
    Arrays.stream(adjacentIds).filter(this::isStillAdjacent).forEach(memberIds::add);
    List<Integer> applicantIds = new ArrayList<>();
    for (Neighbor neighbor : link.getNeighbors()) {
      int cost = neighbor.getStableCost();
      if (cost == Neighbor.UNUSABLE_COST) {
        continue;
      }
      if (statuses.isBackbone(neighbor)
          && (cost <= MAX_NEW_LINK_COST
              || neighbor.getMedium() != Medium.RADIO
              || isAdvertisedBy(neighbor.getId()))) {
        memberIds.add(neighbor.getId());
      } else if (statuses.getAdvertiserId(neighbor) == context.getDeviceId()) {
        applicantIds.add(neighbor.getId());
      }
    }
    int[] linkIds = takeSorted(memberIds, LinkStateRecord.MAX_MEMBERS);
    // A full record keeps its selectors. The others see that, and select another member.
    applicantIds.sort(Comparator.comparing(id -> !record.hasSelector(id)));
    return new LinkStateRecord(
        context.getDeviceId(),
        nextSequence,
        false,
        linkIds,
        Arrays.stream(linkIds).map(this::getPathCost).toArray(),
        takeSorted(applicantIds, LinkStateRecord.MAX_SELECTORS));
  }

  /** Both ends watch a link, because the other's record may arrive late after it has moved away. */
  private boolean isAdvertisedBy(int memberId) {
    LinkStateRecord other = database.findRecord(memberId);
    return other != null && other.hasMember(record.origin()) && isStillAdjacent(memberId);
  }

  /** A forwarder looks two hops ahead, so a faded link stays while another device spans it. */
  private boolean isStillAdjacent(int memberId) {
    Neighbor neighbor = link.findNeighbor(Medium.RADIO, memberId);
    return neighbor != null
        && statuses.isBackbone(neighbor)
        && getPathCost(memberId)
            <= (link.isUnsettled() ? MAX_UNSETTLED_LINK_COST : MAX_OLD_LINK_COST);
  }

  private static int[] takeSorted(Collection<Integer> ids, int maxCount) {
    return ids.stream().distinct().limit(maxCount).mapToInt(Integer::intValue).sorted().toArray();
  }
}
