package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.Replicator;

/**
 * On a screen, confirms a storm of records with one flooded receipt. Hundreds of separate queries
 * would converge on command's few radios.
 */
public final class StormReceipts implements AlertLog.Observer {
  /** This many records in {@link #PERIOD_US} are a storm, for senders and screens alike. */
  public static final int STORM_RECORD_COUNT = 12;

  public static final long PERIOD_US = 500_000;

  /** More heads than this in one period are a catch-up, whose senders have asked by now. */
  private static final int MAX_HEAD_COUNT = 8 * RecordId.MAX_LIST_SIZE;

  private final NodeContext context;
  private final Flooder flooder;
  private final Keyring keyring;
  private final Replicator replicator;
  private final Timer timer;
  private final Map<ChainId, RecordId> heads = new LinkedHashMap<>();
  private int recordCount;

  public StormReceipts(
      NodeContext context, Flooder flooder, Keyring keyring, Replicator replicator) {
    this.context = context;
    this.flooder = flooder;
    this.keyring = keyring;
    this.replicator = replicator;
    this.timer = context.createTimer(this::onTimer);
  }

  /** Leaves out what another screen has confirmed. The random timer makes one screen the first. */
  public void onOtherReceipt(Receipt receipt) {
    for (RecordId head : receipt.heads()) {
      RecordId pending = heads.get(head.chain());
      if (pending != null && pending.sequence() <= head.sequence()) {
        heads.remove(head.chain());
      }
    }
    recordCount = heads.size();
    timer.cancel();
    startTimer();
  }

  @Override
  public void onSynced(AlertRecord record) {
    if (!record.isBookkeeping() && replicator.isCurrent() && heads.size() < MAX_HEAD_COUNT) {
      heads.put(record.getId().chain(), record.getId());
      recordCount++;
      startTimer();
    }
  }

  private void startTimer() {
    if (!timer.isPending()) {
      timer.scheduleAt(context.getNowUs() + PERIOD_US + context.getRandom().nextLong(PERIOD_US));
    }
  }

  private void onTimer() {
    if (recordCount >= STORM_RECORD_COUNT) {
      for (List<RecordId> page : RecordId.partition(new ArrayList<>(heads.values()))) {
        Receipt receipt = Receipt.sign(keyring, page);
        flooder.flood(TrafficClass.ALERT, receipt, Flooder.UNLIMITED_HOPS);
      }
    }
    heads.clear();
    recordCount = 0;
  }
}
