package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.service.footage.Archive;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.rtp.VoiceInputTest;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.FileStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a running recorder stores and requests, on a virtual clock. */
class RecordingTest extends RecordingTestBase {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private long nowUs = 1_000_000;
  private DataDirectory data;
  private FileStorage storage;
  private MeshNode mesh;
  private RecordQueue queue;
  private Recording recording;

  @BeforeEach
  void startRecording() throws IOException {
    data = DataDirectory.open(directory.resolve("data"));
    storage = data.openStorage(task -> {});
    mesh = VoiceInputTest.bootNode(authority, storage, new ProtocolEvents(), () -> nowUs);
    SegmentWriter writer = new SegmentWriter(new RecorderSettings(getRecording(), 1, 0, directory));
    queue = new RecordQueue(writer, tasks::add, new Counters<>(EvidenceCounter.class), () -> {});
    recording = new Recording(mesh.getContext(), mesh.getKeyring().getDirectory(), queue);
  }

  @AfterEach
  void closeFiles() throws IOException {
    recording.close();
    storage.close();
    data.close();
  }

  @Test
  void openOutageOutlastsTheRemovalOfItsSegment() throws Exception {
    new ContactLog(
            mesh.getContext(), mesh.getPresence(), mesh.getKeyring().getDirectory(), recording)
        .openOutage(1, new PresenceService.Contact(1, 0, false, null, 0, false, null, null));
    EvidenceRecord frame =
        new EvidenceRecord(RecordType.FRAME, nowUs, nowUs, 2, 0, 0, List.of(), new byte[256 << 10]);
    while (!Files.exists(Segments.resolveSegment(getRecording(), 2))) {
      queue.addRecords(Collections.nCopies(48, frame), failure -> {});
      flushRecording();
    }
    for (int second = 0; second < 30; second++) {
      nowUs += 1_000_000;
      flushRecording();
    }

    Files.delete(Segments.resolveSegment(getRecording(), 1));

    assertThat(summarizeAll().outages()).hasSize(1);
  }

  @Test
  void requestsABacklogOnceForEachBootAndInterval() throws InterruptedException {
    List<Integer> sources = new ArrayList<>();
    recording.setBacklogRequester((source, callback) -> sources.add(source));

    storeClip(2, new ClipId(5, 0));
    storeClip(2, new ClipId(5, 1));
    storeClip(3, new ClipId(6, 0));
    storeClip(3, new ClipId(7, 0));
    nowUs += 601_000_000;
    storeClip(2, new ClipId(5, 2));

    assertThat(sources).containsExactly(2, 3, 3, 2);
  }

  @Test
  void repeatsTheRequestUntilAnAnswerIsPrompt() throws InterruptedException {
    List<Consumer<Boolean>> callbacks = new ArrayList<>();
    recording.setBacklogRequester((source, callback) -> callbacks.add(callback));
    storeClip(2, new ClipId(5, 0));

    for (long answerDelayUs : List.of(1_300_000L, 1_300_000L, 20_000L)) {
      nowUs += answerDelayUs;
      callbacks.remove(0).accept(true);
      nowUs += 1_000_000_000;
      flushRecording();
      assertThat(callbacks).hasSize(answerDelayUs > 1_000_000 ? 1 : 0);
    }
  }

  @Test
  void storesItsOwnPrivateSpeechOnlyAsAMemberOrInACall() throws Exception {
    int version = authority.getRoster().getVersion();
    authority.declareTalkgroup("north", true);
    authority.declareTalkgroup("medics", true);
    for (VenueUpdate update : authority.getRoster().getUpdates().stream().skip(version).toList()) {
      mesh.getSecurity().submitUpdate(update.toByteArray());
    }

    for (String talkgroup : List.of("all", "north", "medics", "call-2")) {
      nowUs += 5_000_000;
      recording.addOwnVoice(talkgroup, new VoiceFrame(nowUs, nowUs, new byte[] {8, 1}));
      flushRecording();
    }

    assertThat(exportTimeline(new ExportSelection(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(), null)))
        .contains("\"all\"", "\"north\",\"1 frames", "\"call-2\"")
        .doesNotContain("medics");
  }

  private void storeClip(int source, ClipId id) throws InterruptedException {
    ClipManifest manifest = new ClipManifest(id, 0, null, false, List.of());
    recording.storeClip(new Archive.Upload(source, manifest, 0, true, Map.of()), failure -> {});
    flushRecording();
  }

  private void flushRecording() throws InterruptedException {
    recording.flush();
    tasks.take().run();
  }
}
