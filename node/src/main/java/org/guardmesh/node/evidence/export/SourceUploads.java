package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.jspecify.annotations.Nullable;

/** The clips that one device has uploaded, and what it last reported about the others. */
final class SourceUploads {
  /** The error of a time that a source reports. */
  static final long TOLERANCE_US = 1_000_000;

  private static final long MINUTE_MS = 60_000;

  /**
   * An uploaded clip, without its frames.
   *
   * @param startUs the recording time that the upload estimated
   */
  record Clip(
      ClipId id, long startUs, long endUs, boolean isTimeExact, boolean hasVideo, long address) {}

  /**
   * A period of footage that the recording lacks, which the source still holds if it {@code
   * isPending}.
   */
  record MissingFootage(long startUs, long endUs, int clipCount, boolean isPending) {
    String formatDetail() {
      return clipCount
          + (isPending
              ? " clips are still on the device"
              : " clips were not uploaded: the device dropped them or gave them to another recorder");
    }
  }

  private final TreeMap<ClipId, Clip> clips =
      new TreeMap<>(Comparator.comparingLong(ClipId::bootId).thenComparingInt(ClipId::index));

  /** The recorder's wall clock less the source's, by the minute in which that was measured. */
  private final TreeMap<Long, Long> clockErrorsMs = new TreeMap<>();

  private @Nullable Backlog backlog;
  private long backlogUs = Long.MIN_VALUE;

  /** A clip is uploaded again if its receipt is lost; the first copy has the better time. */
  void addClip(EvidenceRecord record, long timeUs, long address) {
    ClipManifest manifest = ClipManifest.decode(record.payload());
    long startUs = timeUs - record.number();
    clips.putIfAbsent(
        manifest.id(),
        new Clip(
            manifest.id(),
            startUs,
            startUs + manifest.getDurationUs(),
            record.reference() != 0,
            manifest.frames().stream().anyMatch(frame -> frame.kind() == ClipFrame.Kind.VIDEO),
            address));
  }

  void addBacklog(EvidenceRecord record, long timeUs) {
    backlog = Backlog.decode(new WireReader(record.payload()));
    backlogUs = timeUs;
    clockErrorsMs.merge(
        record.wallTimeMs() / MINUTE_MS, record.wallTimeMs() - backlog.wallTimeMs(), Math::min);
  }

  /** Returns the clips by boot, and within a boot in order of capture. */
  Collection<Clip> getClips() {
    return clips.values();
  }

  /** Returns whether the source has not reported since it captured a frame at {@code timeUs}. */
  boolean mayStillUpload(long timeUs) {
    return timeUs + TOLERANCE_US > backlogUs;
  }

  static String describeLiveCopy(boolean isPending) {
    return "only the live copy, which may lack frames: the device "
        + (isPending ? "has not uploaded its own yet" : "does not hold its own");
  }

  /** Returns the recording time of the source's last report, or {@link Long#MIN_VALUE}. */
  long getBacklogUs() {
    return backlogUs;
  }

  /**
   * Returns what to add to the source's wall clock around {@code wallTimeMs}, if that was measured
   * within {@code maxDistanceMs}.
   */
  @Nullable Long findClockErrorMs(long wallTimeMs, long maxDistanceMs) {
    long minute = wallTimeMs / MINUTE_MS;
    return Stream.of(clockErrorsMs.floorEntry(minute), clockErrorsMs.ceilingEntry(minute))
        .filter(Objects::nonNull)
        .filter(entry -> Math.abs(entry.getKey() - minute) <= maxDistanceMs / MINUTE_MS)
        .min(Comparator.comparingLong(entry -> Math.abs(entry.getKey() - minute)))
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  List<MissingFootage> listMissingFootage(long recordingEndUs) {
    List<MissingFootage> missing = new ArrayList<>();
    List<Backlog.Range> ranges = backlog == null ? List.of() : backlog.ranges();
    for (int index = 0; index < ranges.size(); index++) {
      boolean isOpen = backlog != null && backlog.isCapturing() && index == ranges.size() - 1;
      addPendingPart(
          ranges.get(index),
          isOpen ? recordingEndUs : backlogUs - ranges.get(index).endAgeUs(),
          missing);
    }
    for (Clip clip : clips.values()) {
      addSkippedClips(clip, ranges, missing);
    }
    return missing;
  }

  /** Adds the part of {@code range} that has not arrived since the report. */
  private void addPendingPart(Backlog.Range range, long endUs, List<MissingFootage> missing) {
    ClipId end = new ClipId(range.first().bootId(), range.first().index() + range.clipCount());
    int clipCount = range.clipCount() - clips.subMap(range.first(), end).size();
    if (clipCount > 0) {
      Clip first = clips.get(range.first());
      missing.add(
          new MissingFootage(
              first == null ? backlogUs - range.startAgeUs() : first.endUs,
              endUs,
              clipCount,
              true));
    }
  }

  /**
   * Adds the clips just before {@code clip} that have neither arrived nor been reported as pending.
   */
  private void addSkippedClips(
      Clip clip, List<Backlog.Range> ranges, List<MissingFootage> missing) {
    long bootId = clip.id.bootId();
    Map.Entry<ClipId, Clip> previous =
        clips.subMap(new ClipId(bootId, 0), true, clip.id, false).lastEntry();
    int startIndex = previous == null ? 0 : previous.getKey().index() + 1;
    int clipCount = clip.id.index() - startIndex;
    for (Backlog.Range range : ranges) {
      if (range.first().bootId() == bootId) {
        int endIndex = Math.min(clip.id.index(), range.first().index() + range.clipCount());
        clipCount -= Math.max(0, endIndex - Math.max(startIndex, range.first().index()));
      }
    }
    if (clipCount > 0) {
      long startUs =
          previous == null
              ? clip.startUs - clipCount * ClipManifest.MAX_DURATION_US
              : previous.getValue().endUs;
      boolean mayBeUnlisted =
          ranges.stream()
              .anyMatch(
                  range ->
                      range.first().equals(Backlog.UNLISTED)
                          && clip.startUs > backlogUs - range.startAgeUs());
      if (!mayBeUnlisted) {
        missing.add(new MissingFootage(startUs, clip.startUs, clipCount, false));
      }
    }
  }
}
