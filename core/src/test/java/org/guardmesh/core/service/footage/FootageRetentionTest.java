package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device keeps when its disk or store is full, and when it has several recorders. */
class FootageRetentionTest extends FootageTestBase {
  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void fullDiskThatEvictionCannotCureDeletesNothing(int durationS) throws RefusedException {
    setCameraLink(null);
    camera.footage.addPhoto(createPhoto(), failure -> assertThat(failure).isNull());
    raiseEmergency();
    List<Long> stored = captureForS(22);
    network.runForMs(600);
    camera.diskBytes = -(24 << 20);
    List<Long> delayed = captureForS(durationS);
    assertThat(camera.footage.getStatus().error()).contains("disk full");
    camera.diskBytes = Long.MAX_VALUE;
    network.runForMs(1000);
    uploadEverything();

    assertThat(camera.getCount(FootageCounter.FOOTAGE_CLIPS_EVICTED)).isZero();
    assertThat(recorder.archivedPayloads.keySet()).containsAll(stored).containsAll(delayed);
    assertThat(recorder.archivedPayloads.values()).contains(createPhoto());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -50_000, 50_000})
  void backlogReportsAClockStepSinceAnAlert(long stepMs) throws RefusedException {
    setCameraLink(null);
    raiseEmergency();
    captureForS(3);
    camera.device.stepWallClock(stepMs);
    uploadEverything();

    assertThat(recorder.backlogs)
        .isNotEmpty()
        .extracting(Backlog::clock)
        .allSatisfy(
            clock -> {
              assertThat(clock.stepMs()).isCloseTo(Math.abs(stepMs), within(100L));
              assertThat(clock.uptimeMs()).isBetween(3000L, network.getNowUs() / 1000 + 100);
            });
  }

  @Test
  void brieflyFullDiskDeletesNoRoutineFootage() {
    setCameraLink(null);
    captureForS(30);
    camera.diskBytes = 1_000_000;
    captureForS(2);
    camera.diskBytes = Long.MAX_VALUE;
    network.runForMs(1000);
    uploadEverything();

    assertComplete(recorder);
  }

  /** The failure outlasts the capture by {@code idleS}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void framesOfFailedSyncsAreWrittenAgain(int idleS) {
    setCameraLink(null);
    captureForS(3);
    camera.isSyncFailing = true;
    captureForS(8);
    network.runForMs(1000L * idleS);
    camera.isSyncFailing = false;
    network.runForMs(1000);
    uploadEverything();

    assertComplete(recorder);
    assertThat(camera.getCount(FootageCounter.FOOTAGE_FRAMES_DROPPED)).isZero();
  }

  @Test
  void filesOfFailedRetriesNeitherStayNorHideTheLossInACrash() {
    setCameraLink(null);
    camera.isSyncFailing = true;
    camera.isDeleteFailing = true;
    captureForS(8);
    camera.device.crash();
    camera.isSyncFailing = false;
    camera.isDeleteFailing = false;
    camera.boot();
    uploadEverything();

    assertThat(recorder.uploads).hasSize(1);
    assertThat(recorder.backlogs)
        .flatMap(Backlog::droppedRanges)
        .anyMatch(range -> range.first().index() + range.clipCount() > 1);
  }

  @Test
  void photoIsRefusedAtOnceIfItsSyncFails() throws RefusedException {
    camera.isSyncFailing = true;
    List<IOException> failures = new ArrayList<>();
    camera.footage.addPhoto(createPhoto(), failures::add);
    network.runForMs(400);

    assertThat(failures).singleElement().isNotNull();
  }

  @Test
  void photoIsRefusedWhileTheDiskStaysFull() throws RefusedException {
    camera.diskBytes = 0;
    captureForS(1);
    List<IOException> failures = new ArrayList<>();
    camera.footage.addPhoto(createPhoto(), failures::add);
    network.runForMs(6000);

    assertThat(failures).singleElement().isInstanceOf(FootageStorage.DiskFullException.class);
  }

  @Test
  void emergencyAndItsPreRollStayDecodableInAFullStore() throws RefusedException {
    filmAroundEmergency(110);

    assertThat(camera.getCount(FootageCounter.FOOTAGE_CLIPS_EVICTED)).isPositive();
    assertThat(camera.listDecodableFrames(recorder))
        .containsAll(List.copyOf(camera.capturedPayloads.keySet()).subList(20 * 12, 20 * 57));
  }

  /**
   * The keyframe that an emergency requests is its third frame, because the alert is synced first.
   */
  @ParameterizedTest
  @ValueSource(ints = {25, 35, 60})
  void emergencyIsDecodableInAStoreThatIsTooSmallForItsPreRoll(int capacityS)
      throws RefusedException {
    List<Long> emergency = filmAroundEmergency(capacityS);

    assertThat(camera.listDecodableFrames(recorder))
        .containsAll(emergency.subList(2, emergency.size()));
  }

  /** Films for 125 s out of contact, uploads, and returns the frames from 42 to 57 s. */
  private List<Long> filmAroundEmergency(int capacityS) throws RefusedException {
    bootIsolatedCamera(capacityS);
    captureForS(42);
    String id = raiseEmergency();
    List<Long> emergency = captureForS(15);
    resolveAlert(id);
    captureForS(68);
    uploadEverything();
    return emergency;
  }

  private void bootIsolatedCamera(int capacityS) {
    camera.capacityBytes = 20L * capacityS * FootageDevice.FRAME_BYTES;
    camera.isKeyframeOnRequest = true;
    setCameraLink(null);
    camera.boot();
  }

  @Test
  void evictionLeavesTheRemainingRoutineFootageDecodable() {
    bootIsolatedCamera(110);
    captureForS(125);
    uploadEverything();

    assertThat(camera.listDecodableFrames(recorder)).hasSizeGreaterThan(20 * 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recorderThatIsHeardLaterGetsEveryClip(boolean isRestarted) {
    secondRecorder.boot();
    network.runForMs(3000);
    setCameraLink(null);
    captureForS(10);
    network.runForMs(70_000);
    if (isRestarted) {
      camera.boot();
    }
    secondRecorder.device.crash();
    setCameraLink(TestNetwork.Link.CLEAN);
    runUntil(() -> camera.footage.getStatus().clipCount() == 0);
    assertComplete(recorder);
    network.runForMs(20_000);
    secondRecorder.boot();
    uploadEverything();

    assertComplete(secondRecorder);
  }

  @Test
  void clipsAreDeletedOnceARecorderHasBeenGoneForAnHour() {
    secondRecorder.boot();
    network.runForMs(3000);
    secondRecorder.device.crash();
    captureForS(2);
    network.runForMs((int) (RecorderTable.ABSENCE_TIMEOUT_US / 1000) - 60_000);
    assertThat(camera.measureClipBytes()).isPositive();

    uploadEverything();
    assertComplete(recorder);
  }

  @Test
  void absentRecorderIsAwaitedAfterTheDeviceAndTheOtherRecorderRestart() {
    secondRecorder.boot();
    network.runForMs(3000);
    secondRecorder.device.crash();
    setCameraLink(null);
    captureForS(6);
    network.runForMs(2000);
    recorder.device.getFiles().keySet().removeIf(name -> name.startsWith("recorder"));
    camera.boot();
    recorder.boot();
    assertSecondRecorderIsAwaited();
  }

  @Test
  void restartedRecorderStillAnnouncesItsAbsentPeer() {
    setCameraLink(null);
    secondRecorder.boot();
    network.runForMs(3000);
    secondRecorder.device.crash();
    captureForS(6);
    recorder.boot();
    assertSecondRecorderIsAwaited();
  }

  private void assertSecondRecorderIsAwaited() {
    setCameraLink(TestNetwork.Link.CLEAN);
    network.runForMs(60_000);
    assertComplete(recorder);
    secondRecorder.boot();
    uploadEverything();
    assertComplete(secondRecorder);
  }

  @Test
  void rejectedClipIsKeptAndBlocksNoOther() {
    StoredClip foreign = new StoredClip(0, new ClipId(7, 0), 0, 0, false);
    WireWriter file = new WireWriter();
    ClipFile.writeHolder(file, new Identity("Ann", "", ""));
    byte[] payload = {1};
    ClipFile.writeFrame(
        file,
        0,
        new ClipFrame(ClipFrame.Kind.VOICE, 0, -1, 0, "north", 1, Hashes.hashFrame(99, 0, payload)),
        payload);
    camera.device.getFiles().put(foreign.getFileName(), file.toByteArray());
    camera.boot();
    captureForS(6);
    network.runForMs(60_000);
    assertComplete(recorder);
    assertThat(camera.device.getFiles()).containsKey(foreign.getFileName());
    assertThat(recorder.getCount(FootageCounter.FOOTAGE_DROPPED_INVALID)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void preRollFromBeforeARestartOutlastsRoutineFootage(int filmedS) throws RefusedException {
    bootIsolatedCamera(40);
    List<Long> preRoll = captureForS(10);
    network.runForMs(2000);
    camera.boot();
    String id = raiseEmergency();
    captureForS(filmedS);
    network.runForMs(2000);
    resolveAlert(id);
    captureForS(60);
    uploadEverything();
    assertThat(recorder.archivedPayloads.keySet()).containsAll(preRoll);
  }

  @Test
  void backlogReportsAnEarlierBootThatWasEvictedWhole() {
    bootIsolatedCamera(20);
    captureForS(8);
    network.runForMs(2000);
    camera.boot();
    captureForS(40);
    uploadEverything();
    Backlog backlog = recorder.backlogs.get(0);
    assertThat(backlog.droppedRanges())
        .filteredOn(range -> range.first().bootId() != backlog.bootId())
        .extracting(Backlog.Range::clipCount)
        .containsExactly(2);
  }

  @Test
  void clipThatOneRecorderHasIsEvictedFirstAfterARestart() throws RefusedException {
    bootIsolatedCamera(20);
    secondRecorder.boot();
    network.runForMs(3000);
    secondRecorder.device.crash();
    String id = raiseEmergency();
    captureForS(18);
    resolveAlert(id);
    setCameraLink(TestNetwork.Link.CLEAN);
    network.runForMs(90_000);
    bootIsolatedCamera(20);
    captureForS(10);
    setCameraLink(TestNetwork.Link.CLEAN);
    network.runForMs(90_000);

    assertComplete(recorder);
  }

  @Test
  void framesThatAFullDiskHoldsOrDropsAreReportedWithoutAnyClip() {
    camera.diskBytes = -(24 << 20);
    captureForS(45);
    network.runForMs(20_250);

    assertThat(camera.footage.getStatus().clipCount()).isPositive();
    assertThat(recorder.backlogs)
        .anyMatch(backlog -> !backlog.droppedRanges().isEmpty() && !backlog.ranges().isEmpty());
  }

  /** A full disk drops frames after 25 s. Until then, they are only in memory. */
  @ParameterizedTest
  @ValueSource(ints = {8, 45})
  void framesThatWereLostOutOfContactAreReportedAfterRestarts(int durationS) {
    setCameraLink(null);
    camera.diskBytes = -(24 << 20);
    captureForS(durationS);
    for (int bootCount = 0; bootCount < 2; bootCount++) {
      network.runForMs(2000);
      camera.boot();
    }
    setCameraLink(TestNetwork.Link.CLEAN);
    network.runForMs(240_000);

    assertThat(recorder.backlogs).anyMatch(backlog -> backlog.droppedRanges().size() == 1);
    assertThat(camera.device.getFiles().keySet()).noneMatch(name -> name.startsWith("dropped"));
  }

  @Test
  void framesThatAFullDiskOnlyDelayedAreNotReportedAfterARestart() {
    setCameraLink(null);
    camera.diskBytes = -(24 << 20);
    captureForS(8);
    camera.diskBytes = Long.MAX_VALUE;
    network.runForMs(3000);
    camera.boot();
    uploadEverything();

    assertComplete(recorder);
    assertThat(recorder.backlogs).allMatch(backlog -> backlog.droppedRanges().isEmpty());
  }
}
