package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The clips on this device's disk, and the bound on their size. */
final class ClipStore {
  /** Bounds the memory and the start time. It is over 11 hours of continuous footage. */
  private static final int MAX_CLIP_COUNT = 8192;

  /** An empty file with a clip's name, this suffix and a recorder's ID stores its receipt. */
  private static final String RECEIPT_SUFFIX = ".receipt-";

  private static final Pattern RECEIPT_FILE_NAME =
      Pattern.compile("(.+)" + Pattern.quote(RECEIPT_SUFFIX) + "(\\d{1,5})");

  private final NodeContext context;
  private final long bootId;
  private final DroppedClips droppedClips;
  private final FootageStorage storage;
  private final long capacityBytes;
  private final Counters<FootageCounter> counters;

  /** From oldest to newest. */
  private final Map<ClipId, StoredClip> clips = new LinkedHashMap<>();

  private long byteCount;
  private long nextSequence;

  /** The index of the clip with this boot's newest keyframe, unless its pictures are broken. */
  private int keyframeIndex = StoredClip.NO_INDEX;

  private boolean isKeyframeNeeded;

  ClipStore(NodeContext context, FootageStorage storage, long capacityBytes) throws IOException {
    this.context = context;
    bootId = ClipId.truncateBootId(new WireReader(context.getBootId()).readLong());
    this.storage = storage;
    droppedClips = new DroppedClips(storage, context.getNowUs());
    this.capacityBytes = capacityBytes;
    counters = context.getCounters(FootageCounter.class);
    Map<String, Long> fileSizes = storage.listFileSizes();
    List<StoredClip> found = new ArrayList<>();
    fileSizes.forEach(
        (fileName, size) -> {
          StoredClip clip = StoredClip.parseFileName(fileName);
          if (clip != null) {
            clip.byteCount = size;
            clip.isEmergency = fileSizes.containsKey(fileName + StoredClip.EMERGENCY_SUFFIX);
            clip.hasMarker = clip.isEmergency;
            found.add(clip);
          } else if (fileName.endsWith(StoredClip.EMERGENCY_SUFFIX)
              && !fileSizes.containsKey(fileName.replace(StoredClip.EMERGENCY_SUFFIX, ""))) {
            storage.delete(fileName); // A crash interrupted the clip's deletion.
          }
        });
    found.sort(Comparator.comparingLong(clip -> clip.sequence));
    for (StoredClip clip : found) {
      // A failed write whose file could not be deleted has the ID of its retry.
      StoredClip superseded = clips.get(clip.id);
      if (superseded != null) {
        deleteClip(superseded);
      }
      addClip(clip);
    }
    fileSizes.keySet().forEach(this::restoreReceipt);
  }

  private void restoreReceipt(String fileName) {
    Matcher matcher = RECEIPT_FILE_NAME.matcher(fileName);
    StoredClip named = matcher.matches() ? StoredClip.parseFileName(matcher.group(1)) : null;
    StoredClip clip = named == null ? null : clips.get(named.id);
    if (clip != null) {
      clip.receiptSigners.add(Integer.valueOf(matcher.group(2)));
      clip.storedSigners.addAll(clip.receiptSigners);
    } else if (named != null) {
      storage.delete(fileName);
    }
  }

  /** Stores the receipts of a clip that awaits another recorder. Another call retries a failure. */
  void storeReceipts(StoredClip clip) {
    for (Integer signer : clip.receiptSigners) {
      if (clip.storedSigners.add(signer)) {
        storage.append(
            clip.getFileName() + RECEIPT_SUFFIX + signer,
            new byte[0],
            failure -> {
              if (failure != null) {
                clip.storedSigners.remove(signer);
              }
            });
      }
    }
  }

  /** Returns the live collection of clips, from oldest to newest. */
  Collection<StoredClip> getClips() {
    return clips.values();
  }

  @Nullable StoredClip findClip(ClipId id) {
    return clips.get(id);
  }

  long getBootId() {
    return bootId;
  }

  DroppedClips getDroppedClips() {
    return droppedClips;
  }

  /** Only the wall clock tells the age of an earlier boot's clip, so that is an estimate. */
  long getAgeUs(StoredClip clip) {
    return clip.id.bootId() == bootId
        ? context.getNowUs() - clip.startUs
        : 1000 * (context.getHost().getWallTimeMs() - clip.startWallMs);
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getNextSequence() {
    return nextSequence;
  }

  void addClip(StoredClip clip) {
    clips.put(clip.id, clip);
    byteCount += clip.byteCount;
    nextSequence = clip.sequence + 1;
  }

  /** Sets the dependency of {@code clip}, whose first picture is being written. */
  void onFirstPicture(StoredClip clip, boolean isKeyframe) {
    clip.keyframeIndex =
        isKeyframe || keyframeIndex == StoredClip.NO_INDEX ? clip.id.index() : keyframeIndex;
  }

  void onKeyframeStored(StoredClip clip) {
    clip.hasKeyframe = true;
    keyframeIndex = clip.id.index();
  }

  /** Returns whether an eviction since the last call has made the next pictures undecodable. */
  boolean pollKeyframeNeeded() {
    boolean wasNeeded = isKeyframeNeeded;
    isKeyframeNeeded = false;
    return wasNeeded;
  }

  /** Returns the clips that pass {@code filter}, and the earlier ones that their pictures need. */
  List<StoredClip> selectWithDependencies(Predicate<StoredClip> filter) {
    StoredClip firstVideo =
        clips.values().stream()
            .filter(clip -> clip.keyframeIndex != StoredClip.NO_INDEX && filter.test(clip))
            .findFirst()
            .orElse(null);
    return clips.values().stream()
        .filter(clip -> filter.test(clip) || (firstVideo != null && firstVideo.dependsOn(clip)))
        .collect(Collectors.toList());
  }

  /**
   * Evicts clips until {@code writer} can grow by {@code addedBytes}, and returns whether it can.
   */
  boolean reserveSpace(StoredClip writer, int addedBytes) {
    long missingBytes =
        Math.max(byteCount + addedBytes - capacityBytes, clips.size() > MAX_CLIP_COUNT ? 1 : 0);
    if (missingBytes > 0 && !evictClips(writer, missingBytes, writer.getContentPriority())) {
      return false;
    }
    addBytes(writer, addedBytes);
    return true;
  }

  /** Changes the size of {@code clip} by {@code addedBytes}, which is negative after a failure. */
  void addBytes(StoredClip clip, int addedBytes) {
    clip.byteCount += addedBytes;
    byteCount += addedBytes;
  }

  /**
   * Frees {@code missingBytes} by deleting clips of at most {@code maxPriority}, other than {@code
   * writer}. If they are too small for that, it deletes nothing and returns false.
   */
  boolean evictClips(StoredClip writer, long missingBytes, StoredClip.Priority maxPriority) {
    List<StoredClip> candidates =
        clips.values().stream()
            .filter(clip -> !clip.equals(writer))
            .filter(clip -> clip.getRetentionPriority().compareTo(maxPriority) <= 0)
            .collect(Collectors.toList());
    if (candidates.stream().mapToLong(clip -> clip.byteCount).sum() < missingBytes) {
      return false;
    }
    long targetBytes = byteCount - missingBytes;
    while (byteCount > targetBytes) {
      StoredClip victim = selectVictim(candidates);
      candidates.remove(victim);
      if (victim.receiptSigners.isEmpty()) {
        counters.increment(FootageCounter.FOOTAGE_CLIPS_EVICTED);
        removeDependencies(victim);
        long startUs = context.getNowUs() - getAgeUs(victim);
        droppedClips.addClip(
            victim.id,
            startUs,
            startUs + victim.endUs - victim.startUs,
            victim.mayHaveEmergencySpeech);
      }
      deleteClip(victim);
    }
    return true;
  }

  /** The pictures after a lost clip are undecodable, so no earlier clip is of use to them. */
  private void removeDependencies(StoredClip lost) {
    clips.values().stream()
        .filter(clip -> clip.dependsOn(lost))
        .forEach(clip -> clip.keyframeIndex = clip.id.index());
    if (lost.keyframeIndex != StoredClip.NO_INDEX
        && keyframeIndex != StoredClip.NO_INDEX
        && lost.id.index() >= keyframeIndex) {
      keyframeIndex = StoredClip.NO_INDEX;
      isKeyframeNeeded = true;
    }
  }

  /**
   * Returns the oldest clip of the lowest priority. If that belongs to a finished group of
   * pictures, it returns the group's last clip instead, so that the others stay decodable.
   */
  private StoredClip selectVictim(List<StoredClip> candidates) {
    StoredClip oldest =
        Collections.min(candidates, Comparator.comparing(StoredClip::getRetentionPriority));
    if (oldest.id.index() >= keyframeIndex) {
      return oldest;
    }
    return candidates.stream()
        .filter(clip -> clip.dependsOn(oldest) && !clip.hasKeyframe)
        .filter(clip -> clip.getRetentionPriority() == oldest.getRetentionPriority())
        .reduce(oldest, (earlier, later) -> later);
  }

  /** Marks {@code clip} as an emergency's footage. Another call retries a failed marker. */
  void markEmergency(StoredClip clip) {
    clip.isEmergency = true;
    if (!clip.hasMarker) {
      clip.hasMarker = true;
      storage.append(
          clip.getFileName() + StoredClip.EMERGENCY_SUFFIX,
          new byte[0],
          failure -> clip.hasMarker = failure == null);
    }
  }

  void deleteClip(StoredClip clip) {
    clips.remove(clip.id);
    byteCount -= clip.byteCount;
    storage.delete(clip.getFileName());
    clip.storedSigners.forEach(
        signer -> storage.delete(clip.getFileName() + RECEIPT_SUFFIX + signer));
    if (clip.isEmergency) {
      storage.delete(clip.getFileName() + StoredClip.EMERGENCY_SUFFIX);
    }
  }
}
