package org.guardmesh.core.service.alert;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Answers the broadcast summaries and fetches that this node overhears, several with one datagram.
 *
 * <p>On a crowded channel a frame reaches a given neighbor about one time in three, so a request
 * and its reply seldom both arrive. Some holder does hear each request. It waits a random time, and
 * then broadcasts the requested records that it has not heard another holder send.
 */
final class BroadcastResponder {
  /** The longest wait for each possible holder, which bounds the responses of a neighborhood. */
  private static final long SLOT_US = 10_000;

  private static final long MAX_WAIT_US = 10_000_000;

  /** If the holders are as many as assumed, one answers in about a tenth of this time. */
  private static final long ANSWER_TIMEOUT_US = 100_000;

  /** More records than one datagram holds. */
  private static final int MAX_READ_COUNT = 16;

  private static final int MAX_GUESSED_COUNT = 64;

  /** Outside a crowd's storm, a guess must fit in about one datagram. */
  private static final int MAX_DENSE_LAG_COUNT = 5;

  /** The flood of a younger record may still reach the requester. */
  private static final long IN_FLIGHT_US = 150_000;

  /** A requester that still lacks a record repeats its request in about this time. */
  private static final long REQUEST_LIFETIME_US = 1_500_000;

  private record Arrival(RecordId id, long timeUs) {}

  private final NodeContext context;
  private final AlertLink link;
  private final RepairServer server;
  private final AlertLog log;
  private final BundlePacker packer;
  private final Timer timer;
  private final ArrayDeque<Arrival> recentArrivals = new ArrayDeque<>(0);
  private final Map<RecordId, Long> requestedUsById = new LinkedHashMap<>();
  private int holderCount;
  private long unansweredSinceUs;

  BroadcastResponder(NodeContext context, AlertLink link, RepairServer server, AlertLog log) {
    this.log = log;
    this.packer = new BundlePacker(log);
    this.context = context;
    this.link = link;
    this.server = server;
    this.timer = context.createTimer(this::sendBundle);
  }

  void onFetchOverheard(Neighbor requester, Fetch fetch) {
    addRequests(
        requester,
        server.listRecords(fetch).stream().map(AlertRecord::getId).collect(Collectors.toList()));
  }

  void onSummary(Neighbor requester, Summary summary) {
    Collection<RecordId> ids = SuffixDifference.listMissing(log, summary);
    removeOldArrivals();
    recentArrivals.forEach(arrival -> ids.remove(arrival.id()));
    addRequests(requester, ids);
  }

  /**
   * Offers the end of the log to a neighbor that has {@code lagCount} fewer records. It is twice as
   * long as the lag, since neighbors store records in different orders. It does so only where
   * digests are rare.
   */
  void onNeighborLagging(Neighbor neighbor, long lagCount) {
    if (!link.getContention().isCrowdStorm()
        && !(link.isDense() && lagCount <= MAX_DENSE_LAG_COUNT && !hasRecentArrivals())) {
      return;
    }
    List<LogEntry> entries = log.getEntries();
    int count = (int) Math.min(Math.min(entries.size(), MAX_GUESSED_COUNT), 2 * lagCount);
    addRequests(
        neighbor,
        entries.subList(entries.size() - count, entries.size()).stream()
            .map(LogEntry::getId)
            .collect(Collectors.toList()));
  }

  void onFlooded(List<AlertRecord> records) {
    removeOldArrivals();
    records.forEach(record -> recentArrivals.add(new Arrival(record.getId(), context.getNowUs())));
  }

  void onRecordsOverheard(List<AlertRecord> records) {
    if (!requestedUsById.isEmpty()) {
      for (AlertRecord record : records) {
        if (requestedUsById.remove(record.getId()) != null) {
          unansweredSinceUs = context.getNowUs();
          holderCount = Math.min(2 * holderCount, link.getContenderCount());
        }
      }
    }
  }

  private boolean hasRecentArrivals() {
    removeOldArrivals();
    return !recentArrivals.isEmpty();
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
    for (RecordId id : ids) {
      if (requestedUsById.size() < SuffixDifference.MAX_RECORD_COUNT) {
        requestedUsById.put(id, context.getNowUs());
      }
    }
    // A requester at the edge of a crowd has far fewer holders than this node has neighbors.
    int reportedCount = requester.getNeighborIds().length;
    int count =
        reportedCount > 0 && !link.isColliding()
            ? Math.min(reportedCount, link.getContenderCount())
            : link.getContenderCount();
    if (!timer.isPending() || 2 * count < holderCount) {
      holderCount = count;
      unansweredSinceUs = context.getNowUs();
      scheduleResponse();
    } else if (tryReduceHolderCount()) {
      scheduleResponse();
    }
  }

  /**
   * While no other holder answers, they are fewer than assumed, as at a door between two crowds.
   * Collisions would hide the answers too.
   */
  private boolean tryReduceHolderCount() {
    if (link.isColliding()
        || context.getNowUs() - unansweredSinceUs < ANSWER_TIMEOUT_US * link.getSlowdown()) {
      return false;
    }
    holderCount = 1 + holderCount / 4;
    return true;
  }

  private void scheduleResponse() {
    long maxWaitUs = (long) Math.min(MAX_WAIT_US, SLOT_US * link.getSlowdown() * holderCount);
    timer.scheduleNoLaterThan(
        context.getNowUs() + link.getBacklogUs() + context.getRandom().nextLong(1 + maxWaitUs));
  }

  /** Starts at a random record, so that holders who cannot hear each other send different ones. */
  private void sendBundle() {
    requestedUsById.values().removeIf(timeUs -> context.getNowUs() - timeUs > REQUEST_LIFETIME_US);
    List<RecordId> ids = new ArrayList<>(requestedUsById.keySet());
    Collections.rotate(ids, context.getRandom().nextInt());
    ArrayDeque<AlertRecord> records =
        log.readPublishedRecords(ids.subList(0, Math.min(ids.size(), MAX_READ_COUNT)));
    if (!records.isEmpty()) {
      Bundle bundle = packer.takeForRepair(records);
      bundle.records().forEach(record -> requestedUsById.remove(record.getId()));
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_PUSHES);
      link.broadcast(Medium.RADIO, TrafficClass.ALERT, bundle);
    }
    if (!records.isEmpty()) {
      tryReduceHolderCount();
      scheduleResponse();
    }
  }
}
