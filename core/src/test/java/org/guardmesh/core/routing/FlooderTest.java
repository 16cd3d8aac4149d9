package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class FlooderTest {
  private final RoutingNetwork network = new RoutingNetwork();

  @Test
  void shouldReachEveryNodeOnceThroughFewMembers() {
    network.addGrid(8, 8, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(network.getNode(1).floodedValues).isEmpty();
    assertThat(network.nodes.subList(1, 64))
        .allMatch(node -> node.floodedValues.equals(List.of(7)));
    assertThat(network.sumCounter(RoutingCounter.FLOOD_FORWARDED)).isLessThan(40);
  }

  @Test
  void shouldReportTheSendersPathCost() {
    network.addChain(5);
    network.bootAndSettle();
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(network.getNode(5).copies.get(0))
        .isEqualTo(new RoutingNetwork.Copy(7, 4, Medium.RADIO, 3 * Neighbor.UNIT_COST));
  }

  @Test
  void shouldStopAtTheHopLimit() {
    network.addChain(6);
    network.bootAndSettle();
    Flooder flooder = network.getNode(1).routing.getFlooder();
    flooder.flood(TrafficClass.SIGNAL, new RoutingNetwork.Note(7), 3);
    network.runForMs(300);
    assertThat(network.nodes)
        .filteredOn(node -> !node.floodedValues.isEmpty())
        .extracting(RoutingNetwork.Node::getId)
        .containsExactly(2, 3, 4);
  }

  @Test
  void shouldNotSuppressTheOnlyMemberIntoATunnel() {
    network.addGrid(4, 4, TestNetwork.Link.CLEAN);
    network.addChain(5);
    network.setLink(6, 17, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    network.getNode(16).flood(7);
    network.runForMs(300);
    assertThat(network.getNode(21).floodedValues).containsExactly(7);
  }

  @Test
  void shouldRepeatAFloodThatTheNextMemberMissed() {
    network.addChain(5);
    network.bootAndSettle();
    network.setLink(2, 3, null);
    network.getNode(1).flood(7);
    network.runForMs(8);
    network.setLink(2, 3, TestNetwork.Link.CLEAN);
    network.runForMs(300);
    assertThat(network.getNode(5).floodedValues).containsExactly(7);
  }

  @Test
  void shouldBypassAMemberThatHasJustCrashed() {
    network.addGrid(7, 2, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    RoutingNetwork.Node member = network.getNode(network.getNode(4).routing.isBackbone() ? 4 : 11);
    member.device.crash();
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(network.getNode(7).floodedValues).containsExactly(7);
  }

  @Test
  void shouldSendOneCopyOnTheLan() {
    network.addChain(2);
    for (int index = 0; index < 2; index++) {
      RoutingNetwork.Node screen = network.addNode(Role.SCREEN, Medium.RADIO, Medium.LAN);
      network.setLink(1 + index, screen.getId(), TestNetwork.Link.CLEAN);
    }
    RoutingNetwork.Node wiredScreen = network.addNode(Role.SCREEN, Medium.LAN);
    network.bootAndSettle();
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(wiredScreen.copies).extracting(RoutingNetwork.Copy::senderId).containsExactly(3);
  }

  @Test
  void shouldAcceptARestartedOriginAtOnceWithoutRepeatingOldFloods() {
    network.addChain(4);
    network.bootAndSettle();
    for (int value = 0; value < 5; value++) {
      network.getNode(1).flood(value);
      network.runForMs(100);
      network.getNode(1).boot();
      network.runForMs(600);
    }
    assertThat(network.getNode(4).floodedValues).containsExactly(0, 1, 2, 3, 4);
    assertThat(network.getNode(3).getCounter(RoutingCounter.FLOOD_FORWARDED)).isEqualTo(5);
  }

  @Test
  void shouldNotLoopPastTheDuplicateFiltersLimit() {
    network.addGrid(3, 2, TestNetwork.Link.CLEAN);
    network.bootAndSettle();
    int floodCount = 3 * DuplicateFilter.MAX_GENERATION_KEYS;
    for (int value = 0; value < floodCount; value++) {
      network.getNode(1 + value % 6).flood(value);
      if (value % 100 == 0) {
        network.runForMs(20);
      }
    }
    network.runForMs(20_000);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_DROPPED_FILTER_FULL)).isPositive();
    for (RoutingNetwork.Node node : network.nodes) {
      assertThat(new HashSet<>(node.floodedValues)).hasSameSizeAs(node.floodedValues);
    }
    network.getNode(1).flood(-1);
    network.runForMs(300);
    assertThat(network.getNode(6).floodedValues).endsWith(-1);
  }

  @Test
  void shouldLimitBackupsUnderHeavyLoss() {
    network.addGrid(4, 4, new TestNetwork.Link(0.3, 300, 0));
    network.bootAndSettle();
    for (int value = 0; value < 1000; value++) {
      network.getNode(1).flood(value);
      network.runForMs(5);
    }
    assertThat(network.sumCounter(RoutingCounter.FLOOD_BACKUP_SUPPRESSED)).isPositive();
    assertThat(network.nodes.subList(1, 16))
        .allMatch(node -> node.getCounter(RoutingCounter.FLOOD_BACKUP_SENT) <= 30 + 5 * 15);
  }

  @Test
  void shouldForwardAPayloadTypeThatItDoesNotKnow() {
    network.addChain(3);
    network.getNode(2).isNoteKnown = false;
    network.bootAndSettle();
    network.getNode(1).flood(7);
    network.runForMs(300);
    assertThat(network.getNode(2).getCounter(RoutingCounter.ROUTING_DROPPED_UNKNOWN_TYPE))
        .isPositive();
    assertThat(network.getNode(3).floodedValues).containsExactly(7);
  }

  @Test
  void shouldCrossAPassageThatIsShadowedForAQuarterOfASecond() {
    network.addChain(8);
    network.bootAndSettle();
    network.setLink(4, 5, null);
    network.getNode(1).flood(7);
    network.runForMs(250);
    network.setLink(4, 5, TestNetwork.Link.CLEAN);
    network.runForMs(750);
    assertThat(network.getNode(8).floodedValues).containsExactly(7);
  }
}
