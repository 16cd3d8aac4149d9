package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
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

/** What clients read from a disk that is full, stalled or corrupt. */
final class DiskFaultTest {
  private final TestNetwork network = new TestNetwork(1);
  private AlertClient guard;
  private AlertClient screen;

  @BeforeEach
  void bootAGuardAndAScreen() {
    List<TestDevice> devices =
        List.of(network.addGuards(1).get(0), network.addDevice(2, Role.SCREEN, Medium.RADIO));
    network.connectAll(devices, Link.CLEAN);
    guard = new AlertClient(devices.get(0));
    screen = new AlertClient(devices.get(1));
    network.runForMs(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFromMemoryWithoutAReceiptAndOnlyOnce(boolean isStalled) throws Exception {
    screen.getDisk().setFull(!isStalled);
    screen.getDisk().setStalled(isStalled);
    String id = guard.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(1000);
    assertThat(screen.readEntries()).map(Entry::isDurable).containsExactly(false);
    network.runForMs(5000);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);

    screen.getDisk().setFull(false);
    screen.getDisk().setStalled(false);
    network.runForMs(3000);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
    screen.restart();
    assertThat(screen.readTexts()).containsExactly("help");
    assertThat(screen.getAlerts().readAlerts("", 10)).map(Entry::isDurable).containsExactly(true);
  }

  @Test
  void repeatsNoEntryThatARestartRemovedFromMemory() throws Exception {
    guard.send("durable");
    network.runForMs(1000);
    screen.getDisk().setFull(true);
    guard.getAlerts().submitAlert(Draft.ofText("in memory", true));
    network.runForMs(1000);
    String cursor = screen.readEntries().get(1).cursor();
    screen.getDisk().setFull(false);
    screen.restart();
    screen.send("at the same index");
    network.runForMs(50);
    screen.readEntries();
    network.runForMs(3000);
    guard.send("next");
    network.runForMs(1000);
    assertThat(screen.readTexts())
        .containsExactly("durable", "in memory", "at the same index", "next");
    assertThat(screen.listStoredTexts())
        .containsExactly("durable", "at the same index", "in memory", "next");
    assertThat(screen.readEntries().get(3).cursor()).doesNotContain(".");
    assertThat(screen.getAlerts().readUrgentAlerts(cursor, 0, 10).entries()).isEmpty();
    assertThat(screen.getAlerts().isCurrent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsASegmentThatWasUnreadableWhileTheDiskWasFull(boolean hasReserve) throws Exception {
    if (hasReserve) {
      screen.getDisk().allocateReserve();
    }
    guard.send("unreadable");
    network.runForMs(1000);
    screen.restart();
    screen.send("readable");
    network.runForMs(3000);
    guard.getDevice().crash();
    screen.getDisk().setFull(true);
    screen.getDisk().setUnreadable(name -> name.startsWith("alerts-v1-00000001"));
    screen.restart();
    screen.send("in memory");
    network.runForMs(2000);
    assertThat(screen.readTexts()).containsExactly("readable", "in memory");

    screen.getDisk().setFull(false);
    screen.getDisk().setUnreadable(name -> false);
    screen.restart();
    network.runForMs(2000);

    assertThat(screen.readTexts()).containsExactly("readable", "in memory", "unreadable");
  }

  @Test
  void keepsTheConfirmationOfAnOrderInTheReserve() throws Exception {
    guard.getDisk().allocateReserve();
    guard.restart();
    String orderId = screen.send(AlertApi.Kind.ORDER, "all");
    network.runForMs(3000);
    screen.getDevice().crash();
    guard.getDisk().setFull(true);
    String id = guard.send(AlertApi.Kind.ACKNOWLEDGE, orderId);
    network.runForMs(100);
    guard.restart();
    guard.send("a later write to the reserve");
    network.runForMs(2000);

    guard.restart();
    screen.restart();
    network.runForMs(20_000);

    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void readsALongLogInFewBlocks() {
    LogBuilder log = new LogBuilder(network);
    IntStream.range(0, 3000)
        .forEach(index -> log.addRecord(1, Draft.ofText("x".repeat(300), false)));
    screen.restartWithDisk(log.createFiles());
    int startupReadCount = screen.getDisk().getReadCount();
    assertThat(screen.readEntries()).hasSize(3000);
    assertThat(screen.getDisk().getReadCount() - startupReadCount).isLessThan(15);
  }

  @Test
  void keepsTheTimeOfArrivalOfARecordThatANeighborSupplies() throws Exception {
    for (String text : List.of("unreadable", "in the last block")) {
      guard.send(text);
      network.runForMs(3000);
      screen.readEntries();
      screen.restart();
    }
    network.runForMs(3000);
    screen.getDisk().setUnreadable(name -> true);
    assertThat(screen.listStoredTexts()).isEmpty();
    network.runForMs(1000);
    assertThat(screen.getAlerts().readAlerts("", 10)).isEqualTo(screen.readEntries());
  }

  @Test
  void givesNoReceiptForFramesThatSeveralFailedWritesLeft() throws Exception {
    screen.getDisk().setSyncFailing(true);
    screen.getDisk().setDeleteFailing(true);
    String id = guard.send("in the page cache");
    network.runForMs(5000);
    screen.restart();
    network.runForMs(10_000);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);
  }

  @Test
  void keepsItsOwnAlertsInAReserveWhoseSyncFails() throws Exception {
    screen.getDevice().crash();
    guard.getDisk().allocateReserve();
    guard.getDisk().setFull(true);
    guard.getDisk().setSyncFailing(true);
    guard.restart();
    for (String text : List.of("1", "2", "3")) {
      guard.send(text);
      network.runForMs(500);
    }
    guard.restart();
    assertThat(guard.listStoredTexts()).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksItsOldAlertLateIfARestartLostANewerOneThatItShowed(boolean isSyncedBeforeRestart)
      throws Exception {
    guard.send("old");
    network.runForMs(1000);
    screen.getDevice().crash();
    guard.restartWithDisk(Map.of());
    guard.getDisk().setFull(true);
    guard.send("new");
    network.runForMs(100);
    assertThat(guard.readTexts()).containsExactly("new");
    guard.getDisk().setFull(!isSyncedBeforeRestart);
    network.runForMs(2000);
    assertThat(guard.getDevice().getFiles().containsKey("unsynced-alerts-v1"))
        .isEqualTo(!isSyncedBeforeRestart);

    guard.restart();
    screen.restart();
    network.runForMs(3000);
    assertThat(guard.readTexts()).containsExactly("new", "old");
    assertThat(guard.readEntries()).map(Entry::isLate).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsNoDuplicateAfterAnEarlyStopAndAFlippedBit(boolean restartsBeforeCorruption)
      throws Exception {
    for (int stopAfterMs = 0; stopAfterMs < 30; stopAfterMs++) {
      guard.restartWithDisk(Map.of());
      screen.restartWithDisk(Map.of());
      List<String> expectedIds = new ArrayList<>(List.of(guard.send("first")));
      network.runForMs(2500);
      expectedIds.add(guard.send("before the stop"));
      network.runForMs(stopAfterMs);
      screen.readEntries();
      if (restartsBeforeCorruption) {
        screen.restart();
        for (int index = 0; index < 50; index++) {
          expectedIds.add(guard.send("after the restart"));
        }
        network.runForMs(3000);
        screen.readEntries();
      }
      byte[] file = screen.getDevice().getFiles().get("alerts-v1-00000001.log");
      file[file.length - 1] ^= 1;
      screen.restart();
      network.runForMs(3000);
      assertThat(screen.readEntries())
          .as("stop after %d ms", stopAfterMs)
          .map(Entry::id)
          .isEqualTo(expectedIds);
    }
  }

  @Test
  void readsOldEntriesFromEitherCopyAndFromANeighborOnceBothAreCorrupt() {
    LogBuilder log = new LogBuilder(network);
    for (int index = 0; index < 3000; index++) {
      log.addRecord(1, Draft.ofText("alert " + index, false));
    }
    guard.restartWithDisk(log.createFiles());
    screen.restartWithDisk(log.createFiles());
    network.runForMs(3000);
    List<String> expected = IntStream.range(0, 3000).mapToObj(index -> "alert " + index).toList();

    screen.getDevice().getFiles().get("alerts-v1-00000001.mirror")[50] ^= 3;
    assertThat(screen.listStoredTexts()).isEqualTo(expected);
    assertThat(screen.getAlerts().isCurrent()).isTrue();

    screen.getDevice().getFiles().get("alerts-v1-00000001.log")[50] ^= 3;
    assertThat(screen.listStoredTexts()).isEmpty();
    assertThat(screen.getAlerts().isCurrent()).isFalse();
    network.runForMs(1000);
    assertThat(screen.listStoredTexts()).isEqualTo(expected);
    assertThat(screen.getAlerts().isCurrent()).isTrue();

    screen.restart();
    network.runForMs(5000);
    assertThat(screen.listStoredTexts()).isEqualTo(expected);
  }

  @Test
  void keepsTheTimeOfArrivalAcrossARestart() throws Exception {
    long createdAtMs = guard.getDevice().getWallTimeMs() - 60_000;
    long sentAtMs = screen.getDevice().getWallTimeMs();
    guard.getAlerts().submitAlert(Draft.ofText("queued for a minute", false), 60_000);
    network.runForMs(10_000);
    screen.restart();
    assertThat(screen.readEntries().get(0).createdAtMs()).isEqualTo(createdAtMs);
    assertThat(screen.readEntries().get(0).receivedAtMs()).isBetween(sentAtMs, sentAtMs + 100);
  }

  @Test
  void savesARoutineAlertOnAScreenWhileItsWriteStalls() throws Exception {
    guard.getDisk().setStalled(true);
    String id = guard.send("medical");
    network.runForMs(3000);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @Test
  void writesTheRecordsBehindTheBatchInFlightAtShutdown() throws Exception {
    guard.getDisk().setStalled(true);
    guard.send("in flight");
    network.runForMs(200);
    guard.send("queued");
    guard.getDevice().pause();
    guard.getNode().getContext().runShutdownTasks();
    guard.getDisk().setStalled(false);
    network.runForMs(100);
    guard.restart();
    network.runForMs(3000);
    assertThat(screen.readTexts()).containsExactly("in flight", "queued");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void keepsAcceptedRecordsInTheReserveAtShutdown(boolean isFull, boolean isFaultKnown)
      throws Exception {
    guard.getDisk().allocateReserve();
    guard.restart();
    network.runForMs(3000);
    screen.getDevice().crash();
    guard.getDisk().setFull(isFull);
    guard.send("first");
    if (isFaultKnown) {
      network.runForMs(100);
    }
    guard.send("second");
    guard.send("third");
    guard.getDevice().pause();
    guard.getNode().getContext().runShutdownTasks();
    network.runForMs(100);
    guard.getDevice().crash();
    guard.getDisk().setFull(false);
    guard.restart();
    screen.restart();
    network.runForMs(5000);
    assertThat(screen.readTexts()).containsExactly("first", "second", "third");
    assertThat(guard.readTexts()).containsExactly("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOnAfterAReadErrorFromTheDiskOrANeighbor(boolean isPermanent) throws Exception {
    for (String text : List.of("on disk", "in the last block")) {
      guard.send(text);
      network.runForMs(3000);
      screen.restart();
    }
    guard.send("in memory");
    network.runForMs(3000);
    screen.getDisk().setUnreadable(name -> true);
    screen.readEntries();
    if (!isPermanent) {
      guard.getDevice().crash();
      screen.getDisk().setUnreadable(name -> false);
    }
    network.runForMs(1000);
    assertThat(screen.readTexts()).containsExactly("on disk", "in the last block", "in memory");
    assertThat(screen.getAlerts().isCurrent()).isTrue();
  }

  @Test
  void skipsARecordThatIsCorruptInBothCopiesIfNoNeighborHasIt() {
    LogBuilder log = new LogBuilder(network);
    IntStream.range(0, 300).forEach(index -> log.addRecord(1, Draft.ofText("alert", false)));
    guard.getDevice().crash();
    screen.restartWithDisk(log.createFiles());
    screen.getDevice().getFiles().values().forEach(file -> file[50] ^= 3);
    screen.readEntries();
    network.runForMs(4000);
    assertThat(screen.readEntries()).hasSize(299);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheAlertsOfFilesThatOneStartCouldNotRead(boolean recoversWhileRunning)
      throws Exception {
    screen.getDevice().crash();
    for (String text : List.of("1", "2", "3")) {
      guard.send(text);
    }
    network.runForMs(100);
    guard.getDisk().setUnreadable(name -> name.startsWith("alerts-v1-00000001"));
    guard.restart();
    screen.restart();
    screen.send("from command");
    // A compaction is due within this time.
    network.runForMs(610_000);
    guard.readEntries();
    guard.getDisk().setUnreadable(name -> false);
    if (!recoversWhileRunning) {
      guard.restart();
    }
    network.runForMs(5000);
    assertThat(screen.readTexts()).containsExactly("from command", "1", "2", "3");
    guard.restart();
    network.runForMs(1000);
    assertThat(guard.readTexts()).containsExactly("from command", "1", "2", "3");
  }

  @Test
  void keepsARecoveredSegmentUntilItsImportsAreSynced() throws Exception {
    screen.getDevice().crash();
    guard.send("1");
    network.runForMs(100);
    guard.restart();
    guard.send("2");
    network.runForMs(100);
    guard.getDisk().setUnreadable(name -> name.startsWith("alerts-v1-00000001"));
    guard.restart();
    network.runForMs(100);
    guard.getDisk().setUnreadable(name -> false);
    guard.getDisk().setStalled(true);
    network.runForMs(2000);
    guard.getDisk().setFull(true);
    guard.getDisk().setStalled(false);
    network.runForMs(2000);
    guard.getDisk().setFull(false);
    guard.restart();
    network.runForMs(2000);
    assertThat(guard.listStoredTexts()).containsExactly("1", "2");
  }

  @Test
  void givesNoReceiptForABatchThatStartupCouldNotSync() {
    LogBuilder log = new LogBuilder(network);
    String id = log.addRecord(1, Draft.ofText("in the page cache", false));
    Map<String, byte[]> files = new HashMap<>(log.createFiles());
    guard.restartWithDisk(files);
    files.remove("alerts-v1-00000001.mirror");
    screen.getDisk().setUnsyncedAtStartup(name -> true);
    screen.getDisk().setFull(true);
    screen.restartWithDisk(files);
    network.runForMs(5000);
    assertThat(screen.readEntries()).map(Entry::isDurable).containsExactly(false);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.SENDING);

    screen.getDisk().setFull(false);
    network.runForMs(5000);
    assertThat(guard.getAlerts().getAlertStatus(id)).isEqualTo(Status.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderCursorsAndRequestIdsInTheReserveAcrossRestarts(boolean isStalled)
      throws Exception {
    guard.getDisk().allocateReserve();
    guard.restart();
    guard.getDisk().setFull(!isStalled);
    guard.getDisk().setStalled(isStalled);
    screen.send("from command");
    network.runForMs(2000);
    Draft draft = new Draft(AlertApi.Kind.ALERT, "", true, "1", "", null, 7);
    String id = guard.getAlerts().submitAlert(draft);
    network.runForMs(2000);
    screen.restartWithDisk(Map.of());
    for (String text : List.of("2", "3")) {
      guard.readEntries();
      guard.restart();
      assertThat(guard.getAlerts().submitAlert(draft)).isEqualTo(id);
      guard.send(text);
      network.runForMs(4000);
    }
    for (AlertClient client : List.of(guard, screen)) {
      assertThat(client.readTexts()).hasSize(4).containsSubsequence("1", "2", "3");
      assertThat(client.readEntries()).noneMatch(Entry::isLate);
    }
  }

  @Test
  void keepsItsOwnAlertInAReserveThatOtherSendersHaveFilled() throws Exception {
    guard.getDisk().allocateReserve();
    guard.restart();
    guard.getDisk().setFull(true);
    for (int index = 0; index < 1400; index++) {
      screen.send("x".repeat(700));
    }
    network.runForMs(15_000);
    String id = guard.send("own");
    network.runForMs(100);
    guard.restart();
    assertThat(guard.readEntries()).hasSizeLessThan(1400).map(Entry::id).endsWith(id);
    network.runForMs(10_000);
    assertThat(guard.readEntries()).map(Entry::id).hasSize(1401).doesNotHaveDuplicates();
  }
}
