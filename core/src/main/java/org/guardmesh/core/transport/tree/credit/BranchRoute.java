package org.guardmesh.core.transport.tree.credit;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.tree.lease.JoinRoute;
import org.jspecify.annotations.Nullable;

/**
 * The next hop of a branch that grows towards a feed's source: by link state, or else by the latest
 * announcement's flood.
 */
final class BranchRoute {
  private static final int MAX_UNANSWERED_COUNT = 3;
  private static final int MAX_EXCLUDED_COUNT = 4;

  private final JoinRoute.Finder finder;
  private final List<Integer> silentIds = new ArrayList<>(0);
  private List<Integer> downstreamIds = List.of();
  private @Nullable Neighbor nextHop;
  private int unansweredCount;
  private @Nullable Neighbor floodParent;
  private int floodVersion = -1;
  private int floodCost;

  BranchRoute(JoinRoute.Finder finder) {
    this.finder = finder;
  }

  /** Returns whether the last request's next hop has not been heard since. */
  boolean isUnanswered() {
    return unansweredCount > 0;
  }

  int getUnansweredCount() {
    return unansweredCount + MAX_UNANSWERED_COUNT * Math.max(0, silentIds.size() - 1);
  }

  void onFloodCopy(Neighbor sender, int version, int senderCost) {
    int cost = senderCost + sender.getCost();
    if (version > floodVersion || (version == floodVersion && cost < floodCost)) {
      floodVersion = version;
      floodCost = cost;
      floodParent = sender;
    }
  }

  /** Makes the route avoid the hops that a routed request has already taken. */
  void setDownstream(List<Integer> recentIds) {
    downstreamIds = recentIds;
  }

  /** Records that {@code neighbor} takes part in the stream. */
  void onHeard(Neighbor neighbor) {
    unansweredCount = neighbor.equals(nextHop) ? 0 : unansweredCount;
  }

  void reset() {
    downstreamIds = List.of();
    silentIds.clear();
    unansweredCount = 0;
  }

  /** Returns the neighbor to ask now, or null if there is no route. */
  @Nullable Neighbor takeNextHop() {
    if (nextHop != null && unansweredCount >= MAX_UNANSWERED_COUNT) {
      if (silentIds.size() == MAX_EXCLUDED_COUNT) {
        silentIds.remove(0);
      }
      silentIds.add(nextHop.getId());
      unansweredCount = 0;
    }
    if (unansweredCount == 0) {
      Route route = finder.findRoute(new int[0]);
      List<Integer> excludedIds = new ArrayList<>(downstreamIds);
      excludedIds.addAll(silentIds);
      if (route != null && excludedIds.contains(route.nextHop().getId())) {
        // A silent link may be the only one.
        Route detour = finder.findRoute(excludedIds.stream().mapToInt(Integer::intValue).toArray());
        route = detour == null ? route : detour;
      }
      nextHop = route != null ? route.nextHop() : floodParent;
    }
    unansweredCount += nextHop == null ? 0 : 1;
    return nextHop;
  }

  /** Returns the value of {@link SymbolRequest#recentIds}. */
  List<Integer> extendPath(int ownId) {
    List<Integer> ids = new ArrayList<>(downstreamIds);
    ids.add(ownId);
    return ids.subList(Math.max(0, ids.size() - Join.MAX_RECENT_COUNT), ids.size());
  }
}
