package org.guardmesh.core.service.alert;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Answers the broadcast fetches and lagging digests that this node overhears, several with one
 * datagram.
 *
 * <p>On a crowded channel a frame reaches a given neighbor about one time in three, so a request
 * and its reply seldom both arrive. Some holder does hear each request. It waits a random time, and
 * then broadcasts the requested records that it has not heard another holder send.
 */
final class CrowdResponder {
  /** Overheard requests past this are ignored; their senders repeat them. */
  private static final int MAX_RECORD_COUNT = 64;

  /** The longest wait for each neighbor, which bounds the responses of a neighborhood. */
  private static final long SLOT_US = 100_000;

  private final NodeContext context;
  private final AlertLink link;
  private final RepairServer server;
  private final AlertLog log;
  private final BundlePacker packer;
  private final Timer timer;
  private final Map<RecordId, AlertRecord> requested = new LinkedHashMap<>();

  CrowdResponder(NodeContext context, AlertLink link, RepairServer server, AlertLog log) {
    this.log = log;
    this.packer = new BundlePacker(log);
    this.context = context;
    this.link = link;
    this.server = server;
    this.timer = context.createTimer(this::sendBundle);
  }

  void onFetchOverheard(Fetch fetch) {
    addRecords(server.listRecords(fetch));
  }

  /**
   * Offers the end of the log to a neighbor that has {@code lagCount} fewer records. It is twice as
   * long as the lag, since neighbors store records in different orders.
   */
  void onNeighborLagging(long lagCount) {
    List<LogEntry> entries = log.getEntries();
    int count = (int) Math.min(Math.min(entries.size(), MAX_RECORD_COUNT), 2 * lagCount);
    List<RecordId> ids =
        entries.subList(entries.size() - count, entries.size()).stream()
            .map(LogEntry::getId)
            .collect(Collectors.toList());
    addRecords(log.readPublishedRecords(ids));
  }

  private void addRecords(Collection<AlertRecord> records) {
    for (AlertRecord record : records) {
      if (requested.size() < MAX_RECORD_COUNT) {
        requested.put(record.getId(), record);
      }
    }
    if (!requested.isEmpty() && !timer.isPending()) {
      long maxWaitUs = SLOT_US * link.getRadioNeighborCount();
      timer.scheduleAt(context.getNowUs() + context.getRandom().nextLong(1 + maxWaitUs));
    }
  }

  void onRecordsOverheard(List<AlertRecord> records) {
    if (!requested.isEmpty()) {
      records.forEach(record -> requested.remove(record.getId()));
    }
  }

  /** Starts at a random record, so that holders who cannot hear each other send different ones. */
  private void sendBundle() {
    if (requested.isEmpty()) {
      return;
    }
    List<AlertRecord> records = new ArrayList<>(requested.values());
    requested.clear();
    Collections.rotate(records, context.getRandom().nextInt(records.size()));
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_PUSHES);
    link.broadcast(
        Medium.RADIO, TrafficClass.ALERT, packer.takeForRepair(new ArrayDeque<>(records)));
  }
}
