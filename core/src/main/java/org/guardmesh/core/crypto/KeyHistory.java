package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.VenueChange.EpochStart;
import org.guardmesh.core.crypto.VenueChange.Revocation;
import org.guardmesh.core.crypto.VenueChange.WrappedKey;

/**
 * The revocations and wrapped keys of a {@link Roster}. They only accumulate, so their updates can
 * be applied in any order, and more than once.
 */
final class KeyHistory {
  /** An update with a revocation, or with a wrapped key or the start of {@code epoch}. */
  private record KeyUpdate(VenueUpdate update, boolean hasRevocation, int epoch) {}

  private static final int NO_EPOCH = -1;

  /** The index of the first known update that revokes each device. */
  private final Map<Integer, Integer> updateIndexesByRevokedId = new TreeMap<>();

  private final Map<List<Integer>, WrappedKey> keysByEpochAndTreeIndex = new LinkedHashMap<>();
  private final NavigableMap<Integer, KeyUpdate> updatesByIndex = new TreeMap<>();
  private int epoch;
  private int epochStartIndex;

  void copyFrom(KeyHistory other) {
    updateIndexesByRevokedId.putAll(other.updateIndexesByRevokedId);
    keysByEpochAndTreeIndex.putAll(other.keysByEpochAndTreeIndex);
    updatesByIndex.putAll(other.updatesByIndex);
    epoch = other.epoch;
    epochStartIndex = other.epochStartIndex;
  }

  int getEpoch() {
    return epoch;
  }

  Set<Integer> getRevokedIds() {
    return updateIndexesByRevokedId.keySet();
  }

  Collection<WrappedKey> getWrappedKeys() {
    return keysByEpochAndTreeIndex.values();
  }

  /** Applies the revocations, wrapped keys and epoch start among {@code changes}. */
  void applyUpdate(VenueUpdate update, List<VenueChange> changes) {
    boolean hasRevocation = false;
    int updateEpoch = NO_EPOCH;
    for (VenueChange change : changes) {
      if (change instanceof Revocation revocation) {
        updateIndexesByRevokedId.merge(revocation.deviceId(), update.getIndex(), Math::min);
        hasRevocation = true;
      } else if (change instanceof WrappedKey key) {
        keysByEpochAndTreeIndex.put(List.of(key.epoch(), key.treeIndex()), key);
        updateEpoch = key.epoch();
      } else if (change instanceof EpochStart start) {
        updateEpoch = start.epoch();
        if (start.epoch() > epoch) {
          epoch = start.epoch();
          epochStartIndex = update.getIndex();
        }
      }
    }
    if (hasRevocation || updateEpoch != NO_EPOCH) {
      updatesByIndex.put(update.getIndex(), new KeyUpdate(update, hasRevocation, updateEpoch));
    }
  }

  /** Returns whether every revocation and every wrapped key of the current epoch is known. */
  boolean isComplete() {
    List<Integer> revokedIds = new ArrayList<>();
    updateIndexesByRevokedId.forEach(
        (deviceId, index) -> {
          if (index <= epochStartIndex) {
            revokedIds.add(deviceId);
          }
        });
    return getWrappedKeys().stream()
        .filter(key -> key.epoch() == epoch)
        .map(WrappedKey::treeIndex)
        .collect(Collectors.toSet())
        .equals(new TreeSet<>(KeyTree.computeCover(revokedIds)));
  }

  /** Returns the updates from {@code firstIndex} on with a revocation or the current key. */
  List<VenueUpdate> listUpdates(int firstIndex) {
    return updatesByIndex.tailMap(firstIndex).values().stream()
        .filter(entry -> entry.hasRevocation() || entry.epoch() >= epoch)
        .map(KeyUpdate::update)
        .collect(Collectors.toList());
  }

  /** Returns the updates of {@link #listUpdates} that follow the start of {@code earlierEpoch}. */
  List<VenueUpdate> listUpdatesAfterEpoch(int earlierEpoch) {
    int firstIndex = 0;
    for (KeyUpdate entry : updatesByIndex.values()) {
      if (entry.epoch() != NO_EPOCH && entry.epoch() <= earlierEpoch) {
        firstIndex = entry.update().getIndex() + 1;
      }
    }
    return listUpdates(firstIndex);
  }

  /** Returns whether {@code update} has an unknown revocation, or a new part of a later epoch. */
  boolean lacksChange(VenueUpdate update) {
    return update.decodeChanges().stream()
        .anyMatch(
            change ->
                (change instanceof Revocation revocation
                        && !getRevokedIds().contains(revocation.deviceId()))
                    || (change instanceof EpochStart start && start.epoch() > epoch)
                    || (change instanceof WrappedKey key
                        && key.epoch() > epoch
                        && !keysByEpochAndTreeIndex.containsKey(
                            List.of(key.epoch(), key.treeIndex()))));
  }

  /** Returns whether the first update of a checkpoint leaves out an earlier revocation. */
  boolean omitsRevocation(VenueUpdate checkpointStart) {
    List<VenueChange> changes = checkpointStart.decodeChanges();
    // A checkpoint begins with its revocations in ID order, and they can exceed one update.
    int lastId =
        changes.get(changes.size() - 1) instanceof Revocation last
            ? last.deviceId()
            : Integer.MAX_VALUE;
    return updateIndexesByRevokedId.entrySet().stream()
        .filter(entry -> entry.getKey() <= lastId && entry.getValue() < checkpointStart.getIndex())
        .anyMatch(entry -> !changes.contains(new Revocation(entry.getKey())));
  }

  /** Drops what the complete checkpoint that starts at {@code firstIndex} has replaced. */
  void endCheckpoint(int firstIndex) {
    updatesByIndex.headMap(firstIndex).clear();
    keysByEpochAndTreeIndex.values().removeIf(key -> key.epoch() < epoch);
  }
}
