package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
import org.junit.jupiter.params.provider.ValueSource;

/** An open emergency or order waits neither for a backlog nor for a disk. */
final class UrgentAlertsTest {
  private static final int FIRST_SCREEN = 3;
  private static final int SECOND_SCREEN = 4;

  private final TestNetwork network = new TestNetwork(1);
  private final LogBuilder log = new LogBuilder(network);
  private List<AlertClient> clients;
  private AlertClient reader;
  private AlertClient screen;

  @BeforeEach
  void bootTwoGuardsAndTwoScreens() {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(2));
    devices.add(network.addDevice(FIRST_SCREEN, Role.SCREEN, Medium.RADIO));
    devices.add(network.addDevice(SECOND_SCREEN, Role.SCREEN, Medium.RADIO));
    network.connectAll(devices, new Link(0, 10_000, 0));
    clients = AlertClient.bootAll(devices);
    reader = clients.get(0);
    screen = clients.get(3);
  }

  @Test
  void listsOpenRecordsOfABacklogFirstAndResolvedOnesNever() {
    String resolvedId = log.addRecord(FIRST_SCREEN, Draft.ofText("resolved", true));
    addBacklog(2000);
    String emergencyId = log.addRecord(FIRST_SCREEN, Draft.ofText("open", true));
    String orderId =
        log.addRecord(SECOND_SCREEN, new Draft(Kind.ORDER, "", false, "hold", "all", null, 0));
    addBacklog(20);
    log.addRecord(SECOND_SCREEN, new Draft(Kind.RESOLVE, "", false, "", resolvedId, null, 0));
    restartWithEmptyReader();

    network.runForMs(1000);
    assertThat(reader.readUrgentIds()).containsExactlyInAnyOrder(emergencyId, orderId);
    assertThat(reader.readEntries()).hasSizeLessThan(2000);

    for (int tick = 0; tick < 150; tick++) {
      network.runForMs(100);
      reader.readUrgentIds();
    }
    assertThat(reader.readUrgentIds()).hasSize(2);
    Comparator<Entry> bySender = Comparator.comparing(Entry::sender);
    assertThat(reader.readEntries().stream().sorted(bySender).map(Entry::id))
        .isEqualTo(screen.readEntries().stream().sorted(bySender).map(Entry::id).toList());
  }

  @Test
  void listsAnOwnEmergencyOnlyOnceACrashWouldKeepItsId() throws Exception {
    network.runForMs(3000);
    String id = reader.getAlerts().submitAlert(Draft.ofText("help", true));
    List<Entry> entries = List.of();
    for (int timeMs = 0; timeMs < 50 && entries.isEmpty(); timeMs++) {
      network.runForMs(1);
      entries = reader.getAlerts().readUrgentAlerts("", 0, 10).entries();
    }

    assertThat(entries).map(Entry::id).containsExactly(id);
    assertThat(entries).allMatch(Entry::isDurable);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsANewEmergencyDuringACatchUpAndFetchesItsSenderFirst(boolean isFloodLost)
      throws Exception {
    addBacklog(2500);
    restartWithEmptyReader();
    network.runForMs(1000);
    AlertClient sender =
        reader.readEntries().get(0).sender() == FIRST_SCREEN ? screen : clients.get(2);
    setReaderLinks(isFloodLost ? null : new Link(0, 10_000, 0));
    String id = sender.getAlerts().submitAlert(Draft.ofText("evacuate", true));
    sender.send("routine");
    network.runForMs(100);
    setReaderLinks(new Link(0, 10_000, 0));
    network.runForMs(900);

    assertThat(reader.readUrgentIds()).containsExactly(id);
    assertThat(reader.readTexts()).doesNotContain("evacuate");
    for (int tick = 0; tick < 200 && !reader.readTexts().contains("evacuate"); tick++) {
      network.runForMs(100);
    }
    assertThat(reader.readTexts()).contains("evacuate").hasSizeLessThan(4000);
    assertThat(reader.readUrgentIds()).containsExactly(id);
  }

  @Test
  void listsAnEmergencyBehindNeighborsThatAreCatchingUpThemselves() {
    addBacklog(2500);
    String id = log.addRecord(SECOND_SCREEN, Draft.ofText("open", true));
    List<TestDevice> devices = clients.stream().map(AlertClient::getDevice).toList();
    network.connectAll(devices, null);
    for (int index = 1; index < devices.size(); index++) {
      network.connectAll(devices.subList(index - 1, index + 1), new Link(0, 10_000, 0));
    }
    Map<String, byte[]> files = log.createFiles();
    clients.forEach(client -> client.restartWithDisk(client.equals(screen) ? files : Map.of()));
    network.runForMs(1000);
    reader.restartWithDisk(Map.of());

    network.runForMs(1000);
    assertThat(reader.readUrgentIds()).containsExactly(id);
    assertThat(clients.get(1).readTexts()).doesNotContain("open");

    network.runForMs(20_000);
    assertThat(reader.readEntries().size()).isEqualTo(5001);
    assertThat(reader.getAlerts().isCurrent()).isTrue();
  }

  @Test
  void sendsAndListsAnEmergencyWhileEveryDiskIsStalled() throws Exception {
    network.runForMs(2000);
    clients.forEach(client -> client.getDisk().setStalled(true));
    String id = reader.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(1000);
    assertThat(screen.readUrgentIds()).containsExactly(id);
    assertThat(reader.getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
  }

  @Test
  void listsAnEmergencyWhenAFullDiskHasUsedUpItsMemoryAndCatchesUpLater() throws Exception {
    for (int index = 0; index < 21_000; index++) {
      log.addRecord(FIRST_SCREEN, Draft.ofText("routine", false));
    }
    reader.getDisk().setFull(true);
    restartWithEmptyReader();
    network.runForMs(10_000);
    String id = screen.getAlerts().submitAlert(Draft.ofText("evacuate", true));
    network.runForMs(1000);
    assertThat(reader.readUrgentIds()).containsExactly(id);
    assertThat(reader.readEntries().size()).isBetween(20_000, 20_100);
    assertThat(reader.getAlerts().isCurrent()).isFalse();

    reader.getDisk().setFull(false);
    network.runForMs(5000);
    assertThat(reader.readEntries().size()).isEqualTo(21_001);
    assertThat(reader.getAlerts().isCurrent()).isTrue();
  }

  @Test
  void omitsWhatTheCursorCoversAndWhatIsResolvedAcrossARestart() throws Exception {
    String readId = reader.getAlerts().submitAlert(Draft.ofText("read", true));
    network.runForMs(2000);
    String cursor = screen.readEntries().get(0).cursor();
    String openId = reader.getAlerts().submitAlert(Draft.ofText("open", true));
    reader.send(Kind.RESOLVE, reader.getAlerts().submitAlert(Draft.ofText("false alarm", true)));
    network.runForMs(1000);
    screen.restart();
    assertThat(screen.getAlerts().readUrgentAlerts("", 0, 10).entries())
        .map(Entry::id)
        .containsExactly(readId, openId);
    assertThat(screen.getAlerts().readUrgentAlerts(cursor, 0, 10).entries())
        .map(Entry::id)
        .containsExactly(openId);
  }

  @Test
  void knowsItsOwnEmergencyUntilCommandResolvesIt() throws Exception {
    String id = reader.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(2000);
    reader.restart();
    assertThat(clients)
        .filteredOn(client -> client.getNode().getAlerts().hasOwnOpenEmergency())
        .containsExactly(reader);
    screen.send(Kind.RESOLVE, id);
    network.runForMs(2000);
    assertThat(reader.getNode().getAlerts().hasOwnOpenEmergency()).isFalse();
  }

  private void addBacklog(int countPerScreen) {
    for (int index = 0; index < countPerScreen; index++) {
      log.addRecord(FIRST_SCREEN, Draft.ofText("x".repeat(AlertApi.MAX_TEXT_BYTES), false));
      log.addRecord(SECOND_SCREEN, Draft.ofText("x".repeat(AlertApi.MAX_TEXT_BYTES), false));
    }
  }

  private void restartWithEmptyReader() {
    Map<String, byte[]> files = log.createFiles();
    clients.forEach(client -> client.restartWithDisk(client.equals(reader) ? Map.of() : files));
  }

  private void setReaderLinks(Link link) {
    for (AlertClient other : clients.subList(1, clients.size())) {
      network.connect(Medium.RADIO, reader.getDevice(), other.getDevice(), link);
    }
  }
}
