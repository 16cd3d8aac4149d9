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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An island and command exchange what each stored during an outage, through a slow cell. */
final class BridgeRepairTest {
  private static final Link SLOW_CELL = new Link(0, 400_000, 0);
  private static final int SENDER_COUNT = 25;
  private static final int RELAY_ID = 200;

  /** The senders of the two sides then share each of the summary's 128 buckets. */
  private static final int SCREEN_ID_OFFSET = 128;

  private final TestNetwork network = new TestNetwork(1);
  private TestDevice bridge;
  private TestDevice relay;
  private List<AlertClient> clients;

  @BeforeEach
  void bootTwoSides() throws RefusedException {
    bridge = network.addDevice(100, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    relay = network.addDevice(RELAY_ID, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<TestDevice> island = new ArrayList<>(List.of(bridge));
    List<TestDevice> devices = new ArrayList<>(List.of(relay));
    for (int id = 1; id <= SENDER_COUNT; id++) {
      island.add(network.addDevice(id, Role.GUARD, Medium.RADIO));
      devices.add(network.addDevice(SCREEN_ID_OFFSET + id, Role.SCREEN, Medium.LAN));
    }
    network.connectAll(island, Link.CLEAN);
    devices.addAll(island);
    clients = AlertClient.bootAll(devices);
    network.runForMs(3000);
    for (AlertClient client : clients) {
      if (client.getDevice() != bridge && client.getDevice() != relay) {
        client.send("alert");
      }
    }
    network.runForMs(3000);
    network.connect(Medium.UPLINK, bridge, relay, SLOW_CELL);
    while (getClient(bridge).getCounter("uplink_bridge_elections") == 0) {
      network.runForMs(10);
    }
  }

  @Test
  void exchangesLogsOfEqualLengthInOneAndAHalfRoundTrips() {
    network.runForMs(1400);

    assertThat(getClient(relay).getCounter("alert_fetches")).isZero();
    assertEveryDeviceHasEveryAlert();
  }

  @Test
  void repeatsALostPushWithoutAFetch() {
    network.runForMs(700);
    network.setLink(Medium.UPLINK, bridge, relay, null);
    network.runForMs(200);
    network.setLink(Medium.UPLINK, bridge, relay, SLOW_CELL);
    network.runForMs(600);
    assertThat(getClient(relay).getCounter("alert_stored")).isEqualTo(SENDER_COUNT);
    network.runForMs(1300);

    assertThat(getClient(relay).getCounter("alert_repaired")).isZero();
    assertEveryDeviceHasEveryAlert();
  }

  private void assertEveryDeviceHasEveryAlert() {
    assertThat(clients)
        .allSatisfy(
            client -> assertThat(client.getCounter("alert_stored")).isEqualTo(2 * SENDER_COUNT));
  }

  private AlertClient getClient(TestDevice device) {
    return clients.stream().filter(client -> client.getDevice() == device).findAny().orElseThrow();
  }
}
