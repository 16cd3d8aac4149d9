package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.evidence.Segments;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** The first reading of a recording: everything but its frames. */
final class RecordingIndex implements Segments.Visitor {
  /** Bounds the memory of a holder whom every batch names. */
  private static final long HOLDER_INTERVAL_MS = 10_000;

  final RecordingClock clock;
  final RecorderHistory history = new RecorderHistory();
  final ContactHistory contacts = new ContactHistory();

  /** An alert can be stored more than once; the first copy counts. */
  final Map<String, RecordedAlert> alertsById = new LinkedHashMap<>();

  /** The recording time at which each alert arrived, by its ID. */
  final Map<String, Long> arrivalsMs = new HashMap<>();

  final Map<PhotoId, Long> photoAddresses = new HashMap<>();
  final Map<Integer, SourceUploads> uploadsBySource = new TreeMap<>();

  /** The names that format version 1 stores in place of holders. */
  final Map<Integer, Identity> deviceNames = new HashMap<>();

  final Map<Integer, FeedHistory> feedsBySource = new TreeMap<>();

  /** Each device's holders, by the recording times at which they are named. */
  private final Map<Integer, TreeMap<Long, Identity>> holdersByDevice = new HashMap<>();

  /** The periods in which clips without a measured time may lie, by their holder's staff ID. */
  private final Map<String, Set<HolderPeriod>> undatedPeriodsByStaffId = new HashMap<>();

  /** The device that recorded, or 0 if the segments with its starts are gone. */
  int recorder;

  /** The recording time and the address of the last record. */
  long endUs;

  long endAddress;

  /** Whether the oldest segments were archived or deleted. */
  boolean lacksFirstSegments;

  private RecordingIndex(Map<Integer, Long> downtimeCorrectionsUs) {
    clock = new RecordingClock(downtimeCorrectionsUs);
  }

  /** Reads the recording once, or twice if the recorder's clock changed across a restart. */
  static RecordingIndex read(Path recording) throws IOException {
    RecordingIndex index = readOnce(recording, Map.of());
    Map<Integer, Long> correctionsUs = DowntimeMeasurement.computeCorrectionsUs(index);
    if (!correctionsUs.isEmpty()) {
      index = readOnce(recording, correctionsUs);
    }
    index.finishReading();
    return index;
  }

  private static RecordingIndex readOnce(Path recording, Map<Integer, Long> downtimeCorrectionsUs)
      throws IOException {
    RecordingIndex index = new RecordingIndex(downtimeCorrectionsUs);
    Segments.readRecording(recording, index);
    index.uploadsBySource.values().forEach(SourceUploads::subtractOfferDelays);
    return index;
  }

  private void finishReading() {
    history.finish();
    stopObservingFeeds();
    uploadsBySource.forEach(
        (source, uploads) -> {
          uploads.dateInexactClips(clock.getRunStartUs(0));
          uploads.getClips().forEach(clip -> addClipHolder(source, clip));
          FeedHistory feed = feedsBySource.get(source);
          if (feed != null) {
            feed.markStalls(uploads);
          }
        });
  }

  private void addClipHolder(int source, SourceUploads.Clip clip) {
    Identity holder = clip.content().holder();
    addHolder(source, clip.startUs() / 1000, holder);
    if (!clip.isTimeExact()) {
      SourceUploads.Period period = getUploads(source).getPossiblePeriod(clip);
      undatedPeriodsByStaffId
          .computeIfAbsent(MediaFilter.getStaffId(holder), unused -> new LinkedHashSet<>())
          .add(new HolderPeriod(source, period.startUs() / 1000, period.endUs() / 1000));
    }
  }

  String formatPeriod() {
    return "from "
        + Timeline.formatTime(clock.toWallTimeMs(getStartMs()))
        + " to "
        + Timeline.formatTime(clock.toWallTimeMs(getEndMs()));
  }

  long getStartMs() {
    return endAddress == 0 ? 0 : clock.getRunStartUs(0) / 1000;
  }

  /**
   * Returns the devices on which {@code staffId} was, or may have been, signed in during {@code
   * period}.
   */
  List<Integer> listHeldDevices(String staffId, ExportSelection period) {
    List<Integer> devices = new ArrayList<>();
    holdersByDevice.forEach(
        (device, holders) -> {
          long fromMs =
              Objects.requireNonNullElse(holders.floorKey(period.fromMs()), period.fromMs());
          if (fromMs <= period.toMs()
              && holders.subMap(fromMs, true, period.toMs(), true).values().stream()
                  .anyMatch(holder -> holder.staffId().equals(staffId))) {
            devices.add(device);
          }
        });
    for (HolderPeriod undated : undatedPeriodsByStaffId.getOrDefault(staffId, Set.of())) {
      if (period.overlaps(undated.fromMs(), undated.toMs())
          && !devices.contains(undated.device())) {
        devices.add(undated.device());
      }
    }
    return devices;
  }

  /**
   * Returns whether {@code staffId} may have held {@code device} from {@code fromMs} to {@code
   * toMs}. A sign-in can arrive late, and one that ended during an outage never arrives.
   */
  boolean mayHaveHeld(int device, String staffId, long fromMs, long toMs) {
    return !listHolderPeriods(device, staffId, fromMs).isEmpty()
        || !isObserved(device, fromMs, toMs);
  }

  /** Returns whether no outage of {@code device} and no recorder's gap overlaps the period. */
  boolean isObserved(int device, long fromMs, long toMs) {
    return contacts.listOutages(device).stream()
            .noneMatch(outage -> outage.startMs() <= toMs && outage.endMs() >= fromMs)
        && history.getRows().stream()
            .noneMatch(
                row ->
                    row.event().equals(Timeline.GAP)
                        && row.startMs() <= toMs
                        && row.endMs() >= fromMs);
  }

  /** Returns how much of the period lies in no outage of {@code device} and no recorder's gap. */
  long measureContactMs(int device, long fromMs, long toMs) {
    TreeMap<Long, Long> endsByStartMs = new TreeMap<>();
    contacts
        .listOutages(device)
        .forEach(outage -> endsByStartMs.merge(outage.startMs(), outage.endMs(), Math::max));
    history.getRows().stream()
        .filter(row -> row.event().equals(Timeline.GAP))
        .forEach(row -> endsByStartMs.merge(row.startMs(), row.endMs(), Math::max));
    long startMs = Math.max(fromMs, getStartMs());
    return Math.max(0, toMs - startMs)
        - IncidentAnalysis.measureUnionMs(endsByStartMs, startMs, toMs);
  }

  /** Returns the periods of {@code staffId} on {@code device} that last beyond {@code fromMs}. */
  List<HolderPeriod> listHolderPeriods(int device, String staffId, long fromMs) {
    List<HolderPeriod> periods = new ArrayList<>();
    TreeMap<Long, Identity> holders = holdersByDevice.getOrDefault(device, new TreeMap<>());
    long firstMs = Objects.requireNonNullElse(holders.floorKey(fromMs), fromMs);
    Long startMs = null;
    for (Map.Entry<Long, Identity> entry : holders.tailMap(firstMs).entrySet()) {
      if (entry.getValue().staffId().equals(staffId)) {
        startMs = Objects.requireNonNullElse(startMs, entry.getKey());
      } else if (startMs != null) {
        periods.add(new HolderPeriod(device, startMs, entry.getKey()));
        startMs = null;
      }
    }
    if (startMs != null) {
      periods.add(new HolderPeriod(device, startMs, Long.MAX_VALUE));
    }
    return periods;
  }

  /**
   * Returns the first time after {@code timeMs} at which a person other than {@code staffId} is
   * signed in on {@code device}, or {@link Long#MAX_VALUE}.
   */
  long findNextHolderMs(int device, String staffId, long timeMs) {
    TreeMap<Long, Identity> holders = holdersByDevice.getOrDefault(device, new TreeMap<>());
    for (Map.Entry<Long, Identity> entry : holders.tailMap(timeMs, false).entrySet()) {
      String otherId = entry.getValue().staffId();
      if (!otherId.isEmpty() && !otherId.equals(staffId)) {
        return entry.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns {@code source}, or the recording in it if it is a data directory. */
  static Path resolveRecording(Path source) throws IOException {
    Path nested = source.resolve(RecorderSettings.DIRECTORY_NAME);
    Path recording = Files.isDirectory(nested) ? nested : source;
    if (!Files.isDirectory(recording) || Segments.listIndexes(recording).isEmpty()) {
      throw new InputException(
          source
              + ": not a directory with a recording; give the data_directory or record_directory of a screen with 'record = true'");
    }
    return recording;
  }

  long getEndMs() {
    return endAddress == 0 ? 0 : clock.getRunEndUs(clock.getRunCount() - 1) / 1000;
  }

  SourceUploads getUploads(int source) {
    return uploadsBySource.computeIfAbsent(source, unused -> new SourceUploads());
  }

  @Nullable Identity findAuthor(RecordedAlert alert) {
    return alert.author() != null ? alert.author() : deviceNames.get(alert.sender());
  }

  /** Returns who held {@code device} when the recording last named it before {@code timeMs}. */
  @Nullable Identity findHolder(int device, long timeMs) {
    TreeMap<Long, Identity> holders = holdersByDevice.get(device);
    Map.Entry<Long, Identity> entry = holders == null ? null : holders.floorEntry(timeMs);
    return entry == null ? deviceNames.get(device) : entry.getValue();
  }

  private void addHolder(int device, long timeMs, @Nullable Identity holder) {
    if (holder == null) {
      return;
    }
    TreeMap<Long, Identity> holders =
        holdersByDevice.computeIfAbsent(device, unused -> new TreeMap<>());
    Map.Entry<Long, Identity> known = holders.floorEntry(timeMs);
    if (known == null || !holder.equals(known.getValue())) {
      holders.put(timeMs, holder);
    } else if (timeMs - known.getKey() > HOLDER_INTERVAL_MS) {
      holders.put(timeMs, known.getValue());
    }
  }

  private void addAlert(RecordedAlert alert) {
    if (alertsById.putIfAbsent(alert.id(), alert) == null) {
      long arrivalMs = clock.findPastTimeMs(alert.receivedAtMs(), endUs / 1000);
      arrivalsMs.put(alert.id(), arrivalMs);
      addHolder(alert.sender(), arrivalMs, alert.author());
      if (Math.abs(alert.receivedAtMs() - alert.createdAtMs())
          <= AlertSelector.PROMPT_DELIVERY_MS) {
        getUploads(alert.sender())
            .clockErrors
            .addMeasurement(arrivalMs, arrivalMs - alert.receivedAtMs());
      }
    }
  }

  private void stopObservingFeeds() {
    feedsBySource.values().forEach(feed -> feed.stopObserving(endUs));
  }

  @Override
  public void onRecord(EvidenceRecord record, long address) {
    if (record.type() == EvidenceRecord.RecordType.START) {
      recorder = record.device();
    }
    lacksFirstSegments |= endAddress == 0 && address >>> Integer.SIZE > 1;
    int previousRunCount = clock.getRunCount();
    long timeUs = clock.advance(record, address);
    long timeMs = timeUs / 1000;
    boolean isNewRun = clock.getRunCount() > previousRunCount;
    if (isNewRun) {
      stopObservingFeeds();
    }
    endUs = timeUs;
    endAddress = address;
    if (isNewRun || record.type() == EvidenceRecord.RecordType.LOSS) {
      contacts.endOutages(timeMs, isNewRun);
    }
    switch (record.type()) {
      case START, STOP, HEARTBEAT -> history.addMarker(record, timeMs);
      case LOSS -> history.addLoss(record, clock.findPastTimeMs(record.number(), timeMs), timeMs);
      case DEVICE -> deviceNames.put(record.device(), new Identity(record.texts().get(0), "", ""));
      case ALERT -> addAlert(RecordedAlert.decode(record));
      case PHOTO -> photoAddresses.put(PhotoId.compute(record.payload()), address);
      case CLIP ->
          getUploads(record.device()).addClip(record, endUs, address, clock.findRun(address));
      case BACKLOG -> getUploads(record.device()).addBacklog(record, endUs, clock);
      case CONTACT -> contacts.addRecord(record, timeMs);
      case HOLDER ->
          addHolder(record.device(), timeMs, Identity.decode(new WireReader(record.payload())));
      case WATCH, PICTURE, VIDEO, NO_VIDEO, FEED_END ->
          feedsBySource
              .computeIfAbsent(record.device(), unused -> new FeedHistory())
              .addRecord(record, endUs);
      case VOICE, FRAME -> {}
    }
  }

  @Override
  public void onDamage(String description) {
    clock.onDamage();
    history.addDamage(description);
  }
}
