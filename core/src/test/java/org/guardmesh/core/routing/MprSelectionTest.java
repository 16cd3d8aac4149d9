package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.routing.MprSelection.Candidate;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class MprSelectionTest {
  @Test
  void shouldTakeSoleProvidersFirstAndThenTheWidestCover() {
    List<Candidate> candidates =
        List.of(
            new Candidate(1, List.of(11, 12, 13)),
            new Candidate(2, List.of(10, 11)),
            new Candidate(3, List.of(14)),
            new Candidate(4, List.of(12, 13, 14)));
    assertThat(MprSelection.selectIds(candidates)).containsExactly(2, 4);
  }

  @Test
  void shouldFloodAGridThroughMultipointRelays() {
    RoutingNetwork network = new RoutingNetwork();
    network.addGrid(9, 3, TestNetwork.Link.CLEAN);
    for (RoutingNetwork.Node node : network.nodes) {
      node.boot();
      node.routing.getFlooder().enableMprs();
    }
    network.runForMs(RoutingNetwork.SETTLE_MS);
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(network.nodes.subList(1, 27))
        .allMatch(node -> node.floodedValues.equals(List.of(7)));
    assertThat(network.sumCounter(RoutingCounter.FLOOD_FORWARDED)).isBetween(7L, 20L);
  }
}
