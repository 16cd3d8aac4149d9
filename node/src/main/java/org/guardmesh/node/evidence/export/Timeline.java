package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.node.input.CsvCells;
import org.jspecify.annotations.Nullable;

/** An export's list of media files, alerts and gaps, and the names of its files. */
final class Timeline {
  static final String INEXACT_TIME = "inexact_time";
  static final String GAP = "gap";
  static final String PENDING = "pending";
  static final String VIDEO = "video";
  static final String VOICE = "voice";
  static final String PHOTO = "photo";

  private static final DateTimeFormatter CELL_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter FILE_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final List<Row> rows = new ArrayList<>();
  private final RecordingClock clock;
  private int fileCount;

  /**
   * One line of the timeline, in recording time.
   *
   * @param device 0 for a row about the whole recording
   * @param holder who held the device at that time, if it is known
   * @param subject a talkgroup or an alert's ID
   */
  record Row(
      long startMs,
      long endMs,
      String event,
      int device,
      @Nullable Identity holder,
      String subject,
      String detail,
      String file,
      String position) {
    /** Returns a row without a subject or a file. */
    static Row createNote(
        long startMs,
        long endMs,
        String event,
        int device,
        @Nullable Identity holder,
        String detail) {
      return new Row(startMs, Math.max(startMs, endMs), event, device, holder, "", detail, "", "");
    }

    private Row shiftTimes(long offsetMs) {
      return new Row(
          startMs + offsetMs,
          endMs + offsetMs,
          event,
          device,
          holder,
          subject,
          detail,
          file,
          position);
    }
  }

  Timeline(RecordingClock clock) {
    this.clock = clock;
  }

  void addRow(Row row) {
    rows.add(row);
  }

  List<Row> listRows(String event) {
    return rows.stream().filter(row -> row.event.equals(event)).toList();
  }

  boolean hasMediaAfter(int device, long timeMs) {
    return hasMediaAfter(device, "", timeMs);
  }

  /** Also counts the media of a non-empty {@code staffId} on other devices. */
  boolean hasMediaAfter(int device, String staffId, long timeMs) {
    return rows.stream()
        .anyMatch(
            row ->
                (row.device == device
                        || (!staffId.isEmpty()
                            && staffId.equals(MediaFilter.getStaffId(row.holder))))
                    && row.endMs >= timeMs
                    && (row.event.equals(VIDEO) || row.event.equals(VOICE)));
  }

  /** Returns the name of a new file. No user text is in it. */
  String allocateFileName(long timeMs, String event, int device, String extension) {
    return String.format(
        Locale.ROOT,
        "%04d-%s-%s-%d.%s",
        ++fileCount,
        FILE_TIME.format(Instant.ofEpochMilli(clock.toWallTimeMs(timeMs))),
        event,
        device,
        extension);
  }

  /** Returns the rows in true order, each on the wall clock of its start. */
  List<Row> listWallClockRows() {
    return rows.stream()
        .sorted(Comparator.comparingLong(Row::startMs))
        .map(row -> row.shiftTimes(clock.getWallOffsetMs(row.startMs)))
        .toList();
  }

  void writeCsv(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      // The byte order mark makes spreadsheets read UTF-8.
      writer.write(
          "\uFEFFstart_utc,end_utc,event,device,name,subject,detail,file,staff_id,zone,position\r\n");
      for (Row row : listWallClockRows()) {
        Identity holder = Objects.requireNonNullElse(row.holder, new Identity("", "", ""));
        writer.write(
            Stream.of(
                    formatTime(row.startMs),
                    formatTime(row.endMs),
                    row.event,
                    row.device == 0 ? "" : Integer.toString(row.device),
                    holder.name(),
                    row.subject,
                    row.detail,
                    row.file,
                    holder.staffId(),
                    holder.zone(),
                    row.position)
                .map(CsvCells::formatCell)
                .collect(Collectors.joining(",", "", "\r\n")));
      }
    }
  }

  static String describeMissingPhoto(String alertId) {
    return "the photo of alert " + alertId + " has not been uploaded";
  }

  static String formatTime(long wallTimeMs) {
    return CELL_TIME.format(Instant.ofEpochMilli(wallTimeMs));
  }
}
