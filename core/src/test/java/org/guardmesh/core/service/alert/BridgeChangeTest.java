package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A group's bridge on a slow cell. A link that comes and goes leads to a bridge of a better rank,
 * two hops away.
 */
final class BridgeChangeTest {
  private static final Link SLOW_CELL = new Link(0, 400_000, 0);
  private static final int GROUP_SIZE = 8;
  private static final int MAX_MARGINAL_BYTES = 500;
  private static final String LONG_TEXT = "x".repeat(MAX_MARGINAL_BYTES);

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> group = new ArrayList<>();
  private TestDevice forwarder;
  private AlertClient relay;
  private AlertClient screen;
  private AlertClient groupBridge;

  @BeforeEach
  void bootDevices() {
    TestDevice relayDevice = network.addDevice(100, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screenDevice = network.addDevice(101, Role.SCREEN, Medium.LAN);
    TestDevice distantBridge = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    forwarder = network.addDevice(2, Role.GUARD, Medium.RADIO);
    group.add(network.addDevice(3, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    while (group.size() < GROUP_SIZE) {
      group.add(network.addDevice(3 + group.size(), Role.GUARD, Medium.RADIO));
    }
    network.connectAll(group, Link.CLEAN);
    network.connect(distantBridge, forwarder);
    network.connect(forwarder, group.get(0));
    network.connect(Medium.UPLINK, distantBridge, relayDevice, SLOW_CELL);
    relay = new AlertClient(relayDevice);
    screen = new AlertClient(screenDevice);
    groupBridge = new AlertClient(group.get(0));
    AlertClient.bootAll(List.of(distantBridge, forwarder));
    AlertClient.bootAll(group.subList(1, GROUP_SIZE));
    network.runForMs(8000);
    network.connect(Medium.UPLINK, group.get(0), relayDevice, SLOW_CELL);
  }

  @Test
  void costsTheCellNoPushIfItResignsAtOnce() throws RefusedException {
    cutLink();
    screen.send("alert");
    waitForElection();
    long pushCount = relay.getCounter("alert_pushes");

    network.connect(forwarder, group.get(0));
    network.runForMs(2000);

    assertThat(groupBridge.listStoredTexts()).containsExactly("alert");
    assertThat(relay.getCounter("alert_pushes")).isEqualTo(pushCount);
  }

  @Test
  void outlastsAnnouncementsOverAMarginalLink() throws RefusedException {
    cutLink();
    waitForElection();
    network.runForMs(400);
    restoreMarginalLink();
    network.runForMs(1000);

    screen.send(LONG_TEXT);
    network.runForMs(1000);

    assertThat(groupBridge.listStoredTexts()).containsExactly(LONG_TEXT);
  }

  @Test
  void keepsTheDeadlineBehindAMarginalLinkAfterItsTerm() throws RefusedException {
    cutLink();
    waitForElection();
    restoreMarginalLink();
    network.runForMs(5000);

    screen.send(LONG_TEXT);
    network.runForMs(5000);

    assertThat(relay.listStoredTexts()).containsExactly(LONG_TEXT);
    KnownIssues.expectFailure(
        "row-1", () -> assertThat(groupBridge.listStoredTexts()).containsExactly(LONG_TEXT));
  }

  @Test
  void finishesItsPushAfterResigning() throws RefusedException {
    group.subList(3, GROUP_SIZE).forEach(TestDevice::crash);
    network.runForMs(10_000);
    cutLink();
    groupBridge.send(LONG_TEXT);
    waitForElection();
    network.runForMs(350);

    restoreMarginalLink();
    network.runForMs(1300);

    assertThat(relay.listStoredTexts()).containsExactly(LONG_TEXT);
  }

  private void cutLink() {
    network.connect(Medium.RADIO, forwarder, group.get(0), null);
  }

  /** Lets beacons cross, but not {@link #LONG_TEXT}. */
  private void restoreMarginalLink() {
    network.setObserver(
        sent ->
            network.connect(
                Medium.RADIO,
                forwarder,
                group.get(0),
                sent.bytes().length < MAX_MARGINAL_BYTES ? Link.CLEAN : null));
  }

  private void waitForElection() {
    for (int step = 0; step < 1000 && countElections() == 0; step++) {
      network.runForMs(10);
    }
    assertThat(countElections()).isEqualTo(1);
  }

  private long countElections() {
    return groupBridge.getCounter("uplink_bridge_elections");
  }
}
