package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.FaultyDisk.Tear;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry and compaction over several days. Processes are paused between events, for speed. */
final class RetentionTest {
  private static final long HOUR_MS = 3_600_000;

  private TestNetwork network;
  private List<AlertClient> clients;
  private AlertClient screen;

  @BeforeEach
  void bootThreeGuardsAndAScreen() {
    network = new TestNetwork(1);
    List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
    devices.add(network.addDevice(4, Role.SCREEN, Medium.RADIO, Medium.LAN));
    network.connectAll(devices, Link.CLEAN);
    clients = AlertClient.bootAll(devices);
    screen = clients.get(3);
    network.runForMs(2000);
  }

  @Test
  void boundsTheDiskForAWeekAndBringsNothingBackWhenADeviceReturns() throws Exception {
    AlertClient absent = clients.get(2);
    AlertClient reader = clients.get(1);
    clients.get(0).send("expired during the absence");
    network.runForMs(2000);
    absent.readEntries();
    clients.forEach(
        client -> network.connect(Medium.RADIO, absent.getDevice(), client.getDevice(), null));
    absent.send("sent out of contact");
    network.runForMs(100);
    absent.getDevice().crash();
    List<String> expected = new ArrayList<>(List.of("expired during the absence"));
    for (int day = 0; day < 7; day++) {
      for (int index = 0; index < 100; index++) {
        expected.add("day " + day);
        clients.get(0).send("day " + day);
      }
      network.runForMs(2000);
      reader.readEntries();
      screen.getDevice().stepWallClock((day % 2 == 0 ? 1000 : -2000) * HOUR_MS);
      passHours(12);
      assertThat(screen.listStoredTexts()).contains("day " + day);
      List.of(reader, screen, clients.get(0)).forEach(AlertClient::restart);
      passHours(12);
      assertThat(getDiskBytes(reader)).as("two copies of two days").isLessThan(2 * 2 * 100 * 160);
    }
    assertThat(reader.readTexts()).isEqualTo(expected);

    clients.forEach(client -> network.connect(absent.getDevice(), client.getDevice()));
    absent.restart();
    network.runForMs(5000);
    absent.send("back");
    network.runForMs(2000);
    for (AlertClient client : clients) {
      assertThat(client.listStoredTexts().stream().distinct())
          .containsExactlyInAnyOrder("day 6", "sent out of contact", "back");
    }
    assertThat(absent.readTexts())
        .doesNotContain("day 0")
        .containsOnlyOnce("expired during the absence");
  }

  @Test
  void continuesAStreamWhoseBeginningHasExpired() throws Exception {
    String oldId = clients.get(0).send("old");
    passHours(20);
    clients.get(0).send("recent");
    passHours(8);
    clients.get(0).send("new");
    clients.get(1).restartWithDisk(Map.of());
    network.runForMs(4000);
    clients.get(2).restart();
    for (AlertClient client : clients) {
      assertThat(client.listStoredTexts()).containsExactly("recent", "new");
    }
    assertThat(clients.get(0).getAlerts().getAlertStatus(oldId)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void keepsAResolutionUntilItsDelayedEmergencyExpires() throws Exception {
    AlertClient sender = clients.get(0);
    clients.forEach(
        client -> network.connect(Medium.RADIO, sender.getDevice(), client.getDevice(), null));
    String id = sender.getAlerts().submitAlert(AlertApi.Draft.ofText("help", true));
    screen.send(Kind.RESOLVE, id);
    passHours(30);
    network.connect(sender.getDevice(), screen.getDevice());
    passHours(20);
    screen.restart();
    assertThat(screen.listStoredTexts()).contains("help");
    assertThat(screen.readUrgentIds()).isEmpty();
    passHours(9);
    assertThat(screen.listStoredTexts()).isEmpty();
  }

  @Test
  void marksNothingLateOnADeviceThatMissedAnExpiry() throws Exception {
    AlertClient sender = clients.get(0);
    AlertClient absent = clients.get(1);
    sender.send("first match");
    network.runForMs(1000);
    absent.getDevice().crash();
    passHours(28);
    for (int index = 0; index < 14; index++) {
      sender.restart();
      sender.getAlerts().submitAlert(AlertApi.Draft.ofText("second match", true));
      network.runForMs(2000);
    }
    absent.restart();
    network.runForMs(5000);
    assertThat(absent.readEntries()).hasSize(14).noneMatch(AlertApi.Entry::isLate);
  }

  @Test
  void revivesNothingBetweenTwoDevicesThatMissedTheExpiry() throws Exception {
    AlertClient spare = clients.get(0);
    AlertClient absent = clients.get(1);
    spare.getDevice().crash();
    String id = screen.send(Kind.ORDER, "all");
    network.runForMs(1000);
    absent.getDevice().crash();
    screen.send(Kind.RESOLVE, id);
    passHours(28);
    assertThat(screen.listStoredTexts()).isEmpty();
    clients.forEach(client -> client.getDevice().crash());
    List.of(spare, absent).forEach(AlertClient::restart);
    network.runForMs(2000);
    KnownIssues.expectFailure("core-23", () -> assertThat(spare.readUrgentIds()).isEmpty());
  }

  @Test
  void doesNotCountASuspendAsRunningTime() throws Exception {
    clients.get(0).send("alert");
    network.runForMs(1000);
    clients.subList(0, 3).forEach(client -> client.getDevice().crash());
    screen.getDevice().suspendForMs(27 * HOUR_MS);
    clients.get(0).restart();
    passHours(1);
    assertThat(screen.listStoredTexts()).containsExactly("alert");
  }

  @Test
  void freesAFullDiskOfExpiredAlertsAndKeepsTheOthers() throws Exception {
    AlertClient reader = clients.get(1);
    screen.getNode().getAlerts().setRetentionS(3 * 3600);
    for (int index = 0; index < 100; index++) {
      screen.send("x".repeat(700));
    }
    passHours(2);
    reader.restart();
    screen.send("on disk");
    network.runForMs(3000);
    reader.getDisk().setFull(true);
    screen.send("in memory");
    passHours(2);
    assertThat(getDiskBytes(reader)).isLessThan(5000);

    reader.getDisk().setFull(false);
    network.runForMs(2000);
    reader.restart();
    assertThat(reader.listStoredTexts()).containsExactly("on disk", "in memory");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsConfirmationsAndWatermarksAcrossRestartsOnAFullDisk(boolean hasReserve)
      throws Exception {
    AlertClient guard = clients.get(1);
    if (hasReserve) {
      guard.getDisk().allocateReserve();
    }
    screen.getNode().getAlerts().setRetentionS(3 * 3600);
    screen.send("expired");
    passHours(2);
    String orderId = screen.send(Kind.ORDER, "all");
    screen.send("unexpired");
    network.runForMs(3000);
    guard.restart();
    passHours(2);
    clients.forEach(
        client -> network.connect(Medium.RADIO, guard.getDevice(), client.getDevice(), null));
    guard.send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(2000);
    guard.getDisk().setFull(true);
    for (int index = 0; index < 2; index++) {
      guard.send("unsynced");
      network.runForMs(2000);
      guard.restart();
      assertThat(guard.listStoredTexts()).doesNotContain("expired");
    }
    assertThat(guard.getDevice().getFiles().containsKey("alerts-v1-00000002.log"))
        .isEqualTo(!hasReserve);
    guard.getDisk().setFull(false);
    network.connect(guard.getDevice(), screen.getDevice());
    network.runForMs(20_000);
    assertThat(screen.readEntries()).anyMatch(entry -> entry.content().kind() == Kind.CONFIRMED);
  }

  @Test
  void keepsTheCursorIfOnlyTheReserveHasTheWatermarkOfADeletedSegment() throws Exception {
    AlertClient reader = clients.get(1);
    reader.getDisk().allocateReserve();
    screen.getNode().getAlerts().setRetentionS(3 * 3600);
    screen.send("expired");
    passHours(2);
    reader.restart();
    screen.send("on disk");
    network.runForMs(3000);
    reader.readEntries();
    reader.getDisk().setFull(true);
    screen.send("in the reserve");
    passHours(2);
    assertThat(reader.getDevice().getFiles()).doesNotContainKey("alerts-v1-00000001.log");
    for (int index = 0; index < 2; index++) {
      reader.readEntries();
      reader.restart();
      network.runForMs(3000);
    }
    assertThat(reader.readTexts()).containsExactly("expired", "on disk", "in the reserve");
  }

  @Test
  void deletesNothingBecauseOfAWallClock() throws Exception {
    clients.get(0).send("alert");
    network.runForMs(1000);
    clients.forEach(client -> client.getDevice().stepWallClock(10_000 * HOUR_MS));
    passHours(2);
    clients.forEach(AlertClient::restart);
    passHours(2);
    assertThat(clients).allSatisfy(client -> assertThat(client.listStoredTexts()).hasSize(1));
  }

  @Test
  void keepsAnIsolatedScreensOrderUntilItIsReplicated() throws Exception {
    clients.subList(0, 3).forEach(client -> client.getDevice().crash());
    screen.send(Kind.ORDER, "all");
    passHours(48);
    clients.get(0).restart();
    network.runForMs(3000);
    assertThat(clients.get(0).readEntries()).hasSize(1);
  }

  @Test
  void survivesAPowerLossAtEveryStepOfACompaction() throws Exception {
    for (Tear tear : Tear.values()) {
      int step = 0;
      while (compactWithCrash(step, tear)) {
        step++;
      }
      assertThat(step).as("operations that were interrupted").isGreaterThanOrEqualTo(4);
    }
  }

  private boolean compactWithCrash(int step, Tear tear) throws Exception {
    bootThreeGuardsAndAScreen();
    screen.getNode().getAlerts().setRetentionS(3 * 3600);
    AlertClient crashingClient = clients.get(1);
    for (int index = 0; index < 5; index++) {
      clients.get(0).send("old");
    }
    passHours(3);
    clients.get(0).send("kept");
    network.runForMs(2000);
    crashingClient.readEntries();
    passHours(1);
    assertThat(crashingClient.listStoredTexts()).containsExactly("kept");
    crashingClient.getDisk().crashAfter(step, tear);
    passHours(1);
    crashingClient.restart();
    assertThat(crashingClient.listStoredTexts())
        .as("step %d, %s", step, tear)
        .containsExactly("kept");
    assertThat(crashingClient.readTexts()).hasSize(6);
    return crashingClient.getDisk().pollCrash();
  }

  private void passHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      network.runForMs(2000);
      clients.forEach(client -> client.getDevice().pause());
      network.runForMs(HOUR_MS - 7000);
      clients.forEach(client -> client.getDevice().resume());
      network.runForMs(5000);
    }
  }

  private static int getDiskBytes(AlertClient client) {
    return client.getDevice().getFiles().values().stream().mapToInt(file -> file.length).sum();
  }
}
