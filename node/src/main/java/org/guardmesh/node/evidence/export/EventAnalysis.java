package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.node.evidence.RequestFiles;
import org.guardmesh.node.evidence.export.AlertSelector.DatedAlert;
import org.guardmesh.node.evidence.export.EventSummary.Device;
import org.guardmesh.node.evidence.export.EventSummary.MissingFootage;
import org.guardmesh.node.evidence.export.EventSummary.Outage;
import org.guardmesh.node.evidence.export.EventSummary.RecorderGap;
import org.guardmesh.node.evidence.export.EventSummary.VideoWait;
import org.guardmesh.node.evidence.export.IncidentAnalysis.IncidentScope;
import org.guardmesh.node.input.InputException;

/** Summarizes an event in one reading of its recording. It sends nothing on the network. */
public final class EventAnalysis {
  /** Roll call loses a device after 30 s of silence, and the recorder looks every 2 s. */
  private static final long MIN_OUTAGE_MS = 28_000;

  /** A recorder's gap of up to the interval of reports makes no device seem silent. */
  private static final long MAX_HARMLESS_GAP_MS = 6000;

  private final RecordingIndex index;
  private final ExportSelection period;
  private final List<DatedAlert> alerts;
  private final RecordedIncidents recordedIncidents;
  private final List<RecorderGap> gaps;

  /** Converts to the wall clock as it was at the period's end, so that no step distorts a time. */
  private final long wallOffsetMs;

  private EventAnalysis(RecordingIndex index, ExportSelection period) {
    wallOffsetMs = index.clock.getWallOffsetMs(period.toMs());
    this.index = index;
    this.period = period;
    AlertSelector selector = new AlertSelector(index);
    alerts = selector.getAlerts();
    recordedIncidents = selector.getIncidents();
    gaps =
        index.history.getRows().stream()
            .filter(row -> row.event().equals(Timeline.GAP))
            .map(row -> new RecorderGap(row.startMs(), row.endMs(), row.detail()))
            .sorted(Comparator.comparingLong(RecorderGap::startMs))
            .toList();
  }

  /**
   * Summarizes {@code source}, a recording or its data directory, between two wall times. {@link
   * Long#MIN_VALUE} and {@link Long#MAX_VALUE} stand for the recording's bounds.
   *
   * @throws InputException if the recording has nothing of that period
   */
  public static EventSummary summarizeRecording(Path source, long fromMs, long toMs)
      throws IOException {
    return summarizeRecording(source, fromMs, toMs, true);
  }

  private static EventSummary summarizeRecording(
      Path source, long fromMs, long toMs, boolean isCurrent) throws IOException {
    RecordingIndex index = RecordingIndex.read(RecordingIndex.resolveRecording(source));
    List<Timeline.Row> rows = index.history.getRows();
    if (rows.isEmpty()) {
      throw new InputException(source + ": the recording has no readable record");
    }
    long startMs = rows.stream().mapToLong(Timeline.Row::startMs).min().orElseThrow();
    long endMs = index.getEndMs();
    ExportSelection requested =
        index.clock.toRecordingPeriod(new ExportSelection(fromMs, toMs, Set.of(), null));
    if (!requested.overlaps(startMs, endMs)) {
      throw new InputException(
          "the period is outside the recording, which runs " + index.formatPeriod());
    }
    if (!isCurrent && !index.history.isStopped()) {
      rows.add(index.history.createEndGap(requested.toMs()));
    }
    ExportSelection period =
        new ExportSelection(
            fromMs == Long.MIN_VALUE ? startMs : requested.fromMs(),
            Math.min(requested.toMs(), endMs),
            Set.of(),
            null);
    return new EventAnalysis(index, period).createSummary(startMs, endMs);
  }

  /** Summarizes {@code source} after its recorder has synced it, or with a gap if that fails. */
  public static EventSummary summarizeUpdated(Path source, long fromMs, long toMs)
      throws IOException {
    boolean isCurrent =
        RequestFiles.waitForReports(RecordingIndex.resolveRecording(source), List.of());
    return summarizeRecording(source, fromMs, toMs, isCurrent);
  }

  private EventSummary createSummary(long recordingStartMs, long recordingEndMs) {
    List<RecorderGap> allGaps = new ArrayList<>(gaps);
    long earliestMs =
        alerts.stream()
            .filter(dated -> IncidentAnalysis.isRaisedIn(period, dated))
            .mapToLong(DatedAlert::earliestMs)
            .reduce(period.fromMs(), Math::min);
    if (earliestMs < recordingStartMs) {
      allGaps.add(
          0,
          new RecorderGap(earliestMs, recordingStartMs, RecorderHistory.BEFORE_RECORDING_DETAIL));
    }
    IncidentAnalysis analysis = new IncidentAnalysis(index, alerts, List.copyOf(allGaps));
    index
        .history
        .findUploadGap(recordingStartMs)
        .ifPresent(
            row ->
                allGaps.add(
                    earliestMs < recordingStartMs ? 1 : 0,
                    new RecorderGap(row.startMs(), row.endMs(), row.detail())));
    // An incident from before the period can last into it.
    List<IncidentScope> incidents =
        analysis.listIncidents(new ExportSelection(Long.MIN_VALUE, period.toMs(), Set.of(), null));
    return new EventSummary(
        period.fromMs() + wallOffsetMs,
        period.toMs() + wallOffsetMs,
        index.recorder,
        sumLiveVideoMs(),
        incidents.stream()
            .filter(scope -> IncidentAnalysis.isRaisedIn(period, scope.dated()))
            .map(scope -> analysis.createIncident(scope, wallOffsetMs))
            .toList(),
        recordedIncidents.summarizeIncidents(alerts, period, wallOffsetMs),
        new PhotoOrderAnalysis(index, wallOffsetMs).listOrders(alerts, period),
        listVideoWaits(),
        listOutages(recordingStartMs, recordingEndMs),
        listMissingFootage(incidents).stream()
            .map(
                footage ->
                    new MissingFootage(
                        footage.device(),
                        footage.startMs() + wallOffsetMs,
                        footage.endMs() + wallOffsetMs,
                        footage.isPending(),
                        footage.detail()))
            .toList(),
        allGaps.stream()
            .filter(gap -> period.overlaps(gap.startMs(), gap.endMs()))
            .map(
                gap ->
                    new RecorderGap(
                        gap.startMs() + wallOffsetMs, gap.endMs() + wallOffsetMs, gap.detail()))
            .toList());
  }

  private long sumLiveVideoMs() {
    return index.feedsBySource.values().stream()
        .flatMap(feed -> feed.getPicturesUs().entrySet().stream())
        .mapToLong(
            picture ->
                Math.min(period.toMs(), picture.getValue() / 1000)
                    - Math.max(period.fromMs(), picture.getKey() / 1000))
        .filter(durationMs -> durationMs > 0)
        .sum();
  }

  private List<VideoWait> listVideoWaits() {
    List<VideoWait> waits = new ArrayList<>();
    index.feedsBySource.forEach(
        (source, feed) -> feed.getWaits().forEach(wait -> waits.add(describeWait(source, wait))));
    waits.removeIf(
        wait -> !period.shiftPeriod(wallOffsetMs).overlaps(wait.startMs(), wait.endMs()));
    waits.sort(Comparator.comparingLong(VideoWait::startMs));
    return waits;
  }

  private VideoWait describeWait(int source, FeedHistory.Wait wait) {
    long startMs = wait.startUs() / 1000;
    long endMs = startMs + (wait.endUs() - wait.startUs()) / 1000;
    // Roll call's bounds are reports, seconds apart, so only the wait's middle is surely within.
    long middleMs = startMs + (endMs - startMs) / 2;
    return new VideoWait(
        new Device(source, index.findHolder(source, endMs)),
        wait.kind(),
        startMs + wallOffsetMs,
        endMs + wallOffsetMs,
        wait.isEndKnown(),
        wait.reasons(),
        wait.reasons().contains("unreachable")
            && index.contacts.listOutages(source).stream()
                .anyMatch(outage -> outage.startMs() <= middleMs && middleMs < outage.endMs()),
        gaps.stream().anyMatch(gap -> gap.startMs() < endMs && gap.endMs() > startMs));
  }

  /** Every device is silent to a recorder that is down, so only its running times count. */
  private List<Outage> listOutages(long recordingStartMs, long recordingEndMs) {
    List<Outage> outages = new ArrayList<>();
    for (ContactHistory.Outage outage : index.contacts.listOutages()) {
      if (outage.startMs() == 0) {
        continue; // An export asked a device that had never reported.
      }
      long startMs = Math.max(outage.startMs(), recordingStartMs);
      long endMs = Math.min(outage.endMs(), recordingEndMs);
      for (RecorderGap gap : gaps) {
        if (gap.startMs() < endMs
            && gap.endMs() > startMs
            && gap.endMs() - gap.startMs() > MAX_HARMLESS_GAP_MS) {
          addOutage(outage, startMs, gap.startMs(), outages);
          startMs = gap.endMs();
        }
      }
      addOutage(outage, startMs, endMs, outages);
    }
    outages.sort(Comparator.comparingLong(Outage::startMs));
    return outages;
  }

  private void addOutage(
      ContactHistory.Outage outage, long startMs, long endMs, List<Outage> outages) {
    if (endMs - startMs >= MIN_OUTAGE_MS && period.overlaps(startMs, endMs)) {
      long fromMs = Math.max(startMs, period.fromMs());
      long toMs = Math.min(endMs, period.toMs());
      outages.add(
          new Outage(
              new Device(outage.device(), outage.holder()),
              fromMs + wallOffsetMs,
              toMs + wallOffsetMs,
              fromMs == outage.startMs(),
              toMs == outage.endMs() && outage.hasReturned(),
              outage.position()));
    }
  }

  private List<MissingFootage> listMissingFootage(List<IncidentScope> incidents) {
    List<MissingFootage> missing = new ArrayList<>();
    Set<Integer> cameras = new TreeSet<>(index.feedsBySource.keySet());
    cameras.addAll(index.uploadsBySource.keySet());
    cameras.forEach(source -> addMissingClips(source, missing));
    for (DatedAlert dated : alerts) {
      PhotoId photo = dated.alert().findPhoto();
      if (photo != null && !index.photoAddresses.containsKey(photo)) {
        missing.add(
            new MissingFootage(
                IncidentAnalysis.getAuthor(index, dated),
                dated.earliestMs(),
                dated.latestMs(),
                true,
                Timeline.describeMissingPhoto(dated.alert().id())));
      }
    }
    missing.removeIf(footage -> !period.overlaps(footage.startMs(), footage.endMs()));
    addUnreportedFootage(incidents, missing);
    missing.sort(Comparator.comparingLong(MissingFootage::startMs));
    return missing;
  }

  /** Adds the clips that {@code source} reported or skipped, and live video after all of them. */
  private void addMissingClips(int source, List<MissingFootage> missing) {
    SourceUploads uploads = index.getUploads(source);
    long accountedUs =
        uploads.getClips().stream()
            .mapToLong(SourceUploads.Clip::endUs)
            .max()
            .orElse(Long.MIN_VALUE);
    for (SourceUploads.MissingFootage clips : uploads.listMissingFootage(index)) {
      missing.add(
          createMissing(
              source, clips.startUs(), clips.endUs(), clips.isPending(), clips.formatDetail()));
      accountedUs = Math.max(accountedUs, clips.endUs());
    }
    FeedHistory feed = index.feedsBySource.get(source);
    Map.Entry<Long, Long> last = feed == null ? null : feed.getPicturesUs().lastEntry();
    if (feed != null
        && last != null
        && last.getValue() - SourceUploads.TOLERANCE_US > accountedUs) {
      boolean isPending = uploads.mayStillUpload(last.getValue());
      missing.add(
          createMissing(
              source,
              Math.max(accountedUs, feed.getPicturesUs().firstKey()),
              last.getValue(),
              isPending,
              SourceUploads.describeLiveCopy(isPending)));
    }
  }

  private MissingFootage createMissing(
      int source, long startUs, long endUs, boolean isPending, String detail) {
    long startMs = startUs / 1000;
    long endMs = Math.max(startMs, endUs / 1000);
    return new MissingFootage(
        new Device(source, index.findHolder(source, endMs)), startMs, endMs, isPending, detail);
  }

  /** Only an emergency's sender offers its footage with priority. */
  private boolean hasOfferedFootage(int device, DatedAlert dated, long endMs) {
    return dated.alert().isEmergency()
        && device == dated.alert().sender()
        && UnreportedFootage.hasOfferedEmergencyFootage(index, device, dated.earliestMs(), endMs);
  }

  /** Warns of each device that fell silent during or soon after one of its incidents. */
  private void addUnreportedFootage(List<IncidentScope> incidents, List<MissingFootage> missing) {
    Set<Integer> warnedDevices = new TreeSet<>();
    for (IncidentScope incident : incidents) {
      long endMs = Math.max(incident.endMs(), incident.dated().latestMs());
      for (HolderPeriod camera : incident.cameras()) {
        long fromMs = Math.max(camera.fromMs(), incident.dated().earliestMs());
        long toMs = Math.min(camera.toMs(), endMs + AlertSelector.MARGIN_MS);
        if (fromMs > toMs
            || !period.overlaps(fromMs, toMs)
            || hasOfferedFootage(camera.device(), incident.dated(), endMs)) {
          continue;
        }
        ExportSelection selection =
            new ExportSelection(fromMs, Math.min(toMs, period.toMs()), Set.of(), null);
        Timeline.Row damage =
            UnreportedFootage.findDamageWarning(index, camera.device(), selection);
        if (damage != null) {
          mergeEntry(createWarning(camera.device(), damage, damage.endMs(), false), missing);
        }
        // A pending entry extends to the period's end, so it covers the device's later incidents.
        Timeline.Row warning = UnreportedFootage.findWarning(index, camera.device(), selection);
        if (warning != null && warnedDevices.add(camera.device())) {
          missing.add(createWarning(camera.device(), warning, period.toMs(), true));
        }
      }
    }
  }

  /** Adds {@code entry}, joined with each entry of the same device and detail that it overlaps. */
  private static void mergeEntry(MissingFootage entry, List<MissingFootage> missing) {
    long startMs = entry.startMs();
    long endMs = entry.endMs();
    for (MissingFootage other : List.copyOf(missing)) {
      if (other.device().equals(entry.device())
          && other.detail().equals(entry.detail())
          && other.startMs() <= entry.endMs()
          && other.endMs() >= entry.startMs()) {
        missing.remove(other);
        startMs = Math.min(startMs, other.startMs());
        endMs = Math.max(endMs, other.endMs());
      }
    }
    missing.add(
        new MissingFootage(entry.device(), startMs, endMs, entry.isPending(), entry.detail()));
  }

  private static MissingFootage createWarning(
      int device, Timeline.Row row, long endMs, boolean isPending) {
    return new MissingFootage(
        new Device(device, row.holder()), row.startMs(), endMs, isPending, row.detail());
  }
}
