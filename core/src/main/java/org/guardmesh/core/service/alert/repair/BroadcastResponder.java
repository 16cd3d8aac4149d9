package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Broadcasts the records that most radio neighbors lack, unless other holders do so first.
 *
 * <p>On a congested channel a frame reaches a given neighbor about one time in three, so a request
 * and its reply seldom both arrive, and most copies of a flood are redundant. Some holder does hear
 * each {@link RecordFilter}. Holders take turns at random, and each turn is one full datagram with
 * the holder's own filter, so that requests need few frames of their own.
 */
final class BroadcastResponder implements AlertLog.Observer {
  /** If the holders are as many as assumed, one answers in about a tenth of this time. */
  private static final long ANSWER_TIMEOUT_US = 40_000;

  /** More records than one datagram holds. */
  private static final int MAX_READ_COUNT = 16;

  /** A guess must fit in about one datagram. */
  private static final int MAX_DENSE_LAG_COUNT = 5;

  /** The flood of a younger record may still reach the requester. */
  private static final long IN_FLIGHT_US = 150_000;

  /** A requester that still lacks a record repeats its request in about this time. */
  private static final long REQUEST_LIFETIME_US = 1_500_000;

  /** A longer wait in the send queue would make the choice of records obsolete. */
  private static final long MAX_BACKLOG_US = 20_000;

  /** Keeps a storm's new records from starving the one neighbor that lacks an old record. */
  private static final long MAX_WEIGHTED_AGE_S = 3;

  private record Arrival(RecordId id, long timeUs) {}

  private final NodeContext context;
  private final AlertLink link;
  private final RepairServer server;
  private final FilterBroadcaster broadcaster;
  private final AlertLog log;
  private final BundlePacker packer;
  private final Timer timer;
  private final ArrayDeque<Arrival> recentArrivals = new ArrayDeque<>(0);
  private final DemandTable demands = new DemandTable();
  private int holderCount;
  private long unansweredSinceUs;

  BroadcastResponder(
      NodeContext context,
      AlertLink link,
      RepairServer server,
      FilterBroadcaster broadcaster,
      AlertLog log) {
    this.log = log;
    this.packer = new BundlePacker(log);
    this.context = context;
    this.link = link;
    this.server = server;
    this.broadcaster = broadcaster;
    this.timer = context.createTimer(this::sendBundle);
  }

  void onFetchOverheard(Neighbor requester, Fetch fetch) {
    addRequests(
        requester,
        server.listRecords(fetch).stream().map(AlertRecord::getId).collect(Collectors.toList()));
  }

  void onFilter(Neighbor requester, RecordFilter filter) {
    long lagCount = log.getChains().getDigestCount() - filter.getDigest().count();
    if (log.getChains().matches(filter.getDigest()) || lagCount > RecordFilter.MAX_ENTRY_COUNT) {
      return;
    }
    // The filter of a long log omits older records, which may be among the newest here.
    boolean isComplete = filter.getDigest().count() <= RecordFilter.MAX_ENTRY_COUNT;
    List<RecordId> ids =
        log.listNewestIds(isComplete ? RecordFilter.MAX_ENTRY_COUNT : RecordFilter.MAX_LAG_COUNT);
    ids.removeIf(filter::mightContain);
    removeOldArrivals();
    recentArrivals.forEach(arrival -> ids.remove(arrival.id()));
    long maxCount = isComplete ? ids.size() : MAX_READ_COUNT + 2 * Math.max(0, lagCount);
    addRequests(requester, ids.subList((int) Math.max(0, ids.size() - maxCount), ids.size()));
  }

  /**
   * Offers the end of the log to a neighbor that has {@code lagCount} fewer records. It is twice as
   * long as the lag, since neighbors store records in different orders. It does so only where
   * digests are rare.
   */
  void onNeighborLagging(Neighbor neighbor, long lagCount) {
    if (link.isDense() && lagCount <= MAX_DENSE_LAG_COUNT && !hasRecentArrivals()) {
      addRequests(neighbor, log.listNewestIds((int) (2 * lagCount)));
    }
  }

  /** Notes the records of a flood that the neighbors forward. */
  void onFlooded(List<AlertRecord> records) {
    removeOldArrivals();
    records.forEach(record -> recentArrivals.add(new Arrival(record.getId(), context.getNowUs())));
  }

  /** Passes a new record on where no flood does. */
  @Override
  public void onAppended(AlertRecord record) {
    if (!link.isCongested() || link.getContention().isLoneLaggard()) {
      return;
    }
    demands.add(record.getId(), 1, context.getNowUs());
    startTurn(link.getContenderCount());
  }

  void onRecordsOverheard(List<AlertRecord> records) {
    if (demands.isEmpty()) {
      return;
    }
    boolean isAnswer = false;
    for (AlertRecord record : records) {
      isAnswer |= demands.onOverheard(record.getId());
    }
    if (isAnswer) {
      unansweredSinceUs = context.getNowUs();
      holderCount = Math.min(2 * holderCount, link.getContenderCount());
    }
  }

  /** Notes a neighbor's digest, which shows that frames still arrive. */
  void onDigestHeard() {
    if (timer.isPending() && !demands.isEmpty() && tryReduceHolderCount()) {
      scheduleResponse();
    }
  }

  private boolean hasRecentArrivals() {
    return !recentArrivals.isEmpty()
        && context.getNowUs() - recentArrivals.getLast().timeUs() <= IN_FLIGHT_US;
  }

  private void removeOldArrivals() {
    while (!recentArrivals.isEmpty()
        && context.getNowUs() - recentArrivals.element().timeUs() > IN_FLIGHT_US) {
      recentArrivals.remove();
    }
  }

  private void addRequests(Neighbor requester, Collection<RecordId> ids) {
    if (ids.isEmpty()) {
      return;
    }
    boolean wasIdle = demands.isEmpty();
    ids.forEach(id -> demands.add(id, getWeight(id), context.getNowUs()));
    if (wasIdle) {
      unansweredSinceUs = context.getNowUs();
    }
    // A requester at the edge of a crowd has far fewer holders than this node has neighbors.
    int reportedCount = requester.getNeighborIds().length;
    startTurn(
        reportedCount > 0
            ? Math.min(reportedCount, link.getContenderCount())
            : link.getContenderCount());
  }

  private double getWeight(RecordId id) {
    LogEntry entry = log.getChains().findEntry(id);
    return entry == null
        ? 1
        : 1 + Math.min(MAX_WEIGHTED_AGE_S, log.getRunClockS() - entry.getStoredAtS());
  }

  private void startTurn(int count) {
    if (!timer.isPending() || 2 * count < holderCount) {
      holderCount = count;
      unansweredSinceUs = context.getNowUs();
      scheduleResponse();
    }
  }

  /** While no other holder answers, they are fewer than assumed, as at a door between crowds. */
  private boolean tryReduceHolderCount() {
    if (holderCount <= 1 + link.getContention().getMinHolderCount()
        || context.getNowUs() - unansweredSinceUs < ANSWER_TIMEOUT_US * link.getSlowdown()) {
      return false;
    }
    unansweredSinceUs = context.getNowUs();
    holderCount = 1 + holderCount / 3;
    return true;
  }

  private void scheduleResponse() {
    long maxWaitUs = link.getContention().getTurnIntervalUs(holderCount);
    timer.scheduleNoLaterThan(context.getNowUs() + 1 + context.getRandom().nextLong(maxWaitUs));
  }

  private void sendBundle() {
    long nowUs = context.getNowUs();
    demands.removeRequestedBefore(nowUs - REQUEST_LIFETIME_US);
    if (demands.isEmpty()) {
      return;
    }
    long backlogUs = link.getBacklogUs();
    if (backlogUs > MAX_BACKLOG_US) {
      timer.scheduleAt(nowUs + backlogUs - MAX_BACKLOG_US / 2);
      return;
    }
    List<RecordId> ids = demands.selectRecords(MAX_READ_COUNT, context.getRandom());
    ArrayDeque<AlertRecord> records = log.readPublishedRecords(ids);
    if (!records.isEmpty()) {
      RecordFilter filter = broadcaster.isFilterUseful() ? broadcaster.issueFilter() : null;
      do {
        Bundle bundle = packer.takeForBroadcast(records, filter == null ? 0 : filter.getSize());
        bundle.records().forEach(record -> demands.remove(record.getId()));
        context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_PUSHES);
        link.broadcast(Medium.RADIO, TrafficClass.ALERT, bundle);
      } while (packer.isSplitting());
      if (filter != null) {
        link.broadcast(Medium.RADIO, TrafficClass.ALERT, filter);
      }
    }
    scheduleResponse();
  }
}
