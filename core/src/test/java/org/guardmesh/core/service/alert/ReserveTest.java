package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What only the reserve holds when a guard with a failing disk restarts out of reach. */
final class ReserveTest {
  private final TestNetwork network = new TestNetwork(1);
  private AlertClient guard;
  private AlertClient screen;
  private String orderId;

  @BeforeEach
  void isolateAGuardThatHasAnOrder() throws Exception {
    List<TestDevice> devices =
        List.of(network.addGuards(1).get(0), network.addDevice(2, Role.SCREEN, Medium.RADIO));
    network.connectAll(devices, Link.CLEAN);
    guard = new AlertClient(devices.get(0));
    screen = new AlertClient(devices.get(1));
    guard.getDisk().allocateReserve();
    guard.restart();
    orderId = screen.send(Kind.ORDER, "all");
    network.runForMs(3000);
    network.connect(Medium.RADIO, guard.getDevice(), screen.getDevice(), null);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsAConfirmationAcrossRestarts(boolean isStalled, boolean hasFailedBefore)
      throws Exception {
    guard.getDisk().setFull(!isStalled);
    guard.getDisk().setStalled(isStalled);
    if (hasFailedBefore) {
      guard.send("unsynced");
      network.runForMs(2000);
    }
    String id = guard.send(Kind.ACKNOWLEDGE, orderId);
    for (int index = 0; index < 2; index++) {
      network.runForMs(1000);
      guard.send("after the confirmation");
      network.runForMs(1000);
      guard.restart();
    }
    reconnectGuard();
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsAReserveThatTheStartCouldNotRead(boolean areSegmentsReadable) throws Exception {
    guard.getDisk().setFull(true);
    String id = guard.getAlerts().submitAlert(Draft.ofText("help", true));
    String confirmationId = guard.send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(2000);
    guard.getDisk().setFull(false);
    restartWithReadErrors(areSegmentsReadable);
    reconnectGuard();
    assertThat(screen.readEntries()).map(Entry::id).containsOnlyOnce(id);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
    assertThat(guard.getAlerts().getAlertStatus(confirmationId)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void keepsImportedAndNewAlertsInTheReserveWhileTheDiskStaysFull() throws Exception {
    guard.getDisk().setFull(true);
    guard.send("1");
    network.runForMs(2000);
    restartWithReadErrors(true);
    guard.send("2");
    network.runForMs(2000);
    guard.restart();
    assertThat(guard.listStoredTexts()).hasSize(3).endsWith("1", "2");
  }

  @Test
  void reopensNoEmergencyFromAnOutdatedReserve() throws Exception {
    guard.getDisk().setFull(true);
    String id = guard.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(2000);
    guard.getDisk().setFull(false);
    network.runForMs(2000);
    guard.send(Kind.RESOLVE, id);
    network.runForMs(1000);
    restartWithReadErrors(false);
    assertThat(guard.getAlerts().readUrgentAlerts("", 0, 10).entries())
        .map(Entry::id)
        .containsExactly(orderId);
  }

  private void restartWithReadErrors(boolean areSegmentsReadable) {
    guard
        .getDisk()
        .setUnreadable(
            name -> name.equals("reserve") || (!areSegmentsReadable && name.startsWith("alerts")));
    guard.restart();
    network.runForMs(2000);
    guard.getDisk().setUnreadable(name -> false);
    network.runForMs(1000);
  }

  private void reconnectGuard() {
    network.connect(guard.getDevice(), screen.getDevice());
    network.runForMs(20_000);
  }
}
