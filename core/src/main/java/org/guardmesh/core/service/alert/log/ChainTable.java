package org.guardmesh.core.service.alert.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/** The version vector of this node, its digest, and the heads of each sender's log. */
public final class ChainTable {
  private static final int MAX_EXPIRED_HEAD_COUNT = 4;

  private final Map<ChainId, Chain> chains = new LinkedHashMap<>();
  private final Map<Integer, List<Chain>> headsBySender = new HashMap<>();
  private final Map<Integer, List<Chain>> expiredChainsBySender = new HashMap<>();
  private long digestCount;
  private int digestHash;
  private long bookkeepingCount;
  private List<RecordId> expectedHeads = List.of();

  /** Returns the number of published records, expired ones included. It never decreases. */
  public long getDigestCount() {
    return digestCount;
  }

  /** Returns the sum of {@link ChainId#computeHash} over all chains. */
  public int getDigestHash() {
    return digestHash;
  }

  /** Returns the digest without recent heads. */
  public Digest getDigest() {
    return getDigest(List.of());
  }

  public Digest getDigest(List<RecordId> recentHeads) {
    return new Digest(digestCount, digestHash, bookkeepingCount, recentHeads);
  }

  /** Returns whether the last held record of {@code id} is bookkeeping, as the next probably is. */
  public boolean endsWithBookkeeping(ChainId id) {
    LogEntry last = findEntry(new RecordId(id, Math.max(1, getCount(id))));
    return last != null && last.isBookkeeping;
  }

  /** Returns whether the node that sent {@code digest} has published the same records. */
  public boolean matches(Digest digest) {
    return digest.count() == digestCount && digest.hash() == digestHash;
  }

  /** Returns the chains in the order of their first record, which puts predecessors first. */
  public Collection<Chain> getChains() {
    return chains.values();
  }

  public @Nullable Chain findChain(ChainId id) {
    return chains.get(id);
  }

  public @Nullable LogEntry findEntry(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain == null ? null : chain.findEntry(id.sequence());
  }

  public int getCount(ChainId id) {
    Chain chain = chains.get(id);
    return chain == null ? 0 : chain.getCount();
  }

  /** Returns whether the record is held or has expired. */
  public boolean contains(RecordId id) {
    return id.sequence() <= getCount(id.chain());
  }

  public boolean isPublished(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain != null && id.sequence() <= chain.publishedCount;
  }

  /** Sets the heads of this device's earlier chains that a neighbor is about to supply. */
  public void setExpectedHeads(List<RecordId> heads) {
    expectedHeads = heads;
  }

  boolean isPublishedOrExpected(RecordId id) {
    return isPublished(id) || expectedHeads.contains(id);
  }

  public boolean isSynced(RecordId id) {
    Chain chain = chains.get(id.chain());
    return chain != null && id.sequence() <= chain.syncedCount;
  }

  /** Returns a predecessor of {@code record} that is neither held nor expired, if there is one. */
  public @Nullable RecordId findMissingPredecessor(AlertRecord record) {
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
  public List<RecordId> listOtherHeads(ChainId author) {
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
   * Returns the heads that the first record of {@code author} must name. Without a live one, these
   * are the last that expired, so that a receiver that still holds them takes their watermark
   * first.
   */
  public List<RecordId> listFirstHeads(ChainId author) {
    List<RecordId> heads = listOtherHeads(author);
    if (heads.isEmpty()) {
      expiredChainsBySender
          .getOrDefault(author.sender(), List.of())
          .forEach(chain -> heads.add(new RecordId(chain.id, chain.getCount())));
    }
    return heads;
  }

  /** Returns the published heads of the log of {@code sender}. */
  public List<RecordId> listPublishedHeads(int sender) {
    return headsBySender.getOrDefault(sender, List.of()).stream()
        .filter(head -> head.publishedCount > head.expiredCount)
        .map(Chain::getPublishedHead)
        .limit(RecordId.MAX_LIST_SIZE)
        .collect(Collectors.toList());
  }

  /** Notes which chains the authentic {@code record} names as earlier, and returns its own. */
  public Chain addHeads(AlertRecord record) {
    Chain chain = chains.computeIfAbsent(record.getId().chain(), Chain::new);
    if (!record.getHeads().isEmpty()) {
      chain.earlierHeads = RecordId.mergeHeads(chain.earlierHeads, record.getHeads());
    }
    if (record.isMerge()) {
      Chain merged = chains.computeIfAbsent(record.getMergedChain(), Chain::new);
      RecordId lastId = merged.lastMerge == null ? null : merged.lastMerge.getId();
      if (lastId == null
          || (lastId.chain().equals(chain.id)
              ? record.getId().sequence() > lastId.sequence()
              : !merged.equals(chain))) {
        merged.lastMerge = record;
      }
      List<RecordId> heads = ((RecordBody.Merge) record.decodeBody()).earlierHeads();
      merged.earlierHeads = RecordId.mergeHeads(merged.earlierHeads, heads);
    }
    return chain;
  }

  /**
   * Returns whether the new {@code record} is late: whether the log has a record of its sender from
   * a boot that is not known to be earlier. Call {@link #addHeads} first.
   */
  boolean isLate(AlertRecord record) {
    ChainId id = record.getId().chain();
    for (Chain head : headsBySender.getOrDefault(id.sender(), List.of())) {
      if (!head.id.equals(id) && !head.isExpired() && !isEarlier(head.id, id)) {
        return !record.isExpiry();
      }
    }
    return false;
  }

  /**
   * Returns whether {@code later} names {@code earlier}, directly or through other chains. Two
   * clones name each other, so each of their chains is earlier than itself.
   */
  public boolean isEarlier(ChainId earlier, ChainId later) {
    Set<ChainId> visited = new HashSet<>();
    ArrayDeque<ChainId> queue = new ArrayDeque<>(List.of(later));
    while (!queue.isEmpty()) {
      Chain chain = chains.get(queue.remove());
      for (RecordId head : chain == null ? List.<RecordId>of() : chain.earlierHeads) {
        if (visited.add(head.chain())) {
          queue.add(head.chain());
        }
      }
    }
    return visited.contains(earlier);
  }

  /** Adds the {@code entry} of a new record whose predecessors are present. */
  void add(AlertRecord record, LogEntry entry) {
    Chain chain = chains.computeIfAbsent(record.getId().chain(), Chain::new);
    chain.add(entry);
    bookkeepingCount += entry.isBookkeeping ? 1 : 0;
    if (record.isExpiry()) {
      return;
    }
    List<Chain> heads =
        headsBySender.computeIfAbsent(chain.id.sender(), sender -> new ArrayList<>(1));
    heads.removeIf(
        head ->
            head.id.equals(chain.id)
                || head.isExpired()
                || record.getHeads().contains(new RecordId(head.id, head.getCount())));
    heads.add(chain);
  }

  /** Makes the chain available to peers through {@code head}. */
  public void publish(RecordId head) {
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
      Chain chain = chains.computeIfAbsent(watermark.chain(), Chain::new);
      bookkeepingCount -= chain.countBookkeepingThrough(watermark.sequence());
      chain.expireThrough(watermark.sequence(), expiry.getId());
      List<Chain> expired =
          expiredChainsBySender.computeIfAbsent(chain.id.sender(), sender -> new ArrayList<>(1));
      expired.remove(chain);
      expired.add(chain);
      if (expired.size() > MAX_EXPIRED_HEAD_COUNT) {
        expired.remove(0);
      }
      publish(watermark);
    }
  }
}
