package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a sender's alerts across the loss or rollback of its disk. */
final class LostDiskOrderTest {
  private TestNetwork network;
  private List<AlertClient> clients;
  private AlertClient sender;
  private final List<String> expectedIds = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderWhenTheSenderSendsAsItBoots(boolean isRolledBack) throws Exception {
    for (int seed = 1; seed <= 10; seed++) {
      Map<String, byte[]> backup = bootAndSend(seed);
      // Digests no longer name the sender's head, so a summary and a fetch must come first.
      for (int index = 0; index < 300; index++) {
        clients.get(2).send("routine");
      }
      network.runForMs(2000);
      network.connect(
          Medium.RADIO,
          sender.getDevice(),
          clients.get(1).getDevice(),
          new TestNetwork.Link(0, 20_000, 0));
      sender.restartWithDisk(isRolledBack ? backup : Map.of());
      sendEmergencies(2);
      network.runForMs(3000);
      assertTrueOrderNowAndAfterCatchUps();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderWhenTheSenderSendsOutOfContact(boolean isRolledBack) throws Exception {
    for (int seed = 1; seed <= 10; seed++) {
      Map<String, byte[]> backup = bootAndSend(seed);
      network.connect(Medium.RADIO, sender.getDevice(), clients.get(1).getDevice(), null);
      sender.restartWithDisk(isRolledBack ? backup : Map.of());
      sendEmergencies(2);
      network.runForMs(5000);
      network.connect(sender.getDevice(), clients.get(1).getDevice());
      network.runForMs(3000);
      assertTrueOrderNowAndAfterCatchUps();
    }
  }

  @Test
  void keepsTheOrderOfASenderOnTheLanOrBehindAChokedCell() throws Exception {
    for (Medium medium : List.of(Medium.LAN, Medium.UPLINK)) {
      network = new TestNetwork(1);
      List<TestDevice> devices =
          List.of(
              medium == Medium.LAN
                  ? network.addDevice(1, Role.SCREEN, Medium.LAN)
                  : network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK),
              network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK),
              network.addDevice(3, Role.SCREEN, Medium.LAN));
      network.connect(
          Medium.UPLINK, devices.get(0), devices.get(1), new TestNetwork.Link(0, 250_000, 300_000));
      clients = AlertClient.bootAll(devices);
      sender = clients.get(0);
      expectedIds.clear();
      sendEmergencies(20);
      network.runForMs(8000);
      sender.restartWithDisk(Map.of());
      sendEmergencies(1);
      network.runForMs(5000);
      assertTrueOrder(clients.get(2));
    }
  }

  @Test
  @RepeatOverSeeds(seedCount = 100)
  void keepsTheOrderIfAFullDiskLostAnAlertAndTheFirstNeighborLacksItToo() throws Exception {
    sendAfterAFullDiskLostAnAlert(400);
    network.runForMs(3000);

    assertTrueOrder(clients.get(2));
  }

  /** On 0.5% of the seeds, the holder's first digest follows the sender's flood (known-1). */
  @Test
  @RepeatOverSeeds(seedCount = 100, maxMissCount = 4)
  void marksTheLostAlertLateIfItsHolderReturnsWithinABeaconIntervalOfTheFlood() throws Exception {
    sendAfterAFullDiskLostAnAlert(500);
    network.runForMs(3000);

    List<Entry> entries = clients.get(2).readEntries();
    assertThat(entries).map(Entry::id).containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(entries)
        .map(Entry::isLate)
        .containsExactly(false, entries.get(1).id().equals(expectedIds.get(0)));
    countMiss(() -> assertTrueOrder(clients.get(2)));
  }

  /** The sender's query follows 750 ms after its boot. The crashes cover the fetch after it. */
  @ParameterizedTest
  @ValueSource(ints = {752, 760, 780})
  @RepeatOverSeeds(seedCount = 30)
  void deliversTheNewAlertIfTheOnlyHolderOfTheLostOneCrashes(int crashTimeMs) throws Exception {
    sendAfterAFullDiskLostAnAlert(400);
    network.runForMs(crashTimeMs - 400);
    clients.get(1).getDevice().crash();

    network.runForMs(50);
    assertThat(clients.get(2).readUrgentIds()).as("urgent").contains(expectedIds.get(1));
    network.runForMs(3000);

    assertThat(clients.get(2).readEntries()).map(Entry::id).contains(expectedIds.get(1));
  }

  @Test
  void givesALaterCatchUpTheTrueOrderFromADeviceThatHasTheWrongOne() throws Exception {
    bootAndSend(1);
    clients.get(2).getDevice().crash();
    clients.subList(0, 2).forEach(client -> client.restartWithDisk(Map.of()));
    sendEmergencies(2);
    network.runForMs(3000);
    clients.get(2).restart();
    network.runForMs(4000);
    assertThat(clients.get(1).readEntries()).filteredOn(Entry::isLate).hasSize(40);

    sender.getDevice().crash();
    clients.get(3).getDevice().crash();
    assertTrueOrderAfterCatchUp(clients.get(2));
  }

  @Test
  void deliversNewAlertsIfTheOldOnesAreLostAfterTheSenderHeardOfThem() throws Exception {
    bootAndSend(1);
    LogBuilder log = new LogBuilder(network);
    String id = log.addRecord(1, Draft.ofText("new", false));
    log.addRecord(1, new RecordBody.Merge(List.of(RecordId.parse(expectedIds.get(39)))));
    sender.restartWithDisk(log.createFiles());
    clients.subList(1, 4).forEach(client -> client.restartWithDisk(Map.of()));
    network.runForMs(5000);
    assertThat(clients.get(3).readEntries()).map(Entry::id).containsExactly(id);
  }

  @Test
  void marksNothingLateWhenASenderServesNewAlertsBeforeItHasItsOldOnes() throws Exception {
    for (int seed = 1; seed <= 10; seed++) {
      bootAndSend(seed);
      RecordId oldHead = RecordId.parse(expectedIds.get(39));
      LogBuilder log = new LogBuilder(network);
      // The merge is several datagrams behind the first record.
      for (int index = 0; index < 45; index++) {
        expectedIds.add(log.addRecord(1, Draft.ofText("new".repeat(100), false)));
      }
      log.addRecord(1, new RecordBody.Merge(List.of(oldHead)));
      sender.restartWithDisk(log.createFiles());
      network.runForMs(5000);
      clients.subList(1, 4).forEach(this::assertTrueOrder);
    }
  }

  @Test
  void marksNothingLateWhenTheHeadsReplyTakesSeconds() throws Exception {
    bootAndSend(1);
    TestDevice neighbor = clients.get(1).getDevice();
    network.setLink(Medium.RADIO, sender.getDevice(), neighbor, new TestNetwork.Link(1, 0, 0));
    sender.restartWithDisk(Map.of());
    expectedIds.add(sender.send("back on post"));
    network.runForMs(4000);
    assertThat(sender.getCounter("alert_witness_rounds")).isZero();

    network.connect(sender.getDevice(), neighbor);
    network.runForMs(4000);

    clients.subList(1, 4).forEach(this::assertTrueOrder);
  }

  @Test
  void reportsItsOldAlertsDeliveredOnceItHasThemBack() throws Exception {
    bootAndSend(1);
    sender.restartWithDisk(Map.of());
    network.runForMs(5000);
    assertThat(expectedIds).map(sender.getAlerts()::getAlertStatus).containsOnly(Status.DELIVERED);
  }

  /**
   * Boots a line of three guards and a screen, and returns the sender's disk after 10 of 40 alerts.
   */
  private Map<String, byte[]> bootAndSend(int seed) throws RefusedException {
    network = new TestNetwork(seed);
    List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
    devices.add(network.addDevice(4, Role.SCREEN, Medium.RADIO, Medium.LAN));
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    clients = AlertClient.bootAll(devices);
    sender = clients.get(0);
    expectedIds.clear();
    sendEmergencies(10);
    network.runForMs(3000);
    Map<String, byte[]> backup = new TreeMap<>(sender.getDevice().getFiles());
    sendEmergencies(30);
    network.runForMs(2000);
    return backup;
  }

  /** Only guard 2 holds the first emergency, and is out of range for {@code holderOutageMs}. */
  private void sendAfterAFullDiskLostAnAlert(int holderOutageMs) throws Exception {
    network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(3);
    network.connect(guards.get(0), guards.get(1));
    clients = AlertClient.bootAll(guards);
    sender = clients.get(0);
    network.runForMs(3000);
    sender.getDisk().setFull(true);
    sendEmergencies(1);
    network.runForMs(500);

    network.connect(Medium.RADIO, guards.get(0), guards.get(1), null);
    network.connect(guards.get(0), guards.get(2));
    sender.getDisk().setFull(false);
    sender.restart();
    clients.get(2).restart();
    sendEmergencies(1);
    network.runForMs(holderOutageMs);
    network.connect(guards.get(0), guards.get(1));
  }

  private void sendEmergencies(int count) throws RefusedException {
    for (int index = 0; index < count; index++) {
      expectedIds.add(sender.getAlerts().submitAlert(Draft.ofText("help", true)));
    }
  }

  private void assertTrueOrderNowAndAfterCatchUps() {
    clients.subList(1, 4).forEach(this::assertTrueOrder);
    clients.forEach(this::assertTrueOrderAfterCatchUp);
  }

  private void assertTrueOrderAfterCatchUp(AlertClient client) {
    client.restartWithDisk(Map.of());
    network.runForMs(3000);
    assertTrueOrder(client);
  }

  private void assertTrueOrder(AlertClient client) {
    assertThat(client.readEntries())
        .filteredOn(entry -> entry.sender() == 1)
        .map(Entry::id)
        .isEqualTo(expectedIds);
    assertThat(client.readEntries()).noneMatch(Entry::isLate);
  }
}
