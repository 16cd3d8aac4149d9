package org.guardmesh.core.service.alert;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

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

  /** A neighbor's summary that shows missing records, which counts alone hide in a storm. */
  private @Nullable Summary leadingSummary;

  private int holderId;
  private long lagStartUs;
  private long evidenceEndUs = Long.MIN_VALUE;

  SummaryBroadcaster(NodeContext context, AlertLink link, ChainTable chains) {
    this.context = context;
    this.link = link;
    this.chains = chains;
    this.timer = context.createTimer(this::broadcastSummary);
  }

  /**
   * Notes that {@code neighbor}, with {@code recordCount} records, has one that this node lacks.
   */
  void onRecordsMissing(Neighbor neighbor, long recordCount) {
    long nowUs = context.getNowUs();
    if (recordCount - chains.getDigestCount() > SuffixDifference.MAX_RECORD_COUNT) {
      return;
    }
    if (nowUs >= evidenceEndUs) {
      lagStartUs = nowUs;
      targetCount = 0;
    }
    evidenceEndUs = nowUs + EVIDENCE_US;
    holderId = neighbor.getId();
    targetCount = Math.max(targetCount, Math.max(recordCount, chains.getDigestCount() + 1));
    if (!timer.isPending()) {
      timer.scheduleAt(
          Math.max(nowUs, lagStartUs + MIN_LAG_US)
              + context.getRandom().nextLong(link.getContention().getSummaryIntervalUs()));
    }
  }

  void onSummary(Neighbor neighbor, Summary summary) {
    if (isLeading(summary)) {
      leadingSummary = summary;
      onRecordsMissing(neighbor, summary.getRecordCount());
    }
  }

  /** Notes that {@code neighbor} has exactly this node's records. */
  void onEqualDigest(Neighbor neighbor) {
    // In a tunnel, the next device lacks the same records, and new ones raise the count.
    if (link.isSparse() && neighbor.getId() != holderId) {
      return;
    }
    if (leadingSummary != null
        && (context.getNowUs() >= evidenceEndUs || !isLeading(leadingSummary))) {
      leadingSummary = null;
    }
    if (chains.getDigestCount() >= targetCount && leadingSummary == null) {
      evidenceEndUs = Long.MIN_VALUE;
      timer.cancel();
    }
  }

  /** Notes a large reply to this node's own fetch. Broadcast repair would repeat the next ones. */
  void onPullProgress() {
    lagStartUs = context.getNowUs();
    timer.scheduleAt(
        lagStartUs
            + MIN_LAG_US
            + context.getRandom().nextLong(link.getContention().getSummaryIntervalUs()));
  }

  private boolean isLeading(Summary summary) {
    return summary.hasMoreThan(summary.computeCounterpart(chains));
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
