package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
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
  final RecordingClock clock = new RecordingClock();
  final RecorderHistory history = new RecorderHistory();
  final ContactHistory contacts = new ContactHistory();

  /** An alert can be stored more than once; the first copy counts. */
  final Map<String, RecordedAlert> alertsById = new LinkedHashMap<>();

  final Map<PhotoId, Long> photoAddresses = new HashMap<>();
  final Map<Integer, SourceUploads> uploadsBySource = new TreeMap<>();

  /** The names that format version 1 stores in place of holders. */
  final Map<Integer, Identity> deviceNames = new HashMap<>();

  final Map<Integer, FeedHistory> feedsBySource = new TreeMap<>();

  /** Each device's holders, by the wall time at which the recording first names them. */
  private final Map<Integer, TreeMap<Long, Identity>> holdersByDevice = new HashMap<>();

  /** The device that recorded, or 0 if the segments with its starts are gone. */
  int recorder;

  /** The recording time and the address of the last record. */
  long endUs;

  long endAddress;

  private RecordingIndex() {}

  static RecordingIndex read(Path recording) throws IOException {
    RecordingIndex index = new RecordingIndex();
    Segments.readRecording(recording, index);
    index.history.finish();
    index.stopObservingFeeds();
    return index;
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
    return endAddress == 0 ? 0 : clock.toWallTimeMs(endUs);
  }

  SourceUploads getUploads(int source) {
    return uploadsBySource.computeIfAbsent(source, unused -> new SourceUploads());
  }

  @Nullable Identity findAuthor(RecordedAlert alert) {
    return alert.author() != null ? alert.author() : deviceNames.get(alert.sender());
  }

  /** Returns who held {@code device} when the recording last named it before {@code wallTimeMs}. */
  @Nullable Identity findHolder(int device, long wallTimeMs) {
    TreeMap<Long, Identity> holders = holdersByDevice.get(device);
    Map.Entry<Long, Identity> entry = holders == null ? null : holders.floorEntry(wallTimeMs);
    return entry == null ? deviceNames.get(device) : entry.getValue();
  }

  private void addHolder(int device, long wallTimeMs, @Nullable Identity holder) {
    if (holder != null && !holder.equals(findHolder(device, wallTimeMs))) {
      holdersByDevice.computeIfAbsent(device, unused -> new TreeMap<>()).put(wallTimeMs, holder);
    }
  }

  private void addAlert(RecordedAlert alert) {
    alertsById.putIfAbsent(alert.id(), alert);
    addHolder(alert.sender(), alert.receivedAtMs(), alert.author());
  }

  private void stopObservingFeeds() {
    feedsBySource.values().forEach(feed -> feed.stopObserving(endUs));
  }

  @Override
  public void onRecord(EvidenceRecord record, long address) {
    if (record.type() == EvidenceRecord.RecordType.START) {
      recorder = record.device();
      stopObservingFeeds();
    }
    endUs = clock.advance(record);
    endAddress = address;
    if (record.type() == EvidenceRecord.RecordType.START
        || record.type() == EvidenceRecord.RecordType.LOSS) {
      contacts.endOutages(record.wallTimeMs());
    }
    switch (record.type()) {
      case START, STOP, HEARTBEAT -> history.addMarker(record);
      case LOSS -> history.addLoss(record);
      case DEVICE -> deviceNames.put(record.device(), new Identity(record.texts().get(0), "", ""));
      case ALERT -> addAlert(RecordedAlert.decode(record));
      case PHOTO -> photoAddresses.put(PhotoId.compute(record.payload()), address);
      case CLIP -> getUploads(record.device()).addClip(record, endUs, address);
      case BACKLOG -> getUploads(record.device()).addBacklog(record, endUs);
      case CONTACT -> contacts.addRecord(record);
      case HOLDER ->
          addHolder(
              record.device(),
              record.wallTimeMs(),
              Identity.decode(new WireReader(record.payload())));
      case WATCH, PICTURE, VIDEO, NO_VIDEO, FEED_END ->
          feedsBySource
              .computeIfAbsent(record.device(), unused -> new FeedHistory())
              .addRecord(record, endUs);
      case VOICE, FRAME -> {}
    }
  }

  @Override
  public void onDamage(String description) {
    history.addDamage(description);
  }
}
