package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.guardmesh.emulator.TestVenues.createGuard;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Cells, NAT, relay caps, the LAN, partitions and connected components. */
class InfrastructureTest {
  private static final int GUARD = 0;
  private static final int FAR_GUARD = 1;
  private static final int DEAD_ZONE_GUARD = 2;
  private static final int SCREEN = 3;
  private static final int RELAY = 4;

  /** With its 28 header bytes, a datagram of this size is 8,000 bits. */
  private static final int SIZE_BYTES = 972;

  private final Harness harness =
      new Harness(
          new Venue(
              List.of(
                  createGuard(100, 0),
                  createGuard(-100, 0),
                  createGuard(0, 100),
                  new Station(Station.Kind.SCREEN, new Point(0, 0), true),
                  new Station(Station.Kind.RELAY, new Point(0, 0), false)),
              List.of(),
              TestVenues.LOSSLESS,
              Patrol.NONE,
              List.of(createCell(800, 0, 0)),
              List.of(new DeadZone(-10, 90, 10, 110))),
          1);
  private final Network<Long> network = harness.network;

  private static Cell createCell(double kbps, double jitterMs, double loss) {
    return new Cell("north", 0, 0, 200, kbps, kbps, 50, jitterMs, 500, loss);
  }

  @Test
  void guardsShareOneQueueWithTailDrop() {
    harness.repeat(
        50,
        0,
        () -> {
          harness.send(GUARD, LinkType.UPLINK, RELAY, SIZE_BYTES);
          harness.send(FAR_GUARD, LinkType.UPLINK, RELAY, SIZE_BYTES);
        });
    harness.advanceBy(5_000_000);
    assertThat(harness.deliveries).hasSize(51);
    assertThat(harness.deliveries.get(0).timeUs()).isEqualTo(60_000);
    assertThat(harness.deliveries.get(50).timeUs()).isEqualTo(560_000);
  }

  @Test
  void cellAppliesJitterAndLoss() {
    network.setCell(createCell(800, 100, 0.25));
    harness.repeat(4000, 200_000, () -> harness.send(GUARD, LinkType.UPLINK, RELAY, SIZE_BYTES));
    assertThat(harness.deliveries.size() / 4000.0).isCloseTo(0.75, within(0.03));
    var delays =
        harness.deliveries.stream()
            .mapToLong(each -> each.timeUs() - each.sentUs())
            .summaryStatistics();
    assertThat(delays.getMin()).isBetween(60_000L, 61_000L);
    assertThat(delays.getMax()).isBetween(159_000L, 160_000L);
  }

  @Test
  void relayReachesAGuardOnlyWithinThirtySecondsOfItsDatagram() {
    harness.send(RELAY, LinkType.UPLINK, GUARD, 10);
    harness.advanceBy(1_000_000);
    harness.send(GUARD, LinkType.UPLINK, RELAY, 10);
    harness.advanceBy(500_000);
    harness.repeat(40, 1_000_000, () -> harness.send(RELAY, LinkType.UPLINK, GUARD, 10));
    assertThat(harness.countDeliveries(GUARD)).isEqualTo(30);
  }

  @Test
  void uplinkJoinsOnlyCoveredGuardsAndRelays() {
    assertThat(network.isUplinkAttached(GUARD)).isTrue();
    assertThat(network.isUplinkAttached(DEAD_ZONE_GUARD)).isFalse();
    harness.send(DEAD_ZONE_GUARD, LinkType.UPLINK, RELAY, 10);
    harness.send(GUARD, LinkType.UPLINK, FAR_GUARD, 10);
    harness.send(GUARD, LinkType.UPLINK, SCREEN, 10);
    harness.send(SCREEN, LinkType.UPLINK, RELAY, 10);
    harness.advanceBy(1_000_000);
    assertThat(harness.deliveries).isEmpty();
  }

  @Test
  void relayCapLimitsTheRate() {
    network.setRelayKbps(RELAY, 80);
    harness.repeat(500, 20_000, () -> harness.send(GUARD, LinkType.UPLINK, RELAY, SIZE_BYTES));
    assertThat(harness.deliveries).hasSize(99);
    harness.advanceBy(5_000_000);
    assertThat(harness.deliveries.size()).isBetween(109, 111);
  }

  @Test
  void lanBroadcastReachesWiredStationsAfterItsDelay() {
    harness.send(RELAY, LinkType.LAN, Network.BROADCAST, SIZE_BYTES);
    harness.send(GUARD, LinkType.LAN, Network.BROADCAST, SIZE_BYTES);
    harness.advanceBy(1000);
    assertThat(harness.deliveries)
        .containsExactly(
            new Harness.Delivery(208, LinkType.LAN, RELAY, SCREEN, 0, Receptions.NO_SIGNAL));
  }

  @Test
  void lanPartitionCutsOnlyTheLanUntilItIsRemoved() {
    Partition partition = network.addLanPartition(new int[] {RELAY});
    harness.send(SCREEN, LinkType.LAN, RELAY, 10);
    harness.send(RELAY, LinkType.LAN, Network.BROADCAST, 10);
    harness.send(GUARD, LinkType.UPLINK, RELAY, 10);
    harness.advanceBy(100_000);
    assertThat(harness.deliveries)
        .extracting(Harness.Delivery::linkType)
        .containsExactly(LinkType.UPLINK);
    assertThat(network.findMinorComponents()).contains(List.of(SCREEN));

    network.removePartition(partition);
    harness.send(RELAY, LinkType.LAN, Network.BROADCAST, 10);
    harness.advanceBy(1000);
    assertThat(harness.countDeliveries(SCREEN)).isEqualTo(1);
    assertThat(network.findMinorComponents()).doesNotContain(List.of(SCREEN));
  }

  @Test
  void oneWayPartitionLetsItsMembersReceive() {
    network.addPartition(new int[] {SCREEN}, true);
    harness.send(RELAY, LinkType.LAN, SCREEN, 10);
    harness.send(SCREEN, LinkType.LAN, RELAY, 10);
    harness.advanceBy(1000);
    assertThat(harness.deliveries).extracting(Harness.Delivery::receiver).containsExactly(SCREEN);
  }

  @Test
  void componentsFollowFaultsAndMovement() {
    assertThat(network.findMinorComponents()).containsExactly(List.of(DEAD_ZONE_GUARD));
    network.moveBy(new int[] {DEAD_ZONE_GUARD}, 0, -80, 0, 100_000);
    harness.advanceBy(100_000);
    assertThat(network.findMinorComponents()).isEmpty();

    Partition partition = network.addPartition(new int[] {GUARD}, true);
    assertThat(network.findMinorComponents()).containsExactly(List.of(GUARD));
    network.removePartition(partition);

    network.setCell(createCell(255, 0, 0));
    assertThat(network.findMinorComponents()).containsExactly(List.of(GUARD), List.of(FAR_GUARD));
    network.setCell(createCell(256, 0, 0.49));
    assertThat(network.findMinorComponents()).isEmpty();

    network.setPowerState(RELAY, PowerState.PAUSED);
    assertThat(network.findMinorComponents()).containsExactly(List.of(GUARD), List.of(FAR_GUARD));
  }
}
