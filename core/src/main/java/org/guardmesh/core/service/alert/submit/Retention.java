package org.guardmesh.core.service.alert.submit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.LogEntry;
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

  private final NodeContext context;
  private final AlertLog log;
  private final Replicator replicator;
  private final Outbox outbox;
  private final Timer timer;
  private long checkedMatchCount;
  private long periodS = DEFAULT_PERIOD_S;

  public Retention(NodeContext context, AlertLog log, Replicator replicator, Outbox outbox) {
    this.context = context;
    this.log = log;
    this.replicator = replicator;
    this.outbox = outbox;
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
    if (context.getConfig().role() == Role.SCREEN && !log.getEntries().isEmpty()) {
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
    for (LogEntry entry : log.getEntries()) {
      if (entry.getStoredAtS() >= cutoffS) {
        break;
      }
      if (!entry.isExpiry()) {
        isRoundDue |= entry.getStoredAtS() < cutoffS - periodS / ROUNDS_PER_PERIOD;
        watermarks.put(entry.getId().chain(), entry.getId());
      }
    }
    if (isRoundDue) {
      RecordId.partition(new ArrayList<>(watermarks.values()))
          .forEach(page -> outbox.add(new RecordBody.Expiry(page)));
    }
  }
}
