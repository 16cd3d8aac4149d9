package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The latest pin or unpin of each source, immutable. Tables merge source by source, so concurrent
 * changes to different sources all survive.
 *
 * @param evictedVersion the highest version that release 0.5.0 evicted from the stored table. A pin
 *     up to this version is obsolete if this table lacks its source.
 */
record PinTable(SortedMap<Integer, Change> changesBySource, long evictedVersion) {
  static final PinTable EMPTY = new PinTable(new TreeMap<>(), 0);

  /** The changes in one {@link PinList}. */
  static final int MAX_CHANGE_COUNT = 64;

  private static final Comparator<Change> PRECEDENCE =
      Comparator.comparingLong(Change::version).thenComparing(Change::isPinned);

  /** One pin or unpin. */
  record Change(long version, boolean isPinned) {}

  static PinTable decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    long evictedVersion = reader.readVarint();
    SortedMap<Integer, Change> changes = new TreeMap<>();
    while (reader.getRemaining() > 0) {
      int source = reader.readU16();
      if (source == 0) {
        throw new MalformedException("pin table has source 0");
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
    return new PinTable(changes, evictedVersion);
  }

  /** Returns this table with {@code change}, unless it has a later change of {@code source}. */
  PinTable merge(int source, Change change) {
    SortedMap<Integer, Change> changes = new TreeMap<>(changesBySource);
    changes.merge(source, change, BinaryOperator.maxBy(PRECEDENCE));
    return new PinTable(changes, evictedVersion);
  }

  PinTable merge(PinTable other) {
    SortedMap<Integer, Change> changes = new TreeMap<>(changesBySource);
    other.changesBySource.forEach(
        (source, change) -> {
          if (change.isPinned() && change.version() <= evictedVersion) {
            changes.putIfAbsent(source, new Change(change.version() + 1, false));
          }
          changes.merge(source, change, BinaryOperator.maxBy(PRECEDENCE));
        });
    return new PinTable(changes, evictedVersion);
  }

  /**
   * Returns what a screen repeats, in parts of at most {@link #MAX_CHANGE_COUNT} changes: the pins,
   * the unpins of {@code staleSources}, and as many of the latest unpins as fill the first part.
   */
  List<PinTable> listParts(Set<Integer> staleSources) {
    Predicate<Integer> isRequired = source -> isPinned(source) || staleSources.contains(source);
    List<Map.Entry<Integer, Change>> entries = new ArrayList<>(changesBySource.entrySet());
    entries.sort(Map.Entry.comparingByValue(PRECEDENCE.reversed()));
    entries.sort(Comparator.comparing(entry -> !isRequired.test(entry.getKey())));
    List<PinTable> parts = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Map.Entry<Integer, Change> entry = entries.get(index);
      if (index >= MAX_CHANGE_COUNT && !isRequired.test(entry.getKey())) {
        break;
      }
      if (index % MAX_CHANGE_COUNT == 0) {
        parts.add(new PinTable(new TreeMap<>(), 0));
      }
      parts.get(parts.size() - 1).changesBySource.put(entry.getKey(), entry.getValue());
    }
    return parts;
  }
}
