package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;

/**
 * Keeps this node's membership of the backbone current, and selects the member that advertises it.
 *
 * <p>Nodes apply {@link BackboneElection} at random times and announce a change at once, so two
 * neighbors rarely act on the same view; when they do, the next evaluation corrects it.
 */
final class Backbone implements LinkLayer.BeaconSource {
  private static final long MEAN_INTERVAL_US = 500_000;
  private static final long STATUS_LIFETIME_US = 100_000;
  private static final int MIN_GOOD_MEMBERS = 2;

  /** While nothing moves, a change takes this many evaluations in a row, to outlast shadowing. */
  private static final int SETTLED_EVALUATIONS = 4;

  private static final int UNSETTLED_EVALUATIONS = 3;

  /** A link that costs more is ignored if three cheaper ones bypass it. */
  private static final int MAX_BYPASSED_COST = 16 * Neighbor.UNIT_COST;

  /** A link that costs more, at over 60% loss, is ignored unless one end has few others. */
  private static final int MAX_OPTIONAL_COST = 96 * Neighbor.UNIT_COST;

  private static final int FEW_LINKS = 6;

  /**
   * More members than this share one neighborhood only where reports lag, as in a crowd that
   * overfills the neighbor table.
   */
  private static final int MAX_MEMBER_NEIGHBOR_COUNT = 48;

  /** The number of members that forward a flood in such a neighborhood, on average. */
  private static final int SAMPLED_FORWARDER_COUNT = 12;

  /** With more radio neighbors than this, most handshakes take tens of seconds after a boot. */
  private static final int MAX_VERIFIABLE_NEIGHBOR_COUNT = 100;

  /** A neighbor with its cost and status sampled once for an evaluation. */
  private record Sample(Neighbor neighbor, int cost, boolean isBackbone)
      implements BackboneElection.Link {
    @Override
    public int getId() {
      return neighbor.getId();
    }

    @Override
    public int getCost() {
      return cost;
    }

    @Override
    public int getCostTo(int deviceId) {
      return neighbor.getCostTo(deviceId);
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final LinkStateDatabase database;
  private final Counters<RoutingCounter> counters;
  private final Timer timer;
  private final List<Neighbor> dependents = new ArrayList<>();
  private final List<Neighbor> floodDependents = new ArrayList<>();
  private BackboneStatus status = BackboneStatus.INITIAL;
  private BackboneStatus announcedStatus = BackboneStatus.INITIAL;
  private int contraryCount;
  private int bridgeCount;
  private int memberNeighborCount;

  /** Includes the members among the neighbors whose status is unknown, in a large crowd. */
  private int estimatedMemberCount;

  private Runnable changeListener = () -> {};

  Backbone(
      NodeContext context, LinkLayer link, NeighborStatuses statuses, LinkStateDatabase database) {
    this.database = database;
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.counters = context.getCounters(RoutingCounter.class);
    this.timer = context.createTimer(this::evaluate);
    link.addBeaconSource(this);
    link.enableBeaconSkipping();
    scheduleEvaluation();
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium != Medium.UPLINK || link.getUplinkPort().isRoutable()) {
      beacon.add(status);
    }
    if (medium == Medium.RADIO) {
      announcedStatus = status;
    }
  }

  /** The members' beacons carry whatever spreads from hop to hop, so the others may skip theirs. */
  @Override
  public boolean needsEveryBeacon() {
    return isBackbone() || !status.equals(announcedStatus);
  }

  /** Sets the action that runs when this node joins or leaves the backbone. */
  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  boolean isBackbone() {
    return status.isBackbone();
  }

  /**
   * Decides whether this node forwards a new flood. Among too many members, whose copies would
   * collide, a random sample does, and those that lead out of the crowd.
   */
  boolean drawForwarding() {
    return isBackbone()
        && (estimatedMemberCount <= MAX_MEMBER_NEIGHBOR_COUNT
            || !floodDependents.isEmpty()
            || context.getRandom().nextInt(estimatedMemberCount) < SAMPLED_FORWARDER_COUNT);
  }

  /** Returns the member that advertises this node, or 0 if it is a member itself or hears none. */
  int getAdvertiserId() {
    return status.advertiserId();
  }

  /**
   * Returns the radio neighbors for which a missed flood matters: members, and nodes that hear few
   * members. Some may have left the neighbor table since the last evaluation.
   */
  List<Neighbor> getDependents() {
    return dependents;
  }

  /** Returns {@link #getDependents} without those that any sample of a large crowd reaches. */
  List<Neighbor> getFloodDependents() {
    return floodDependents;
  }

  /** Returns the number of members in radio range at the last evaluation. */
  int getMemberNeighborCount() {
    return memberNeighborCount;
  }

  /** Returns the number of bridging uplinks at the last evaluation. */
  int getBridgeCount() {
    return bridgeCount;
  }

  /** Returns whether a link's change is likely to last, or there are few others to fall back on. */
  boolean isChangeUrgent() {
    return link.isUnsettled() || link.getNeighbors(Medium.RADIO).size() <= FEW_LINKS;
  }

  /** Returns whether {@code neighbor} is a member behind a fair link that nothing bypasses. */
  boolean isPassage(Neighbor neighbor) {
    return !neighbor.isBypassed()
        && neighbor.getStableCost() <= MAX_BYPASSED_COST
        && statuses.isBackbone(neighbor);
  }

  private void scheduleEvaluation() {
    long delayUs = MEAN_INTERVAL_US / 2 + context.getRandom().nextLong(MEAN_INTERVAL_US);
    timer.scheduleAt(context.getNowUs() + delayUs);
  }

  private void evaluate() {
    scheduleEvaluation();
    List<Sample> radioLinks = new ArrayList<>(link.getNeighbors().size());
    List<Sample> lanLinks = new ArrayList<>();
    bridgeCount = 0;
    for (Neighbor neighbor : link.getNeighbors()) {
      int cost = neighbor.getStableCost();
      if (cost < Neighbor.UNUSABLE_COST
          && statuses.isKnown(neighbor)
          && !isNegligible(neighbor, cost)) {
        Sample sample = new Sample(neighbor, cost, statuses.isBackbone(neighbor));
        switch (neighbor.getMedium()) {
          case RADIO -> radioLinks.add(sample);
          case LAN -> lanLinks.add(sample);
          case UPLINK -> bridgeCount++;
        }
      }
    }
    List<Sample> essentialLinks = BackboneElection.findEssentialLinks(radioLinks);
    memberNeighborCount = (int) radioLinks.stream().filter(Sample::isBackbone).count();
    int listedCount = link.getNeighbors(Medium.RADIO).size();
    estimatedMemberCount =
        listedCount > MAX_VERIFIABLE_NEIGHBOR_COUNT && !radioLinks.isEmpty()
            ? memberNeighborCount * listedCount / radioLinks.size()
            : memberNeighborCount;
    boolean isGateway = bridgeCount > 0 || (!radioLinks.isEmpty() && !lanLinks.isEmpty());
    if (radioLinks.isEmpty()) {
      updateStatus(isGateway || isNeededOnLan(lanLinks), false, lanLinks);
    } else {
      boolean isNeeded = BackboneElection.isNeeded(radioLinks, essentialLinks, isBackbone());
      updateStatus(
          isGateway || selectAdvertiser(radioLinks) == 0 || debounce(isNeeded),
          isSparse(radioLinks),
          radioLinks);
    }
    updateDependents(radioLinks, essentialLinks);
  }

  private boolean isNegligible(Neighbor neighbor, int cost) {
    return neighbor.isBypassed()
        ? cost > MAX_BYPASSED_COST
        : cost > MAX_OPTIONAL_COST
            && Math.min(link.getNeighbors().size(), neighbor.getNeighborIds().length) > FEW_LINKS;
  }

  /** Returns the status to adopt, given that the election's result is {@code isNeeded}. */
  private boolean debounce(boolean isNeeded) {
    contraryCount = isNeeded == isBackbone() ? 0 : contraryCount + 1;
    int urgentCount =
        link.getNeighbors(Medium.RADIO).size() <= FEW_LINKS ? 1 : UNSETTLED_EVALUATIONS;
    if (contraryCount < (isChangeUrgent() ? urgentCount : SETTLED_EVALUATIONS)) {
      return isBackbone();
    }
    contraryCount = 0;
    return isNeeded;
  }

  /** A LAN is a clique, so it needs one member, which a gateway usually is. */
  private boolean isNeededOnLan(List<Sample> lanLinks) {
    return !lanLinks.isEmpty() && selectAdvertiser(lanLinks) == 0;
  }

  private static boolean isSparse(List<Sample> radioLinks) {
    int goodMemberCount = 0;
    for (Sample sample : radioLinks) {
      if (sample.isBackbone() && sample.cost() <= BackboneElection.FAIR_COST) {
        goodMemberCount++;
      }
    }
    return goodMemberCount < MIN_GOOD_MEMBERS;
  }

  private void updateDependents(List<Sample> radioLinks, List<Sample> essentialLinks) {
    dependents.clear();
    // A member's weak link to another matters unless a third member, not just any node, bypasses
    // it.
    List<Sample> memberLinks = new ArrayList<>(isBackbone() ? radioLinks : essentialLinks);
    memberLinks.removeIf(sample -> !sample.isBackbone());
    for (Sample sample :
        isBackbone() ? BackboneElection.findEssentialLinks(memberLinks) : memberLinks) {
      dependents.add(sample.neighbor());
    }
    for (Sample sample : essentialLinks) {
      if (!sample.isBackbone() && statuses.isSparse(sample.neighbor())) {
        dependents.add(sample.neighbor());
      }
    }
    if (memberNeighborCount > MAX_MEMBER_NEIGHBOR_COUNT) {
      dependents.removeIf(Backbone::isInsideCrowd);
    }
    floodDependents.clear();
    floodDependents.addAll(dependents);
    if (memberNeighborCount <= MAX_MEMBER_NEIGHBOR_COUNT
        && estimatedMemberCount > MAX_MEMBER_NEIGHBOR_COUNT) {
      // Too few links are known to show any bypass, but a beacon interval grows with the crowd.
      floodDependents.removeIf(
          neighbor -> 2 * neighbor.getBeaconIntervalUs() > link.getBeaconIntervalUs());
    }
  }

  /** A neighbor that has sent no report yet counts as inside, as most do in a new crowd. */
  private static boolean isInsideCrowd(Neighbor neighbor) {
    int linkCount = neighbor.getNeighborIds().length;
    return neighbor.isBypassed() && (linkCount == 0 || linkCount > MAX_MEMBER_NEIGHBOR_COUNT);
  }

  private void updateStatus(boolean isBackbone, boolean isSparse, List<Sample> links) {
    boolean isChanged = isBackbone != status.isBackbone();
    status = new BackboneStatus(isBackbone, isSparse, isBackbone ? 0 : selectAdvertiser(links));
    if (isChanged) {
      counters.increment(RoutingCounter.BACKBONE_STATUS_CHANGED);
      long deadlineUs = context.getNowUs() + STATUS_LIFETIME_US;
      link.broadcast(Medium.RADIO, TrafficClass.CONTROL, status, deadlineUs);
      link.broadcast(Medium.LAN, TrafficClass.CONTROL, status, deadlineUs);
      changeListener.run();
    }
  }

  /**
   * Returns 0 if no member has room. Keeps the current selection while its link is fair, because
   * each change costs link state.
   */
  private int selectAdvertiser(List<Sample> links) {
    int bestId = 0;
    int bestCost = Neighbor.UNUSABLE_COST;
    for (Sample sample : links) {
      if (!sample.isBackbone() || !database.canAdvertise(sample.getId(), context.getDeviceId())) {
        continue;
      }
      if (sample.getId() == status.advertiserId()
          && (sample.cost() <= BackboneElection.FAIR_COST || !isChangeUrgent())) {
        return sample.getId();
      }
      if (sample.cost() < bestCost) {
        bestId = sample.getId();
        bestCost = sample.cost();
      }
    }
    return bestId;
  }
}
