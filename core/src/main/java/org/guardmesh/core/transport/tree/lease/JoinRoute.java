package org.guardmesh.core.transport.tree.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.jspecify.annotations.Nullable;

/**
 * The next hop of a join that follows link state to a stream's source.
 *
 * <p>Distant link state differs from node to node, so a routed join names its last hops, and the
 * route avoids them. Every later hop also follows its route until it meets data, because a mix of
 * routes and flood gradients can form a loop.
 */
public final class JoinRoute {
  /** Bounds the route computations of a node that has no route. */
  private static final long RETRY_INTERVAL_US = 300_000;

  /** A next hop that answers is kept this long, since a change starts a new branch. */
  private static final long HOLD_US = 1_000_000;

  private static final int MAX_UNANSWERED_JOINS = 3;

  /** Computes the best route to the source that passes through none of {@code excludedIds}. */
  public interface Finder {
    @Nullable Route findRoute(int[] excludedIds);
  }

  private final UpstreamTable upstreams;
  private final Finder finder;
  private List<Integer> downstreamIds = List.of();
  private @Nullable Upstream nextHop;
  private long computedUs = Timer.DISTANT_PAST_US;
  private boolean isFollowed;

  JoinRoute(UpstreamTable upstreams, Finder finder) {
    this.upstreams = upstreams;
    this.finder = finder;
  }

  /** Returns whether this node is part of a routed join that no data has answered yet. */
  boolean isFollowed() {
    return isFollowed;
  }

  /** Makes this node the next hop of a routed join with {@link Join#recentIds}. */
  void onRoutedJoin(List<Integer> recentIds) {
    downstreamIds = recentIds;
    isFollowed = true;
  }

  void reset() {
    downstreamIds = List.of();
    isFollowed = false;
  }

  /** Returns the value of {@link Join#recentIds} for a join to {@code supplier}. */
  List<Integer> extendPath(Upstream supplier, int ownId) {
    if (!isFollowed || !supplier.equals(nextHop)) {
      return List.of();
    }
    List<Integer> ids = new ArrayList<>(downstreamIds);
    ids.add(ownId);
    return ids.subList(Math.max(0, ids.size() - Join.MAX_RECENT_COUNT), ids.size());
  }

  /**
   * Starts to follow the route, and returns its next hop, or null without a route.
   *
   * @param hasData whether data still arrives. If not, a descendant has none either and will follow
   *     its own route, so it need not be avoided.
   */
  @Nullable Upstream follow(boolean hasData, long nowUs) {
    Predicate<Upstream> isExcluded =
        entry -> hasFailed(entry, nowUs) || (hasData && entry.isDescendant(nowUs));
    boolean isOutdated =
        nextHop == null
            ? nowUs - computedUs >= RETRY_INTERVAL_US
            : nowUs - computedUs >= HOLD_US
                || isExcluded.test(nextHop)
                || downstreamIds.contains(nextHop.getNeighbor().getId());
    if (isOutdated) {
      computedUs = nowUs;
      Route route = findRoute(isExcluded);
      if (route == null) {
        // A silent link may be the only one, and after a move the path may lead through a child.
        route = findRoute(entry -> false);
      }
      if (route == null) {
        // The join may have come from a routing loop. A child that remains repeats its hops.
        downstreamIds = List.of();
      }
      nextHop = route == null ? null : upstreams.findOrAdd(route.nextHop(), nowUs);
    }
    isFollowed = nextHop != null;
    return nextHop;
  }

  private @Nullable Route findRoute(Predicate<Upstream> isExcluded) {
    return finder.findRoute(
        IntStream.concat(
                downstreamIds.stream().mapToInt(Integer::intValue),
                upstreams.getEntries().stream()
                    .filter(isExcluded)
                    .mapToInt(entry -> entry.getNeighbor().getId()))
            .toArray());
  }

  private static boolean hasFailed(Upstream entry, long nowUs) {
    return entry.getUnansweredCount(nowUs) >= MAX_UNANSWERED_JOINS;
  }
}
