package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.receipt.Receipt;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Limits, roles, forgeries and order confirmations. */
final class SubmissionTest {
  private final TestNetwork network = new TestNetwork(1);
  private List<AlertClient> clients;
  private AlertClient guard;
  private AlertClient screen;

  @BeforeEach
  void bootThreeGuardsAndAScreen() {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
    devices.add(network.addDevice(4, Role.SCREEN, Medium.RADIO, Medium.LAN));
    network.connectAll(devices, Link.CLEAN);
    clients = AlertClient.bootAll(devices);
    guard = clients.get(0);
    screen = clients.get(3);
    network.runForMs(4000);
  }

  @Test
  void deliversADraftWithEveryFieldAtItsLimit() throws Exception {
    AlertApi.ReportedPosition position =
        new AlertApi.ReportedPosition(new Position(-298.1, 2e7), "s".repeat(32), Long.MAX_VALUE);
    Draft draft =
        new Draft(Kind.ALERT, "t".repeat(32), true, "é".repeat(350), "s".repeat(64), position, -1);
    // Each lost disk leaves one more head for the record to name.
    for (int boot = 0; boot <= AlertRecord.MAX_HEAD_COUNT; boot++) {
      guard.restartWithDisk(Map.of());
      screen.getDevice().crash();
      clients.get(1).getDevice().crash();
      clients.get(2).restartWithDisk(Map.of());
      clients.get(2).getDevice().crash();
      guard.send("branch");
      network.runForMs(300);
      screen.restart();
      network.runForMs(2000);
    }
    String id = guard.getAlerts().submitAlert(draft);
    network.runForMs(2000);
    assertThat(screen.readEntries()).hasSize(18).last().returns(draft, AlertApi.Entry::content);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void refusesInvalidDraftsAndNamesTheField() {
    assertRefused(() -> guard.send("é".repeat(351)), "too_large", "text has 702 bytes");
    assertRefused(() -> screen.send(Kind.RESOLVE, "7"), "invalid", "subject");
    assertRefused(() -> screen.send(Kind.CONFIRMED, ""), "invalid", "confirmed");
    AlertApi.ReportedPosition nowhere =
        new AlertApi.ReportedPosition(new Position(Double.NaN, 0), "gps", 0);
    assertRefused(
        () -> guard.getAlerts().submitAlert(new Draft(Kind.ALERT, "", false, "", "", nowhere, 0)),
        "invalid",
        "position");
  }

  @Test
  void keepsTheEmergencyAllowanceAfterRoutineAlertsAreRefused() throws Exception {
    for (int index = 0; index < 1000; index++) {
      guard.send("routine");
    }
    assertRefused(() -> guard.send("one more"), "rate_limit", "retry");
    guard.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(5100);
    guard.send("refilled");
    network.runForMs(500);
    assertThat(screen.readTexts()).hasSize(1002).endsWith("help", "refilled");
  }

  @Test
  void letsAGuardResolveOnlyItsOwnAlert() throws Exception {
    String id = guard.send("fight");
    network.runForMs(500);
    AlertClient other = clients.get(1);
    assertRefused(() -> other.send(Kind.ORDER, "all"), "forbidden", "screen");
    assertRefused(() -> other.send(Kind.RESOLVE, id), "forbidden", "screen");
    assertRefused(() -> other.send(Kind.ACKNOWLEDGE, id), "forbidden", "order");
    screen.send(Kind.ACKNOWLEDGE, id);
    network.runForMs(500);
    guard.send(Kind.RESOLVE, id);
    network.runForMs(500);
    assertThat(other.readEntries())
        .map(entry -> entry.content().kind())
        .containsExactly(Kind.ALERT, Kind.ACKNOWLEDGE, Kind.RESOLVE);
  }

  @Test
  void dropsRecordsThatAGuardSignsAsCommandOrAsAnotherDevice() throws Exception {
    RecordId targetId = RecordId.parse(clients.get(1).send("fight"));
    network.runForMs(500);
    for (Kind kind : List.of(Kind.ORDER, Kind.ACKNOWLEDGE, Kind.RESOLVE, Kind.CONFIRMED)) {
      flood(signAsGuard(1, null, createContent(kind, targetId.toString())));
    }
    flood(signAsGuard(1, null, new RecordBody.Expiry(List.of(targetId))));
    Signed own = signAsGuard(1, null, createContent(Kind.ALERT, "")).getSigned();
    flood(decode(new Signed(2, own.getPayload(), own.getSignature())));
    flood(decode(new Signed(99, own.getPayload(), own.getSignature())));
    assertThat(screen.listStoredTexts()).containsExactly("fight");
    assertThat(screen.getCounter("alert_dropped_role")).isEqualTo(5);
    assertThat(screen.getCounter("alert_dropped_signature")).isEqualTo(2);
  }

  @Test
  void doesNotLetAValidSuccessorAuthenticateAnAlteredRecord() {
    AlertRecord first = signAsGuard(1, null, createContent(Kind.ALERT, "a"));
    AlertRecord second = signAsGuard(2, first, createContent(Kind.ALERT, "b"));
    Signed signed = first.getSigned();
    byte[] alteredPayload = signed.getPayload().clone();
    alteredPayload[alteredPayload.length - 1] ^= 1;
    flood(decode(new Signed(1, alteredPayload, signed.getSignature())), second);
    flood(decode(new Signed(1, signed.getPayload(), new byte[Signed.SIGNATURE_BYTES])), second);
    assertThat(screen.readEntries()).isEmpty();
    flood(first);
    assertThat(screen.readEntries())
        .map(entry -> entry.content().subject())
        .containsExactly("a", "b");
  }

  @Test
  void ignoresAReceiptThatAGuardSignsAsAScreen() throws Exception {
    screen.getDevice().crash();
    clients.get(2).getDevice().crash();
    String id = guard.send("fight");
    network.runForMs(100);
    MeshNode forger = clients.get(1).getNode();
    List<RecordId> heads = List.of(RecordId.parse(id));
    Signed signed = Receipt.sign(forger.getSecurity().getKeyring(), heads).signed();
    Receipt forged = new Receipt(new Signed(4, signed.getPayload(), signed.getSignature()), heads);
    forger.getRouting().getFlooder().flood(TrafficClass.ALERT, forged, 1);
    network.runForMs(500);
    assertThat(guard.getCounter("alert_dropped_signature")).isOne();
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
  }

  @Test
  void listsEachConfirmationOnceEvenIfItWasMadeOutOfContactBeforeARestart() throws Exception {
    String orderId = screen.send(Kind.ORDER, "all");
    network.runForMs(500);
    clients.get(1).send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(3000);
    screen.getDevice().crash();
    String confirmationId = guard.send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(100);
    guard.restart();
    network.runForMs(30_000);
    assertThat(guard.getAlerts().getAlertStatus(confirmationId)).isEqualTo(Status.SENDING);

    screen.restart();
    clients.get(1).send(Kind.ACKNOWLEDGE, orderId);
    network.runForMs(15_000);
    assertThat(guard.getReportedStatuses()).containsEntry(confirmationId, Status.DELIVERED);
    assertThat(screen.readEntries())
        .map(AlertApi.Entry::content)
        .filteredOn(draft -> draft.kind() == Kind.CONFIRMED && draft.subject().equals(orderId))
        .map(Draft::text)
        .containsExactly("2", "1");
  }

  private static RecordBody createContent(Kind kind, String subject) {
    return new RecordBody.Content(
        0, new Position(0, 0), new Draft(kind, "", false, "", subject, null, 0), null, Map.of());
  }

  private AlertRecord signAsGuard(int sequence, AlertRecord previous, RecordBody body) {
    Keyring keyring = guard.getNode().getSecurity().getKeyring();
    RecordId id = new RecordId(new ChainId(1, 77), sequence);
    return AlertRecord.sign(keyring, id, previous, List.of(), body);
  }

  private static AlertRecord decode(Signed signed) {
    WireWriter writer = new WireWriter();
    signed.encode(writer);
    return AlertRecord.decode(new WireReader(writer.toByteArray()));
  }

  private void flood(AlertRecord... records) {
    guard
        .getNode()
        .getRouting()
        .getFlooder()
        .flood(TrafficClass.ALERT, new Bundle(List.of(records)), 1);
    network.runForMs(500);
  }

  private static void assertRefused(ThrowingCallable call, String reason, String messagePart) {
    assertThatThrownBy(call)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }
}
