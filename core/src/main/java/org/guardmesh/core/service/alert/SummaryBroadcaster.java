package org.guardmesh.core.service.alert;

import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Broadcasts a detailed summary while this node stays behind its radio neighbors, which their
 * {@link BroadcastResponder}s answer.
 *
 * <p>The pull needs up to five frames in a row to cross one chosen link. This needs one frame to
 * reach any holder and one to return, so it also works where links collide or their costs are
 * wrong.
 */
final class SummaryBroadcaster {
  /** The time that the flood and the pull get first, since they cost less airtime. */
  private static final long MIN_LAG_US = 500_000;

  /** How long one digest or summary is evidence of missing records. */
  private static final long EVIDENCE_US = 2_000_000;

  private final NodeContext context;
  private final AlertLink link;
  private final ChainTable chains;
  private final Timer timer;

  /** The count that this node has at least once it holds the neighbors' records. */
  private long targetCount;

  private long lagStartUs;
  private long evidenceEndUs = Long.MIN_VALUE;

  SummaryBroadcaster(NodeContext context, AlertLink link, ChainTable chains) {
    this.context = context;
    this.link = link;
    this.chains = chains;
    this.timer = context.createTimer(this::broadcastSummary);
  }

  /** Notes that a radio neighbor with {@code recordCount} records has one that this node lacks. */
  void onRecordsMissing(long recordCount) {
    long nowUs = context.getNowUs();
    if (recordCount - chains.getDigestCount() > SuffixDifference.MAX_RECORD_COUNT) {
      return;
    }
    if (nowUs >= evidenceEndUs) {
      lagStartUs = nowUs;
      targetCount = 0;
    }
    evidenceEndUs = nowUs + EVIDENCE_US;
    targetCount = Math.max(targetCount, Math.max(recordCount, chains.getDigestCount() + 1));
    if (!timer.isPending()) {
      timer.scheduleAt(
          Math.max(nowUs, lagStartUs + MIN_LAG_US)
              + context.getRandom().nextLong(link.getContention().getSummaryIntervalUs()));
    }
  }

  /** Notes that a radio neighbor has exactly this node's records. */
  void onEqualDigest() {
    if (chains.getDigestCount() >= targetCount) {
      evidenceEndUs = Long.MIN_VALUE;
      timer.cancel();
    }
  }

  /** Notes a large reply to this node's own fetch. Broadcast repair would repeat the next ones. */
  void onPullProgress() {
    lagStartUs = context.getNowUs();
    timer.cancel();
  }

  private void broadcastSummary() {
    long nowUs = context.getNowUs();
    if (nowUs >= evidenceEndUs) {
      return;
    }
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_SUMMARIES);
    link.broadcast(
        Medium.RADIO,
        TrafficClass.ALERT,
        new DetailedSummary(Summary.computeDetailed(chains, context.getRandom()), 0));
    long intervalUs = link.getContention().getSummaryIntervalUs();
    timer.scheduleAt(nowUs + intervalUs / 2 + context.getRandom().nextLong(intervalUs));
  }
}
