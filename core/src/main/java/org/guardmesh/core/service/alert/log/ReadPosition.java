package org.guardmesh.core.service.alert.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * What a cursor says that its client has read: the entries through an index, and the heads of the
 * records that were not durable. A restart can lose those, and they then return at other indexes.
 */
final class ReadPosition {
  /** Keeps a cursor within an HTTP request line. The least recently read chain is dropped. */
  static final int MAX_HEAD_COUNT = 64;

  /** An index, and the boot that assigned it. */
  record Location(long writerId, long index) {
    static final Location START = new Location(0, 0);

    @Override
    public String toString() {
      return Long.toHexString(writerId) + "-" + index;
    }
  }

  private final ChainTable chains;
  private final long index;
  private final Location durableLocation;
  private final Map<ChainId, RecordId> headsByChain = new LinkedHashMap<>();

  ReadPosition(ChainTable chains, long index, Location durableLocation, List<RecordId> heads) {
    this.chains = chains;
    this.index = index;
    this.durableLocation = durableLocation;
    heads.forEach(this::addHead);
  }

  /** Returns the index that the cursor names. */
  long getIndex() {
    return index;
  }

  boolean hasRead(RecordId id) {
    RecordId head = headsByChain.get(id.chain());
    LogEntry entry = chains.findEntry(id);
    return (head != null && id.sequence() <= head.sequence())
        || (entry != null && entry.index <= index);
  }

  /**
   * Returns whether the client has read a record that may be newer than {@code entry}, and that the
   * log did not have when it took {@code entry}.
   */
  boolean isLate(LogEntry entry) {
    ChainId chain = entry.getId().chain();
    // A record that this device signed on this disk is newer than any that it showed before.
    return chain.bootId() != entry.writerId
        && headsByChain.values().stream()
            .anyMatch(
                head ->
                    head.getSender() == chain.sender()
                        && !head.chain().equals(chain)
                        && !isHeldThrough(head, entry.index)
                        && !chains.isEarlier(head.chain(), chain));
  }

  /**
   * Notes that the client reads {@code entry}, and returns its cursor.
   *
   * @param writerId the boot that the cursor names
   * @param syncedLocation the last durable entry. It goes back after a start-up whose sync fails.
   */
  String advanceCursor(LogEntry entry, long writerId, Location syncedLocation) {
    Location durable =
        syncedLocation.index() < durableLocation.index() ? durableLocation : syncedLocation;
    headsByChain
        .values()
        .removeIf(head -> isHeldThrough(head, Math.min(entry.index, durable.index())));
    StringJoiner cursor = new StringJoiner(".");
    cursor.add(new Location(writerId, entry.index).toString());
    if (entry.index > durable.index()) {
      cursor.add(durable.toString());
      addHead(entry.getId());
    }
    headsByChain.values().forEach(head -> cursor.add(head.toString()));
    return cursor.toString();
  }

  private void addHead(RecordId head) {
    headsByChain.remove(head.chain());
    headsByChain.put(head.chain(), head);
    if (headsByChain.size() > MAX_HEAD_COUNT) {
      headsByChain.remove(headsByChain.keySet().iterator().next());
    }
  }

  /** Returns whether the record {@code id} has expired, or has at most {@code lastIndex}. */
  private boolean isHeldThrough(RecordId id, long lastIndex) {
    LogEntry entry = chains.findEntry(id);
    return entry == null ? chains.contains(id) : entry.index <= lastIndex;
  }
}
