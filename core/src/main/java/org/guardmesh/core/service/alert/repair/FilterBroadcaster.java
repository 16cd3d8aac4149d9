package org.guardmesh.core.service.alert.repair;

import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;

/**
 * Broadcasts a {@link RecordFilter} while this node stays behind its radio neighbors, which their
 * {@link BroadcastResponder}s answer.
 *
 * <p>The pull needs up to five frames in a row to cross one chosen link. This needs one frame to
 * reach any holder and one to return, so it also works where links collide or their costs are
 * wrong.
 */
final class FilterBroadcaster implements LinkLayer.BeaconSource {
  /** The time that the flood and the pull get first, since they cost less airtime. */
  private static final long MIN_LAG_US = 500_000;

  /** How long one digest is evidence of missing records. */
  private static final long EVIDENCE_US = 2_000_000;

  private static final int MAX_PENDING_COUNT = 128;

  private final NodeContext context;
  private final AlertLink link;
  private final AlertLog log;
  private final Inbox inbox;
  private final ChainTable chains;
  private final Timer timer;

  /** The count that this node has at least once it holds the neighbors' records. */
  private long targetCount;

  private int holderId;
  private long lagStartUs;
  private long evidenceEndUs = Long.MIN_VALUE;

  FilterBroadcaster(NodeContext context, AlertLink link, AlertLog log, Inbox inbox) {
    this.context = context;
    this.link = link;
    this.log = log;
    this.inbox = inbox;
    this.chains = log.getChains();
    this.timer = context.createTimer(this::broadcastFilter);
  }

  /** A neighbor with the same records has asked for this node too. */
  void onFilter(Neighbor neighbor, RecordFilter filter) {
    onDigest(neighbor, filter.getDigest());
    if (timer.isPending() && link.isCongested() && chains.matches(filter.getDigest())) {
      postponeFilter();
    }
  }

  private void postponeFilter() {
    long intervalUs = link.getContention().getFilterIntervalUs();
    timer.scheduleAt(
        context.getNowUs() + intervalUs / 2 + context.getRandom().nextLong(intervalUs));
  }

  void onDigest(Neighbor neighbor, Digest digest) {
    if (chains.matches(digest)) {
      onEqualDigest(neighbor);
    } else if (digest.count() >= chains.getDigestCount()) {
      onRecordsMissing(neighbor, digest.count());
    }
  }

  /**
   * Notes that {@code neighbor}, with {@code recordCount} records, has one that this node lacks.
   */
  void onRecordsMissing(Neighbor neighbor, long recordCount) {
    long nowUs = context.getNowUs();
    if (recordCount - chains.getDigestCount() > RecordFilter.MAX_LAG_COUNT) {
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
              + context.getRandom().nextLong(link.getContention().getFilterIntervalUs()));
    }
  }

  /** Notes that {@code neighbor} has exactly this node's records. */
  private void onEqualDigest(Neighbor neighbor) {
    // In a tunnel, the next device lacks the same records, and new ones raise the count.
    if (link.isSparse() && neighbor.getId() != holderId) {
      return;
    }
    if (chains.getDigestCount() >= targetCount) {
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
            + context.getRandom().nextLong(link.getContention().getFilterIntervalUs()));
  }

  /** Returns whether a datagram that is sent anyway should carry a filter. */
  boolean isFilterUseful() {
    long nowUs = context.getNowUs();
    return (nowUs < evidenceEndUs && nowUs >= lagStartUs + MIN_LAG_US) || link.isCongested();
  }

  /** Creates a filter that the caller sends in place of the next separate one. */
  RecordFilter issueFilter() {
    postponeFilter();
    List<RecordId> ids = log.listNewestIds(RecordFilter.MAX_ENTRY_COUNT);
    ids.addAll(inbox.listPendingIds(MAX_PENDING_COUNT));
    return RecordFilter.create(
        chains.getDigest(), ids, context.getRandom().nextInt(1 << Byte.SIZE));
  }

  /** A beacon carries the filter of a congested node at no cost in frames. */
  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO && context.getNowUs() < evidenceEndUs && link.isCongested()) {
      beacon.add(issueFilter());
    }
  }

  private void broadcastFilter() {
    if (context.getNowUs() < evidenceEndUs) {
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_SUMMARIES);
      link.broadcast(Medium.RADIO, TrafficClass.ALERT, issueFilter());
    }
  }
}
