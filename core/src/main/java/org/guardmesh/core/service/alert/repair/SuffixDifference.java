package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.List;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Infers the records that a peer lacks from its {@link Summary} alone, without a round trip.
 *
 * <p>After an outage, they are almost always the last ones that this node stored in each bucket.
 * Records are taken from the end of the log until the bucket's hash equals the peer's.
 */
final class SuffixDifference {
  /** A longer backlog is left to the pull, which is paced. */
  static final int MAX_RECORD_COUNT = 400;

  private static final int MAX_SCANNED_ENTRIES = 4096;

  /** Each record of a bucket that only the peer has hides one that it lacks from the counts. */
  private static final int MAX_HIDDEN_RECORDS = 4;

  private SuffixDifference() {}

  /** Returns, in log order, the records that the node of {@code remote} probably lacks. */
  static ArrayDeque<RecordId> listMissing(AlertLog log, Summary remote) {
    Summary local = remote.computeCounterpart(log.getChains());
    long[] allowances = new long[remote.getBucketCount()];
    int[] hashDifferences = new int[allowances.length];
    long totalSurplus = 0;
    int openCount = 0;
    for (int bucket = 0; bucket < allowances.length; bucket++) {
      long surplus = local.getCount(bucket) - remote.getCount(bucket);
      hashDifferences[bucket] = local.getHash(bucket) - remote.getHash(bucket);
      if (surplus >= 0 && hashDifferences[bucket] != 0) {
        allowances[bucket] = surplus + MAX_HIDDEN_RECORDS;
        totalSurplus += surplus;
        openCount++;
      }
    }
    ArrayDeque<RecordId> missingIds = new ArrayDeque<>();
    if (totalSurplus > MAX_RECORD_COUNT) {
      return missingIds;
    }
    List<LogEntry> entries = log.getEntries();
    int firstIndex = Math.max(0, entries.size() - MAX_SCANNED_ENTRIES);
    for (int index = entries.size() - 1; index >= firstIndex && openCount > 0; index--) {
      RecordId id = entries.get(index).getId();
      int bucket = remote.getBucket(id.chain());
      if (allowances[bucket] > 0 && log.getChains().isPublished(id)) {
        missingIds.addFirst(id);
        hashDifferences[bucket] -=
            id.chain().computeHash(id.sequence()) - id.chain().computeHash(id.sequence() - 1);
        allowances[bucket] = hashDifferences[bucket] == 0 ? 0 : allowances[bucket] - 1;
        openCount -= allowances[bucket] == 0 ? 1 : 0;
      }
    }
    return missingIds;
  }
}
