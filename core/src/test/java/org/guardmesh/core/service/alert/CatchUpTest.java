package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device that was out of reach shows while it catches up. */
final class CatchUpTest {
  private TestNetwork network;
  private AlertClient sender;
  private AlertClient reader;
  private AlertClient screen;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void reportsNoResolvedRecordAsUrgentIfThePairExceedsADatagram(int seed) throws Exception {
    bootDevices(seed);
    String id = sender.getAlerts().submitAlert(Draft.ofText("e".repeat(700), true));
    for (int index = 0; index < 300; index++) {
      screen.send("routine");
    }
    screen
        .getAlerts()
        .submitAlert(new Draft(Kind.RESOLVE, "", false, "r".repeat(700), id, null, 0));
    network.runForMs(3000);
    network.connect(
        Medium.RADIO, reader.getDevice(), screen.getDevice(), new TestNetwork.Link(0.3, 300, 0));
    for (int step = 0; step < 15_000; step++) {
      network.runForMs(1);
      assertThat(reader.readUrgentIds()).isEmpty();
    }
    assertThat(reader.readEntries()).hasSize(302);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void keepsTheOrderIfABootAfterARollbackStartsWithAResolution(int seed) throws Exception {
    bootDevices(seed);
    String id = sender.getAlerts().submitAlert(Draft.ofText("1", true));
    network.runForMs(2000);
    Map<String, byte[]> backup = new TreeMap<>(sender.getDevice().getFiles());
    sender.send("2");
    restartOutOfReach(backup);
    sender.getAlerts().submitAlert(new Draft(Kind.RESOLVE, "", false, "3", id, null, 0));
    sender.send("4");
    assertCatchUpOrder("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void keepsTheOrderIfASenderWithALostDiskRestartsBeforeItsMerge(int seed) throws Exception {
    bootDevices(seed);
    sender.send("1");
    restartOutOfReach(Map.of());
    sender.getAlerts().submitAlert(Draft.ofText("2", true));
    network.runForMs(100);
    sender.restart();
    assertCatchUpOrder("1", "2");
  }

  @Test
  void marksNothingLateIfTheUnicastsOfASenderWithALostDiskAreDelayed() throws Exception {
    bootDevices(1);
    sender.send("1");
    for (int index = 0; index < 600; index++) {
      screen.send("routine");
    }
    restartOutOfReach(Map.of());
    sender.getAlerts().submitAlert(Draft.ofText("2", true));
    network.setLink(Medium.RADIO, screen.getDevice(), sender.getDevice(), TestNetwork.Link.CLEAN);
    network.setObserver(
        sent -> {
          if (sent.sender().equals(sender.getDevice()) && sent.address() == Host.BROADCAST) {
            screen
                .getDevice()
                .receive(sent.medium(), sent.sender().getAddress(), new Datagram(sent.bytes()));
          }
        });
    network.runForMs(1500);
    network.setObserver(sent -> {});
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(screen.readTexts()).containsSubsequence("1", "2");
    assertThat(screen.readEntries()).noneMatch(AlertApi.Entry::isLate);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksNothingLateIfASenderWithALostDiskFirstHearsItsPeerOneWay(boolean isEmergency)
      throws Exception {
    bootDevices(1);
    sender.send("1");
    restartOutOfReach(Map.of());
    sender.getAlerts().submitAlert(Draft.ofText("2", isEmergency));
    network.setLink(Medium.RADIO, screen.getDevice(), sender.getDevice(), TestNetwork.Link.CLEAN);
    network.runForMs(1000);
    network.connect(Medium.RADIO, sender.getDevice(), screen.getDevice(), null);
    network.runForMs(20_000);
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(screen.readTexts()).containsExactly("1", "2");
    boolean isLate = screen.readEntries().get(1).isLate();
    if (isEmergency) {
      KnownIssues.expectIntermittentFailure("known-9", () -> assertThat(isLate).isFalse());
    } else {
      assertThat(isLate).isFalse();
    }
  }

  @Test
  void marksNothingLateIfASaturatedChannelDelaysTheQueriesOfASenderWithALostDisk()
      throws Exception {
    bootDevices(1);
    sender.send("1");
    sender.getDevice().reportBusyPercent(90);
    restartOutOfReach(Map.of());
    sender.send("2");
    network.runForMs(5000);
    network.setLink(Medium.RADIO, screen.getDevice(), sender.getDevice(), TestNetwork.Link.CLEAN);
    network.runForMs(1200);
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(screen.readTexts()).containsExactly("1", "2");
    assertThat(screen.readEntries()).noneMatch(AlertApi.Entry::isLate);
  }

  @Test
  void confirmsAnOrderThatIsAheadOfTheBacklogAcrossARestart() throws Exception {
    bootDevices(1);
    for (int index = 0; index < 1000; index++) {
      screen.send("x".repeat(700));
    }
    String orderId = screen.send(Kind.ORDER, "all");
    network.runForMs(15_000);
    network.connect(reader.getDevice(), screen.getDevice());
    for (int step = 0; step < 5000 && reader.readUrgentIds().isEmpty(); step++) {
      network.runForMs(1);
    }
    network.connect(Medium.RADIO, reader.getDevice(), screen.getDevice(), null);
    String id = reader.send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(100);
    reader.restart();
    network.runForMs(10_000);
    assertThat(reader.readEntries()).hasSizeLessThan(1000);
    network.connect(reader.getDevice(), screen.getDevice());
    network.runForMs(20_000);
    assertThat(reader.getAlerts().getAlertStatus(id)).isEqualTo(AlertApi.Status.DELIVERED);
  }

  @Test
  void keepsTheOrderIfASenderWithALostDiskMeetsOnlyDevicesThatLackItsLog() throws Exception {
    bootDevices(1);
    sender.send("1");
    restartOutOfReach(Map.of());
    network.connect(sender.getDevice(), reader.getDevice());
    sender.send("2");
    network.runForMs(5000);
    network.connect(reader.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(reader.readTexts()).containsExactlyInAnyOrder("1", "2");
    KnownIssues.expectFailure("known-1", () -> assertThat(reader.readTexts()).isSorted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksAnAlertLateAfterOneThatAFullDiskShowedBeforeARestart(boolean hasReserve)
      throws Exception {
    bootDevices(1);
    sender.send("1");
    restartOutOfReach(Map.of());
    if (hasReserve) {
      reader.getDisk().allocateReserve();
      reader.restart();
    }
    reader.getDisk().setFull(true);
    network.connect(sender.getDevice(), reader.getDevice());
    sender.send("2");
    network.runForMs(5000);
    reader.readEntries();
    sender.getDevice().crash();
    reader.restart();
    network.connect(reader.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(reader.readTexts()).containsExactly("2", "1");
    assertThat(reader.readEntries().get(1).isLate()).isTrue();
  }

  @Test
  void makesOneAlertOfARequestThatIsRepeatedAfterALostDisk() throws Exception {
    bootDevices(1);
    Draft draft = new Draft(Kind.ALERT, "", false, "fight", "", null, 7);
    sender.getAlerts().submitAlert(draft);
    restartOutOfReach(Map.of());
    sender.getAlerts().submitAlert(draft);
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(screen.readTexts()).contains("fight");
    KnownIssues.expectFailure("known-10", () -> assertThat(screen.readTexts()).hasSize(1));
  }

  private void bootDevices(int seed) {
    network = new TestNetwork(seed);
    List<TestDevice> guards = network.addGuards(2);
    screen = new AlertClient(network.addDevice(3, Role.SCREEN, Medium.RADIO));
    sender = new AlertClient(guards.get(0));
    reader = new AlertClient(guards.get(1));
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(2000);
  }

  private void restartOutOfReach(Map<String, byte[]> files) {
    network.runForMs(2000);
    network.connect(Medium.RADIO, sender.getDevice(), screen.getDevice(), null);
    sender.restartWithDisk(files);
  }

  private void assertCatchUpOrder(String... expectedTexts) {
    network.connect(sender.getDevice(), screen.getDevice());
    network.runForMs(5000);
    network.connect(reader.getDevice(), screen.getDevice());
    network.runForMs(5000);
    assertThat(reader.readTexts()).containsExactly(expectedTexts);
    assertThat(reader.readEntries()).noneMatch(AlertApi.Entry::isLate);
  }
}
