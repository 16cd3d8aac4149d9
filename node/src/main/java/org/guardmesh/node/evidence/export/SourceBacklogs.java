package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.node.evidence.export.SourceUploads.Clip;
import org.guardmesh.node.evidence.export.SourceUploads.MissingFootage;

/** Derives the clips that a recording lacks of one device from all its reports. */
final class SourceBacklogs {
  /** The time at which the clip with {@code index} starts, or the one before it ends. */
  private record Boundary(int index, long timeUs) {}

  /** Consecutive clips that are uploaded or pending. */
  private record Span(Boundary start, Boundary end) {}

  /**
   * The extent of one boot's reported clips.
   *
   * @param earliestUs the last report that shows none of them, or {@link Long#MIN_VALUE}
   * @param unobservedClipCount how many of its first clips may have been uploaded before the first
   *     report
   */
  private record Boot(Boundary start, Boundary end, long earliestUs, int unobservedClipCount) {}

  private final Map<Long, Boot> boots = new HashMap<>();
  private final Map<Long, Backlog.Range> droppedRangesByBoot = new HashMap<>();
  private final NavigableSet<Long> timesUs = new TreeSet<>();
  private Backlog latest = new Backlog(0, false, List.of(), null);
  private long latestUs = Long.MIN_VALUE;

  /** The time of the last report that listed every clip. */
  private long completeUs = Long.MIN_VALUE;

  private boolean hasReportedEmergencySpeech;

  long getLatestUs() {
    return latestUs;
  }

  long findPreviousUs(long timeUs) {
    return Objects.requireNonNullElse(timesUs.floor(timeUs), Long.MIN_VALUE);
  }

  /**
   * Returns whether the pending clips, or else the lost ones, may have emergency channel speech.
   */
  boolean mayHaveEmergencySpeech(boolean isPending) {
    return isPending ? latest.mayHaveEmergencySpeech() : hasReportedEmergencySpeech;
  }

  /** Returns a time before every clip of {@code bootId}, or {@code defaultUs} if none is known. */
  long findEarliestCaptureUs(long bootId, long defaultUs) {
    Boot boot = boots.get(bootId);
    return boot == null || boot.earliestUs == Long.MIN_VALUE ? defaultUs : boot.earliestUs;
  }

  void addBacklog(Backlog backlog, long timeUs, long recordingStartUs) {
    Stream.concat(backlog.droppedRanges().stream(), backlog.ranges().stream())
        .filter(range -> !isUnlisted(range))
        .forEach(range -> addRange(backlog, range, timeUs, recordingStartUs));
    backlog
        .droppedRanges()
        .forEach(range -> droppedRangesByBoot.put(range.first().bootId(), range));
    latest = backlog;
    latestUs = timeUs;
    timesUs.add(timeUs);
    hasReportedEmergencySpeech |= backlog.mayHaveEmergencySpeech();
    if (backlog.ranges().stream().noneMatch(SourceBacklogs::isUnlisted)) {
      completeUs = timeUs - SourceUploads.TOLERANCE_US;
    }
  }

  private void addRange(Backlog backlog, Backlog.Range range, long timeUs, long recordingStartUs) {
    Boot known = boots.get(range.first().bootId());
    long earliestUs = known == null ? completeUs : known.earliestUs;
    boolean isExact = hasExactAges(backlog, range);
    long startUs = timeUs - range.startAgeUs();
    if (!isExact) {
      startUs = earliestUs == Long.MIN_VALUE ? Math.min(startUs, recordingStartUs) : earliestUs;
    }
    Boundary start = new Boundary(range.first().index(), startUs);
    Boundary end = new Boundary(getEndIndex(range), isExact ? timeUs - range.endAgeUs() : timeUs);
    boolean isFirstReport = latestUs == Long.MIN_VALUE;
    if (known == null) {
      int unobservedCount = isFirstReport || hasExactAges(latest, range) ? start.index : 0;
      boots.put(range.first().bootId(), new Boot(start, end, earliestUs, unobservedCount));
    } else {
      boolean isLater = end.index > known.end.index || (isExact && end.index == known.end.index);
      boots.put(
          range.first().bootId(),
          new Boot(
              start.index < known.start.index ? start : known.start,
              isLater ? end : known.end,
              earliestUs,
              isFirstReport
                  ? Math.max(start.index, known.unobservedClipCount)
                  : known.unobservedClipCount));
    }
  }

  private static boolean hasExactAges(Backlog backlog, Backlog.Range range) {
    return backlog.bootId() == range.first().bootId()
        || backlog.bootId() == Backlog.UNKNOWN_BOOT_ID;
  }

  private static boolean isUnlisted(Backlog.Range range) {
    return range.first().equals(Backlog.UNLISTED);
  }

  private static int getEndIndex(Backlog.Range range) {
    return range.first().index() + range.clipCount();
  }

  List<MissingFootage> listMissingFootage(
      NavigableMap<ClipId, Clip> clips, long recordingEndUs, boolean lacksFirstSegments) {
    List<MissingFootage> missing = new ArrayList<>();
    Map<Long, List<Span>> spansByBoot = new TreeMap<>();
    // An empty span after each boot's last reported clip exposes the loss of the last ones.
    boots.forEach(
        (bootId, boot) ->
            addSpan(
                spansByBoot,
                new ClipId(bootId, boot.end.index),
                0,
                boot.end.timeUs,
                boot.end.timeUs));
    clips.forEach((id, clip) -> addSpan(spansByBoot, id, 1, clip.startUs(), clip.endUs()));
    long unlistedUs = Long.MAX_VALUE;
    long inexactUs = Long.MAX_VALUE;
    for (int index = 0; index < latest.ranges().size(); index++) {
      Backlog.Range range = latest.ranges().get(index);
      long startUs = latestUs - range.startAgeUs();
      long endUs = latestUs - range.endAgeUs();
      Boot boot = boots.get(range.first().bootId());
      if (boot == null) {
        startUs = Math.min(startUs, inexactUs);
        endUs = inexactUs == Long.MAX_VALUE ? endUs : latestUs;
        unlistedUs = startUs;
      } else if (hasExactAges(latest, range)) {
        inexactUs = Long.MAX_VALUE;
      } else {
        startUs =
            clips.subMap(new ClipId(range.first().bootId(), 0), range.first()).values().stream()
                .filter(Clip::isTimeExact)
                .mapToLong(Clip::endUs)
                .reduce(boot.start.timeUs, Math::max);
        endUs = Math.min(latestUs, boot.end.timeUs + ClipManifest.MAX_DURATION_US);
        inexactUs = startUs;
      }
      if (boot != null) {
        addSpan(spansByBoot, range.first(), range.clipCount(), startUs, endUs);
      }
      boolean isOpen = latest.isCapturing() && index == latest.ranges().size() - 1;
      addPendingPart(range, clips, startUs, isOpen ? recordingEndUs : endUs, missing);
    }
    for (Map.Entry<Long, List<Span>> spans : spansByBoot.entrySet()) {
      for (MissingFootage lost :
          listLostClips(spans.getKey(), spans.getValue(), lacksFirstSegments)) {
        if (lost.endUs() <= unlistedUs) {
          missing.add(lost);
        }
      }
    }
    return missing;
  }

  private static void addSpan(
      Map<Long, List<Span>> spansByBoot, ClipId first, int clipCount, long startUs, long endUs) {
    spansByBoot
        .computeIfAbsent(first.bootId(), unused -> new ArrayList<>())
        .add(
            new Span(
                new Boundary(first.index(), startUs),
                new Boundary(first.index() + clipCount, endUs)));
  }

  /** Adds the part of {@code range} that has not arrived since the report. */
  private static void addPendingPart(
      Backlog.Range range,
      NavigableMap<ClipId, Clip> clips,
      long startUs,
      long endUs,
      List<MissingFootage> missing) {
    ClipId end = new ClipId(range.first().bootId(), getEndIndex(range));
    int clipCount = range.clipCount() - clips.subMap(range.first(), end).size();
    if (clipCount > 0) {
      Clip first = clips.get(range.first());
      missing.add(
          new MissingFootage(
              first != null && first.isTimeExact() ? first.endUs() : startUs,
              endUs,
              clipCount,
              true));
    }
  }

  /** Returns the clips of one boot that are in none of its {@code spans}. */
  private List<MissingFootage> listLostClips(
      long bootId, List<Span> spans, boolean lacksFirstSegments) {
    List<MissingFootage> lost = new ArrayList<>();
    spans.sort(Comparator.comparingInt(span -> span.start.index));
    Boot boot = boots.get(bootId);
    Boundary first =
        boot != null && boot.start.index < spans.get(0).start.index
            ? boot.start
            : spans.get(0).start;
    spans.add(0, new Span(first, first));
    long shortestUs = first.timeUs - first.index * ClipManifest.MAX_DURATION_US;
    Boundary previous =
        new Boundary(0, Math.min(shortestUs, findEarliestCaptureUs(bootId, shortestUs)));
    int archivedCount =
        !lacksFirstSegments
            ? 0
            : Math.max(
                boot == null || first.index < boot.start.index ? first.index : 0,
                boot == null ? 0 : boot.unobservedClipCount);
    Backlog.Range dropped = droppedRangesByBoot.get(bootId);
    for (Span span : spans) {
      int clipCount = span.start.index - previous.index;
      boolean wasDropped =
          dropped != null
              && dropped.first().index() < span.start.index
              && getEndIndex(dropped) > previous.index;
      if (clipCount > 0 && (wasDropped || span.start.index > archivedCount)) {
        lost.add(
            new MissingFootage(
                previous.timeUs, Math.max(previous.timeUs, span.start.timeUs), clipCount, false));
      }
      previous = span.end.index >= previous.index ? span.end : previous;
    }
    return lost;
  }
}
