package org.guardmesh.core.service.alert;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The version vector of this node, its digest, and the heads of each sender's log. */
final class ChainTable {
  private final Map<ChainId, Chain> chains = new LinkedHashMap<>();
  private final Map<Integer, List<Chain>> headsBySender = new HashMap<>();
  private long digestCount;
  private int digestHash;

  /** Returns the number of published records, expired ones included. It never decreases. */
  long getDigestCount() {
    return digestCount;
  }

  /** Returns the sum of {@link ChainId#computeHash} over all chains. */
  int getDigestHash() {
    return digestHash;
  }

  /** Returns the chains in the order of their first record, which puts predecessors first. */
  Collection<Chain> getChains() {
    return chains.values();
  }

  @Nullable Chain findChain(ChainId id) {
    return chains.get(id);
  }

  @Nullable AlertRecord findRecord(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain == null ? null : chain.findRecord(id.sequence());
  }

  int getCount(ChainId id) {
    Chain chain = chains.get(id);
    return chain == null ? 0 : chain.getCount();
  }

  /** Returns whether the record is held or has expired. */
  boolean contains(RecordId id) {
    return id.sequence() <= getCount(id.chain());
  }

  boolean isPublished(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain != null && id.sequence() <= chain.publishedCount;
  }

  boolean isSynced(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain != null && id.sequence() <= chain.syncedCount;
  }

  /** Returns a predecessor of {@code record} that is neither held nor expired, if there is one. */
  @Nullable RecordId findMissingPredecessor(AlertRecord record) {
    RecordId id = record.getId();
    if (id.sequence() - 1 > getCount(id.chain())) {
      return new RecordId(id.chain(), id.sequence() - 1);
    }
    for (RecordId head : record.getHeads()) {
      if (!contains(head)) {
        return head;
      }
    }
    return null;
  }

  /** Returns the heads that the next record of {@code author} must name. */
  List<RecordId> listOtherHeads(ChainId author) {
    List<RecordId> heads = new ArrayList<>();
    for (Chain head : headsBySender.getOrDefault(author.sender(), List.of())) {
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
    Chain chain = chains.computeIfAbsent(record.getId().chain(), Chain::new);
    chain.add(record);
    if (record.isExpiry()) {
      return false;
    }
    List<Chain> heads =
        headsBySender.computeIfAbsent(chain.id.sender(), sender -> new ArrayList<>(1));
    heads.removeIf(
        head ->
            head.id.equals(chain.id)
                || head.isExpired()
                || record.getHeads().contains(new RecordId(head.id, head.getCount())));
    heads.add(chain);
    return heads.size() > 1;
  }

  /** Makes the chain available to peers through {@code head}. */
  void publish(RecordId head) {
    Chain chain = chains.computeIfAbsent(head.chain(), Chain::new);
    if (head.sequence() > chain.publishedCount) {
      digestCount += head.sequence() - chain.publishedCount;
      digestHash += chain.id.computeHash(head.sequence());
      digestHash -= chain.id.computeHash(chain.publishedCount);
      chain.publishedCount = head.sequence();
    }
  }

  void markSynced(RecordId head) {
    Chain chain = chains.computeIfAbsent(head.chain(), Chain::new);
    chain.syncedCount = Math.max(chain.syncedCount, head.sequence());
  }

  /** Raises the watermarks that {@code expiry} lists. */
  void expire(AlertRecord expiry) {
    for (RecordId watermark : ((RecordBody.Expiry) expiry.decodeBody()).watermarks()) {
      chains.computeIfAbsent(watermark.chain(), Chain::new).expireThrough(watermark.sequence());
      publish(watermark);
    }
  }
}
