package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.link.LinkCounter;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class BeaconSkippingTest {
  private static final int ROOM_SIZE = 30;

  private final RoutingNetwork network = new RoutingNetwork();

  @Test
  void shouldSkipMostBeaconsOnlyOutsideTheBackbone() {
    bootRoom();
    List<Long> counts = countBeacons(10_000);
    for (RoutingNetwork.Node node : network.nodes) {
      boolean isMember = node.routing.getFlooder().isBackbone();
      assertThat(counts.get(node.getId() - 1)).isBetween(isMember ? 20L : 6L, isMember ? 45L : 10L);
    }
    assertThat(counts).anyMatch(count -> count <= 10).anyMatch(count -> count >= 20);
  }

  @Test
  void shouldSkipNoBeaconAmongFewNeighbors() {
    network.addChain(3);
    network.bootAndSettle();
    assertThat(countBeacons(10_000)).allMatch(count -> count >= 35);
  }

  @Test
  void shouldStopSkippingWhenHalfOfTheNeighborsLeave() {
    bootRoom();
    for (int id = 1; id < ROOM_SIZE; id += 2) {
      network.getNode(id).device.crash();
    }
    network.runForMs(3500);
    List<Long> counts = countBeacons(2000);
    for (int id = 2; id <= ROOM_SIZE; id += 2) {
      assertThat(counts.get(id - 1)).isGreaterThanOrEqualTo(5);
    }
  }

  private void bootRoom() {
    for (int count = 0; count < ROOM_SIZE; count++) {
      network.addNode(Role.GUARD, Medium.RADIO);
    }
    network.links.connectAll(
        network.nodes.stream().map(node -> node.device).toList(), TestNetwork.Link.CLEAN);
    network.bootAndSettle();
  }

  /** Returns the beacons that each node sends in the next {@code durationMs}. */
  private List<Long> countBeacons(long durationMs) {
    List<Long> before = network.nodes.stream().map(BeaconSkippingTest::getBeaconCount).toList();
    network.runForMs(durationMs);
    return network.nodes.stream()
        .map(node -> getBeaconCount(node) - before.get(node.getId() - 1))
        .toList();
  }

  private static long getBeaconCount(RoutingNetwork.Node node) {
    return node.context.getCounters(LinkCounter.class).get(LinkCounter.BEACONS_SENT);
  }
}
