package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** Repairs and receipts over slow, weak and changing links. */
final class RepairDeadlineTest {
  private final TestNetwork network = new TestNetwork(1);

  @Test
  void keepsItsFetchesLargeIfRepliesAreSlowButNotLost() throws Exception {
    List<TestDevice> guards = network.addGuards(2);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    sendAlerts(clients.get(0), 900);
    network.runForMs(2000);

    network.connectAll(guards, new Link(0, 110_000, 0));
    network.runForMs(5000);

    assertThat(clients.get(1).readTexts().size()).isEqualTo(900);
    assertThat(clients.get(1).getCounter("alert_fetch_timeouts")).isLessThan(6);
  }

  @Test
  void passesARepairAlongASingleFileWithoutWaitingForDigests() throws Exception {
    List<TestDevice> guards = network.addGuards(50);
    connectChain(guards.subList(0, 2));
    for (int index = 3; index < guards.size(); index++) {
      network.connectAll(guards.subList(index - 1, index + 1), new Link(0.3, 300, 0));
    }
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(3000);
    sendAlerts(clients.get(0), 8);
    network.runForMs(3000);

    network.connect(guards.get(1), guards.get(2));
    network.runForMs(5000);

    assertThat(clients.get(49).readTexts()).hasSize(8);
    assertThat(clients.stream().filter(client -> client.getCounter("alert_repaired") > 0).count())
        .isLessThan(22);
  }

  @Test
  void unicastsItsDigestToALaggingNeighborThatMissesItsBeacons() throws Exception {
    List<TestDevice> guards = network.addGuards(5);
    network.connectAll(guards.subList(0, 4), Link.CLEAN);
    Link weakLink = new Link(0.4, 300, 0);
    network.connectAll(guards.subList(3, 5), weakLink);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(10_000);
    network.setObserver(
        transmission -> {
          Link link = transmission.address() == Host.BROADCAST ? null : weakLink;
          network.setLink(Medium.RADIO, guards.get(3), guards.get(4), link);
        });

    clients.get(0).send("alert");
    network.runForMs(2000);

    assertThat(clients.get(4).readTexts()).containsExactly("alert");
  }

  @Test
  void floodsItsQueryToAllScreensIfItsDiskIsFullAndRoutedQueriesFail() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(12));
    devices.add(network.addDevice(13, Role.SCREEN, Medium.RADIO, Medium.LAN));
    connectChain(devices);
    for (int id = 14; id <= 50; id++) {
      devices.add(network.addDevice(id, Role.SCREEN, Medium.LAN));
    }
    List<AlertClient> clients = AlertClient.bootAll(devices);
    network.runForMs(5000);
    AlertClient sender = clients.get(0);
    sender.getDisk().setFull(true);
    clients.subList(12, 49).forEach(screen -> screen.getDisk().setFull(true));

    for (int count = 0; count < 6; count++) {
      String id = sender.send("alert");
      network.runForMs(3000);
      assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
    }
  }

  @Test
  void savesThroughARelayWhoseBridgesAreEachAlone() throws Exception {
    TestDevice relay = network.addDevice(100, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<TestDevice> devices = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      devices.add(network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK));
      network.connect(Medium.UPLINK, devices.get(id - 1), relay, new Link(0, 400_000, 0));
    }
    devices.add(relay);
    AlertClient sender = AlertClient.bootAll(devices).get(0);
    network.runForMs(8000);

    for (int count = 0; count < 10; count++) {
      String id = sender.send("alert");
      network.runForMs(1900);
      assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
      network.runForMs(3000);
    }
  }

  private void connectChain(List<TestDevice> devices) {
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
  }

  private static void sendAlerts(AlertClient sender, int count) throws RefusedException {
    for (int index = 0; index < count; index++) {
      sender.send("alert");
    }
  }
}
