package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.jspecify.annotations.Nullable;

/** Merges the frames that arrived live from one device with the clips that it uploaded. */
final class SourceMedia {
  /** A live frame is the same as a clip's if their hashes are equal and their times this close. */
  private static final long MATCH_TOLERANCE_US = 1_000_000;

  /** The most by which an offer's transit makes its clip's time late. */
  private static final long MAX_TRANSIT_US = 5_000_000;

  /** Two clocks drift apart by about 0.1 s at most in this time, so one offset serves its clips. */
  private static final long ALIGNMENT_PERIOD_US = 600_000_000;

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

  /** Each group has the clips of one boot and one alignment period, in order. */
  private final List<List<LoadedClip>> clipGroups = new ArrayList<>();

  private final Map<Long, Long> addressesByHash = new HashMap<>();
  private final Map<Long, List<Frame>> liveFramesByHash = new HashMap<>();
  private @Nullable ClipId previousClipId;
  private Set<ClipFrame> previousClipFrames = Set.of();
  private int runId;

  SourceMedia(int device) {
    this.device = device;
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
    manifest.frames().forEach(frame -> addressesByHash.put(frame.hash(), NOT_FOUND));
  }

  void locatePayload(long hash, long address) {
    addressesByHash.replace(hash, address);
  }

  void addLiveFrame(boolean isVoice, Frame frame) {
    locatePayload(frame.hash(), frame.address());
    // A restarted watch repeats the frames since the cached keyframe.
    if (isVoice || findLiveCopies(frame.hash(), frame.timeUs()).isEmpty()) {
      liveFramesByHash.computeIfAbsent(frame.hash(), unused -> new ArrayList<>(1)).add(frame);
      (isVoice ? voice : video).addLiveFrame(frame);
    }
  }

  private List<Frame> findLiveCopies(long hash, long timeUs) {
    return liveFramesByHash.getOrDefault(hash, List.of()).stream()
        .filter(frame -> Math.abs(frame.timeUs() - timeUs) <= MATCH_TOLERANCE_US)
        .toList();
  }

  /** Adds the clips to the tracks, in place of the live copies of their frames. */
  void mergeClips(GapListener listener) {
    for (List<LoadedClip> group : clipGroups) {
      long offsetUs = computeOffsetUs(group, listener);
      group.forEach(loaded -> mergeClip(loaded.manifest, offsetUs, listener));
    }
  }

  /**
   * Returns the recording time less the source's clock: from a live frame, or else from the offers.
   */
  private long computeOffsetUs(List<LoadedClip> group, GapListener listener) {
    LoadedClip best =
        Collections.min(
            group,
            Comparator.comparing((LoadedClip loaded) -> !loaded.clip.isTimeExact())
                .thenComparingLong(LoadedClip::getEstimatedOffsetUs));
    long estimateUs = best.getEstimatedOffsetUs();
    // Silence encodes to equal bytes in every transmission, so only video identifies a moment.
    Optional<Long> measuredUs =
        group.stream()
            .flatMap(loaded -> loaded.manifest.frames().stream())
            .filter(frame -> best.clip.isTimeExact() || frame.kind() != ClipFrame.Kind.VOICE)
            .flatMap(
                frame ->
                    liveFramesByHash.getOrDefault(frame.hash(), List.of()).stream()
                        .map(live -> live.timeUs() - frame.captureUs()))
            .min(Comparator.comparingLong(offsetUs -> Math.abs(offsetUs - estimateUs)))
            .filter(
                offsetUs ->
                    !best.clip.isTimeExact() || Math.abs(offsetUs - estimateUs) < MAX_TRANSIT_US);
    if (measuredUs.isEmpty() && !best.clip.isTimeExact()) {
      listener.onGap(
          "inexact_time",
          group.get(0).clip.startUs(),
          group.get(group.size() - 1).clip.endUs(),
          best.manifest.holder(),
          "these times rely on the device's wall clock across its restart");
    }
    return measuredUs.orElse(estimateUs);
  }

  private void mergeClip(ClipManifest manifest, long offsetUs, GapListener listener) {
    ClipId id = manifest.id();
    runId += new ClipId(id.bootId(), id.index() - 1).equals(previousClipId) ? 0 : 1;
    previousClipId = id;
    int unreadableCount = 0;
    video.startClip();
    voice.startClip();
    for (ClipFrame frame : manifest.frames()) {
      long address = addressesByHash.getOrDefault(frame.hash(), NOT_FOUND);
      long timeUs = frame.captureUs() + offsetUs;
      if (address == NOT_FOUND) {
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
                frame.kind() == ClipFrame.Kind.FIRST_VIDEO),
            findLiveCopies(frame.hash(), timeUs));
      }
    }
    previousClipFrames = new HashSet<>(manifest.frames());
    if (unreadableCount > 0 || manifest.isDamaged()) {
      long startUs = manifest.startUs() + offsetUs;
      listener.onGap(
          Timeline.GAP,
          startUs,
          startUs + manifest.getDurationUs(),
          manifest.holder(),
          unreadableCount > 0
              ? unreadableCount + " frames are in damaged or deleted segments"
              : "part of a clip was unreadable on the device");
    }
  }
}
