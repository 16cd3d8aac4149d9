package org.guardmesh.node.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes recordings by hand, with times in milliseconds from {@link #ORIGIN_MS}, and exports them.
 */
abstract class RecordingTestBase {
  /** 2027-01-01T00:00:00Z. */
  static final long ORIGIN_MS = 1_798_761_600_000L;

  static final byte[] VP8_KEYFRAME = {0, 0, 0, (byte) 0x9d, 1, 0x2a, 64, 0, 48, 0};

  @TempDir Path directory;

  /** The directory of the latest export. */
  Path output;

  private int exportCount;

  static EvidenceRecord createNote(RecordType type, long timeMs, int device, String... texts) {
    return EvidenceRecord.createNote(type, ORIGIN_MS + timeMs, timeMs * 1000, device, 0, texts);
  }

  static EvidenceRecord createAlert(long timeMs, String id, String text) {
    return createNote(RecordType.ALERT, timeMs, 1, id, "alert", "", "", "", text);
  }

  /** {@code endMs} is 0 while the outage lasts. */
  static EvidenceRecord createOutage(long timeMs, int device, long startMs, long endMs) {
    WireWriter holder = new WireWriter();
    new Identity("Holder " + device, "north", "").encode(holder);
    return new EvidenceRecord(
        RecordType.CONTACT,
        ORIGIN_MS + timeMs,
        timeMs * 1000,
        device,
        ORIGIN_MS + startMs,
        endMs == 0 ? 0 : ORIGIN_MS + endMs,
        List.of("stair 2"),
        holder.toByteArray());
  }

  /** Returns frames of device 1, 100 ms apart. Each tenth is a keyframe. */
  static List<EvidenceRecord> createVideo(int firstNumber, int endNumber) {
    List<EvidenceRecord> frames = new ArrayList<>();
    for (long number = firstNumber; number < endNumber; number++) {
      boolean isKeyframe = number % 10 == 0;
      frames.add(
          new EvidenceRecord(
              RecordType.VIDEO,
              ORIGIN_MS + number * 100,
              number * 100_000,
              1,
              number,
              isKeyframe ? -1 : number - 1,
              List.of(isKeyframe ? "vp8" : ""),
              isKeyframe ? VP8_KEYFRAME : new byte[] {1}));
    }
    return frames;
  }

  static EvidenceRecord createVoice(long number) {
    long timeMs = 20 * number;
    return new EvidenceRecord(
        RecordType.VOICE,
        ORIGIN_MS + timeMs,
        timeMs * 1000,
        2,
        number,
        0,
        List.of("north"),
        new byte[] {8, 1});
  }

  Path getRecording() {
    return directory.resolve("evidence");
  }

  /** Writes one segment: a start record at {@code startMs}, and then {@code records}. */
  void writeRun(long startMs, List<EvidenceRecord> records) throws IOException {
    try (SegmentWriter writer =
        new SegmentWriter(
            new RecorderSettings(getRecording(), 1, 0, directory.resolve("credentials.bin")))) {
      writer.appendRecords(List.of(createNote(RecordType.START, startMs, 9)));
      writer.appendRecords(records);
    }
  }

  String exportTimeline(ExportSelection selection) throws IOException {
    output = directory.resolve("export-" + ++exportCount);
    new IncidentExport(directory).writeExport(selection, output);
    return Files.readString(output.resolve(IncidentExport.TIMELINE_FILE_NAME));
  }

  static ExportSelection selectPeriod(long fromMs, long toMs) {
    return new ExportSelection(ORIGIN_MS + fromMs, ORIGIN_MS + toMs, Set.of(), null);
  }

  /** Returns the timeline's rows of one kind as "START-END DETAIL", with times in milliseconds. */
  static List<String> listRows(String timeline, String event) {
    return timeline
        .lines()
        .map(line -> line.substring(1).split("\",\""))
        .filter(cells -> cells.length > 2 && cells[2].equals(event))
        .map(cells -> parseTimeMs(cells[0]) + "-" + parseTimeMs(cells[1]) + " " + cells[6])
        .toList();
  }

  private static long parseTimeMs(String cell) {
    return Instant.parse(cell).toEpochMilli() - ORIGIN_MS;
  }

  static ClipFrame describeFrame(ClipFrame.Kind kind, EvidenceRecord frame, long clockOffsetUs) {
    return new ClipFrame(
        kind,
        frame.number(),
        frame.reference(),
        frame.clockUs() + clockOffsetUs,
        "vp8",
        frame.payload().length,
        frame.computeFrameHash());
  }

  EventSummary summarizeAll() throws IOException {
    return EventAnalysis.summarizeRecording(directory, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
