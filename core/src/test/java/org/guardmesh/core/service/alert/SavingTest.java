package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.receipt.ReturnPath;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** When an alert counts as saved and as delivered. */
final class SavingTest {
  private final TestNetwork network = new TestNetwork(1);

  @Test
  void savesOnlyAfterTwoOtherDevicesHaveSynced() throws Exception {
    List<AlertClient> clients = bootGuardClique(3);
    clients.get(2).getDisk().setStalled(true);
    String id = clients.get(0).send("fight");
    network.runForMs(3000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
    assertThat(clients.get(1).readTexts()).containsExactly("fight");
    assertThat(clients.get(2).readEntries()).map(AlertApi.Entry::isDurable).containsExactly(false);

    clients.get(2).getDisk().setStalled(false);
    network.runForMs(1000);
    assertThat(clients.get(0).getReportedStatuses()).containsExactly(Map.entry(id, Status.SAVED));
  }

  @Test
  void sendsNothingBeforeTheSendersOwnSyncOrItsTimeout() throws Exception {
    List<AlertClient> clients = bootGuardClique(3);
    clients.get(0).getDisk().setStalled(true);
    String id = clients.get(0).send("fight");
    network.runForMs(1490);
    assertThat(clients.subList(1, 3))
        .allSatisfy(client -> assertThat(client.readTexts()).isEmpty());
    assertThat(clients.get(0).readEntries()).map(AlertApi.Entry::isDurable).containsExactly(false);

    network.runForMs(3000);
    assertThat(clients)
        .allSatisfy(client -> assertThat(client.readTexts()).containsExactly("fight"));
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
  }

  @Test
  void repeatsAnOverdueRequestSoonerAsTheOnlySenderOfAJammedCrowd() throws Exception {
    AlertClient sender = sendUnheardAlertInJammedCrowd().get(0);
    long earlierCount = sender.getCounter("alert_witness_rounds");

    network.runForMs(3000);

    assertThat(sender.getCounter("alert_witness_rounds") - earlierCount).isBetween(8L, 15L);
  }

  /** Returns the guards, of which the first has waited 2 s for its receipts. */
  private List<AlertClient> sendUnheardAlertInJammedCrowd() throws Exception {
    List<TestDevice> guards = network.addGuards(16);
    network.connectAll(guards, Link.CLEAN);
    guards.forEach(TestDevice::reportJamming);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(5000);
    AlertClient sender = clients.get(0);
    for (TestDevice other : guards.subList(1, guards.size())) {
      network.setLink(Medium.RADIO, sender.getDevice(), other, new Link(1, 300, 0));
    }
    sender.send("fight");
    network.runForMs(2000);
    return clients;
  }

  @Test
  void repeatsAnOverdueRequestSoonerWhileAJammedCrowdSendsReceipts() throws Exception {
    List<AlertClient> clients = sendUnheardAlertInJammedCrowd();
    AlertClient sender = clients.get(0);
    long earlierCount = sender.getCounter("alert_witness_rounds");

    for (int index = 0; index < 30; index++) {
      clients.get(1 + index % 15).send("present");
      network.runForMs(100);
    }

    assertThat(sender.getCounter("alert_witness_rounds") - earlierCount).isBetween(8L, 15L);
  }

  @Test
  void findsTheSecondWitnessTwoHopsAway() throws Exception {
    List<TestDevice> guards = network.addGuards(3);
    network.connect(guards.get(0), guards.get(1));
    network.connect(guards.get(1), guards.get(2));
    AlertClient sender = AlertClient.bootAll(guards).get(0);
    network.runForMs(3000);
    String id = sender.send("fight");
    network.runForMs(500);
    assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
  }

  @Test
  void findsWitnessesBehindAScreenWithAFullDisk() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
    devices.add(1, network.addDevice(4, Role.SCREEN, Medium.RADIO));
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    List<AlertClient> clients = AlertClient.bootAll(devices);
    network.runForMs(3000);
    clients.get(1).getDisk().setFull(true);
    String id = clients.get(0).send("fight");
    network.runForMs(2000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
  }

  @Test
  void asksCommandAtOnceInAStormIfItsOwnDiskIsFull() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(6));
    devices.add(network.addDevice(7, Role.SCREEN, Medium.RADIO));
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    AlertClient sender = AlertClient.bootAll(devices).get(0);
    network.runForMs(5000);
    sender.getDisk().setFull(true);
    for (int index = 0; index < 20; index++) {
      sender.send("fight");
    }
    network.runForMs(450);
    assertThat(sender.getReportedStatuses().values()).hasSize(20).containsOnly(Status.DELIVERED);
  }

  @Test
  void asksCommandInAStormOnceNoWitnessHasAnsweredForTwoSeconds() throws Exception {
    int guardCount = 2 + ReturnPath.MAX_LENGTH;
    List<TestDevice> devices = new ArrayList<>(network.addGuards(guardCount));
    devices.add(network.addDevice(guardCount + 1, Role.SCREEN, Medium.RADIO));
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    List<AlertClient> clients = AlertClient.bootAll(devices);
    AlertClient sender = clients.get(0);
    network.runForMs(5000);
    clients.subList(1, guardCount).forEach(client -> client.getDisk().setFull(true));
    for (int round = 1; round <= 5; round++) {
      // A catch-up is a storm only for the sender, so the screen floods no receipt for its alert.
      sender.getDevice().crash();
      for (int index = 0; index < 20; index++) {
        clients.get(guardCount).send("backlog");
      }
      network.runForMs(5000);
      sender.restart();
      while (sender.listStoredTexts().size() < 21 * round - 1) {
        network.runForMs(10);
      }
      String id = sender.send("fight");
      network.runForMs(3500);
      assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
    }
  }

  @Test
  void asksCommandWithoutARouteIfItsOwnDiskIsFullButOnlyTenTimes() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(2));
    devices.add(network.addDevice(3, Role.SCREEN, Medium.RADIO));
    network.connect(devices.get(0), devices.get(1));
    AlertClient sender = AlertClient.bootAll(devices).get(0);
    network.runForMs(3000);
    sender.getDisk().setFull(true);
    sender.send("fight");
    network.runForMs(20_000);
    assertThat(sender.getCounter("alert_delivery_queries")).isEqualTo(10);

    sender.send("still fighting");
    network.runForMs(20_000);
    assertThat(sender.getCounter("alert_delivery_queries")).isEqualTo(20);
  }

  @Test
  void findsTheOnlyScreenWithAWorkingDiskIfItsOwnIsFull() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(1));
    devices.add(network.addDevice(2, Role.SCREEN, Medium.RADIO, Medium.LAN));
    for (int id = 3; id <= 8; id++) {
      devices.add(network.addDevice(id, Role.SCREEN, Medium.LAN));
    }
    TestDevice previous = devices.get(0);
    for (int id = 10; id < 10 + ReturnPath.MAX_LENGTH; id++) {
      TestDevice guard = network.addDevice(id, Role.GUARD, Medium.RADIO);
      network.connect(previous, guard);
      devices.add(guard);
      previous = guard;
    }
    network.connect(previous, devices.get(1));
    List<AlertClient> clients = AlertClient.bootAll(devices);
    network.runForMs(8000);
    clients.subList(0, 7).forEach(client -> client.getDisk().setFull(true));
    String id = clients.get(0).send("fight");
    network.runForMs(600);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void doesNotCountARelaysCopy() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(2));
    devices.add(network.addDevice(3, Role.RELAY, Medium.RADIO));
    network.connectAll(devices, Link.CLEAN);
    List<AlertClient> clients = AlertClient.bootAll(devices);
    network.runForMs(3000);
    String id = clients.get(0).send("fight");
    network.runForMs(5000);
    assertThat(clients.get(2).readTexts()).containsExactly("fight");
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
  }

  @Test
  void reportsDeliveryAfterARestartAndAHealedPartition() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(4));
    network.connectAll(devices.subList(0, 3), Link.CLEAN);
    network.connect(devices.get(2), devices.get(3));
    devices.add(network.addDevice(5, Role.SCREEN, Medium.RADIO, Medium.LAN));
    AlertClient sender = AlertClient.bootAll(devices).get(0);
    network.runForMs(3000);
    String id = sender.send("fight");
    network.runForMs(3000);
    sender.restart();
    assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);

    network.runForMs(60_000);
    network.connect(devices.get(3), devices.get(4));
    network.runForMs(8000);
    assertThat(sender.getReportedStatuses()).containsEntry(id, Status.DELIVERED);
    sender.restart();
    assertThat(sender.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void doesNotReportDeliveryWhenOnlyARelayHasTheAlert() throws Exception {
    TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    network.connect(Medium.UPLINK, guard, relay, new Link(0.1, 150_000, 100_000));
    List<AlertClient> clients = AlertClient.bootAll(List.of(guard, relay, screen));
    network.runForMs(10_000);
    clients.get(2).getDisk().setStalled(true);
    String id = clients.get(0).send("fight");
    network.runForMs(5000);
    assertThat(clients.get(1).readTexts()).containsExactly("fight");
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);

    clients.get(2).getDisk().setStalled(false);
    network.runForMs(3000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void confirmsAStormWithFloodedReceiptsInsteadOfQueries() throws Exception {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(31));
    network.connectAll(devices, Link.CLEAN);
    TestDevice gateway = network.addDevice(32, Role.GUARD, Medium.RADIO);
    TestDevice screen = network.addDevice(33, Role.SCREEN, Medium.RADIO, Medium.LAN);
    network.connect(devices.get(30), gateway);
    network.connect(gateway, screen);
    devices.addAll(List.of(gateway, screen));
    List<AlertClient> senders = AlertClient.bootAll(devices).subList(0, 30);
    network.runForMs(5000);
    for (AlertClient sender : senders) {
      sender.send("crush");
    }
    network.runForMs(4000);
    for (AlertClient sender : senders) {
      assertThat(sender.getReportedStatuses().values()).containsExactly(Status.DELIVERED);
      assertThat(sender.getCounter("alert_delivery_queries")).isZero();
    }
  }

  @Test
  void forwardsWithAFullDiskButGivesNoReceiptAndKeepsEarlierAlerts() throws Exception {
    List<TestDevice> guards = network.addGuards(3);
    network.connect(guards.get(0), guards.get(1));
    network.connect(guards.get(1), guards.get(2));
    List<AlertClient> clients = AlertClient.bootAll(guards);
    AlertClient middle = clients.get(1);
    network.runForMs(3000);
    clients.get(0).send("before");
    network.runForMs(500);
    middle.getDisk().setFull(true);
    String id = clients.get(0).send("during");
    network.runForMs(30_000);
    assertThat(clients.get(2).readTexts()).containsExactly("before", "during");
    assertThat(middle.readEntries()).map(AlertApi.Entry::isDurable).containsExactly(true, false);
    assertThat(middle.getCounter("alert_write_failures")).isPositive();
    assertThat(middle.getDevice().getFiles().keySet())
        .filteredOn(name -> name.startsWith("alerts"))
        .hasSizeLessThanOrEqualTo(3);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);

    middle.getDisk().setFull(false);
    network.runForMs(3000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
    middle.restart();
    assertThat(middle.readTexts()).containsExactly("before", "during");
    assertThat(middle.listStoredTexts()).containsExactly("before", "during");
  }

  @Test
  void sendsFromAFullDiskButIsSavedOnlyOnceItsOwnCopyIsSynced() throws Exception {
    List<AlertClient> clients = bootGuardClique(3);
    clients.get(0).getDisk().setFull(true);
    String id = clients.get(0).send("fight");
    network.runForMs(3000);
    assertThat(clients.get(1).readTexts()).containsExactly("fight");
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);

    clients.get(0).getDisk().setFull(false);
    network.runForMs(2000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
  }

  private List<AlertClient> bootGuardClique(int count) {
    List<TestDevice> guards = network.addGuards(count);
    network.connectAll(guards, Link.CLEAN);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(3000);
    return clients;
  }
}
