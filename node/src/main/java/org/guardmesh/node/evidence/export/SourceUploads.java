package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.jspecify.annotations.Nullable;

/** The clips that one device has uploaded, and what it has reported about the others. */
final class SourceUploads {
  /** The error of a time that a source reports. */
  static final long TOLERANCE_US = 1_000_000;

  /**
   * What a clip's record says, with capture times on the source's clock.
   *
   * @param cameraStartsUs the times of the frames with which the camera started
   * @param uploadedUs the recording time of the record
   * @param isFromOwnBoot whether the boot that captured the clip also uploaded it
   */
  record ClipContent(
      long startUs,
      long endUs,
      boolean hasVideo,
      List<Long> cameraStartsUs,
      @Nullable Identity holder,
      long uploadedUs,
      boolean isFromOwnBoot,
      long address) {}

  /**
   * An uploaded clip, without its frames.
   *
   * @param offsetUs the estimated recording time less the source's clock
   * @param run the recorder's run that made that estimate
   */
  record Clip(ClipId id, ClipContent content, long offsetUs, boolean isTimeExact, int run) {
    long startUs() {
      return content.startUs + offsetUs;
    }

    long endUs() {
      return content.endUs + offsetUs;
    }

    boolean hasVideo() {
      return content.hasVideo;
    }

    long address() {
      return content.address;
    }
  }

  /**
   * A period of footage that the recording lacks, which the source still holds if it {@code
   * isPending}.
   */
  record MissingFootage(long startUs, long endUs, int clipCount, boolean isPending) {
    String formatDetail() {
      return clipCount
          + (isPending
              ? " clips are still on the device"
              : " clips were not uploaded: the device dropped or lost them, or they went to another"
                  + " recorder or a removed segment");
    }
  }

  /** A period of recording time. */
  record Period(long startUs, long endUs) {}

  /** The recording time at which a clip started, from an offer that its own boot made. */
  private record ExactOffer(ClipId id, long startUs, int run) {}

  final SourceBacklogs backlogs = new SourceBacklogs();
  final ClockErrors clockErrors = new ClockErrors();
  final BootClocks bootClocks = new BootClocks();
  final OfferTimes offerTimes = new OfferTimes();

  private final TreeMap<ClipId, Clip> clips =
      new TreeMap<>(Comparator.comparingLong(ClipId::bootId).thenComparingInt(ClipId::index));
  private final Map<Long, ExactOffer> exactOffersByBoot = new HashMap<>();
  private final Map<Long, Period> inexactPeriodsByBoot = new HashMap<>();

  /** The clips that the source captured without an open emergency of its own. */
  private final Set<ClipId> routineClipIds = new HashSet<>();

  /** A clip is uploaded again if its receipt is lost; the first copy has the better time. */
  void addClip(EvidenceRecord record, long timeUs, long address, int run) {
    ClipManifest manifest = ClipManifest.decode(record.payload());
    ClipContent content =
        new ClipContent(
            manifest.startUs(),
            manifest.startUs() + manifest.getDurationUs(),
            manifest.frames().stream().anyMatch(frame -> frame.kind() == ClipFrame.Kind.VIDEO),
            manifest.frames().stream()
                .filter(frame -> frame.kind() == ClipFrame.Kind.FIRST_VIDEO)
                .map(ClipFrame::captureUs)
                .toList(),
            manifest.holder(),
            timeUs,
            record.reference() != 0,
            address);
    offerTimes.addClip(manifest.id(), timeUs, run);
    long offsetUs = timeUs - record.number() - manifest.startUs();
    clips.putIfAbsent(
        manifest.id(), new Clip(manifest.id(), content, offsetUs, content.isFromOwnBoot, run));
  }

  void addBacklog(EvidenceRecord record, long timeUs, RecordingClock clock) {
    Backlog backlog = Backlog.decode(new WireReader(record.payload()));
    backlogs.addBacklog(backlog, timeUs, clock.getRunStartUs(0));
    clockErrors.addMeasurement(timeUs / 1000, timeUs / 1000 - backlog.wallTimeMs());
    bootClocks.addBacklog(backlog, timeUs / 1000, clock);
    offerTimes.addBacklog(backlog, timeUs, record.wallTimeMs(), clock.getRunCount() - 1);
    Backlog.Offer offer = backlog.offer();
    if (offer != null && offer.isAgeExact()) {
      if (!offer.isUrgent()) {
        routineClipIds.add(offer.id());
      }
      exactOffersByBoot.put(
          offer.id().bootId(),
          new ExactOffer(offer.id(), timeUs - offer.ageUs(), clock.getRunCount() - 1));
    }
  }

  /** Subtracts the measured transit time of each offer, once the whole recording is read. */
  void subtractOfferDelays() {
    Map<OfferTimes.OfferedClip, Long> startsUs = offerTimes.computeStartsUs();
    clips.replaceAll(
        (id, clip) -> {
          Long startUs = startsUs.get(new OfferTimes.OfferedClip(id, clip.run));
          return clip.isTimeExact && startUs != null && startUs < clip.startUs()
              ? new Clip(id, clip.content, startUs - clip.content.startUs, true, clip.run)
              : clip;
        });
    exactOffersByBoot.replaceAll(
        (bootId, offer) ->
            new ExactOffer(
                offer.id,
                startsUs.getOrDefault(
                    new OfferTimes.OfferedClip(offer.id, offer.run), offer.startUs),
                offer.run));
  }

  /** Dates the clips that were uploaded after a restart, once the whole recording is read. */
  void dateInexactClips(long recordingStartUs) {
    listClipsByBoot().forEach(this::applyExactOffset);
    List<Period> occupied = new ArrayList<>();
    List<List<Clip>> inexactBoots = new ArrayList<>();
    for (List<Clip> boot : listClipsByBoot()) {
      if (boot.get(0).isTimeExact) {
        occupied.add(new Period(boot.get(0).startUs(), boot.get(boot.size() - 1).endUs()));
      } else {
        inexactBoots.add(boot);
      }
    }
    // Uploads go from oldest to newest, so this places the newest boot first.
    inexactBoots.sort(Comparator.comparingLong(boot -> -boot.get(0).content.uploadedUs));
    inexactBoots.forEach(boot -> estimateOffset(boot, occupied, recordingStartUs));
  }

  /** One exact time dates every clip of its boot, because they share a monotonic clock. */
  private void applyExactOffset(List<Clip> boot) {
    Clip anchor = boot.stream().filter(Clip::isTimeExact).findFirst().orElse(null);
    ExactOffer offer = exactOffersByBoot.get(boot.get(0).id.bootId());
    Clip offered = offer == null ? null : clips.get(offer.id);
    if (anchor == null && offer != null && offered != null) {
      anchor =
          new Clip(
              offer.id, offered.content, offer.startUs - offered.content.startUs, true, offer.run);
    }
    for (Clip clip : boot) {
      if (clip.isTimeExact) {
        anchor = clip;
      } else if (anchor != null) {
        clips.put(clip.id, new Clip(clip.id, clip.content, anchor.offsetUs, true, anchor.run));
      }
    }
  }

  /**
   * Keeps the wall clock's estimate for {@code boot} unless that is impossible: a boot ends before
   * the one that uploads it, and overlaps no other.
   */
  private void estimateOffset(List<Clip> boot, List<Period> occupied, long recordingStartUs) {
    Clip first = boot.get(0);
    Clip last = boot.get(boot.size() - 1);
    long uploadedUs = boot.stream().mapToLong(clip -> clip.content.uploadedUs).min().orElseThrow();
    long latestUs =
        clips.values().stream()
            .filter(clip -> clip.content.isFromOwnBoot && clip.content.uploadedUs > uploadedUs)
            .mapToLong(Clip::startUs)
            .reduce(uploadedUs, Math::min);
    long durationUs = last.content.endUs - first.content.startUs;
    long endUs = Math.min(latestUs, last.endUs());
    occupied.sort(Comparator.comparingLong(period -> -period.startUs));
    for (Period other : occupied) {
      if (endUs >= other.startUs && endUs - durationUs < other.endUs) {
        endUs = other.startUs - TOLERANCE_US;
      }
    }
    occupied.add(new Period(endUs - durationUs, endUs));
    long offsetUs = endUs - last.content.endUs;
    boot.forEach(
        clip -> clips.put(clip.id, new Clip(clip.id, clip.content, offsetUs, false, clip.run)));
    long earliestUs =
        backlogs.findEarliestCaptureUs(
            first.id.bootId(), Math.min(recordingStartUs, endUs - durationUs));
    inexactPeriodsByBoot.put(first.id.bootId(), new Period(earliestUs, latestUs));
  }

  /** Returns the period in which the boot of an inexact {@code clip} captured its footage. */
  Period getPossiblePeriod(Clip clip) {
    return Objects.requireNonNull(inexactPeriodsByBoot.get(clip.id.bootId()));
  }

  boolean isInexactBoot(long bootId) {
    return inexactPeriodsByBoot.containsKey(bootId);
  }

  /**
   * Returns a time just before the first routine clip after {@code afterMs}, or {@link
   * Long#MAX_VALUE}.
   */
  long findRoutineFootageMs(long afterMs) {
    return clips.values().stream()
        .filter(clip -> clip.isTimeExact && routineClipIds.contains(clip.id))
        .filter(clip -> clip.startUs() / 1000 > afterMs)
        .mapToLong(clip -> (clip.startUs() - TOLERANCE_US) / 1000)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the clips by boot, and within a boot in order of capture. */
  Collection<Clip> getClips() {
    return clips.values();
  }

  Collection<List<Clip>> listClipsByBoot() {
    return clips.values().stream()
        .collect(Collectors.groupingBy(clip -> clip.id.bootId()))
        .values();
  }

  /** Returns whether uploads show that the camera stayed on between two of its pictures. */
  boolean wasCameraOn(long startUs, long endUs) {
    List<Clip> nearby =
        clips.values().stream()
            .filter(clip -> clip.endUs() > startUs && clip.startUs() < endUs + TOLERANCE_US)
            .toList();
    return nearby.stream()
            .anyMatch(
                clip ->
                    clip.hasVideo()
                        && clip.endUs() >= endUs
                        && clips.containsKey(
                            new ClipId(clip.id.bootId(), Math.max(0, clip.id.index() - 1))))
        && nearby.stream()
            .flatMap(
                clip -> clip.content.cameraStartsUs.stream().map(timeUs -> timeUs + clip.offsetUs))
            .noneMatch(timeUs -> timeUs > startUs && timeUs < endUs + TOLERANCE_US);
  }

  /** Returns whether the source has not reported since it captured a frame at {@code timeUs}. */
  boolean mayStillUpload(long timeUs) {
    return timeUs + TOLERANCE_US > getBacklogUs();
  }

  static String describeLiveCopy(boolean isPending) {
    return "only the live copy, which may lack frames: the device "
        + (isPending ? "has not uploaded its own yet" : "does not hold its own");
  }

  /** Returns the recording time of the source's last report, or {@link Long#MIN_VALUE}. */
  long getBacklogUs() {
    return backlogs.getLatestUs();
  }

  /** Returns the time of its last report up to {@code timeUs}, or {@link Long#MIN_VALUE}. */
  long findPreviousBacklogUs(long timeUs) {
    return backlogs.findPreviousUs(timeUs);
  }

  List<MissingFootage> listMissingFootage(RecordingIndex index) {
    return backlogs.listMissingFootage(clips, index.endUs, index.lacksFirstSegments);
  }
}
