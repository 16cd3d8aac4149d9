package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class RouterTest {
  private final RoutingNetwork network = new RoutingNetwork();

  @Test
  void shouldHaveARouteBetweenEveryPair() {
    network.addGrid(9, 4, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    for (RoutingNetwork.Node node : network.nodes) {
      assertThat(node.listDestinations()).hasSize(35).doesNotContain(node.getId());
      network.nodes.forEach(target -> node.send(target.getId(), node.getId()));
      network.runForMs(100);
    }
    assertThat(network.nodes)
        .allSatisfy(node -> assertThat(node.routedValues).hasSize(36).doesNotHaveDuplicates());
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isZero();
  }

  @Test
  void shouldListTheCostAndLengthOfARoute() {
    network.addChain(7);
    network.bootAndSettle();
    Route route = network.getNode(1).routing.listRoutes().get(5);
    assertThat(route.destination()).isEqualTo(7);
    assertThat(route.nextHop().getId()).isEqualTo(2);
    assertThat(route.hopCount()).isEqualTo(6);
    assertThat(route.cost()).isBetween(6 * Neighbor.UNIT_COST, 18 * Neighbor.UNIT_COST);
  }

  @Test
  void shouldRepairARouteBeforeLinkSensingNoticesTheCrash() {
    network.addGrid(8, 2, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    int nextHopId = network.getNode(1).routing.listRoutes().get(6).nextHop().getId();
    network.getNode(nextHopId).device.crash();
    network.getNode(1).send(8, 7);
    network.runForMs(150);
    assertThat(network.getNode(1).getCounter(RoutingCounter.PACKET_HOP_FAILED)).isOne();
    assertThat(network.getNode(8).routedValues).containsExactly(7);
  }

  @Test
  void shouldRetryTheOnlyNextHop() {
    network.addChain(8);
    network.bootAndSettle();
    network.setLink(2, 3, null);
    network.getNode(1).send(8, 7);
    network.runForMs(100);
    network.setLink(2, 3, TestNetwork.Link.CLEAN);
    network.runForMs(100);
    assertThat(network.getNode(8).routedValues).containsExactly(7);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isZero();
  }

  @Test
  void shouldDeliverOnceWhenAcknowledgementsAreLost() {
    network.addGrid(3, 2, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    TestDevice nextHop =
        network.getNode(network.getNode(1).routing.listRoutes().get(1).nextHop().getId()).device;
    network.links.setLink(Medium.RADIO, nextHop, network.getNode(1).device, null);
    network.getNode(1).send(3, 7);
    network.runForMs(300);
    assertThat(network.sumCounter(RoutingCounter.PACKET_DROPPED_DUPLICATE)).isPositive();
    assertThat(network.getNode(3).routedValues).containsExactly(7);
  }

  @Test
  void shouldNotLearnANextHopFromAOneWayLink() {
    network.addChain(5);
    TestDevice first = network.getNode(1).device;
    network.links.setLink(Medium.RADIO, network.getNode(5).device, first, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    assertThat(network.getNode(1).routing.listRoutes())
        .hasSize(4)
        .allMatch(route -> route.nextHop().getId() == 2);
  }

  @Test
  void shouldFollowADestinationThatHasJustMoved() {
    network.addChain(12);
    network.bootAndSettle();
    network.setLink(11, 12, null);
    network.setLink(7, 12, TestNetwork.Link.CLEAN);
    network.runForMs(600);
    network.getNode(1).send(12, 7);
    network.getNode(11).send(12, 8);
    network.runForMs(300);
    assertThat(network.getNode(12).routedValues).containsExactlyInAnyOrder(7, 8);
  }

  @Test
  void shouldReachAScreenThatIsOnlyOnTheLan() {
    network.addChain(4);
    RoutingNetwork.Node gateway = network.addNode(Role.SCREEN, Medium.RADIO, Medium.LAN);
    RoutingNetwork.Node wiredScreen = network.addNode(Role.SCREEN, Medium.LAN);
    network.setLink(4, gateway.getId(), TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    network.getNode(1).send(wiredScreen.getId(), 7);
    wiredScreen.send(1, 8);
    network.runForMs(100);
    assertThat(wiredScreen.routedValues).containsExactly(7);
    assertThat(network.getNode(1).routedValues).containsExactly(8);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isZero();
  }

  @Test
  void shouldSendFromARestartedNodeBeforeItHasLinkState() {
    network.addChain(8);
    network.bootAndSettle();
    network.getNode(1).boot();
    network.runForMs(700);
    network.getNode(1).send(8, 7);
    network.runForMs(200);
    assertThat(network.getNode(8).routedValues).containsExactly(7);
  }

  @Test
  void shouldAcceptTheLinkStateOfARestartedMember() {
    network.addChain(9);
    network.bootAndSettle();
    for (int count = 0; count < 8; count++) {
      int memberId = count % 2 == 0 ? 3 : 8;
      network.getNode(memberId).boot();
      network.setLink(11 - memberId, 9, null);
      network.setLink(memberId, 9, TestNetwork.Link.CLEAN);
      network.runForMs(RoutingNetwork.SETTLE_MS);
      assertThat(network.getNode(memberId).listDestinations()).hasSize(8);
      Route route = network.getNode(5).routing.listRoutes().get(7);
      assertThat(route.nextHop().getId()).isEqualTo(memberId == 3 ? 4 : 6);
    }
  }

  @Test
  void shouldForgetADeviceThatIsGoneAndKeepTheOthers() {
    network.addChain(7);
    network.bootAndSettle();
    network.getNode(7).device.crash();
    network.runForMs(500_000);
    assertThat(network.getNode(1).listDestinations()).containsExactly(2, 3, 4, 5, 6);
  }

  @Test
  void shouldBoundTheFloodsForAnUnreachableDestination() {
    network.addGrid(4, 4, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    for (int count = 0; count < 500; count++) {
      network.nodes.forEach(node -> node.send(999, 0));
      network.runForMs(20);
    }
    assertThat(network.sumCounter(RoutingCounter.PACKET_DROPPED_NO_ROUTE)).isPositive();
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isLessThan(2000);
  }

  @Test
  void shouldAcknowledgeFewBulkPacketsOnABusyChannelAndStillDetectACrash() {
    network.addGrid(4, 2, TestNetwork.Link.CLEAN);
    network.nodes.forEach(node -> node.device.reportBusyPercent(98));
    network.bootAndSettle();
    sendEvery10Ms(0, 100);
    int nextHopId = network.getNode(1).routing.listRoutes().get(2).nextHop().getId();
    network.getNode(nextHopId).device.crash();
    sendEvery10Ms(100, 200);

    assertThat(network.getNode(1).getCounter(RoutingCounter.PACKET_SENT_UNACKNOWLEDGED))
        .isGreaterThan(60);
    assertThat(network.getNode(4).routedValues)
        .filteredOn(value -> value < 100 || value >= 170)
        .hasSize(130);
  }

  private void sendEvery10Ms(int firstValue, int endValue) {
    for (int value = firstValue; value < endValue; value++) {
      network.getNode(1).send(4, value);
      network.runForMs(10);
    }
  }

  @Test
  void shouldFloodOneOfManyLikePacketsOnACongestedChannel() {
    network.addGrid(4, 4, TestNetwork.Link.CLEAN);
    network.nodes.forEach(node -> node.device.reportJamming());
    network.bootAndSettle();
    for (RoutingNetwork.Node node : network.nodes) {
      node.send(999, 0);
      network.runForMs(25);
    }
    network.runForMs(500);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isBetween(1L, 8L);
  }

  @Test
  void shouldAdvertiseMoreSelectorsThanOneRecordHolds() {
    network.addChain(4);
    for (int count = 0; count < LinkStateRecord.MAX_SELECTORS + 10; count++) {
      network.setLink(4, network.addNode(Role.GUARD, Medium.RADIO).getId(), TestNetwork.Link.CLEAN);
    }
    network.bootAndSettle();
    network.runForMs(20_000);
    assertThat(network.getNode(1).listDestinations()).hasSize(network.nodes.size() - 1);
  }

  @Test
  void shouldLimitRetriesWhenEveryHopFails() {
    network.addChain(8);
    network.bootAndSettle();
    network.setLink(1, 2, null);
    for (int count = 0; count < 50; count++) {
      network.getNode(1).send(8, count);
    }
    network.runForMs(500);
    assertThat(network.getNode(1).getCounter(RoutingCounter.PACKET_FORWARDED)).isBetween(55L, 70L);
  }

  @Test
  void shouldKeepRetriesForSignalsAfterBulkPacketsHaveFailed() {
    network.addChain(8);
    network.bootAndSettle();
    network.setLink(1, 2, null);
    for (int count = 0; count < 50; count++) {
      network.getNode(1).send(8, count);
    }

    sendSignal(8, 99);
    network.runForMs(10);
    network.setLink(1, 2, TestNetwork.Link.CLEAN);
    network.runForMs(300);

    assertThat(network.getNode(8).routedValues).contains(99);
  }

  @Test
  void shouldFollowTheScreenGradientAndThenLinkState() {
    network.addGrid(5, 2, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    Router router = network.getNode(2).routing.getRouter();
    Neighbor rearNeighbor = router.findRoute(6).nextHop();
    router.setScreenGradient(destination -> List.of(rearNeighbor));

    network.getNode(2).send(5, 7);
    network.runForMs(100);
    network.getNode(6).device.crash();
    network.getNode(2).send(5, 8);
    network.runForMs(200);

    assertThat(network.getNode(6).getCounter(RoutingCounter.PACKET_FORWARDED)).isOne();
    assertThat(network.getNode(5).routedValues).containsExactly(7, 8);
  }

  @Test
  void shouldFloodASignalAtItsFirstFailureInABusyCrowd() {
    bootBusyCrowdWithoutAcknowledgements();

    sendSignal(6, 7);
    network.runForMs(1_000);

    assertThat(network.getNode(1).getCounter(RoutingCounter.PACKET_FORWARDED)).isOne();
    assertThat(network.getNode(1).getCounter(RoutingCounter.FLOOD_ORIGINATED)).isOne();
    assertThat(network.getNode(6).routedValues).containsExactly(7);
  }

  @Test
  void shouldRetryABulkPacketOnceInABusyCrowd() {
    bootBusyCrowdWithoutAcknowledgements();

    network.getNode(1).send(6, 7);
    network.runForMs(1_000);

    assertThat(network.getNode(1).getCounter(RoutingCounter.PACKET_FORWARDED)).isEqualTo(2);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_ORIGINATED)).isZero();
    assertThat(network.getNode(6).routedValues).containsExactly(7);
  }

  /** Node 1 has 100 neighbors, and stops hearing node 2, its only next hop along a chain. */
  private void bootBusyCrowdWithoutAcknowledgements() {
    network.addChain(6);
    for (int count = 0; count < 100; count++) {
      network.setLink(1, network.addNode(Role.GUARD, Medium.RADIO).getId(), TestNetwork.Link.CLEAN);
    }
    network.bootAndSettle();
    TestDevice center = network.getNode(1).device;
    center.reportBusyPercent(98);
    network.runForMs(3_000);
    network.links.setLink(Medium.RADIO, network.getNode(2).device, center, null);
  }

  private void sendSignal(int destination, int value) {
    network
        .getNode(1)
        .routing
        .getRouter()
        .send(destination, TrafficClass.SIGNAL, new RoutingNetwork.Note(value));
  }

  @Test
  void shouldStopTimingOutOnAHopWhoseAcknowledgementsAreLate() {
    network.addChain(3);
    network.bootAndSettle();
    network.setLink(1, 2, new TestNetwork.Link(0, 40_000, 0));
    network.getNode(1).send(3, 0);
    network.runForMs(200);
    long failureCount = network.sumCounter(RoutingCounter.PACKET_HOP_FAILED);
    network.getNode(1).send(3, 1);
    network.runForMs(200);
    assertThat(network.sumCounter(RoutingCounter.PACKET_HOP_FAILED))
        .isPositive()
        .isEqualTo(failureCount);
    assertThat(network.getNode(3).routedValues).containsExactly(0, 1);
  }

  @Test
  void shouldAnswerManyRouteQueriesWithOneComputation() {
    network.addGrid(10, 5, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    RoutingNetwork.Node node = network.getNode(1);
    for (int destination = 2; destination <= 50; destination++) {
      assertThat(node.routing.getRouter().findRoute(destination)).isNotNull();
    }
    assertThat(node.getCounter(RoutingCounter.ROUTE_TABLE_COMPUTED)).isOne();
  }
}
