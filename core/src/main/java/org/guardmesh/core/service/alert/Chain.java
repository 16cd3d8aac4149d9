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

  private final List<AlertRecord> records = new ArrayList<>(1);

  Chain(ChainId id) {
    this.id = id;
  }

  int getCount() {
    return expiredCount + records.size();
  }

  boolean isExpired() {
    return records.isEmpty();
  }

  RecordId getPublishedHead() {
    return new RecordId(id, publishedCount);
  }

  @Nullable AlertRecord findRecord(int sequence) {
    boolean isHeld = sequence > expiredCount && sequence <= getCount();
    return isHeld ? records.get(sequence - expiredCount - 1) : null;
  }

  void add(AlertRecord record) {
    records.add(record);
  }

  void expireThrough(int sequence) {
    if (sequence > expiredCount) {
      records.subList(0, Math.min(records.size(), sequence - expiredCount)).clear();
      expiredCount = sequence;
    }
  }
}
