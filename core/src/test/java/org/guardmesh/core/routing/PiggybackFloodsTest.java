package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.SchedulerCounter;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class PiggybackFloodsTest {
  private final RoutingNetwork network = new RoutingNetwork();

  @Test
  void shouldReachEveryNodeOnceWithoutAddingDatagrams() {
    network.addGrid(8, 8, new TestNetwork.Link(0.1, 300, 0));
    network.bootAndSettle();
    long idleCount = countDatagrams(3000);
    IntStream.range(0, 20).forEach(this::flood);
    assertThat(countDatagrams(3000)).isLessThan(idleCount * 11 / 10);
    List<Integer> expected = IntStream.range(0, 20).boxed().toList();
    assertThat(network.nodes.subList(1, 64))
        .allSatisfy(
            node -> assertThat(node.floodedValues).containsExactlyInAnyOrderElementsOf(expected));
  }

  @Test
  void shouldReportTheSendersPathCost() {
    network.addChain(5);
    network.bootAndSettle();
    flood(7);
    network.runForMs(1500);
    assertThat(network.getNode(5).copies.get(0))
        .isEqualTo(new RoutingNetwork.Copy(7, 4, Medium.RADIO, 3 * Neighbor.UNIT_COST));
  }

  @Test
  void shouldRepeatAFloodThatTheNextMemberMissed() {
    network.addChain(5);
    network.bootAndSettle();
    network.setLink(2, 3, null);
    flood(7);
    while (network.getNode(2).getCounter(RoutingCounter.FLOOD_PIGGYBACKED) == 0) {
      network.runForMs(10);
    }
    network.setLink(2, 3, TestNetwork.Link.CLEAN);
    network.runForMs(2000);
    assertThat(network.getNode(5).floodedValues).containsExactly(7);
  }

  @Test
  void shouldDropFloodsPastTheQueueLimitAndRecover() {
    network.addChain(3);
    network.bootAndSettle();
    IntStream.range(0, 200).forEach(this::flood);
    assertThat(network.sumCounter(RoutingCounter.FLOOD_DROPPED_QUEUE_FULL)).isEqualTo(72);
    network.runForMs(3000);
    flood(999);
    network.runForMs(1000);
    assertThat(network.getNode(3).floodedValues).contains(999);
  }

  private void flood(int value) {
    Flooder flooder = network.getNode(1).routing.getFlooder();
    flooder.floodPiggybacked(TrafficClass.SIGNAL, new RoutingNetwork.Note(value));
  }

  private long countDatagrams(long durationMs) {
    long countBefore = sumDatagramsSent();
    network.runForMs(durationMs);
    return sumDatagramsSent() - countBefore;
  }

  private long sumDatagramsSent() {
    return network.nodes.stream()
        .map(node -> node.context.getCounters(SchedulerCounter.class))
        .mapToLong(counters -> counters.get(SchedulerCounter.DATAGRAMS_SENT))
        .sum();
  }
}
