package org.guardmesh.core.service.alert.repair;

import java.util.function.Consumer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.record.Digest;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a summary that a poor radio link left unanswered. The holder's next digest would repeat
 * it too, but can take seconds to cross that link.
 */
final class SummaryRetry {
  private static final long INTERVAL_US = 100_000;
  private static final int MAX_RETRY_COUNT = 16;

  private final NodeContext context;
  private final AlertLink link;
  private final ChainTable chains;
  private final Consumer<Neighbor> summarySender;
  private final Timer timer;

  /** The last two holders. They take turns, since one may not hear this node at all. */
  private @Nullable Neighbor holder;

  private @Nullable Neighbor previousHolder;
  private long holderRecordCount;
  private int retryCount;

  SummaryRetry(
      NodeContext context, AlertLink link, ChainTable chains, Consumer<Neighbor> summarySender) {
    this.context = context;
    this.link = link;
    this.chains = chains;
    this.summarySender = summarySender;
    this.timer = context.createTimer(this::onTimer);
  }

  /** Notes that {@code digest} of {@code source} shows records that it does not name. */
  void onUnnamedRecords(Neighbor source, Digest digest) {
    if (!source.equals(holder)) {
      previousHolder = chains.getDigestCount() < holderRecordCount ? holder : null;
      holder = source;
    }
    holderRecordCount = digest.count();
  }

  void onSummarySent(Neighbor source) {
    retryCount = 0;
    if (AlertLink.isPoor(source)) {
      scheduleRetry();
    } else {
      timer.cancel();
    }
  }

  void onInventory() {
    timer.cancel();
  }

  private void scheduleRetry() {
    timer.scheduleAt(context.getNowUs() + INTERVAL_US + context.getRandom().nextLong(INTERVAL_US));
  }

  private void onTimer() {
    Neighbor peer = retryCount % 2 == 1 && previousHolder != null ? previousHolder : holder;
    if (peer == null
        || chains.getDigestCount() >= holderRecordCount
        || link.isSaturated()
        || link.isCongested()
        || link.getContention().isHigh()) {
      return;
    }
    summarySender.accept(peer);
    if (++retryCount < MAX_RETRY_COUNT) {
      scheduleRetry();
    }
  }
}
