package org.guardmesh.core.service.alert.repair;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** A digest for each bucket of senders. It asks for the {@link Inventory} of those that differ. */
final class Summary implements Message {
  static final MessageType<Summary> TYPE = new MessageType<>(34, Summary::decode);

  private static final int MAX_BUCKET_COUNT = 128;

  /** Balances the 5 bytes of a bucket here against the 11 bytes of each chain in the reply. */
  private static final int CHAINS_PER_BUCKET = 6;

  private static final int DETAILED_BUCKETS_PER_CHAIN = 6;
  private static final int BUCKET_COUNT_RANGE = 8;

  private final long[] counts;
  private final int[] hashes;

  private Summary(int bucketCount) {
    counts = new long[bucketCount];
    hashes = new int[bucketCount];
  }

  static Summary compute(ChainTable chains) {
    int bucketCount = 1 + chains.getChains().size() / CHAINS_PER_BUCKET;
    return compute(chains, Math.min(bucketCount, MAX_BUCKET_COUNT));
  }

  /**
   * Returns a summary in which few senders share a bucket. The bucket count varies, so that the
   * next one separates them.
   */
  static Summary computeDetailed(ChainTable chains, SplittableRandom random) {
    int bucketCount =
        2 * BUCKET_COUNT_RANGE + chains.getChains().size() * DETAILED_BUCKETS_PER_CHAIN;
    return compute(
        chains, Math.min(bucketCount, MAX_BUCKET_COUNT) - random.nextInt(BUCKET_COUNT_RANGE));
  }

  /** Returns the summary with one bucket, which is equivalent to {@code digest}. */
  static Summary fromDigest(Digest digest) {
    Summary summary = new Summary(1);
    summary.counts[0] = digest.count();
    summary.hashes[0] = digest.hash();
    return summary;
  }

  /** Returns the summary of {@code chains} with the same buckets as this one. */
  Summary computeCounterpart(ChainTable chains) {
    return compute(chains, counts.length);
  }

  boolean differsFor(ChainId chain, Summary other) {
    return differsAt(getBucket(chain), other);
  }

  /** Returns whether this summary proves that its node has a record that {@code other} lacks. */
  boolean hasMoreThan(Summary other) {
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (counts[bucket] >= other.counts[bucket] && differsAt(bucket, other)) {
        return true;
      }
    }
    return false;
  }

  int getBucketCount() {
    return counts.length;
  }

  long getCount(int bucket) {
    return counts[bucket];
  }

  int getHash(int bucket) {
    return hashes[bucket];
  }

  long getRecordCount() {
    return Arrays.stream(counts).sum();
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(counts.length - 1);
    for (int bucket = 0; bucket < counts.length; bucket++) {
      writer.writeVarint(counts[bucket]);
      if (counts[bucket] > 0) {
        writer.writeInt(hashes[bucket]);
      }
    }
  }

  static Summary decode(WireReader reader) {
    Summary summary = new Summary(1 + reader.readVarint(MAX_BUCKET_COUNT - 1));
    for (int bucket = 0; bucket < summary.counts.length; bucket++) {
      summary.counts[bucket] = reader.readVarint();
      summary.hashes[bucket] = summary.counts[bucket] > 0 ? reader.readInt() : 0;
    }
    return summary;
  }

  private static Summary compute(ChainTable chains, int bucketCount) {
    Summary summary = new Summary(bucketCount);
    for (Chain chain : chains.getChains()) {
      int bucket = summary.getBucket(chain.getId());
      summary.counts[bucket] += chain.getPublishedCount();
      summary.hashes[bucket] += chain.getId().computeHash(chain.getPublishedCount());
    }
    return summary;
  }

  int getBucket(ChainId chain) {
    return chain.sender() % counts.length;
  }

  private boolean differsAt(int bucket, Summary other) {
    return counts[bucket] != other.counts[bucket] || hashes[bucket] != other.hashes[bucket];
  }
}
