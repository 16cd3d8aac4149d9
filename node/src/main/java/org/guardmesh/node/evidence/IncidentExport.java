package org.guardmesh.node.evidence;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Turns a recording into media files, a timeline and a manifest. It only reads the recording, so it
 * can run beside the node.
 */
public final class IncidentExport {
  public static final String TIMELINE_FILE_NAME = "timeline.csv";
  public static final String MANIFEST_FILE_NAME = "SHA256SUMS";

  /** Four missed heartbeats: the node was paused or its disk stalled. */
  private static final long MAX_HEARTBEAT_INTERVAL_US = 2_000_000;

  private static final long MIN_CLOCK_STEP_MS = 1000;

  private final ExportSelection selection;
  private final Timeline timeline;
  private final VoiceExport voice;
  private final Map<Integer, VideoExport> videoBySource = new TreeMap<>();
  private final Set<String> alertIds = new HashSet<>();
  private final Set<String> pendingDamage = new LinkedHashSet<>();

  /** For each camera, the record index of the keyframe that its first selected frame needs. */
  private final Map<Integer, Long> startIndexBySource = new HashMap<>();

  private long recordIndex;

  /** The latest record that is stamped when it is written, which media records are not. */
  private @Nullable EvidenceRecord marker;

  /** What an export contains. */
  public record Summary(long videoCount, long voiceCount, long alertCount, long gapCount) {}

  private IncidentExport(ExportSelection selection, Path outputDirectory) {
    this.selection = selection;
    timeline = new Timeline(outputDirectory);
    voice = new VoiceExport(timeline);
  }

  /**
   * Exports into {@code outputDirectory}, which must be new or empty. The manifest is written last,
   * so an export without one is incomplete.
   *
   * @param source a recording, or the data directory that contains it
   */
  public static Summary export(Path source, ExportSelection selection, Path outputDirectory)
      throws IOException {
    Path nested = source.resolve(RecorderSettings.DIRECTORY_NAME);
    Path recording = Files.isDirectory(nested) ? nested : source;
    if (!Files.isDirectory(recording) || Segments.listIndexes(recording).isEmpty()) {
      throw new InputException(
          source + ": not a directory with a recording; a screen records with 'record = true'");
    }
    if (Files.exists(outputDirectory)
        && !(Files.isDirectory(outputDirectory) && listFiles(outputDirectory).isEmpty())) {
      throw new InputException(outputDirectory + ": the output must be a new or empty directory");
    }
    DataDirectory.createDirectory(outputDirectory.toAbsolutePath());
    IncidentExport export = new IncidentExport(selection, outputDirectory);
    if (selection.fromMs() != Long.MIN_VALUE) {
      export.findStartKeyframes(recording);
    }
    export.writeMedia(recording);
    List<Timeline.Row> rows = export.timeline.writeCsv(TIMELINE_FILE_NAME, selection);
    writeManifest(outputDirectory);
    return new Summary(
        countRows(rows, "video"),
        countRows(rows, "voice"),
        countRows(rows, "alert"),
        countRows(rows, Timeline.GAP));
  }

  private static long countRows(List<Timeline.Row> rows, String event) {
    return rows.stream().filter(row -> row.event().equals(event)).count();
  }

  private void findStartKeyframes(Path recording) throws IOException {
    Map<Integer, Long> keyframeIndexes = new HashMap<>();
    Segments.readRecording(
        recording,
        record -> {
          recordIndex++;
          if (record.isKeyframe()) {
            keyframeIndexes.put(record.device(), recordIndex);
          }
          if (record.type() == RecordType.VIDEO && selection.includes(record)) {
            startIndexBySource.putIfAbsent(
                record.device(), keyframeIndexes.getOrDefault(record.device(), recordIndex));
          }
        });
    recordIndex = 0;
  }

  private void writeMedia(Path recording) throws IOException {
    Segments.readRecording(
        recording,
        new Segments.Visitor() {
          @Override
          public void onRecord(EvidenceRecord record) throws IOException {
            recordIndex++;
            addRecord(record);
          }

          @Override
          public void onDamage(String description) {
            pendingDamage.add(description);
          }
        });
    if (marker != null) {
      markDamage(marker);
      finishMedia(marker);
      addEvent(
          marker,
          "recording_end",
          marker.type() == RecordType.STOP ? "" : "the recorder is running or crashed");
    }
  }

  private void addRecord(EvidenceRecord record) throws IOException {
    int device = record.device();
    switch (record.type()) {
      case START, STOP, HEARTBEAT -> addMarker(record);
      case DEVICE -> timeline.setName(device, record.texts().get(0));
      case ALERT -> addAlert(record);
      case LOSS ->
          timeline.addGap(
              record.number(), record.wallTimeMs(), 0, "not stored: " + record.texts().get(0), "");
      case VOICE -> {
        if (selection.includes(record)) {
          voice.addFrame(record);
        }
      }
      case VIDEO -> {
        boolean hasStarted = recordIndex >= startIndexBySource.getOrDefault(device, Long.MAX_VALUE);
        if (selection.includes(record) || (hasStarted && record.wallTimeMs() <= selection.toMs())) {
          getVideo(device).addFrame(record);
        } else {
          finishVideo(record);
        }
      }
      case NO_VIDEO -> getVideo(device).addInterruption(record);
      case FEED_END -> finishVideo(record);
    }
  }

  private VideoExport getVideo(int device) {
    return videoBySource.computeIfAbsent(device, unused -> new VideoExport(device, timeline));
  }

  private void finishVideo(EvidenceRecord end) throws IOException {
    VideoExport video = videoBySource.remove(end.device());
    if (video != null) {
      video.finish(end);
    }
  }

  private void finishMedia(EvidenceRecord end) throws IOException {
    for (VideoExport video : videoBySource.values()) {
      video.finish(end);
    }
    videoBySource.clear();
    voice.finishSilentBefore(Long.MAX_VALUE);
  }

  private void addMarker(EvidenceRecord record) throws IOException {
    markDamage(record);
    if (marker == null) {
      addEvent(record, "recording_start", "");
    } else if (record.type() == RecordType.START) {
      finishMedia(marker);
      String cause =
          marker.type() == RecordType.STOP ? "the recorder was stopped" : "the recorder crashed";
      timeline.addGap(marker.wallTimeMs(), record.wallTimeMs(), 0, cause, "");
    } else {
      long elapsedUs = record.clockUs() - marker.clockUs();
      long stepMs = record.wallTimeMs() - marker.wallTimeMs() - elapsedUs / 1000;
      if (Math.abs(stepMs) >= MIN_CLOCK_STEP_MS) {
        addEvent(record, "clock_step", "the recorder's clock stepped by " + stepMs + " ms");
      }
      if (elapsedUs > MAX_HEARTBEAT_INTERVAL_US) {
        timeline.addGap(
            marker.wallTimeMs(), record.wallTimeMs(), 0, "the recorder stored no heartbeat", "");
      }
    }
    marker = record;
  }

  private void markDamage(EvidenceRecord next) {
    long startMs = (marker == null ? next : marker).wallTimeMs();
    pendingDamage.forEach(
        description -> timeline.addGap(startMs, next.wallTimeMs(), 0, description, ""));
    pendingDamage.clear();
  }

  private void addEvent(EvidenceRecord record, String event, String detail) {
    timeline.addRow(
        new Timeline.Row(record.wallTimeMs(), record.wallTimeMs(), event, 0, "", detail, ""));
  }

  /** The recorder stores every retained alert again when it starts; the first copy counts. */
  private void addAlert(EvidenceRecord record) {
    List<String> texts = record.texts();
    if (alertIds.add(texts.get(0))) {
      String detail =
          Stream.concat(
                  texts.stream().skip(2).filter(text -> !text.isEmpty()),
                  Stream.of("sender's clock " + Timeline.formatTime(record.number())))
              .collect(Collectors.joining(" | "));
      long timeMs = record.wallTimeMs();
      timeline.addRow(
          new Timeline.Row(
              timeMs, timeMs, texts.get(1), record.device(), texts.get(0), detail, ""));
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  /** Writes the format of {@code sha256sum}, after every listed file is on the disk. */
  private static void writeManifest(Path directory) throws IOException {
    StringBuilder manifest = new StringBuilder();
    for (Path file : listFiles(directory)) {
      DataDirectory.sync(file);
      manifest.append(computeSha256(file)).append("  ").append(file.getFileName()).append('\n');
    }
    DataDirectory.sync(Files.writeString(directory.resolve(MANIFEST_FILE_NAME), manifest));
    DataDirectory.sync(directory);
  }

  private static String computeSha256(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }
}
