package org.guardmesh.core.service.alert.submit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.Replicator;

/**
 * Compacts the log files, and on a screen signs watermarks for old records.
 *
 * <p>Age is measured on the screen's run clock, which never runs ahead of real time, so no wall
 * clock can cause a deletion. Only screens sign, so a guard cannot withdraw what it has sent, and a
 * record that never reached command never expires.
 */
public final class Retention {
  static final long DEFAULT_PERIOD_S = 24 * 3600;

  private static final long CHECK_INTERVAL_US = 300_000_000;

  /** Watermarks are kept forever, so they are issued in at most this many rounds in a period. */
  private static final int ROUNDS_PER_PERIOD = 12;

  /** How long a resolution waits for a subject that has not reached this screen. */
  private static final int MAX_SUBJECT_WAIT_PERIODS = 7;

  private final NodeContext context;
  private final AlertLog log;
  private final Replicator replicator;
  private final Outbox outbox;
  private final UrgentAlerts urgentAlerts;
  private final Timer timer;
  private long checkedMatchCount;
  private final boolean mayExpire;
  private long periodS = DEFAULT_PERIOD_S;

  public Retention(
      NodeContext context,
      AlertLog log,
      Replicator replicator,
      Outbox outbox,
      UrgentAlerts urgentAlerts,
      boolean mayExpire) {
    this.mayExpire = mayExpire;
    this.context = context;
    this.log = log;
    this.replicator = replicator;
    this.outbox = outbox;
    this.urgentAlerts = urgentAlerts;
    this.timer = context.createTimer(this::onTimer);
    scheduleCheck();
  }

  public void setPeriodS(long newPeriodS) {
    periodS = newPeriodS;
  }

  private void scheduleCheck() {
    long delayUs = CHECK_INTERVAL_US + context.getRandom().nextLong(CHECK_INTERVAL_US);
    timer.scheduleAt(context.getNowUs() + delayUs);
  }

  private void onTimer() {
    scheduleCheck();
    log.compactIfNeeded();
    if (mayExpire && !log.getEntries().isEmpty()) {
      log.saveRunClock();
      // An isolated screen may hold the only copy of its own orders.
      if (replicator.getMatchCount() > checkedMatchCount) {
        checkedMatchCount = replicator.getMatchCount();
        expireOldRecords();
      }
    }
  }

  private void expireOldRecords() {
    long cutoffS = log.getRunClockS() - periodS;
    Map<ChainId, RecordId> watermarks = new LinkedHashMap<>();
    boolean isRoundDue = false;
    for (LogEntry entry : listExpirableEntries(cutoffS)) {
      isRoundDue |= entry.getStoredAtS() < cutoffS - periodS / ROUNDS_PER_PERIOD;
      watermarks.put(entry.getId().chain(), entry.getId());
    }
    if (isRoundDue) {
      RecordId.partition(new ArrayList<>(watermarks.values()))
          .forEach(page -> outbox.add(new RecordBody.Expiry(page)));
    }
  }

  /** A resolution stays as long as its subject, which would otherwise be open again. */
  private List<LogEntry> listExpirableEntries(long cutoffS) {
    Set<RecordId> retainedIds = new HashSet<>();
    for (RecordId id : urgentAlerts.listEarlyResolutionIds()) {
      LogEntry entry = log.getChains().findEntry(id);
      if (entry != null
          && log.getRunClockS() - entry.getStoredAtS() < MAX_SUBJECT_WAIT_PERIODS * periodS) {
        retainedIds.add(id);
      }
    }
    while (true) {
      int previousCount = retainedIds.size();
      List<LogEntry> expirable = new ArrayList<>();
      Set<ChainId> retainedChains = new HashSet<>();
      for (LogEntry entry : log.getEntries()) {
        RecordId id = entry.getId();
        if (entry.getStoredAtS() >= cutoffS || entry.isExpiry() || retainedIds.contains(id)) {
          retainedChains.add(id.chain());
        }
        if (!retainedChains.contains(id.chain())) {
          expirable.add(entry);
        } else if (entry.getResolutionId() != null) {
          retainedIds.add(entry.getResolutionId());
        }
      }
      if (retainedIds.size() == previousCount) {
        return expirable;
      }
    }
  }
}
