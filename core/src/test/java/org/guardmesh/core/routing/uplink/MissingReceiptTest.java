package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** An island's members reach different relays, and only one of those has a screen on its LAN. */
class MissingReceiptTest {
  @Test
  void shouldReportDeliveryToTheBridgeOfARelayWithoutAScreen() throws Exception {
    List<AlertApi.Status> statuses = new ArrayList<>();
    for (int seed = 1; seed <= 20; seed++) {
      statuses.addAll(simulateSplit(new TestNetwork(seed)).getReportedStatuses().values());
    }

    KnownIssues.expectFailure(
        "save-2", () -> assertThat(statuses).containsOnly(AlertApi.Status.DELIVERED));
  }

  /** Returns guard 3, 30 s after its alert, which the screen has shown. */
  private static AlertClient simulateSplit(TestNetwork network) throws Exception {
    List<TestDevice> devices = new ArrayList<>();
    for (int id = 1; id <= 6; id++) {
      devices.add(network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    }
    TestDevice screen = network.addDevice(7, Role.SCREEN, Medium.RADIO, Medium.LAN);
    TestDevice lostScreen = network.addDevice(8, Role.SCREEN, Medium.RADIO, Medium.LAN);
    TestDevice relay = network.addDevice(9, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice loneRelay = network.addDevice(10, Role.RELAY, Medium.LAN, Medium.UPLINK);
    for (int[] ids : new int[][] {{1, 2}, {2, 3}, {2, 6}, {3, 6}, {5, 6}}) {
      network.connect(devices.get(ids[0] - 1), devices.get(ids[1] - 1));
    }
    network.connect(Medium.UPLINK, devices.get(0), relay, new Link(0, 51_287, 10_000));
    network.connect(Medium.UPLINK, devices.get(1), loneRelay, new Link(0, 15_472, 10_000));
    network.connect(Medium.UPLINK, devices.get(2), loneRelay, new Link(0, 30_554, 10_000));
    List.of(relay, loneRelay).forEach(TestDevice::bootNode);
    devices.addAll(List.of(screen, lostScreen));
    List<AlertClient> clients = AlertClient.bootAll(devices);
    network.runForMs(10_000);
    for (TestDevice member : List.of(screen, relay)) {
      network.connect(Medium.LAN, member, lostScreen, null);
      network.connect(Medium.LAN, member, loneRelay, null);
    }
    network.connect(Medium.LAN, lostScreen, loneRelay, null);
    network.runForMs(6000);

    for (AlertClient client : clients) {
      client.send("from " + client.getDevice().getMember().id());
    }
    network.runForMs(30_000);

    assertThat(clients.get(6).readTexts()).contains("from 3");
    return clients.get(2);
  }
}
