package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The routes between a relay and the far end of a chain that costs more than an uplink. */
class BridgeRouteTest {
  private static final int GUARD_COUNT = 12;
  private static final int STEP_MS = 50;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> chain = network.addGuards(GUARD_COUNT);
  private final TestDevice screenDevice =
      network.addDevice(100, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private MeshNode guard;
  private MeshNode relay;

  @BeforeEach
  void bootVenue() {
    TestDevice guardDevice = network.addDevice(50, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice relayDevice = network.addDevice(101, Role.RELAY, Medium.LAN, Medium.UPLINK);
    network.connect(screenDevice, chain.get(0));
    for (int index = 1; index < GUARD_COUNT; index++) {
      network.connect(chain.get(index - 1), chain.get(index));
    }
    network.connect(chain.get(GUARD_COUNT - 1), guardDevice);
    chain.forEach(TestDevice::bootNode);
    screenDevice.bootNode();
    guard = guardDevice.bootNode();
    relay = relayDevice.bootNode();
    network.runForMs(20_000);
    network.connect(Medium.UPLINK, guardDevice, relayDevice, new TestNetwork.Link(0, 25_000, 0));
    network.runForMs(20_000);
  }

  /** A quarter of the seeds miss. */
  @Test
  @RepeatOverSeeds(seedCount = 16, maxMissCount = 11)
  void bridgeOfABriefIsolationCarriesNoRoute() {
    network.connect(Medium.RADIO, screenDevice, chain.get(0), null);
    network.runForMs(1_000);
    network.connect(screenDevice, chain.get(0));

    AtomicBoolean hasBridged = new AtomicBoolean();
    for (int timeMs = 0; timeMs < 8_000; timeMs += STEP_MS) {
      network.runForMs(STEP_MS);
      hasBridged.compareAndSet(false, !relay.getLink().getUplinkPort().getBridges().isEmpty());
      countMiss(() -> assertThat(isRoutedOverUplink(relay, guard)).isFalse());
      countMiss(() -> assertThat(isRoutedOverUplink(guard, relay)).isFalse());
    }
    countMiss(() -> assertThat(hasBridged).isTrue());
  }

  @Test
  void bridgeOfALongIsolationCarriesRoutesUntilItResigns() {
    network.connect(Medium.RADIO, screenDevice, chain.get(0), null);
    network.runForMs(5_000);
    assertThat(isRoutedOverUplink(relay, guard)).isTrue();
    assertThat(isRoutedOverUplink(guard, relay)).isTrue();

    network.connect(screenDevice, chain.get(0));
    network.runForMs(10_000);

    assertThat(relay.getLink().getNeighbors(Medium.UPLINK)).hasSize(1);
    assertThat(isRoutedOverUplink(relay, guard)).isFalse();
    assertThat(isRoutedOverUplink(guard, relay)).isFalse();
  }

  private static boolean isRoutedOverUplink(MeshNode origin, MeshNode destination) {
    Route route = origin.getRouting().getRouter().findRoute(destination.getContext().getDeviceId());
    return route != null && route.nextHop().getMedium() == Medium.UPLINK;
  }
}
