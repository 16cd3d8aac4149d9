package org.guardmesh.core.service.alert.log;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/** What this node holds of one chain. Each count is a prefix, and includes expired records. */
public final class Chain {
  final ChainId id;

  /** The records that have expired. */
  int expiredCount;

  /** The record whose watermark set {@link #expiredCount}. */
  @Nullable RecordId expiryId;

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

  public ChainId getId() {
    return id;
  }

  public int getExpiredCount() {
    return expiredCount;
  }

  public int getSyncedCount() {
    return syncedCount;
  }

  public int getPublishedCount() {
    return publishedCount;
  }

  public List<RecordId> getEarlierHeads() {
    return earlierHeads;
  }

  public boolean hasMerge() {
    return lastMerge != null;
  }

  public int getCount() {
    return expiredCount + entries.size();
  }

  public boolean isExpired() {
    return entries.isEmpty();
  }

  public RecordId getPublishedHead() {
    return new RecordId(id, publishedCount);
  }

  public @Nullable LogEntry findEntry(int sequence) {
    boolean isHeld = sequence > expiredCount && sequence <= getCount();
    return isHeld ? entries.get(sequence - expiredCount - 1) : null;
  }

  void add(LogEntry entry) {
    entries.add(entry);
  }

  long countBookkeepingThrough(int sequence) {
    return entries.stream()
        .limit(Math.max(0, sequence - expiredCount))
        .filter(entry -> entry.isBookkeeping)
        .count();
  }

  void expireThrough(int sequence, RecordId newExpiryId) {
    if (sequence > expiredCount) {
      entries.subList(0, Math.min(entries.size(), sequence - expiredCount)).clear();
      expiredCount = sequence;
      expiryId = newExpiryId;
    }
  }
}
