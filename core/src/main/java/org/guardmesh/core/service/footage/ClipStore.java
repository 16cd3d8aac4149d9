package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** The clips on this device's disk, and the bound on their size. */
final class ClipStore {
  /** Bounds the memory and the start time. It is over 11 hours of continuous footage. */
  private static final int MAX_CLIP_COUNT = 8192;

  private final FootageStorage storage;
  private final long capacityBytes;
  private final Counters<FootageCounter> counters;

  /** From oldest to newest. */
  private final Map<ClipId, StoredClip> clips = new LinkedHashMap<>();

  private long byteCount;
  private long nextSequence;

  ClipStore(NodeContext context, FootageStorage storage, long capacityBytes) throws IOException {
    this.storage = storage;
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
            found.add(clip);
          } else if (fileName.endsWith(StoredClip.EMERGENCY_SUFFIX)
              && !fileSizes.containsKey(fileName.replace(StoredClip.EMERGENCY_SUFFIX, ""))) {
            storage.delete(fileName); // A crash interrupted the clip's deletion.
          }
        });
    found.sort(Comparator.comparingLong(clip -> clip.sequence));
    found.forEach(this::addClip);
  }

  /** Returns the live collection of clips, from oldest to newest. */
  Collection<StoredClip> getClips() {
    return clips.values();
  }

  @Nullable StoredClip findClip(ClipId id) {
    return clips.get(id);
  }

  long getByteCount() {
    return byteCount;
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

  /**
   * Evicts clips until {@code writer} can grow by {@code addedBytes}, and returns whether it can.
   */
  boolean reserveSpace(StoredClip writer, int addedBytes) {
    while (byteCount + addedBytes > capacityBytes || clips.size() > MAX_CLIP_COUNT) {
      if (!evictClip(writer)) {
        return false;
      }
    }
    writer.byteCount += addedBytes;
    byteCount += addedBytes;
    return true;
  }

  /**
   * Deletes the oldest clip of the lowest priority, unless that is above the one of {@code writer}.
   */
  boolean evictClip(StoredClip writer) {
    StoredClip victim =
        clips.values().stream()
            .filter(clip -> !clip.equals(writer))
            .min(Comparator.comparing(StoredClip::getRetentionPriority))
            .orElse(null);
    if (victim == null
        || victim.getRetentionPriority().compareTo(writer.getContentPriority()) > 0) {
      return false;
    }
    if (victim.receiptSigners.isEmpty()) {
      counters.increment(FootageCounter.FOOTAGE_CLIPS_EVICTED);
    }
    deleteClip(victim);
    return true;
  }

  void markEmergency(StoredClip clip) {
    clip.isEmergency = true;
    storage.append(clip.getFileName() + StoredClip.EMERGENCY_SUFFIX, new byte[0], failure -> {});
  }

  void deleteClip(StoredClip clip) {
    clips.remove(clip.id);
    byteCount -= clip.byteCount;
    storage.delete(clip.getFileName());
    if (clip.isEmergency) {
      storage.delete(clip.getFileName() + StoredClip.EMERGENCY_SUFFIX);
    }
  }
}
