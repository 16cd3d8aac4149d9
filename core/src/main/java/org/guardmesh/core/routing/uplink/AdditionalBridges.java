package org.guardmesh.core.routing.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Joins a radio component to the relays that its main bridge reaches neither directly nor over a
 * LAN. That bridge names them, the members probe for them, and those that get a reply elect one
 * additional bridge for each relay. The main election ignores the result, so the two cannot
 * displace each other in turn.
 */
final class AdditionalBridges {
  /**
   * On a choked cell, a relay's first reply to a new bridge can be this much later than another.
   */
  private static final long CHOKED_REQUEST_DELAY_US = 5_000_000;

  /** After its first round, a neighborhood sends under two probes a second to a stopped relay. */
  private static final long SPREAD_PER_NEIGHBOR_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final UplinkService.Gradient gradient;
  private final MissingRelaySearch search;
  private final Map<Integer, BridgeElection> electionsByRelayId = new TreeMap<>();
  private long requestStartUs = Timer.NEVER;

  AdditionalBridges(NodeContext context, LinkLayer link, UplinkService.Gradient gradient) {
    this.context = context;
    this.link = link;
    this.gradient = gradient;
    search = new MissingRelaySearch(context);
  }

  boolean isBridge() {
    return electionsByRelayId.values().stream().anyMatch(BridgeElection::isBridge);
  }

  boolean isCarryingTraffic(long nowUs) {
    return electionsByRelayId.values().stream().anyMatch(each -> each.isCarryingTraffic(nowUs));
  }

  /** Returns whether another guard announces {@link BridgeAnnouncement#needsReturn}. */
  boolean hasLeaderNeedingReturn(long nowUs) {
    return electionsByRelayId.values().stream()
        .anyMatch(each -> each.hasLeaderNeedingReturn(nowUs));
  }

  void setNeedsReturn(boolean needsReturn) {
    electionsByRelayId.values().forEach(election -> election.setNeedsReturn(needsReturn));
  }

  /** Returns when an election or a probe is next due, or {@code NEVER}. */
  long getDueUs() {
    return electionsByRelayId.values().stream()
        .mapToLong(BridgeElection::getElectionUs)
        .reduce(search.getRequestDueUs(), Math::min);
  }

  /** Returns what this guard announces; {@code selected} is null unless it is the main bridge. */
  RelaySearchRequest updateRequest(
      boolean isIsolated, @Nullable RelayPath selected, List<RelayPath> paths, long nowUs) {
    if (selected == null || !selected.lacksAnyRelay()) {
      requestStartUs = Timer.NEVER;
      return RelaySearchRequest.NONE;
    }
    List<RelayPath> workingPaths =
        paths.stream()
            .filter(path -> path.getGrade() != PathGrade.DOWN)
            .collect(Collectors.toList());
    List<Integer> relayIds =
        gradient.listEnrolledRelayIds().stream()
            .filter(relayId -> isIsolated || gradient.isRelayMissing(relayId))
            .filter(relayId -> workingPaths.stream().allMatch(path -> path.lacksRelay(relayId)))
            .collect(Collectors.toList());
    // The effective round trip includes the hold-down after a queue.
    boolean hasSpareCapacity =
        selected.getGrade() == PathGrade.FAST
            && selected.getEffectiveRoundTripUs(nowUs) < UplinkPacer.FAST_ROUND_TRIP_US;
    requestStartUs =
        relayIds.isEmpty()
            ? Timer.NEVER
            : Math.min(requestStartUs, nowUs + (hasSpareCapacity ? 0 : CHOKED_REQUEST_DELAY_US));
    if (nowUs < requestStartUs) {
      return RelaySearchRequest.NONE;
    }
    List<Long> reachedAddresses =
        workingPaths.stream()
            .map(RelayPath::getAddress)
            .limit(ProberAnnouncement.MAX_ADDRESS_COUNT)
            .collect(Collectors.toList());
    return new RelaySearchRequest(relayIds, reachedAddresses, hasSpareCapacity);
  }

  /** Runs the elections for the main bridge's {@code request}, among {@code candidatePaths}. */
  void update(
      boolean isIsolated, RelaySearchRequest request, List<RelayPath> candidatePaths, long nowUs) {
    request.relayIds().forEach(this::findOrCreateElection);
    electionsByRelayId.forEach(
        (relayId, election) -> {
          RelayPath path =
              candidatePaths.stream()
                  .filter(each -> relayId.equals(each.findLastRelayId()))
                  .findFirst()
                  .orElse(null);
          election.update(isIsolated, request.relayIds().contains(relayId), false, path, nowUs);
        });
  }

  /** Returns whether {@code request} needs a search that this guard has not started. */
  boolean needsSearchStart(RelaySearchRequest request, long nowUs) {
    return !search.isNeeded() && !listUnbridgedIds(request, nowUs).isEmpty();
  }

  /** Returns the addresses whose probe for {@code request} is due, and schedules the next. */
  List<Long> takeDueAddresses(
      RelaySearchRequest request, List<RelayPath> paths, int neighborCount, long nowUs) {
    List<Integer> relayIds = listUnbridgedIds(request, nowUs);
    search.setNeeded(!relayIds.isEmpty());
    if (!search.isNeeded()) {
      return search.takeDueAddresses(0);
    }
    Predicate<RelayPath> leadsToOtherRelay =
        path -> path.findLastRelayId() != null && !relayIds.contains(path.findLastRelayId());
    List<Long> addresses = new ArrayList<>(context.getConfig().relayAddresses());
    addresses.removeAll(request.reachedAddresses());
    paths.stream().filter(leadsToOtherRelay).map(RelayPath::getAddress).forEach(addresses::remove);
    if (request.hasSpareCapacity()) {
      search.onRequest(addresses);
    }
    List<Long> dueAddresses = search.takeDueAddresses(SPREAD_PER_NEIGHBOR_US * neighborCount);
    return !request.hasSpareCapacity() && search.isRunning() && search.tryProbe(neighborCount)
        ? addresses
        : dueAddresses;
  }

  void onReply(int relayId, boolean hasQueue, long nowUs) {
    BridgeElection election = electionsByRelayId.get(relayId);
    if (election != null) {
      election.onReply(hasQueue, nowUs);
    }
  }

  void onAnnouncement(Neighbor sender, BridgeAnnouncement announcement, long nowUs) {
    BridgeElection election = findOrCreateElection(announcement.relayId());
    if (election != null) {
      election.onAnnouncement(sender, announcement, nowUs);
    }
  }

  void appendAnnouncements(List<Message> beacon, long nowUs) {
    for (BridgeElection election : electionsByRelayId.values()) {
      BridgeAnnouncement announcement = election.createAnnouncement(nowUs);
      if (announcement != null) {
        beacon.add(announcement);
      }
    }
  }

  private List<Integer> listUnbridgedIds(RelaySearchRequest request, long nowUs) {
    return request.relayIds().stream()
        .filter(
            relayId -> {
              BridgeElection election = findOrCreateElection(relayId);
              return election != null
                  && !election.isBridge()
                  && election.getLeaderGrade(nowUs) == PathGrade.DOWN;
            })
        .collect(Collectors.toList());
  }

  /** Returns null unless {@code relayId} is enrolled, which bounds the number of elections. */
  private @Nullable BridgeElection findOrCreateElection(int relayId) {
    return gradient.listEnrolledRelayIds().contains(relayId)
        ? electionsByRelayId.computeIfAbsent(relayId, id -> new BridgeElection(context, link, id))
        : null;
  }
}
