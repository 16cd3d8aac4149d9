package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.node.evidence.RecordReader;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.evidence.RequestFiles;
import org.guardmesh.node.evidence.Segments;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Turns a recording into media files, a timeline and a signed manifest. It changes no segment, so
 * it can run beside the node.
 */
public final class IncidentExport {
  public static final String TIMELINE_FILE_NAME = "timeline.csv";

  /**
   * What an export contains.
   *
   * @param pendingCount the periods and photos that a later export can add
   */
  public record Summary(
      int videoCount,
      int voiceCount,
      int photoCount,
      int alertCount,
      int gapCount,
      int pendingCount,
      boolean isSigned) {}

  private final Path recording;
  private final RecordingIndex index;
  private final AlertSelector alerts;
  private @Nullable Credentials credentials;
  private long reserveBytes;

  /** False if the recorder was asked to bring the recording up to date, and did not. */
  private boolean isCurrent = true;

  /** The devices that should have been asked what they hold, and were not. */
  private final Set<Integer> unaskedDevices = new TreeSet<>();

  /**
   * Reads the index of {@code source}, which is a recording or the data directory that contains it.
   * Exports are signed with the recorder's credentials if this process can read them.
   */
  public IncidentExport(Path source) throws IOException {
    recording = RecordingIndex.resolveRecording(source);
    index = RecordingIndex.read(recording);
    alerts = new AlertSelector(index);
    credentials = findRecordersCredentials();
  }

  /**
   * Returns null if the recorded path, or the file that it names, is unusable or another device's.
   */
  private @Nullable Credentials findRecordersCredentials() {
    try {
      Path file =
          Path.of(Files.readString(recording.resolve(Segments.CREDENTIALS_PATH_FILE_NAME)).strip());
      Credentials found = Files.isRegularFile(file) ? CredentialsFile.read(file) : null;
      return found != null
              && found.getMember().role() == Role.SCREEN
              && (index.recorder == 0 || found.getDeviceId() == index.recorder)
          ? found
          : null;
    } catch (IOException | InvalidPathException | InputException unusable) {
      return null;
    }
  }

  /**
   * Opens {@code source} after a running recorder has asked the devices that {@code selection}
   * names what footage they hold. That takes up to 6 s.
   */
  public static IncidentExport openUpdated(Path source, ExportSelection selection)
      throws IOException {
    Path recording = RecordingIndex.resolveRecording(source);
    Set<Integer> devices = selection.listNamedDevices();
    boolean isCurrent = RequestFiles.waitForReports(recording, devices);
    IncidentExport export = new IncidentExport(source);
    // Only the recording tells which other devices the alert's author has held, and who resolved
    // it.
    ExportSelection incident = new MediaFilter(export.index, export.alerts, selection).selection;
    int askedCount = devices.size();
    devices.addAll(incident.devices());
    Set<Integer> reporters = new LinkedHashSet<>(devices);
    export.alerts.findUnmeasuredResolver(incident.alertId()).ifPresent(reporters::add);
    if (reporters.size() > askedCount && isCurrent) {
      isCurrent = RequestFiles.waitForReports(recording, reporters);
      export = new IncidentExport(source);
    }
    export.isCurrent = isCurrent;
    devices.stream()
        .skip(isCurrent ? RequestFiles.MAX_REQUEST_COUNT : 0)
        .forEach(export.unaskedDevices::add);
    return export;
  }

  /** Signs exports with the screen's credentials in {@code file}. */
  public void loadCredentials(Path file) {
    credentials = CredentialsFile.read(file);
    if (credentials.getMember().role() != Role.SCREEN) {
      throw new InputException(file + ": only a screen's credentials can sign an export");
    }
  }

  void setReserveBytes(long newReserveBytes) {
    reserveBytes = newReserveBytes;
  }

  /** Returns the recording's alerts and orders, in order of arrival. */
  public List<RecordedAlert> listIncidents() {
    return index.alertsById.values().stream()
        .filter(alert -> alert.kind().equals("alert") || alert.kind().equals("order"))
        .toList();
  }

  /**
   * Exports into {@code outputDirectory}, which must be new or empty. The manifest is written last,
   * so an export without one is incomplete.
   *
   * @throws InputException if the selection has no media and no alert
   */
  public Summary writeExport(ExportSelection requested, Path outputDirectory) throws IOException {
    if (Files.exists(outputDirectory)
        && !(Files.isDirectory(outputDirectory)
            && ExportManifest.listFiles(outputDirectory).isEmpty())) {
      throw new InputException(outputDirectory + ": the output must be a new or empty directory");
    }
    MediaFilter filter = new MediaFilter(index, alerts, requested);
    ExportSelection selection = filter.selection;
    Timeline timeline = new Timeline(index.clock);
    markRecordingBounds(requested, selection, timeline);
    Stream.concat(
            index.history.getRows().stream(),
            index.history.findUploadGap(index.getStartMs()).stream())
        .filter(row -> selection.overlaps(row.startMs(), row.endMs()))
        .forEach(timeline::addRow);
    List<AlertSelector.DatedAlert> selectedAlerts = alerts.selectAlerts(selection, filter.members);
    try (RecordReader reader = new RecordReader(recording)) {
      MediaWriter writer = new MediaWriter(outputDirectory, reader, timeline, reserveBytes);
      for (SourceMedia source : FrameScan.readSources(recording, index, filter, reader)) {
        new SourceExport(index, filter, timeline, source).writeMedia(writer);
      }
      for (AlertSelector.DatedAlert alert : selectedAlerts) {
        addAlert(alert, timeline, writer);
      }
    }
    markAbsentMedia(requested, filter, selectedAlerts, timeline);
    requestPendingFootage(selection, timeline);
    int videoCount = timeline.listRows(Timeline.VIDEO).size();
    int voiceCount = timeline.listRows(Timeline.VOICE).size();
    if (videoCount + voiceCount == 0 && selectedAlerts.isEmpty()) {
      throw createEmptySelectionError(timeline);
    }
    DataDirectory.createDirectory(outputDirectory.toAbsolutePath());
    timeline.writeCsv(outputDirectory.resolve(TIMELINE_FILE_NAME));
    Summary summary =
        new Summary(
            videoCount,
            voiceCount,
            timeline.listRows(Timeline.PHOTO).size(),
            timeline.listRows("alert").size(),
            timeline.listRows(Timeline.GAP).size(),
            timeline.listRows(Timeline.PENDING).size(),
            credentials != null);
    CoverPage.writePage(outputDirectory, timeline, summary);
    ExportManifest.writeManifest(outputDirectory, credentials);
    return summary;
  }

  /** Marks the parts of the period that lie outside the recording's segments. */
  private void markRecordingBounds(
      ExportSelection requested, ExportSelection selection, Timeline timeline) {
    // The recording_start row suffices if only an incident's margin precedes it.
    long marginMs =
        index.lacksFirstSegments || requested.fromMs() != Long.MIN_VALUE
            ? 0
            : AlertSelector.MARGIN_MS;
    if (selection.fromMs() != Long.MIN_VALUE
        && selection.fromMs() + marginMs < index.getStartMs()) {
      timeline.addRow(
          Timeline.Row.createNote(
              selection.fromMs(),
              Math.min(selection.toMs(), index.getStartMs()),
              Timeline.GAP,
              0,
              null,
              index.lacksFirstSegments
                  ? "the recording's earlier segments were moved or deleted"
                  : RecorderHistory.BEFORE_RECORDING_DETAIL));
    }
    boolean endsWithRecording =
        index.history.isStopped()
            && selection.alertId() == null
            && selection.toMs() == Long.MAX_VALUE;
    if (!isCurrent && selection.toMs() > index.getEndMs() && !endsWithRecording) {
      timeline.addRow(index.history.createEndGap(selection.toMs()));
    }
  }

  /** Says which named devices and senders may hold more, and which cameras have nothing. */
  private void markAbsentMedia(
      ExportSelection requested,
      MediaFilter filter,
      List<AlertSelector.DatedAlert> selectedAlerts,
      Timeline timeline) {
    ExportSelection selection = filter.selection;
    Set<Integer> devices = new TreeSet<>(selection.devices());
    if (filter.coversAllDevices() || !filter.staffId.isEmpty()) {
      devices.addAll(UnreportedFootage.listSilencedDevices(index, selection));
    }
    selectedAlerts.stream()
        .filter(dated -> dated.alert().kind().equals("alert"))
        .forEach(dated -> devices.add(dated.alert().sender()));
    for (int device : devices) {
      Timeline.Row warning = UnreportedFootage.findWarning(index, device, selection);
      if (warning == null && unaskedDevices.contains(device)) {
        warning = UnreportedFootage.findUnaskedWarning(index, device, selection);
      }
      if (warning != null) {
        timeline.addRow(warning);
      }
      Timeline.Row damage = UnreportedFootage.findDamageWarning(index, device, selection);
      if (damage != null) {
        timeline.addRow(damage);
      }
      if (requested.alertId() != null
          && requested.devices().contains(device)
          && !timeline.hasMediaAfter(device, Long.MIN_VALUE)) {
        timeline.addRow(
            Timeline.Row.createNote(
                selection.fromMs(),
                Math.min(selection.toMs(), index.getEndMs()),
                Timeline.GAP,
                device,
                null,
                "the recording has no video or voice of this device in this period"));
      }
    }
  }

  /** Has a running recorder give priority to the uploads that this export lacks. */
  private void requestPendingFootage(ExportSelection selection, Timeline timeline) {
    ExportSelection period = selection.shiftPeriod(index.clock.getWallOffsetMs(index.getEndMs()));
    RequestFiles.submitRequests(
        recording,
        timeline.listRows(Timeline.PENDING).stream()
            .map(Timeline.Row::device)
            .distinct()
            .sorted(Comparator.comparing(device -> !selection.includesDevice(device)))
            .map(device -> new RequestFiles.Request(device, period.fromMs(), period.toMs()))
            .toList());
  }

  private void addAlert(AlertSelector.DatedAlert dated, Timeline timeline, MediaWriter writer)
      throws IOException {
    Timeline.Row row = alerts.createRow(dated);
    timeline.addRow(row);
    if (dated.alert().isEmergencyAlert()
        && !timeline.hasMediaAfter(
            row.device(), MediaFilter.getStaffId(row.holder()), row.startMs())) {
      timeline.addRow(
          Timeline.Row.createNote(
              row.startMs(),
              row.endMs(),
              Timeline.GAP,
              row.device(),
              row.holder(),
              "the export has no video or voice of this emergency; the device may still hold some"));
    }
    PhotoId photo = dated.alert().findPhoto();
    Long address = index.photoAddresses.get(photo);
    if (address != null) {
      writer.writePhoto(row, address);
    } else if (photo != null) {
      timeline.addRow(
          Timeline.Row.createNote(
              row.startMs(),
              row.endMs(),
              Timeline.PENDING,
              row.device(),
              row.holder(),
              Timeline.describeMissingPhoto(row.subject())));
    }
  }

  private InputException createEmptySelectionError(Timeline timeline) {
    StringBuilder message = new StringBuilder("the selection has no video, voice or alert");
    for (String event : List.of(Timeline.GAP, Timeline.PENDING)) {
      timeline.listRows(event).stream()
          .limit(1)
          .forEach(row -> message.append("; ").append(event).append(": ").append(row.detail()));
    }
    if (index.endAddress != 0) {
      message.append("; the recording runs ").append(index.formatPeriod());
    }
    return new InputException(message.toString());
  }
}
