package org.guardmesh.core.transport.tree.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.repair.Upstream;
import org.junit.jupiter.api.Test;

class JoinRouteTest {
  private final TreeFixture node = new TreeFixture(1, 4);
  private final JoinRoute route = new JoinRoute(node.upstreams, this::findRoute);
  private int computationCount;

  @Test
  void routeAvoidsTheJoinsEarlierHops() {
    route.onRoutedJoin(List.of(2, 3));

    Upstream nextHop = route.follow(true, node.getNowUs());

    assertThat(nextHop.getNeighbor().getId()).isEqualTo(4);
    assertThat(route.extendPath(nextHop, 1)).containsExactly(2, 3, 1);
  }

  @Test
  void descendantIsAvoidedOnlyWhileDataArrives() {
    Upstream child =
        node.addAdvert(2, TreeFixture.createForwarderAdvert(50, TreeFixture.OWN_ID, 5));

    assertThat(route.follow(false, node.getNowUs())).isSameAs(child);
    assertThat(route.follow(true, node.getNowUs())).isNotSameAs(child);
  }

  @Test
  void nextHopIsKeptUntilThreeJoinsAreUnanswered() {
    Upstream first = route.follow(true, node.getNowUs());
    first.onAsked(node.getNowUs());
    first.onAsked(node.getNowUs());
    assertThat(route.follow(true, node.getNowUs())).isSameAs(first);
    assertThat(computationCount).isOne();

    first.onAsked(node.getNowUs());
    assertThat(route.follow(true, node.getNowUs()).getNeighbor().getId()).isEqualTo(3);
  }

  @Test
  void silentNextHopIsKeptIfItIsTheOnlyOne() {
    route.onRoutedJoin(List.of(2, 3));
    Upstream only = route.follow(true, node.getNowUs());
    IntStream.range(0, 5).forEach(index -> only.onAsked(node.getNowUs()));

    assertThat(route.follow(true, node.getNowUs())).isSameAs(only);
  }

  @Test
  void longPathKeepsItsLastHopsOnTheWire() {
    route.onRoutedJoin(List.of(11, 12, 13, 14, 15, 16));
    List<Integer> ids = route.extendPath(route.follow(true, node.getNowUs()), 1);

    assertThat(ids).containsExactly(12, 13, 14, 15, 16, 1);
    MessageAssertions.assertRoundTrip(new Join(TreeFixture.STREAM, 2, false, -1, ids));
  }

  /** Prefers the neighbor with the lowest ID. */
  private Route findRoute(int[] excludedIds) {
    computationCount++;
    return IntStream.rangeClosed(2, 4)
        .filter(id -> Arrays.stream(excludedIds).noneMatch(excluded -> excluded == id))
        .mapToObj(id -> new Route(99, node.getNeighbor(id), 100, 5))
        .findFirst()
        .orElse(null);
  }
}
