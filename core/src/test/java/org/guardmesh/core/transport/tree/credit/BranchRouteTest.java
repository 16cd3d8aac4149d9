package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.transport.TreeFixture;
import org.junit.jupiter.api.Test;

class BranchRouteTest {
  private final TreeFixture node = new TreeFixture(1, 8);
  private final BranchRoute route = new BranchRoute(this::findRoute);

  /** The next hops that lead to the source, best first. */
  private List<Integer> hopIds = List.of(2, 3, 4);

  @Test
  void silentNextHopsAreRetriedAndThenReplacedInTurn() {
    assertThat(takeHopIds(9)).containsExactly(2, 2, 2, 3, 3, 3, 4, 4, 4);
    assertThat(route.isUnanswered()).isTrue();
  }

  @Test
  void nextHopThatIsHeardIsKept() {
    for (int count = 0; count < 10; count++) {
      assertThat(takeHopIds(1)).containsExactly(2);
      route.onHeard(node.getNeighbor(3));
      assertThat(route.isUnanswered()).isTrue();
      route.onHeard(node.getNeighbor(2));
      assertThat(route.isUnanswered()).isFalse();
    }
  }

  @Test
  void silentNextHopIsKeptIfItIsTheOnlyOneAndItsRequestsAreCounted() {
    hopIds = List.of(2);

    assertThat(takeHopIds(2)).containsOnly(2);
    assertThat(route.getUnansweredCount()).isEqualTo(2);
    assertThat(takeHopIds(10)).containsOnly(2);
    assertThat(route.getUnansweredCount()).isGreaterThan(6);
  }

  @Test
  void firstSilentNextHopIsTriedAgainAfterSeveralOthers() {
    hopIds = List.of(2, 3, 4, 5, 6, 7, 8);

    assertThat(takeHopIds(30).subList(3, 30)).contains(2).doesNotContain(8);
  }

  @Test
  void routeAvoidsAndExtendsTheRequestsEarlierHops() {
    route.setDownstream(List.of(11, 12, 13, 14, 15, 2));

    assertThat(takeHopIds(1)).containsExactly(3);
    assertThat(route.extendPath(1)).containsExactly(12, 13, 14, 15, 2, 1);
  }

  @Test
  void resetForgetsTheEarlierHopsAndTheSilentOnes() {
    route.setDownstream(List.of(3));
    takeHopIds(4);

    route.reset();

    assertThat(route.isUnanswered()).isFalse();
    assertThat(takeHopIds(1)).containsExactly(2);
    assertThat(route.extendPath(1)).containsExactly(1);
  }

  @Test
  void withoutLinkStateTheCheapestCopyOfTheLatestFloodIsFollowed() {
    hopIds = List.of();
    assertThat(route.takeNextHop()).isNull();
    assertThat(route.isUnanswered()).isFalse();

    route.onFloodCopy(node.getNeighbor(2), 1, 10);
    route.onFloodCopy(node.getNeighbor(3), 2, 300);
    route.onFloodCopy(node.getNeighbor(4), 2, 200);
    route.onFloodCopy(node.getNeighbor(5), 2, 250);
    route.onFloodCopy(node.getNeighbor(6), 1, 5);

    assertThat(takeHopIds(1)).containsExactly(4);
  }

  private List<Integer> takeHopIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> route.takeNextHop().getId()).toList();
  }

  private Route findRoute(int[] excludedIds) {
    return hopIds.stream()
        .filter(id -> Arrays.stream(excludedIds).noneMatch(excluded -> excluded == id))
        .map(id -> new Route(99, node.getNeighbor(id), 100, 5))
        .findFirst()
        .orElse(null);
  }
}
