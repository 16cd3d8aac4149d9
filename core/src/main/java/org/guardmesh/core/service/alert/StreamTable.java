package org.guardmesh.core.service.alert;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The version vector of this node, its digest, and the heads of each sender's log. */
final class StreamTable {
  private final Map<StreamId, StreamState> streams = new LinkedHashMap<>();
  private final Map<Integer, List<StreamState>> headsBySender = new HashMap<>();
  private long digestCount;
  private int digestHash;

  /** Returns the number of published records, expired ones included. It never decreases. */
  long getDigestCount() {
    return digestCount;
  }

  /** Returns the sum of {@link StreamId#computeHash} over all streams. */
  int getDigestHash() {
    return digestHash;
  }

  /** Returns the streams in the order of their first record, which puts predecessors first. */
  Collection<StreamState> getStreams() {
    return streams.values();
  }

  @Nullable StreamState findStream(StreamId id) {
    return streams.get(id);
  }

  @Nullable AlertRecord findRecord(RecordId id) {
    StreamState stream = streams.get(id.stream());
    return stream == null ? null : stream.findRecord(id.sequence());
  }

  int getCount(StreamId id) {
    StreamState stream = streams.get(id);
    return stream == null ? 0 : stream.getCount();
  }

  /** Returns whether the record is held or has expired. */
  boolean contains(RecordId id) {
    return id.sequence() <= getCount(id.stream());
  }

  boolean isPublished(RecordId id) {
    StreamState stream = streams.get(id.stream());
    return stream != null && id.sequence() <= stream.publishedCount;
  }

  boolean isSynced(RecordId id) {
    StreamState stream = streams.get(id.stream());
    return stream != null && id.sequence() <= stream.syncedCount;
  }

  /** Returns a predecessor of {@code record} that is neither held nor expired, if there is one. */
  @Nullable RecordId findMissingPredecessor(AlertRecord record) {
    RecordId id = record.getId();
    if (id.sequence() - 1 > getCount(id.stream())) {
      return new RecordId(id.stream(), id.sequence() - 1);
    }
    for (RecordId head : record.getHeads()) {
      if (!contains(head)) {
        return head;
      }
    }
    return null;
  }

  /** Returns the heads that the next record of {@code author} must name. */
  List<RecordId> listOtherHeads(StreamId author) {
    List<RecordId> heads = new ArrayList<>();
    for (StreamState head : headsBySender.getOrDefault(author.sender(), List.of())) {
      if (!head.id.equals(author)
          && !head.isExpired()
          && heads.size() < AlertRecord.MAX_HEAD_COUNT) {
        heads.add(new RecordId(head.id, head.getCount()));
      }
    }
    return heads;
  }

  /**
   * Adds a new record whose predecessors are present, and returns whether it is late: whether a
   * record of its sender is already here that it does not descend from.
   */
  boolean add(AlertRecord record) {
    StreamState stream = streams.computeIfAbsent(record.getId().stream(), StreamState::new);
    stream.add(record);
    if (record.isExpiry()) {
      return false;
    }
    List<StreamState> heads =
        headsBySender.computeIfAbsent(stream.id.sender(), sender -> new ArrayList<>(1));
    heads.removeIf(
        head ->
            head.id.equals(stream.id)
                || head.isExpired()
                || record.getHeads().contains(new RecordId(head.id, head.getCount())));
    heads.add(stream);
    return heads.size() > 1;
  }

  /** Makes the stream available to peers through {@code head}. */
  void publish(RecordId head) {
    StreamState stream = streams.computeIfAbsent(head.stream(), StreamState::new);
    if (head.sequence() > stream.publishedCount) {
      digestCount += head.sequence() - stream.publishedCount;
      digestHash += stream.id.computeHash(head.sequence());
      digestHash -= stream.id.computeHash(stream.publishedCount);
      stream.publishedCount = head.sequence();
    }
  }

  void markSynced(RecordId head) {
    StreamState stream = streams.computeIfAbsent(head.stream(), StreamState::new);
    stream.syncedCount = Math.max(stream.syncedCount, head.sequence());
  }

  /** Raises the watermarks that {@code expiry} lists. */
  void expire(AlertRecord expiry) {
    for (RecordId watermark : ((RecordBody.Expiry) expiry.decodeBody()).watermarks()) {
      streams
          .computeIfAbsent(watermark.stream(), StreamState::new)
          .expireThrough(watermark.sequence());
      publish(watermark);
    }
  }
}
