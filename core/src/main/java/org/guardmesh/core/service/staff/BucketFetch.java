package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Asks for the assignments of some buckets, except those whose hashes it lists. */
record BucketFetch(Map<Integer, Set<Integer>> knownHashesByBucket) implements Message {
  static final MessageType<BucketFetch> TYPE = new MessageType<>(98, BucketFetch::decode);

  /** The hashes that fill a datagram. A bucket's own fields count as one. */
  private static final int MAX_HASH_COUNT = 340;

  /** Lists as many of the buckets that differ as fit, from {@code firstBucket} on. */
  static BucketFetch create(AssignmentTable table, BucketSummary peerSummary, int firstBucket) {
    Map<Integer, Set<Integer>> ownHashes = new HashMap<>();
    for (Assignment assignment : table.getAssignments()) {
      Set<Integer> hashes =
          ownHashes.computeIfAbsent(BucketSummary.getBucket(assignment), unused -> new HashSet<>());
      // A larger bucket is still fetched, and the reply repeats its unlisted assignments.
      if (hashes.size() < MAX_HASH_COUNT - 1) {
        hashes.add(assignment.getHash());
      }
    }
    int[] ownSums = BucketSummary.create(table).hashSums();
    Map<Integer, Set<Integer>> selected = new LinkedHashMap<>();
    int hashCount = 0;
    for (int offset = 0; offset < BucketSummary.BUCKET_COUNT; offset++) {
      int bucket = (firstBucket + offset) % BucketSummary.BUCKET_COUNT;
      Set<Integer> hashes = ownHashes.getOrDefault(bucket, Set.of());
      if (ownSums[bucket] != peerSummary.hashSums()[bucket]
          && hashCount + hashes.size() < MAX_HASH_COUNT) {
        hashCount += hashes.size() + 1;
        selected.put(bucket, hashes);
      }
    }
    return new BucketFetch(selected);
  }

  boolean isRequested(Assignment assignment) {
    Set<Integer> knownHashes = knownHashesByBucket.get(BucketSummary.getBucket(assignment));
    return knownHashes != null && !knownHashes.contains(assignment.getHash());
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    knownHashesByBucket.forEach(
        (bucket, hashes) -> {
          writer.writeU8(bucket);
          writer.writeVarint(hashes.size());
          hashes.forEach(writer::writeInt);
        });
  }

  private static BucketFetch decode(WireReader reader) {
    Map<Integer, Set<Integer>> knownHashesByBucket = new LinkedHashMap<>();
    while (reader.getRemaining() > 0) {
      Set<Integer> hashes = new LinkedHashSet<>();
      knownHashesByBucket.put(reader.readU8(), hashes);
      for (int remaining = reader.readVarint(MAX_HASH_COUNT); remaining > 0; remaining--) {
        hashes.add(reader.readInt());
      }
    }
    return new BucketFetch(knownHashesByBucket);
  }
}
