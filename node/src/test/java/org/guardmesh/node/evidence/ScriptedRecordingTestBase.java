package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.BeforeEach;

/** Builds a recording from events. Times are true milliseconds, and the recorder is device 9. */
abstract class ScriptedRecordingTestBase extends RecordingTestBase {
  static final Identity ANN = new Identity("Ann", "north", "S1");
  static final Identity BO = new Identity("Bo", "south", "S2");

  /** The boot that the alerts' IDs name. */
  static final long ALERT_BOOT_ID = 5;

  static final String ALERT_ID = "1-0000000000000500-1";
  static final String SECOND_ALERT_ID = "1-0000000000000500-2";
  static final ExportSelection INCIDENT = ExportSelection.ofAlert(ALERT_ID);

  /** The errors of the recorder's clocks in the records that are added next. */
  long wallErrorMs;

  long monotonicErrorMs;

  /** The holder in the records that are added next. */
  Identity holder = ANN;

  private final List<EvidenceRecord> records = new ArrayList<>();
  private long heartbeatMs;

  @BeforeEach
  void startFirstRun() {
    startRun(0);
  }

  void startRun(long timeMs) {
    heartbeatMs = timeMs;
    addNote(RecordType.START, timeMs, 9);
  }

  void addNote(RecordType type, long timeMs, int device, String... texts) {
    addRecord(type, timeMs, device, 0, 0, new byte[0], texts);
  }

  private void addRecord(
      RecordType type,
      long timeMs,
      int device,
      long number,
      long reference,
      byte[] payload,
      String... texts) {
    while (heartbeatMs + 1000 < timeMs) {
      heartbeatMs += 1000;
      addNote(RecordType.HEARTBEAT, heartbeatMs, 0);
    }
    records.add(
        new EvidenceRecord(
            type,
            ORIGIN_MS + timeMs + wallErrorMs,
            1000 * (timeMs + monotonicErrorMs),
            device,
            number,
            reference,
            List.of(texts),
            payload));
  }

  void writeSegment(long endMs) throws IOException {
    addNote(RecordType.HEARTBEAT, endMs, 0);
    try (SegmentWriter writer =
        new SegmentWriter(new RecorderSettings(getRecording(), 1, 0, directory))) {
      writer.appendRecords(records);
    }
    records.clear();
  }

  private void addEntry(long senderClockMs, long timeMs, int sender, String... texts) {
    addLocatedEntry(senderClockMs, timeMs, sender, "", texts);
  }

  /** {@code texts} are the ID, kind, urgency, type, subject and text. */
  void addLocatedEntry(
      long senderClockMs, long timeMs, int sender, String position, String... texts) {
    WireWriter payload = new WireWriter();
    payload.writeString(position);
    (sender == 8 ? new Identity("Control", "", "") : holder).encode(payload);
    addRecord(
        RecordType.ALERT,
        timeMs,
        sender,
        ORIGIN_MS + senderClockMs,
        ORIGIN_MS + timeMs + wallErrorMs,
        payload.toByteArray(),
        texts);
  }

  void addEmergency(long senderClockMs, long timeMs) {
    addEntry(senderClockMs, timeMs, 1, ALERT_ID, "alert", "emergency", "", "", "");
  }

  void addRoutineAlert(long timeMs, int sender) {
    addEntry(timeMs, timeMs, sender, sender + "-0000000000000500-1", "alert", "", "", "", "");
  }

  void addSecondEmergency(long senderClockMs, long timeMs) {
    addEntry(senderClockMs, timeMs, 1, SECOND_ALERT_ID, "alert", "emergency", "", "", "");
  }

  void addSpareEmergency(long senderClockMs, long timeMs) {
    addEntry(senderClockMs, timeMs, 7, "7-0000000000000500-1", "alert", "emergency", "", "", "");
  }

  void addResolution(long senderClockMs, long timeMs) {
    addEntry(senderClockMs, timeMs, 8, "8-0000000000000500-1", "resolve", "", "", ALERT_ID, "");
  }

  void addOutage(long timeMs, int device, long startMs) {
    EvidenceRecord outage = createOutage(timeMs, device, startMs, 0);
    addRecord(RecordType.CONTACT, timeMs, device, outage.number(), 0, outage.payload(), "");
  }

  /** Ends the outage of {@code device} that began at {@code startMs}. */
  void addReturn(long timeMs, int device, long startMs) {
    EvidenceRecord outage = createOutage(timeMs, device, startMs, timeMs);
    addRecord(
        RecordType.CONTACT,
        timeMs,
        device,
        outage.number(),
        outage.reference(),
        outage.payload(),
        "");
  }

  /** Stores that the records from {@code startMs} to {@code timeMs} were dropped. */
  void addLoss(long timeMs, long startMs) {
    addRecord(RecordType.LOSS, timeMs, 0, ORIGIN_MS + startMs, 0, new byte[0], "disk_full");
  }

  void addHolder(long timeMs, int device) {
    WireWriter payload = new WireWriter();
    holder.encode(payload);
    addRecord(RecordType.HOLDER, timeMs, device, 0, 0, payload.toByteArray());
  }

  void addSpeech(long timeMs, int device, String talkgroup) {
    addHolder(timeMs, device);
    long reference = talkgroup.startsWith("call-") ? EvidenceRecord.NOT_UPLOADED : -1;
    addRecord(RecordType.VOICE, timeMs, device, 0, reference, new byte[] {8, 1}, talkgroup);
  }

  /**
   * Adds device 1's live speech from {@code startMs} to {@code endMs}, numbered from {@code first}.
   */
  void addLiveSpeech(long startMs, long endMs, long first, String talkgroup) {
    addHolder(startMs, 1);
    long reference = talkgroup.startsWith("call-") ? EvidenceRecord.NOT_UPLOADED : -1;
    for (long timeMs = startMs; timeMs < endMs; timeMs += 20) {
      long number = first + (timeMs - startMs) / 20;
      addRecord(RecordType.VOICE, timeMs, 1, number, reference, new byte[] {8, 1}, talkgroup);
    }
  }

  private static List<EvidenceRecord> createClipFrames(int startMs) {
    return createVideo(startMs / 100, startMs / 100 + 30);
  }

  /** Adds the live copy of the 30 frames that device 1 captures from {@code startMs}. */
  void addLiveVideo(int startMs) {
    addHolder(startMs, 1);
    for (EvidenceRecord frame : createClipFrames(startMs)) {
      addLiveFrame(frame.clockUs() / 1000, frame);
    }
  }

  /** Adds the same frames as the live feed of another {@code device}. */
  void addSpareVideo(int startMs, int device) {
    addHolder(startMs, device);
    for (EvidenceRecord frame : createClipFrames(startMs)) {
      addLiveFrame(frame.clockUs() / 1000, device, frame);
    }
  }

  /**
   * Uploads those frames. With a {@code timeErrorMs}, device 1 has restarted since their capture.
   */
  void addClip(long timeMs, ClipId id, int startMs, long timeErrorMs) {
    addClip(timeMs, id, startMs, timeErrorMs, timeErrorMs == 0);
  }

  /** Uploads them after an offer of their own boot that was {@code delayMs} in transit. */
  void addLateClip(long timeMs, ClipId id, int startMs, long delayMs) {
    addClip(timeMs, id, startMs, delayMs, true);
  }

  private void addClip(long timeMs, ClipId id, int startMs, long timeErrorMs, boolean isExact) {
    List<ClipFrame> frames = new ArrayList<>();
    for (EvidenceRecord frame : createClipFrames(startMs)) {
      ClipFrame.Kind kind =
          id.index() == 0 && frames.isEmpty() ? ClipFrame.Kind.FIRST_VIDEO : ClipFrame.Kind.VIDEO;
      frames.add(describeFrame(kind, frame, 0));
      addRecord(RecordType.FRAME, timeMs, 1, frame.number(), 0, frame.payload());
    }
    addRecord(
        RecordType.CLIP,
        timeMs,
        1,
        1000 * (timeMs - startMs - timeErrorMs),
        isExact ? 1 : 0,
        new ClipManifest(id, 1000L * startMs, holder, false, frames).encode());
  }

  /** Returns {@code clipCount} clips from {@code startMs}, as reported at {@code timeMs}. */
  static Backlog.Range createRange(long timeMs, ClipId first, int clipCount, long startMs) {
    return new Backlog.Range(
        first, clipCount, 1000 * (timeMs - startMs), 1000 * (timeMs - startMs - 3000L * clipCount));
  }

  void addBacklog(long timeMs, int device, long clockErrorMs, Backlog.Range... ranges) {
    addBacklog(
        timeMs,
        device,
        new Backlog(ORIGIN_MS + timeMs + clockErrorMs, false, List.of(ranges), null));
  }

  void addClockReport(long timeMs, int device, long bootId, long clockErrorMs, long stepMs) {
    addClockReport(timeMs, device, bootId, clockErrorMs, new Backlog.ClockReport(timeMs, stepMs));
  }

  void addClockReport(
      long timeMs, int device, long bootId, long clockErrorMs, Backlog.ClockReport clock) {
    long wallTimeMs = ORIGIN_MS + timeMs + clockErrorMs;
    addBacklog(
        timeMs,
        device,
        new Backlog(wallTimeMs, false, List.of(), null, bootId, List.of(), false, clock));
  }

  /** Adds device 1's offer of a routine clip, which was {@code delayMs} in transit. */
  void addOffer(long timeMs, long delayMs, ClipId id, long startMs) {
    addOffer(timeMs, delayMs, id, startMs, 0, false);
  }

  void addOffer(
      long timeMs, long delayMs, ClipId id, long startMs, long clockErrorMs, boolean isEmergency) {
    long sentMs = timeMs - delayMs;
    addBacklog(
        timeMs,
        1,
        new Backlog(
            ORIGIN_MS + sentMs + clockErrorMs,
            false,
            List.of(),
            new Backlog.Offer(id, 1000 * (sentMs - startMs), true, isEmergency, isEmergency),
            id.bootId(),
            List.of(),
            false,
            new Backlog.ClockReport(sentMs, 0)));
  }

  void addBacklog(long timeMs, int device, Backlog backlog) {
    WireWriter payload = new WireWriter();
    backlog.encode(payload);
    addRecord(RecordType.BACKLOG, timeMs, device, 0, 0, payload.toByteArray());
  }

  List<String> exportRows(ExportSelection selection, String event) throws IOException {
    return listRows(exportTimeline(selection), event);
  }

  /** Uploads the 3 s of device 3's continuous speech that its clip {@code index} has. */
  void addVoiceClip(long timeMs, int index, String talkgroup) {
    List<ClipFrame> frames = new ArrayList<>();
    byte[] payload = {8, 1};
    for (long number = 150L * index; number < 150L * (index + 1); number++) {
      long hash = Hashes.hashFrame(3, number, payload);
      frames.add(
          new ClipFrame(ClipFrame.Kind.VOICE, number, -1, 20_000 * number, talkgroup, 2, hash));
      addRecord(RecordType.FRAME, timeMs, 3, number, 0, payload);
    }
    long startUs = frames.get(0).captureUs();
    ClipManifest manifest = new ClipManifest(new ClipId(7, index), startUs, BO, false, frames);
    addRecord(RecordType.CLIP, timeMs, 3, 1000 * timeMs - startUs, 1, manifest.encode());
  }

  /** Adds a heartbeat that says that uploads go to two other recorders. */
  void addUploadExclusion(long timeMs) {
    addRecord(
        RecordType.HEARTBEAT, timeMs, 0, EvidenceRecord.EXCLUDED_FROM_UPLOADS, 0, new byte[0]);
  }

  void addFirstContact(long timeMs, int device) {
    addRecord(
        RecordType.CONTACT,
        timeMs,
        device,
        0,
        ORIGIN_MS + timeMs,
        createOutage(0, device, 0, 0).payload(),
        "");
  }

  void addLiveFrame(long timeMs, EvidenceRecord frame) {
    addLiveFrame(timeMs, 1, frame);
  }

  private void addLiveFrame(long timeMs, int device, EvidenceRecord frame) {
    addRecord(
        frame.type(),
        timeMs,
        device,
        frame.number(),
        frame.reference(),
        frame.payload(),
        frame.texts().get(0));
  }

  /** Uploads, after a restart, the frame that {@link #addSpeech} adds for device 1. */
  void addSpeechClip(long timeMs, long estimatedMs) {
    ClipFrame frame =
        new ClipFrame(
            ClipFrame.Kind.VOICE, 0, -1, 0, "north", 2, Hashes.hashFrame(1, 0, new byte[] {8, 1}));
    addRecord(
        RecordType.CLIP,
        timeMs,
        1,
        1000 * (timeMs - estimatedMs),
        0,
        new ClipManifest(new ClipId(5, 0), 0, holder, false, List.of(frame)).encode());
  }
}
