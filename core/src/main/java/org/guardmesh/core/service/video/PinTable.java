package org.guardmesh.core.service.video;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The latest pin or unpin of each source, immutable. Tables merge source by source, so concurrent
 * changes to different sources all survive.
 *
 * @param evictedVersion the highest version that was evicted for lack of room. Another table's
 *     change up to this version is obsolete if this table lacks its source.
 */
record PinTable(SortedMap<Integer, Change> changesBySource, long evictedVersion) {
  static final PinTable EMPTY = new PinTable(new TreeMap<>(), 0);
  static final int MAX_CHANGE_COUNT = 64;

  private static final Comparator<Change> PRECEDENCE =
      Comparator.comparingLong(Change::version).thenComparing(Change::isPinned);
  private static final Comparator<Change> EVICTION_ORDER =
      Comparator.comparing(Change::isPinned).thenComparingLong(Change::version);

  /** One pin or unpin. */
  record Change(long version, boolean isPinned) {}

  static PinTable decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    long evictedVersion = reader.readVarint();
    SortedMap<Integer, Change> changes = new TreeMap<>();
    while (reader.getRemaining() > 0) {
      int source = reader.readU16();
      if (source == 0 || changes.size() == MAX_CHANGE_COUNT) {
        throw new MalformedException(
            "pin table has source 0, or over " + MAX_CHANGE_COUNT + " sources");
      }
      changes.put(source, new Change(reader.readVarint(), reader.readVarint(1) == 1));
    }
    return new PinTable(changes, evictedVersion);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeVarint(evictedVersion);
    changesBySource.forEach(
        (source, change) -> {
          writer.writeU16(source);
          writer.writeVarint(change.version());
          writer.writeVarint(change.isPinned() ? 1 : 0);
        });
    return writer.toByteArray();
  }

  boolean isPinned(int source) {
    Change change = changesBySource.get(source);
    return change != null && change.isPinned();
  }

  /** Returns the pinned sources, ascending. */
  int[] getPinnedSources() {
    return changesBySource.keySet().stream()
        .filter(this::isPinned)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /**
   * Returns this table with a change that supersedes all in it. {@code wallTimeMs} orders the
   * change against those that this screen has missed, such as after the loss of its disk.
   */
  PinTable withChange(int source, boolean isPinned, long wallTimeMs) {
    long lastVersion =
        changesBySource.values().stream()
            .mapToLong(Change::version)
            .reduce(evictedVersion, Math::max);
    SortedMap<Integer, Change> changes = new TreeMap<>(changesBySource);
    changes.put(source, new Change(Math.max(lastVersion + 1, wallTimeMs), isPinned));
    return createBounded(changes, evictedVersion);
  }

  PinTable merge(PinTable other) {
    SortedMap<Integer, Change> changes = new TreeMap<>();
    addCurrentChanges(other, changes);
    other.addCurrentChanges(this, changes);
    return createBounded(changes, Math.max(evictedVersion, other.evictedVersion));
  }

  private void addCurrentChanges(PinTable other, SortedMap<Integer, Change> merged) {
    changesBySource.forEach(
        (source, change) -> {
          if (change.version() > other.evictedVersion
              || other.changesBySource.containsKey(source)) {
            merged.merge(source, change, BinaryOperator.maxBy(PRECEDENCE));
          }
        });
  }

  private static PinTable createBounded(SortedMap<Integer, Change> changes, long evictedVersion) {
    long maxEvictedVersion = evictedVersion;
    while (changes.size() > MAX_CHANGE_COUNT) {
      Map.Entry<Integer, Change> evicted =
          Collections.min(changes.entrySet(), Map.Entry.comparingByValue(EVICTION_ORDER));
      maxEvictedVersion = Math.max(maxEvictedVersion, evicted.getValue().version());
      changes.remove(evicted.getKey());
    }
    return new PinTable(changes, maxEvictedVersion);
  }
}
