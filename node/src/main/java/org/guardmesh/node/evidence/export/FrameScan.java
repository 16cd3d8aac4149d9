package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.guardmesh.node.evidence.RecordReader;
import org.guardmesh.node.evidence.Segments;
import org.jspecify.annotations.Nullable;

/**
 * The second reading of a recording: collects the frames in and around the selection, by source.
 */
final class FrameScan implements Segments.Visitor {
  /** Covers the keyframe that the first selected frame needs. */
  private static final long MARGIN_MS = 300_000;

  private final RecordingIndex index;
  private final ExportSelection selection;
  private final MediaFilter filter;
  private final RecordingClock clock;
  private final Map<Integer, SourceMedia> sources = new TreeMap<>();
  private final Map<Integer, Identity> holders = new HashMap<>();
  private long previousUs;

  private FrameScan(RecordingIndex index, MediaFilter filter) {
    this.index = index;
    this.filter = filter;
    selection = filter.selection;
    clock = index.clock.createReplay();
  }

  static Collection<SourceMedia> readSources(
      Path recording, RecordingIndex index, MediaFilter filter, RecordReader reader)
      throws IOException {
    FrameScan scan = new FrameScan(index, filter);
    for (Map.Entry<Integer, SourceUploads> uploads : index.uploadsBySource.entrySet()) {
      if (filter.coversAllDevices()
          || !filter.staffId.isEmpty()
          || filter.selection.includesDevice(uploads.getKey())) {
        // A source without any frame can still have footage pending.
        scan.getSource(uploads.getKey());
      }
      for (SourceUploads.Clip clip : uploads.getValue().getClips()) {
        if (scan.isCandidate(uploads.getKey(), clip)) {
          scan.addClip(
              uploads.getKey(),
              clip,
              ClipManifest.decode(reader.readRecord(clip.address()).payload()));
        }
      }
    }
    Segments.readRecording(recording, scan);
    return scan.sources.values();
  }

  /** An inexact time can be wrong by any amount, until a live frame corrects it. */
  private boolean isCandidate(int source, SourceUploads.Clip clip) {
    return (sources.containsKey(source) && !clip.isTimeExact()) || isNearSelection(clip.startUs());
  }

  private boolean isNearSelection(long timeUs) {
    return selection.overlaps(timeUs / 1000 - MARGIN_MS, timeUs / 1000 + MARGIN_MS);
  }

  private void addClip(int source, SourceUploads.Clip clip, ClipManifest manifest) {
    List<ClipFrame> frames =
        manifest.frames().stream()
            .filter(
                frame ->
                    frame.kind() != ClipFrame.Kind.PHOTO
                        && filter.isCandidate(
                            source, frame.kind() == ClipFrame.Kind.VOICE, frame.label()))
            .toList();
    if (selection.includesDevice(source) || !frames.isEmpty()) {
      getSource(source)
          .addClip(
              clip,
              new ClipManifest(
                  manifest.id(),
                  manifest.startUs(),
                  manifest.holder(),
                  manifest.isDamaged(),
                  frames));
    } else if (!manifest.isDamaged() && sources.containsKey(source)) {
      getSource(source).skipClip(manifest.id());
    }
  }

  private SourceMedia getSource(int source) {
    return sources.computeIfAbsent(source, unused -> new SourceMedia(source, index));
  }

  @Override
  public void onRecord(EvidenceRecord record, long address) {
    if (address > index.endAddress) {
      return; // The recorder has appended it since the first reading.
    }
    long timeUs = clock.advance(record, address);
    int device = record.device();
    switch (record.type()) {
      case HOLDER ->
          holders.merge(
              device,
              Identity.decode(new WireReader(record.payload())),
              (known, next) -> known.equals(next) ? known : next);
      case START ->
          sources
              .values()
              .forEach(source -> source.notes.add(new VideoSplitter.Note(previousUs, null, null)));
      case NO_VIDEO, FEED_END -> {
        if (selection.includesDevice(device)
            && timeUs / 1000 - MARGIN_MS <= selection.toMs()
            && !isAccountedFor(record, timeUs)) {
          getSource(device)
              .notes
              .add(
                  new VideoSplitter.Note(
                      timeUs,
                      record.texts().isEmpty() ? null : record.texts().get(0),
                      findHolder(device)));
        }
      }
      case VIDEO, VOICE -> addLiveFrame(record, timeUs, address);
      case FRAME -> locatePayload(record, address);
      default -> {}
    }
    previousUs = timeUs;
  }

  @Override
  public void onDamage(String description) {
    clock.onDamage();
  }

  /**
   * The clips that end an early refusal are not read, and a later backlog lists any missing one.
   */
  private boolean isAccountedFor(EvidenceRecord note, long timeUs) {
    return note.type() == EvidenceRecord.RecordType.NO_VIDEO
        && timeUs / 1000 + MARGIN_MS / 2 < selection.fromMs()
        && !index.getUploads(note.device()).mayStillUpload(timeUs);
  }

  private void addLiveFrame(EvidenceRecord record, long timeUs, long address) {
    int device = record.device();
    boolean isVoice = record.type() == EvidenceRecord.RecordType.VOICE;
    String label = record.texts().get(0).intern();
    if (filter.isCandidate(device, isVoice, label) && isNearSelection(timeUs)) {
      boolean isFinal =
          !holders.containsKey(device)
              || (isVoice && record.reference() == EvidenceRecord.NOT_UPLOADED);
      getSource(device)
          .addLiveFrame(
              isVoice,
              new Frame(
                  timeUs,
                  record.number(),
                  record.reference(),
                  label,
                  record.computeFrameHash(),
                  address,
                  findHolder(device),
                  isFinal ? Frame.LIVE_FINAL : Frame.LIVE,
                  false,
                  0));
      return;
    }
    locatePayload(record, address);
    if (!isVoice && timeUs / 1000 < selection.fromMs() && sources.containsKey(device)) {
      getSource(device).notes.clear();
    }
  }

  private void locatePayload(EvidenceRecord record, long address) {
    SourceMedia source = sources.get(record.device());
    if (source != null) {
      source.locatePayload(record.computeFrameHash(), address);
    }
  }

  private @Nullable Identity findHolder(int device) {
    return holders.containsKey(device) ? holders.get(device) : index.deviceNames.get(device);
  }
}
