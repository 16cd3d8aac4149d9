package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.routing.RoutingNetwork.Node;
import org.guardmesh.core.routing.RoutingNetwork.Note;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** A corridor of two rows, which is much longer than the scope of link state. */
final class AreaRoutingTest {
  private static final int LENGTH = 96;

  private final RoutingNetwork network = new RoutingNetwork();
  private int nextValue;

  @Test
  void routesToEveryDeviceWithLinkStateOfTheSurroundingsOnly() {
    bootCorridor();

    Node first = network.getNode(1);
    assertThat(first.routing.listRoutes()).hasSize(2 * LENGTH - 1);
    assertThat(first.routing.countHops(1, (from, to) -> true))
        .hasSizeLessThan(2 * LinkStateScope.MAX_RADIUS + 8);
    for (int id = 2; id <= 2 * LENGTH; id += 7) {
      assertRouted(1, id);
      assertRouted(id, LENGTH);
    }
  }

  @Test
  void sendsNoAreaRecordWhereLinkStateCoversTheNetwork() {
    network.addGrid(30, 2, Link.CLEAN);
    network.bootAndSettle();
    network.runForMs(60_000);

    assertThat(network.nodes).noneMatch(node -> node.routing.hasAreas());
    assertThat(network.sumCounter(RoutingCounter.AREA_RECORDS_ORIGINATED)).isZero();
  }

  @Test
  void sendsOnlyRefreshesWhileNothingChanges() {
    bootCorridor();
    network.runForMs(30_000);
    int landmarkCount = listLandmarks().size();
    long recordCount = network.sumCounter(RoutingCounter.AREA_RECORDS_ORIGINATED);

    network.runForMs(120_000);

    assertThat(network.sumCounter(RoutingCounter.AREA_RECORDS_ORIGINATED) - recordCount)
        .isBetween((long) landmarkCount, 2L * landmarkCount);
  }

  @Test
  void keepsRoutingAfterEveryLandmarkHasCrashed() {
    bootCorridor();
    List<Node> landmarks = listLandmarks();
    landmarks.forEach(node -> node.device.crash());
    int firstId = landmarks.contains(network.getNode(1)) ? LENGTH + 1 : 1;
    int lastId = landmarks.contains(network.getNode(LENGTH)) ? 2 * LENGTH : LENGTH;

    // The records expire after 240 s, so new landmarks carry the last packets.
    for (int step = 0; step < 15; step++) {
      network.runForMs(20_000);
      assertRouted(firstId, lastId);
    }
  }

  @Test
  void givesARestartedNodeTheAreasBeforeTheirRefresh() {
    bootCorridor();
    Node first = network.getNode(1);
    first.device.crash();
    first.boot();
    network.runForMs(6000);

    assertThat(network.sumCounter(RoutingCounter.AREA_RECORDS_REPAIRED)).isPositive();
    assertRouted(1, LENGTH);
  }

  @Test
  void followsADeviceThatReappearsOutOfScope() {
    bootCorridor();
    for (int neighborId : List.of(2, LENGTH + 1, LENGTH + 2)) {
      network.setLink(1, neighborId, null);
    }
    network.runForMs(20_000);
    network.setLink(1, LENGTH, Link.CLEAN);
    network.runForMs(15_000);

    assertRouted(3, 1);
    assertRouted(LENGTH / 2, 1);
    assertRouted(1, 3);
  }

  private void bootCorridor() {
    network.addGrid(LENGTH, 2, Link.CLEAN);
    network.bootAndSettle();
    network.runForMs(30_000);
  }

  private List<Node> listLandmarks() {
    return network.nodes.stream()
        .filter(node -> node.getCounter(RoutingCounter.AREA_RECORDS_ORIGINATED) > 0)
        .toList();
  }

  /** Asserts that a packet arrives without a flood. */
  private void assertRouted(int sourceId, int destinationId) {
    long floodCount = countPacketFloods();
    Node source = network.getNode(sourceId);
    source.routing.getRouter().send(destinationId, TrafficClass.SIGNAL, new Note(++nextValue));
    network.runForMs(500);
    assertThat(network.getNode(destinationId).routedValues).contains(nextValue);
    assertThat(countPacketFloods()).isEqualTo(floodCount);
  }

  private long countPacketFloods() {
    return network.sumCounter(RoutingCounter.PACKET_FLOODED_GLOBALLY)
        + network.sumCounter(RoutingCounter.PACKET_FLOODED_LOCALLY);
  }
}
