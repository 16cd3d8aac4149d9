package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FootageServiceTest extends FootageTestBase {
  @Test
  void uploadsOnlyTheFramesThatTheRecorderLacks() {
    List<Long> hashes = captureForS(4);
    hashes
        .subList(0, 70)
        .forEach(hash -> recorder.archivedPayloads.put(hash, camera.capturedPayloads.get(hash)));
    uploadEverything();

    assertComplete(recorder);
    assertThat(recorder.getCount(FootageCounter.FOOTAGE_BYTES_RECEIVED))
        .isEqualTo(10 * FootageDevice.FRAME_BYTES);
  }

  @Test
  void footageSurvivesPartitionAndRestartWithoutAnyFlood() {
    captureForS(3);
    setCameraLink(null);
    captureForS(20);
    network.runForMs(600);
    assertThat(camera.node.getCounters())
        .containsEntry("packet_flooded_locally", 0L)
        .containsEntry("packet_flooded_globally", 0L);
    camera.boot();
    uploadEverything();

    assertComplete(recorder);
    assertThat(recorder.backlogs.get(0).ranges())
        .singleElement()
        .extracting(Backlog.Range::clipCount)
        .isEqualTo(5);
  }

  @Test
  void uploadStartsSoonAfterALongPartition() {
    setCameraLink(null);
    captureForS(2);
    network.runForMs(34_000);
    setCameraLink(TestNetwork.Link.CLEAN);
    network.runForMs(6000);

    assertThat(camera.getCount(FootageCounter.FOOTAGE_BLOCKS_SENT)).isPositive();
  }

  @Test
  void interruptedUploadResumesAtTheMissingBlocks() {
    captureForS(5);
    int blockCount = 100 * FootageDevice.FRAME_BYTES / Block.BYTES;
    runUntil(() -> camera.getCount(FootageCounter.FOOTAGE_BLOCKS_SENT) > blockCount / 2);
    setCameraLink(null);
    network.runForMs(30_000);
    uploadEverything();

    assertComplete(recorder);
    assertThat(camera.getCount(FootageCounter.FOOTAGE_BLOCKS_SENT)).isLessThan(blockCount + 20);
    assertThat(guards.get(1).node.getCounters()).containsEntry("packet_flooded_locally", 0L);
  }

  @Test
  void uploadSurvivesLossReorderingAndRecorderRestart() {
    setCameraLink(new TestNetwork.Link(0.2, 20_000, 30_000));
    captureForS(12);
    recorder.boot();
    runUntil(() -> camera.measureClipBytes() == 0);

    assertComplete(recorder);
  }

  @Test
  void nothingIsDeletedWithoutEveryRecordersReceipt() {
    secondRecorder.isArchiveFailing = true;
    secondRecorder.boot();
    network.runForMs(3000);
    captureForS(2);
    network.runForMs(30_000);
    assertComplete(recorder);
    assertThat(camera.measureClipBytes()).isGreaterThan(40L * FootageDevice.FRAME_BYTES);

    secondRecorder.isArchiveFailing = false;
    uploadEverything();
    assertComplete(secondRecorder);
  }

  @Test
  void receiptMustBeFromScreenAndNameTheManifest() {
    ClipManifest manifest = new ClipManifest(new ClipId(1, 0), 0, null, false, List.of());
    StoredClip clip = new StoredClip(0, manifest.id(), 0, 0, false);
    clip.manifestHash = ClipReceipt.hashManifest(manifest);
    Keyring keyring = camera.node.getKeyring();
    ClipManifest other = new ClipManifest(manifest.id(), 1, null, false, List.of());

    assertThat(ClipReceipt.sign(recorder.node.getKeyring(), manifest).isValidFor(clip, keyring))
        .isTrue();
    assertThat(ClipReceipt.sign(recorder.node.getKeyring(), other).isValidFor(clip, keyring))
        .isFalse();
    assertThat(
            ClipReceipt.sign(guards.get(1).node.getKeyring(), manifest).isValidFor(clip, keyring))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routineFootageNeverEvictsEmergencyFootage(boolean isDiskTheLimit) throws RefusedException {
    long limitBytes = 3_000_000;
    camera.capacityBytes = isDiskTheLimit ? Long.MAX_VALUE : limitBytes;
    camera.diskBytes = isDiskTheLimit ? limitBytes : Long.MAX_VALUE;
    setCameraLink(null);
    camera.boot();
    List<Long> oldRoutine = captureForS(40);
    network.runForMs(60_000);
    List<Long> emergency = captureForS(3);
    String id = raiseEmergency();
    emergency.addAll(captureForS(12));
    resolveAlert(id);
    network.runForMs(5000);
    camera.boot();
    List<Long> newRoutine = captureForS(60);
    assertThat(camera.measureClipBytes()).isLessThanOrEqualTo(limitBytes);
    uploadEverything();

    assertThat(recorder.archivedPayloads.keySet())
        .containsAll(emergency)
        .containsAll(newRoutine.subList(1100, 1200))
        .doesNotContainAnyElementsOf(oldRoutine);
  }

  @Test
  void requestsOneKeyframeWhenTheHolderChanges() throws RefusedException {
    captureForS(1);
    assertThat(camera.keyframeRequestCount).isZero();

    Member member = camera.device.getMember();
    VenueAuthority authority = network.getAuthority();
    authority.enroll(
        List.of(
            new Member(member.id(), "renamed", member.role(), member.post(), member.talkgroups())));
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      camera.node.getSecurity().submitUpdate(update.toByteArray());
    }
    captureForS(2);

    assertThat(camera.keyframeRequestCount).isEqualTo(1);
  }

  @Test
  void requestsOneKeyframeWhenTheDiskRecovers() {
    camera.diskBytes = 0;
    captureForS(45);
    assertThat(camera.getCount(FootageCounter.FOOTAGE_FRAMES_DROPPED)).isPositive();
    assertThat(camera.keyframeRequestCount).isZero();

    camera.diskBytes = Long.MAX_VALUE;
    captureForS(1);
    assertThat(camera.keyframeRequestCount).isEqualTo(1);
    captureForS(3);
    assertThat(camera.keyframeRequestCount).isEqualTo(1);
  }

  /** The bound is the flush interval of 500 ms and two frames. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 9})
  void storesEveryFrameAndRequestsAKeyframeAtTheFirstFlushAfterTheDiskRecovers(int phase) {
    camera.diskBytes = 0;
    captureForS(45);
    for (int index = 0; index < phase; index++) {
      camera.captureFrame();
      network.runForMs(50);
    }

    camera.diskBytes = Long.MAX_VALUE;
    List<Long> hashes = new ArrayList<>();
    while (hashes.size() < 12) {
      hashes.add(camera.captureFrame());
      network.runForMs(50);
    }

    assertThat(camera.keyframeRequestCount).isEqualTo(1);
    uploadEverything();
    assertThat(recorder.archivedPayloads).containsKeys(hashes.toArray(Long[]::new));
  }

  @Test
  void storeThatIsFullOfEmergencyFootageDropsRoutineFootageAndSaysSo() throws RefusedException {
    camera.capacityBytes = 1_020_000;
    setCameraLink(null);
    camera.boot();
    String id = raiseEmergency();
    List<Long> emergency = captureForS(10);
    resolveAlert(id);
    network.runForMs(5000);
    captureForS(5);
    network.runForMs(1000);

    assertThat(camera.footage.getStatus().error()).contains("full");
    assertThat(camera.getCount(FootageCounter.FOOTAGE_FRAMES_DROPPED)).isGreaterThan(90);
    uploadEverything();
    assertThat(recorder.archivedPayloads.keySet()).containsAll(emergency);
  }

  @Test
  void damagedClipLosesOnlyItsDamagedFrames() {
    setCameraLink(null);
    captureForS(4);
    network.runForMs(1000);
    camera.device.crash();
    String fileName = camera.listFileSizes().ceilingKey("clip");
    byte[] bytes = camera.device.getFiles().get(fileName);
    bytes[1000] ^= 1;
    camera.device.getFiles().put(fileName, Arrays.copyOf(bytes, bytes.length - 100));
    camera.boot();
    uploadEverything();

    assertThat(camera.capturedPayloads).hasSize(80).containsAllEntriesOf(recorder.archivedPayloads);
    assertThat(recorder.archivedPayloads).hasSize(78);
    assertThat(recorder.uploads.get(0).manifest().isDamaged()).isTrue();
  }

  @Test
  void photoIsFetchedFromTheRecorderAndThenFromNeighbor() throws RefusedException {
    byte[] photo = createPhoto();
    camera.footage.addPhoto(photo, failure -> assertThat(failure).isNull());
    runUntil(() -> !recorder.uploads.isEmpty());
    camera.device.crash();
    network.runForMs(100);
    assertThat(fetchPhoto(guards.get(1), photo)).isEqualTo(photo);

    recorder.device.crash();
    assertThat(fetchPhoto(guards.get(2), photo)).isEqualTo(photo);
    assertThat(fetchPhoto(guards.get(2), new byte[1])).isNull();
    assertThatThrownBy(() -> camera.footage.addPhoto(new byte[10], failure -> {}))
        .hasMessageContaining("JPEG");
  }

  private byte[] fetchPhoto(FootageDevice viewer, byte[] photo) throws RefusedException {
    List<byte[]> results = new ArrayList<>();
    viewer.footage.fetchPhoto(PhotoId.compute(photo), 1, results::add);
    runUntil(() -> !results.isEmpty());
    network.runForMs(100);
    return results.get(0);
  }

  @Test
  void silentRecorderIsReportedOffline() {
    secondRecorder.boot();
    network.runForMs(3000);
    assertThat(secondRecorder.footage.getRecorders().get(4).state())
        .isEqualTo(RecorderStatus.State.RECORDING);
    recorder.device.crash();
    network.runForMs(5000);
    assertThat(secondRecorder.footage.getRecorders().get(4).state())
        .isEqualTo(RecorderStatus.State.OFFLINE);
    network.runForMs(60_000);
    assertThat(camera.footage.getRecorders().get(4).state())
        .isEqualTo(RecorderStatus.State.OFFLINE);
  }

  @Test
  void messagesSurviveEncodingAndRejectCorruption() {
    ClipId id = new ClipId(7, 3);
    for (Message message :
        List.of(
            new Backlog(
                5,
                true,
                List.of(new Backlog.Range(id, 2, 9, -1)),
                new Backlog.Offer(id, 9, true, false, true)),
            new Backlog(5, false, List.of(), null),
            new Backlog(
                5, false, List.of(), null, 7, List.of(), false, new Backlog.ClockReport(8, 9)),
            new FootageRequest(9, 2),
            new BlockRequest(
                1, new ObjectKey.Payloads(id, BitSet.valueOf(new long[] {5})), List.of(0, 9), true),
            new Block(1, 3, 0, new byte[3]),
            new PhotoNotice(PhotoId.compute(new byte[0]), true),
            new RecorderAnnouncement(
                new RecorderStatus(RecorderStatus.State.DISK_FULL, 0), List.of(5)))) {
      MessageAssertions.assertRoundTrip(message);
      LongStream.range(0, 300)
          .forEach(seed -> MessageAssertions.assertCorruptionIsHandled(message, seed));
    }
  }
}
