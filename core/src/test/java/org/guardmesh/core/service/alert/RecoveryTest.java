package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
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

/** Once each and in order, across crashes and across torn, corrupt, lost and cloned disks. */
final class RecoveryTest {
  private TestNetwork network;
  private List<AlertClient> clients;

  @BeforeEach
  void bootFourGuards() {
    network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(4);
    network.connectAll(guards, Link.CLEAN);
    clients = AlertClient.bootAll(guards);
    network.runForMs(2000);
  }

  @Test
  void survivesAPowerLossAtEveryWriteOfASenderOrAReceiver() throws Exception {
    for (int crashingClientIndex = 0; crashingClientIndex < 2; crashingClientIndex++) {
      for (Tear tear : Tear.values()) {
        int step = 0;
        while (sendWithCrash(crashingClientIndex, step, tear)) {
          step++;
        }
        assertThat(step).as("writes that were interrupted").isGreaterThanOrEqualTo(6);
      }
    }
  }

  @Test
  void keepsSavedAlertsThroughAPowerLossOfEveryDevice() throws Exception {
    String id = clients.get(0).send("fight");
    while (clients.get(0).getAlerts().getAlertStatus(id) == Status.SENDING) {
      network.runForMs(1);
    }
    clients.forEach(AlertClient::restart);
    clients.get(0).restartWithDisk(Map.of());
    clients.get(1).restartWithDisk(Map.of());
    network.runForMs(2000);
    assertThat(clients)
        .allSatisfy(client -> assertThat(client.readTexts()).containsExactly("fight"));
  }

  @Test
  void keepsEntriesAndCursorWhicheverByteOfEitherCopyIsCorrupt() throws Exception {
    sendAll(clients.get(0), "a", "b", "c");
    AlertClient reader = clients.get(1);
    List<AlertApi.Entry> expected = List.copyOf(reader.readEntries());
    Map<String, byte[]> files = reader.getDevice().getFiles();
    assertThat(files.values()).filteredOn(file -> file.length > 0).hasSize(2);
    for (byte[] file : files.values()) {
      for (int index = 0; index < file.length; index++) {
        file[index] ^= 0x10;
        reader.restart();
        assertThat(reader.getAlerts().readAlerts("", 10)).isEqualTo(expected);
        assertThat(reader.readEntries()).isEqualTo(expected);
        assertThat(reader.getCounter("alert_damaged_files")).isOne();
        file[index] ^= 0x10;
      }
    }
  }

  @Test
  void keepsAnUnmirroredTailBehindACorruptFrame() throws Exception {
    AlertClient sender = clients.get(0);
    Map<String, byte[]> files = sender.getDevice().getFiles();
    sendAll(sender, "a", "b");
    byte[] mirror = files.get("alerts-v1-00000001.mirror");
    sendAll(sender, "c");
    files.put("alerts-v1-00000001.mirror", mirror);
    files.get("alerts-v1-00000001.log")[50] ^= 1;
    clients.forEach(client -> client.getDevice().crash());
    sender.restart();
    network.runForMs(1000);

    assertThat(sender.listStoredTexts()).containsExactly("a", "b", "c");
  }

  @Test
  void keepsTheCursorWhicheverBitIsFlippedInBothCopies() throws Exception {
    sendAll(clients.get(0), "a", "b", "c");
    AlertClient reader = clients.get(1);
    List<AlertApi.Entry> expected = List.copyOf(reader.readEntries());
    Map<String, byte[]> files = reader.getDevice().getFiles();
    byte[] file = files.get("alerts-v1-00000001.log");
    files.put("alerts-v1-00000001.mirror", file);
    for (int bit = 0; bit < 8 * file.length; bit++) {
      file[bit / 8] ^= (byte) (1 << (bit % 8));
      reader.restart();
      assertThat(reader.getAlerts().readAlerts("", 10)).isEqualTo(expected);
      assertThat(reader.readEntries()).isEqualTo(expected);
      file[bit / 8] ^= (byte) (1 << (bit % 8));
    }
  }

  @Test
  void alternatesBetweenCopiesThatAreCorruptInDifferentFrames() throws Exception {
    sendAll(clients.get(0), "a", "b", "c", "d");
    AlertClient reader = clients.get(1);
    for (int index = 0; index < 4; index++) {
      byte[] file =
          reader
              .getDevice()
              .getFiles()
              .get("alerts-v1-00000001." + (index % 2 == 0 ? "log" : "mirror"));
      file[file.length * (2 * index + 1) / 8] ^= 3;
    }
    reader.restart();
    assertThat(reader.listStoredTexts()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void joinsTheIntactPartsOfAFrameThatIsCorruptInBothCopies() throws Exception {
    sendAll(clients.get(0), "a", "b");
    AlertClient reader = clients.get(1);
    List<AlertApi.Entry> expected = List.copyOf(reader.readEntries());
    Map<String, byte[]> files = reader.getDevice().getFiles();
    byte[] intact = files.get("alerts-v1-00000001.log");
    for (int offset = 0; offset + 16 <= intact.length; offset++) {
      int start = offset;
      for (String suffix : offset % 2 == 0 ? List.of("log", "mirror") : List.of("mirror", "log")) {
        byte[] file = intact.clone();
        Arrays.fill(file, start, start + 8, (byte) 0xff);
        files.put("alerts-v1-00000001." + suffix, file);
        start += 8;
      }
      reader.restart();
      assertThat(reader.getAlerts().readAlerts("", 10)).as("at %d", offset).isEqualTo(expected);
      assertThat(reader.readEntries()).isEqualTo(expected);
    }
  }

  @Test
  void repeatsNothingAfterSeveralBitsOfAFrameAreCorruptInBothCopies() throws Exception {
    sendAll(clients.get(0), "a", "b");
    AlertClient reader = clients.get(1);
    reader.readEntries();
    for (String suffix : List.of("log", "mirror")) {
      reader.getDevice().getFiles().get("alerts-v1-00000001." + suffix)[50] ^= 3;
    }
    reader.restart();
    network.runForMs(3000);
    assertThat(reader.listStoredTexts()).containsExactly("a", "b");
    KnownIssues.expectFailure("known-10", () -> assertThat(reader.readTexts()).hasSize(2));
  }

  @Test
  void fetchesAgainWhatIsCorruptInBothCopies() throws Exception {
    sendAll(clients.get(0), "a", "b", "c");
    AlertClient reader = clients.get(1);
    reader.restart();
    sendAll(clients.get(0), "d");
    reader.getDevice().getFiles().entrySet().stream()
        .limit(2)
        .forEach(file -> file.getValue()[file.getValue().length / 2] ^= 3);
    reader.restart();
    assertThat(reader.listStoredTexts()).containsExactly("a");
    network.runForMs(3000);
    reader.restart();
    assertThat(reader.listStoredTexts()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void readsFromTheStartWithACursorFromTheLostPartOfARolledBackDisk() throws Exception {
    AlertClient reader = clients.get(1);
    sendAll(clients.get(0), "a");
    Map<String, byte[]> backup = new TreeMap<>(reader.getDevice().getFiles());
    sendAll(clients.get(0), "b");
    reader.readEntries();
    reader.restartWithDisk(backup);
    assertThat(reader.getAlerts().isCurrent()).isFalse();
    sendAll(clients.get(2), "c");
    assertThat(reader.getAlerts().isCurrent()).isTrue();
    assertThat(reader.readTexts()).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void neverReusesAnIdAndKeepsTheOrderOnceTheSenderHasItsLogBack() throws Exception {
    String firstId = clients.get(0).send("before");
    network.runForMs(1000);
    clients.get(0).restartWithDisk(Map.of());
    network.runForMs(2000);
    assertThat(clients.get(0).send("after")).isNotEqualTo(firstId);
    network.runForMs(1000);
    clients.get(3).restartWithDisk(Map.of());
    network.runForMs(2000);
    for (AlertClient client : clients) {
      assertThat(client.readTexts()).containsExactly("before", "after");
      assertThat(client.readEntries()).noneMatch(AlertApi.Entry::isLate);
      assertThat(client.getCounter("alert_clones_detected")).isZero();
    }
  }

  @Test
  void marksAnAlertLateThatItsSenderCouldNotKnowOf() throws Exception {
    clients.get(3).getDevice().crash();
    sendAll(clients.get(0), "before");
    clients.get(1).getDevice().crash();
    clients.get(2).getDevice().crash();
    clients.get(0).restartWithDisk(Map.of());
    clients.get(3).restart();
    sendAll(clients.get(0), "after");
    clients.get(1).restart();
    network.runForMs(5000);
    assertThat(clients.get(3).readTexts()).containsExactly("after", "before");
    assertThat(clients.get(3).readEntries())
        .map(AlertApi.Entry::isLate)
        .containsExactly(false, true);
    assertThat(clients.get(0).getCounter("alert_clones_detected")).isZero();
  }

  @Test
  void deliversBothClonesAlertsAndReportsTheConflictToCommand() throws Exception {
    network = new TestNetwork(2);
    List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
    devices.add(network.addDevice(4, Role.SCREEN, Medium.RADIO, Medium.LAN));
    devices.add(network.addDevice(1, Role.GUARD, Medium.RADIO));
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    clients = AlertClient.bootAll(devices);
    network.runForMs(2000);
    sendAll(clients.get(0), "shared");
    clients.get(4).restartWithDisk(new TreeMap<>(devices.get(0).getFiles()));
    network.runForMs(2000);
    assertThat(clients.get(0).send("original")).isNotEqualTo(clients.get(4).send("clone"));
    network.runForMs(5000);
    AlertClient screen = clients.get(3);
    assertThat(screen.readTexts()).containsOnlyOnce("shared", "original", "clone");
    assertThat(screen.readEntries())
        .anyMatch(entry -> entry.sender() == 1 && entry.content().type().equals("cloned_device"));
  }

  @Test
  void returnsTheFirstIdForARequestThatIsRepeatedAfterARestart() throws Exception {
    Draft draft = new Draft(Kind.ALERT, "medical", true, "help", "", null, 42);
    String id = clients.get(0).getAlerts().submitAlert(draft);
    assertThat(clients.get(0).getAlerts().submitAlert(draft)).isEqualTo(id);
    network.runForMs(100);
    clients.get(0).restart();
    assertThat(clients.get(0).getAlerts().submitAlert(draft)).isEqualTo(id);
    network.runForMs(2000);
    assertThat(clients.get(1).readEntries()).map(AlertApi.Entry::content).containsExactly(draft);
  }

  @Test
  void refusesARequestIdThatIsReusedForOtherContent() throws Exception {
    Position post = new Position(1.234, 5);
    String id = clients.get(0).getAlerts().submitAlert(createRequest("spill", false, post, 0));
    for (int bootCount = 0; bootCount < 2; bootCount++) {
      AlertApi alerts = clients.get(0).getAlerts();
      assertThat(alerts.submitAlert(createRequest("spill", false, post, 900))).isEqualTo(id);
      for (Draft other :
          List.of(
              createRequest("fight", false, post, 0),
              createRequest("spill", true, post, 0),
              createRequest("spill", false, new Position(9, 9), 0))) {
        assertThatThrownBy(() -> alerts.submitAlert(other))
            .hasFieldOrPropertyWithValue("reason", "request_id_reused");
      }
      network.runForMs(100);
      clients.get(0).restart();
    }
  }

  private static Draft createRequest(
      String text, boolean isEmergency, Position position, long ageMs) {
    return new Draft(
        Kind.ALERT,
        "",
        isEmergency,
        text,
        "",
        new AlertApi.ReportedPosition(position, "gps", ageMs),
        42);
  }

  /** Returns whether the crashing client made enough writes to reach {@code step}. */
  private boolean sendWithCrash(int crashingClientIndex, int step, Tear tear) throws Exception {
    bootFourGuards();
    AlertClient crashingClient = clients.get(crashingClientIndex);
    AlertClient sender = clients.get(0);
    crashingClient.getDisk().crashAfter(step, tear);
    List<String> ids = new ArrayList<>();
    boolean hasCrashed = false;
    for (int tick = 0; tick < 700; tick++) {
      if (tick % 80 == 0 && tick < 400) {
        ids.add(sender.send("alert"));
      }
      network.runForMs(5);
      crashingClient.readEntries();
      if (crashingClient.getDisk().pollCrash()) {
        hasCrashed = true;
        crashingClient.restart();
      }
    }
    network.runForMs(2000);
    List<String> shownIds = sender.readEntries().stream().map(AlertApi.Entry::id).toList();
    String description =
        "device " + crashingClientIndex + " at write " + step + ", leaving " + tear;
    assertThat(shownIds).as(description).containsAll(sender.getReportedStatuses().keySet());
    assertThat(shownIds).as(description).hasSizeGreaterThanOrEqualTo(ids.size() - 1);
    ids.retainAll(shownIds);
    for (AlertClient client : clients) {
      assertThat(client.readEntries()).as(description).map(AlertApi.Entry::id).isEqualTo(ids);
    }
    return hasCrashed;
  }

  private void sendAll(AlertClient sender, String... texts) throws RefusedException {
    for (String text : texts) {
      sender.send(text);
    }
    network.runForMs(3000);
  }
}
