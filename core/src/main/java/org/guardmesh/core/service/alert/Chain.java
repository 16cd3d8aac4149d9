package org.guardmesh.core.service.alert;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What this node holds of one chain. Each count is a prefix, and includes expired records. */
final class Chain {
  final ChainId id;

  /** The records that have expired. */
  int expiredCount;

  /** The records that are on disk. */
  int syncedCount;

  /** The records that peers can obtain: all, except this node's own while they await their sync. */
  int publishedCount;

  /** The highest head of each of the sender's other chains that a record of this one has named. */
  List<RecordId> earlierHeads = List.of();

  /**
   * This chain's last known {@link RecordBody.Merge}, which may still wait for its predecessors.
   */
  @Nullable AlertRecord lastMerge;

  private final List<LogEntry> entries = new ArrayList<>(1);

  Chain(ChainId id) {
    this.id = id;
  }

  int getCount() {
    return expiredCount + entries.size();
  }

  boolean isExpired() {
    return entries.isEmpty();
  }

  RecordId getPublishedHead() {
    return new RecordId(id, publishedCount);
  }

  @Nullable LogEntry findEntry(int sequence) {
    boolean isHeld = sequence > expiredCount && sequence <= getCount();
    return isHeld ? entries.get(sequence - expiredCount - 1) : null;
  }

  void add(LogEntry entry) {
    entries.add(entry);
  }

  void expireThrough(int sequence) {
    if (sequence > expiredCount) {
      entries.subList(0, Math.min(entries.size(), sequence - expiredCount)).clear();
      expiredCount = sequence;
    }
  }
}
