package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.jspecify.annotations.Nullable;

/** Merges the frames that arrived live from one device with the clips that it uploaded. */
final class SourceMedia {
  /** A live frame is the same as a clip's if their hashes are equal and their times this close. */
  private static final long MATCH_TOLERANCE_US = 1_000_000;

  /** The most by which an offer's transit usually makes its clip's time late. */
  private static final long MAX_TRANSIT_US = 5_000_000;

  /** Two clocks drift apart by about 0.1 s at most in this time, so one offset serves its clips. */
  private static final long ALIGNMENT_PERIOD_US = 600_000_000;

  private static final int MAX_SILENCE_BYTES = 16;
  private static final long NOT_FOUND = -1;

  private record LoadedClip(SourceUploads.Clip clip, ClipManifest manifest) {
    long getEstimatedOffsetUs() {
      return clip.startUs() - manifest.startUs();
    }
  }

  final int device;
  final List<VideoSplitter.Note> notes = new ArrayList<>();
  final Track video = new Track();
  final Track voice = new Track();
  final DiscardedMedia discardedVideo = new DiscardedMedia("no video: ");
  final DiscardedMedia discardedVoice = new DiscardedMedia("no voice: ");

  /** The period in which each boot whose clips have no measured time may have captured them. */
  final Map<Long, SourceUploads.Period> undatedPeriodsByBoot = new HashMap<>();

  /** The boots whose clips are timed only by offers that may all have been delayed. */
  final Map<Long, SharedDelay> delaysByBoot = new HashMap<>();

  /** The period from the first to the last merged clip of each boot, at their estimated times. */
  final Map<Long, SourceUploads.Period> estimatedPeriodsByBoot = new HashMap<>();

  private final RecordingIndex index;

  /** Each group has the clips of one boot and one alignment period, in order. */
  private final List<List<LoadedClip>> clipGroups = new ArrayList<>();

  private final Map<Long, Long> addressesByHash = new HashMap<>();
  private final Map<Long, List<Frame>> liveFramesByHash = new HashMap<>();
  private final TreeMap<Long, Long> liveHashesByTime = new TreeMap<>();

  /** The hashes that clips list more than once, as when a client replays a file. */
  private final Set<Long> repeatedHashes = new HashSet<>();

  private final Set<ClipId> skippedClipIds = new HashSet<>();
  private @Nullable ClipId previousClipId;
  private Set<ClipFrame> previousClipFrames = Set.of();
  private int runId;

  SourceMedia(int device, RecordingIndex index) {
    this.device = device;
    this.index = index;
  }

  /**
   * Adds a clip. All clips are added, in the order of {@link SourceUploads#getClips}, before any
   * frame.
   */
  void addClip(SourceUploads.Clip clip, ClipManifest manifest) {
    ClipManifest first =
        clipGroups.isEmpty() ? null : clipGroups.get(clipGroups.size() - 1).get(0).manifest;
    if (first == null
        || first.id().bootId() != clip.id().bootId()
        || manifest.startUs() - first.startUs() > ALIGNMENT_PERIOD_US) {
      clipGroups.add(new ArrayList<>());
    }
    clipGroups.get(clipGroups.size() - 1).add(new LoadedClip(clip, manifest));
    for (ClipFrame frame : manifest.frames()) {
      if (addressesByHash.put(frame.hash(), NOT_FOUND) != null) {
        repeatedHashes.add(frame.hash());
      }
    }
  }

  /** Records that the clip {@code id} was uploaded whole, and has no frame of the selection. */
  void skipClip(ClipId id) {
    skippedClipIds.add(id);
  }

  void locatePayload(long hash, long address) {
    addressesByHash.replace(hash, address);
  }

  void addLiveFrame(boolean isVoice, Frame frame) {
    locatePayload(frame.hash(), frame.address());
    // A restarted watch repeats the frames since the cached keyframe.
    if (isVoice || findLiveCopies(frame.hash(), live -> frame.timeUs()).isEmpty()) {
      liveFramesByHash.computeIfAbsent(frame.hash(), unused -> new ArrayList<>(1)).add(frame);
      liveHashesByTime.put(frame.timeUs(), frame.hash());
      (isVoice ? voice : video).addLiveFrame(frame);
    }
  }

  private List<Frame> findLiveCopies(long hash, ToLongFunction<Frame> expectedTimeUs) {
    return liveFramesByHash.getOrDefault(hash, List.of()).stream()
        .filter(
            frame ->
                Math.abs(frame.timeUs() - expectedTimeUs.applyAsLong(frame)) <= MATCH_TOLERANCE_US)
        .toList();
  }

  /** Adds the clips to the tracks, in place of the live copies of their frames. */
  void mergeClips(GapListener listener) {
    for (List<LoadedClip> group : clipGroups) {
      SourceUploads.Clip best =
          Collections.min(group, Comparator.comparingLong(LoadedClip::getEstimatedOffsetUs)).clip;
      Map<Integer, Long> offsetsByRun = measureOffsetsUs(group, best);
      long offsetUs =
          offsetsByRun.values().stream()
              .min(compareByDistance(best.offsetUs()))
              .orElseGet(() -> estimateOffsetUs(group, best, listener));
      for (LoadedClip loaded : group) {
        // A downtime that nothing measured must not move a clip out of the run that saw it live.
        long clipOffsetUs =
            offsetsByRun.entrySet().stream()
                .filter(
                    run ->
                        run.getValue() < offsetUs - MAX_TRANSIT_US
                            && loaded.manifest.startUs() + run.getValue()
                                < index.clock.getRunEndUs(run.getKey()))
                .mapToLong(Map.Entry::getValue)
                .min()
                .orElse(offsetUs);
        mergeClip(loaded.manifest, clipOffsetUs, offsetsByRun, listener);
      }
    }
  }

  /** Returns the offset of clips without a live copy, and marks it if it is not measured. */
  private long estimateOffsetUs(
      List<LoadedClip> group, SourceUploads.Clip best, GapListener listener) {
    if (!best.isTimeExact()) {
      markUndated(best, listener);
      return best.offsetUs();
    }
    long bootId = best.id().bootId();
    SharedDelay delay = index.getUploads(device).offerTimes.findSharedDelay(bootId, best.run());
    if (delay.equals(SharedDelay.NONE)) {
      return best.offsetUs();
    }
    delaysByBoot.put(bootId, delay);
    listener.onGap(
        Timeline.INEXACT_TIME,
        group.get(0).clip.content().startUs() + best.offsetUs() - delay.maxUs(),
        group.get(group.size() - 1).clip.content().endUs() + best.offsetUs(),
        best.content().holder(),
        "no report of the device is known to have been prompt; this footage may be up to "
            + (delay.maxUs() - delay.estimateUs()) / 1000
            + " ms earlier or "
            + delay.estimateUs() / 1000
            + " ms later than its times");
    return best.offsetUs() - delay.estimateUs();
  }

  private void markUndated(SourceUploads.Clip clip, GapListener listener) {
    SourceUploads.Period period = index.getUploads(device).getPossiblePeriod(clip);
    if (undatedPeriodsByBoot.put(clip.id().bootId(), period) == null) {
      listener.onGap(
          Timeline.INEXACT_TIME,
          Math.min(period.startUs(), clip.startUs()),
          period.endUs(),
          clip.content().holder(),
          "footage from before the device's restart lies somewhere in this period; its times"
              + " rely on the device's wall clock");
    }
  }

  private static Comparator<Long> compareByDistance(long estimateUs) {
    return Comparator.comparingLong(offsetUs -> Math.abs(offsetUs - estimateUs));
  }

  /**
   * Returns the recording time less the source's clock, for each run with a live copy of a frame.
   */
  private Map<Integer, Long> measureOffsetsUs(List<LoadedClip> group, SourceUploads.Clip best) {
    Map<Integer, Long> offsetsByRun = new HashMap<>();
    for (LoadedClip loaded : group) {
      Map<Long, Boolean> verdictsBySecond = new HashMap<>();
      for (ClipFrame frame : loaded.manifest.frames()) {
        for (Frame live : liveFramesByHash.getOrDefault(frame.hash(), List.of())) {
          long offsetUs = live.timeUs() - frame.captureUs();
          boolean isNear = Math.abs(offsetUs - best.offsetUs()) < MAX_TRANSIT_US;
          if ((isNear && best.isTimeExact())
              || ((isNear || mayBeDistantCopy(live, frame, best))
                  && verdictsBySecond.computeIfAbsent(
                      offsetUs / 1_000_000,
                      unused -> matchesLiveFrames(loaded.manifest, offsetUs)))) {
            offsetsByRun.merge(
                index.clock.findRun(live.address()),
                offsetUs,
                BinaryOperator.minBy(compareByDistance(best.offsetUs())));
          }
        }
      }
    }
    return offsetsByRun;
  }

  /**
   * One equal frame, such as a black first picture, proves nothing: most of that time's must be.
   */
  private boolean matchesLiveFrames(ClipManifest manifest, long offsetUs) {
    Set<Long> hashes = manifest.frames().stream().map(ClipFrame::hash).collect(Collectors.toSet());
    long startUs = manifest.startUs() + offsetUs;
    long endUs = startUs + manifest.getDurationUs();
    Collection<Long> liveHashes =
        liveHashesByTime.subMap(startUs, true, Math.max(startUs, endUs), true).values();
    return 2 * liveHashes.stream().filter(hashes::contains).count() > liveHashes.size()
        && index.getUploads(device).getClips().stream()
            .noneMatch(
                other ->
                    other.isTimeExact()
                        && other.id().bootId() != manifest.id().bootId()
                        && other.startUs() < endUs
                        && other.endUs() > startUs);
  }

  /** Silence encodes to equal bytes in every transmission, so it identifies no moment. */
  private boolean mayBeDistantCopy(Frame live, ClipFrame frame, SourceUploads.Clip best) {
    boolean isDistinct =
        frame.kind() != ClipFrame.Kind.VOICE || frame.byteCount() > MAX_SILENCE_BYTES;
    if (!best.isTimeExact()) {
      SourceUploads.Period period = index.getUploads(device).getPossiblePeriod(best);
      return isDistinct
          && live.timeUs() >= Math.min(period.startUs(), best.startUs()) - MAX_TRANSIT_US
          && live.timeUs() <= period.endUs();
    }
    long estimateUs = frame.captureUs() + best.offsetUs();
    boolean isBeforeDowntime =
        index.clock.findRun(live.address()) < best.run()
            && estimateUs < index.clock.getRunStartUs(best.run());
    boolean mayBeLateOffer =
        live.timeUs() < estimateUs
            && estimateUs - live.timeUs() < SharedDelay.MAX_CONGESTED_TRANSIT_US;
    return isDistinct
        && (isBeforeDowntime || mayBeLateOffer)
        && !repeatedHashes.contains(frame.hash());
  }

  private void mergeClip(
      ClipManifest manifest, long offsetUs, Map<Integer, Long> offsetsByRun, GapListener listener) {
    ClipId id = manifest.id();
    ClipId precedingId = id;
    do {
      precedingId = new ClipId(id.bootId(), precedingId.index() - 1);
    } while (skippedClipIds.contains(precedingId));
    runId += precedingId.equals(previousClipId) ? 0 : 1;
    previousClipId = id;
    int unreadableCount = 0;
    video.startClip();
    voice.startClip();
    for (ClipFrame frame : manifest.frames()) {
      long address = addressesByHash.getOrDefault(frame.hash(), NOT_FOUND);
      long timeUs = frame.captureUs() + offsetUs;
      if (frame.kind() == ClipFrame.Kind.DISCARDED_VIDEO) {
        discardedVideo.addMarker(frame, timeUs, manifest.holder());
      } else if (frame.kind() == ClipFrame.Kind.DISCARDED_VOICE) {
        discardedVoice.addMarker(frame, timeUs, manifest.holder());
      } else if (address == NOT_FOUND) {
        unreadableCount++;
      } else if (!previousClipFrames.contains(
          frame)) { // A failed write is repeated in the next clip.
        Track track = frame.kind() == ClipFrame.Kind.VOICE ? voice : video;
        track.addUploadedFrame(
            new Frame(
                timeUs,
                frame.number(),
                frame.reference(),
                frame.label(),
                frame.hash(),
                address,
                manifest.holder(),
                runId,
                frame.kind() == ClipFrame.Kind.FIRST_VIDEO,
                id.bootId()),
            findLiveCopies(
                frame.hash(),
                live ->
                    frame.captureUs()
                        + offsetsByRun.getOrDefault(
                            index.clock.findRun(live.address()), offsetUs)));
      }
    }
    previousClipFrames = new HashSet<>(manifest.frames());
    long startUs = manifest.startUs() + offsetUs;
    long endUs = startUs + manifest.getDurationUs();
    estimatedPeriodsByBoot.merge(
        id.bootId(),
        new SourceUploads.Period(startUs, endUs),
        (known, unused) ->
            new SourceUploads.Period(
                Math.min(known.startUs(), startUs), Math.max(known.endUs(), endUs)));
    if (unreadableCount > 0 || manifest.isDamaged()) {
      listener.onGap(
          Timeline.GAP,
          startUs,
          endUs,
          manifest.holder(),
          unreadableCount > 0
              ? unreadableCount + " frames are in damaged or deleted segments"
              : "part of a clip was unreadable on the device");
    }
  }
}
