package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.SegmentRecovery;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.record.RecordPolicy;

/** Verifies received records, and appends each to the log once its predecessors are there. */
final class Inbox implements SegmentRecovery.Importer {
  private static final int MAX_PENDING_COUNT = 4096;

  /** Learns of records that are missing here. */
  interface GapListener {
    /**
     * Reports that {@code sender} forwarded a successor of {@code missing}.
     *
     * @param isUrgent whether to fetch the chain of {@code missing} before others
     */
    void onGap(RecordId missing, Neighbor sender, boolean isUrgent);
  }

  private final Keyring keyring;
  private final AlertLog log;
  private final ChainTable chains;
  private final UrgentAlerts urgentAlerts;
  private final GapListener gapListener;
  private final Counters<AlertCounter> counters;
  private final Map<RecordId, AlertRecord> pending = new LinkedHashMap<>();
  private final Map<RecordId, List<AlertRecord>> pendingByPredecessor = new HashMap<>();

  Inbox(
      NodeContext context,
      Keyring keyring,
      AlertLog log,
      UrgentAlerts urgentAlerts,
      GapListener gapListener) {
    this.keyring = keyring;
    this.log = log;
    this.chains = log.getChains();
    this.urgentAlerts = urgentAlerts;
    this.gapListener = gapListener;
    this.counters = context.getCounters(AlertCounter.class);
  }

  /** Returns whether the record is in the log, has expired, or waits for a predecessor. */
  boolean isKnown(RecordId id) {
    return chains.contains(id) || pending.containsKey(id);
  }

  @Override
  public void previewRecord(AlertRecord record) {
    urgentAlerts.onVerified(record);
    if (record.isMerge()) {
      chains.addHeads(record);
    }
  }

  @Override
  public void importRecord(AlertRecord record) {
    if (!isKnown(record.getId())) {
      previewRecord(record);
      insertRecord(record);
    }
  }

  /** Returns up to {@code count} of the records that wait for a predecessor. */
  List<RecordId> listPendingIds(int count) {
    return pending.keySet().stream().limit(count).collect(Collectors.toList());
  }

  /** Returns whether the next record of {@code chain} is here, and waits for another chain. */
  boolean isBlocked(ChainId chain) {
    return !pending.isEmpty()
        && pending.containsKey(new RecordId(chain, chains.getCount(chain) + 1));
  }

  /** Accepts the valid records of {@code bundle}, and returns those that were new. */
  List<AlertRecord> accept(Bundle bundle, Neighbor sender) {
    List<AlertRecord> records = bundle.records();
    if (bundle.needsResolution() && !urgentAlerts.hasEarlyResolution(records.get(0).getId())) {
      return List.of();
    }
    List<AlertRecord> newRecords = selectNewAuthentic(records);
    if (newRecords.isEmpty()) {
      return newRecords;
    }
    newRecords.forEach(this::previewRecord);
    // Watermarks free memory and disk space.
    if (log.isFull() && !newRecords.stream().allMatch(AlertRecord::isExpiry)) {
      counters.add(AlertCounter.ALERT_DROPPED_LOG_FULL, newRecords.size());
      return List.of();
    }
    if (bundle.needsMerge()) {
      RecordId first = records.get(0).getId();
      Chain chain = chains.findChain(first.chain());
      if (chain == null || !chain.hasMerge() || requestEarlierChains(first, sender)) {
        return List.of();
      }
    }
    for (int index = 1; index < records.size(); index++) {
      AlertRecord record = records.get(index);
      if (records.get(index - 1).isMergeOf(record)
          && newRecords.contains(record)
          && requestEarlierChains(record.getId(), sender)) {
        newRecords.remove(record);
      }
    }
    newRecords.forEach(this::insertRecord);
    for (AlertRecord record : newRecords) {
      RecordId missing = chains.findMissingPredecessor(record);
      if (missing != null && (record.isUrgent() || !pending.containsKey(missing))) {
        gapListener.onGap(missing, sender, record.isUrgent());
      }
    }
    return newRecords;
  }

  /**
   * Returns whether chains that precede the one of {@code first} are missing. If so, it requests
   * them and then {@code first} again. Nothing waits for them here, in case they are lost for good.
   */
  private boolean requestEarlierChains(RecordId first, Neighbor sender) {
    List<RecordId> missing =
        new ArrayList<>(Objects.requireNonNull(chains.findChain(first.chain())).getEarlierHeads());
    missing.removeIf(chains::contains);
    if (missing.isEmpty()) {
      return false;
    }
    missing.add(first);
    missing.forEach(head -> gapListener.onGap(head, sender, true));
    return true;
  }

  /** Works backwards, so that one signature check covers a run of hash-chained records. */
  private List<AlertRecord> selectNewAuthentic(List<AlertRecord> records) {
    List<AlertRecord> selected = new ArrayList<>(0);
    AlertRecord successor = null;
    for (int index = records.size() - 1; index >= 0; index--) {
      AlertRecord record = records.get(index);
      if (isKnown(record.getId())) {
        continue;
      }
      Member author = keyring.getRoster().findMember(record.getId().getSender());
      boolean isChained = successor != null && successor.isSuccessorOf(record);
      if (author == null
          || !(isChained || keyring.verify(AlertRecord.PURPOSE, record.getSigned()))) {
        counters.increment(AlertCounter.ALERT_DROPPED_SIGNATURE);
      } else if (!RecordPolicy.isPermitted(author, record)) {
        counters.increment(AlertCounter.ALERT_DROPPED_ROLE);
      } else {
        selected.add(record);
        successor = record;
      }
    }
    Collections.reverse(selected);
    return selected;
  }

  /**
   * Appends {@code record} and all that waited for it, or defers it until its predecessors arrive.
   */
  private void insertRecord(AlertRecord record) {
    ArrayDeque<AlertRecord> candidates = new ArrayDeque<>(2);
    for (AlertRecord next = record; next != null; next = candidates.poll()) {
      if (!pending.isEmpty()) {
        pending.remove(next.getId());
      }
      RecordId stillMissing = chains.findMissingPredecessor(next);
      if (stillMissing != null) {
        deferRecord(next, stillMissing);
      } else if (!chains.contains(next.getId())) {
        log.append(next, true, urgentAlerts.getArrivalMs(next));
        releaseSuccessors(next, candidates);
      }
    }
  }

  private void releaseSuccessors(AlertRecord appended, Collection<AlertRecord> candidates) {
    if (appended.isExpiry()) {
      candidates.addAll(pending.values());
      clearPending();
    } else if (!pendingByPredecessor.isEmpty()) {
      List<AlertRecord> successors = pendingByPredecessor.remove(appended.getId());
      if (successors != null) {
        candidates.addAll(successors);
      }
    }
  }

  private void deferRecord(AlertRecord record, RecordId missing) {
    if (pending.size() == MAX_PENDING_COUNT) {
      evictPending();
    }
    if (pending.put(record.getId(), record) == null) {
      pendingByPredecessor.computeIfAbsent(missing, id -> new ArrayList<>(1)).add(record);
    }
  }

  /** Keeps each chain's next record, without which its successors would be fetched again. */
  private void evictPending() {
    int previousCount = pending.size();
    pending.keySet().removeIf(id -> id.sequence() != chains.getCount(id.chain()) + 1);
    if (pending.size() > MAX_PENDING_COUNT / 2) {
      pending.clear();
    }
    pendingByPredecessor
        .values()
        .forEach(successors -> successors.removeIf(next -> !pending.containsKey(next.getId())));
    pendingByPredecessor.values().removeIf(List::isEmpty);
    counters.add(AlertCounter.ALERT_DROPPED_PENDING_FULL, previousCount - pending.size());
  }

  private void clearPending() {
    pending.clear();
    pendingByPredecessor.clear();
  }
}
