package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node attached to a stream's tree while it has a local consumer or a child.
 *
 * <p>A node prefers a neighbor that forwards anyway, and then sends nothing. It joins only when no
 * such neighbor will do, so a forwarder that no child depends on loses its lease and the tree stays
 * irredundant. A forwarder takes a parent only if the parent's cost is below its own, or the parent
 * has data that it lacks; its descendants satisfy neither condition.
 */
final class Subscription {
  private static final int UNIT = Neighbor.UNIT_COST;
  private static final long REVIEW_INTERVAL_US = 200_000;
  private static final long MAX_SOLICIT_INTERVAL_US = 800_000;

  /** Score penalties for a parent that must be asked to renew, or to start transmitting. */
  private static final int RENEWAL_PENALTY = 24;

  private static final int NEW_FORWARDER_PENALTY = 48;
  private static final int LINK_WEIGHT = 2;

  private static final int LEAF_SCORE_PER_DOUBLING = 6;

  private final Stream stream;
  private final Transport transport;
  private final Timer joinTimer;
  private final Timer reviewTimer;
  private @Nullable Upstream parent;
  private @Nullable Upstream joined;
  private int cost = Upstream.NO_PATH;
  private int unansweredJoinCount;
  private long starvationUs;
  private int starvationCount;

  Subscription(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
    joinTimer = transport.context.createTimer(this::attach);
    reviewTimer = transport.context.createTimer(this::review);
  }

  @Nullable Upstream getParent() {
    return parent;
  }

  /** Returns this node's path cost from the source. */
  int getCost(long nowUs) {
    if (stream.isSource) {
      return 0;
    }
    return parent == null ? stream.upstreams.getBestCost(nowUs) : cost;
  }

  /** Starts or re-evaluates the subscription after a random delay of up to {@code maxDelayUs}. */
  void refresh(long maxDelayUs) {
    long nowUs = transport.getNowUs();
    if (!isNeeded(nowUs)) {
      return;
    }
    if (!reviewTimer.isPending()) {
      starvationCount = 0;
      starvationUs = nowUs + stream.getStarvationTimeoutUs();
      reviewTimer.scheduleAt(Math.min(starvationUs, nowUs + REVIEW_INTERVAL_US));
    }
    if (!joinTimer.isPending()) {
      joinTimer.scheduleAt(nowUs + transport.channel.drawUs(maxDelayUs));
    }
  }

  /** Starts or widens the subscription for a child, which can no longer be the parent. */
  void onChildJoined(Neighbor sender, long nowUs) {
    Upstream child = stream.upstreams.find(sender);
    if (child != null) {
      child.setChild(true, nowUs);
      parent = child.equals(parent) ? null : parent;
    }
    refresh(600);
  }

  /** Awaits the answer to a neighbor's join, which may make this node's own unnecessary. */
  void onJoinOverheard(Neighbor sender, Join join, long nowUs) {
    Upstream entry = stream.upstreams.find(sender.getMedium(), join.parent());
    if (entry != null && entry.promisedUntilUs < nowUs - entry.getRetryUs()) {
      entry.promisedUntilUs = nowUs + transport.channel.getAnswerTimeoutUs(entry.getRetryUs());
    }
  }

  /** Notes that a newer base chunk is complete. */
  void onProgress(long nowUs) {
    starvationCount = 0;
    starvationUs = nowUs + stream.getStarvationTimeoutUs();
    if (reviewTimer.isPending()) {
      reviewTimer.scheduleNoLaterThan(starvationUs);
    }
  }

  void onAdvert(Upstream sender, Advert advert, long nowUs) {
    if (!reviewTimer.isPending()) {
      return;
    }
    if (sender.equals(parent)) {
      unansweredJoinCount = 0;
      cost = stream.upstreams.getCostVia(sender, nowUs);
      if (advert.leasedLayer() < getRequiredLayer(nowUs)) {
        refresh(stream.hasChildren(nowUs) ? 20_000 : 100_000);
      }
    } else if (parent == null
        || (starvationCount > 0 && advert.newestSequence() > stream.window.getNewestSequence())) {
      refresh(4_000);
    }
  }

  /** Defers this node's own solicit while the answer to a neighbor's equivalent one is due. */
  void onSolicitOverheard(Solicit solicit, long nowUs) {
    if (solicit.isOpenEnded() && solicit.sequence() == stream.window.getNewestSequence() + 1) {
      starvationUs =
          Math.max(
              starvationUs,
              nowUs
                  + transport.channel.getAnswerTimeoutUs(15_000)
                  + transport.channel.drawUs(15_000));
    }
  }

  private boolean isNeeded(long nowUs) {
    return !stream.isSource
        && stream.isFlowing()
        && (stream.hasChildren(nowUs) || (stream.hasConsumer() && !transport.isServedByPush()));
  }

  private int getRequiredLayer(long nowUs) {
    return stream.hasConsumer()
        ? stream.getMaxLayer()
        : Math.max(0, Math.min(stream.leases.getLayer(nowUs), stream.forwarder.getAllowedLayer()));
  }

  private void review() {
    long nowUs = transport.getNowUs();
    if (!isNeeded(nowUs)) {
      // Otherwise each hop of a chain would wait out a whole lease before its parent's could start
      // to end.
      if (parent != null && parent.equals(joined) && stream.isFlowing()) {
        transport.signal(
            stream,
            Outlet.toward(parent.neighbor),
            MediaCounter.MEDIA_JOINS_SENT,
            new Join(stream.id, parent.neighbor.getId(), Join.LEAVE, -1));
      }
      parent = null;
      joinTimer.cancel();
      return;
    }
    if (nowUs >= starvationUs) {
      onStarved(nowUs);
    }
    reviewTimer.scheduleAt(Math.min(starvationUs, nowUs + REVIEW_INTERVAL_US));
    if (!joinTimer.isPending()) {
      attach();
    }
  }

  private void onStarved(long nowUs) {
    if (stream.getState() == Announcement.State.LIVE) {
      starvationCount++;
      stream.repairer.solicit(
          new Solicit(stream.id, stream.window.getNewestSequence() + 1, true, starvationCount > 1));
      if (starvationCount >= 3 && stream.hasConsumer()) {
        stream.reportStarvation();
      }
    }
    long intervalUs =
        Math.min(
            MAX_SOLICIT_INTERVAL_US,
            transport.channel.getAnswerTimeoutUs(30_000L << Math.min(starvationCount, 6)));
    starvationUs = nowUs + intervalUs / 2 + transport.channel.drawUs(intervalUs);
  }

  private void attach() {
    long nowUs = transport.getNowUs();
    if (!isNeeded(nowUs)) {
      return;
    }
    int layer = getRequiredLayer(nowUs);
    Upstream best = selectParent(layer, nowUs);
    if (best == null) {
      if (parent != null && starvationCount == 0 && unansweredJoinCount > 0) {
        stream.repairer.solicit(
            new Solicit(stream.id, Math.max(0, stream.window.getNewestSequence()), true, true));
      }
      parent = null;
      return;
    }
    parent = best;
    cost = stream.upstreams.getCostVia(best, nowUs);
    if (isServing(best, layer, nowUs)) {
      return;
    }
    long allowedUs = Math.max(best.promisedUntilUs, transport.channel.getSignalUs(stream.isVoice));
    if (allowedUs > nowUs) {
      joinTimer.scheduleAt(allowedUs + transport.channel.drawUs(best.getRetryUs()));
      return;
    }
    best.onAsked(nowUs);
    joined = best;
    transport.channel.onSignal(stream.isVoice, nowUs);
    transport.signal(
        stream,
        Outlet.toward(best.neighbor),
        MediaCounter.MEDIA_JOINS_SENT,
        new Join(stream.id, best.neighbor.getId(), layer, stream.repairer.getOldestNeeded()));
    long retryUs =
        transport.channel.getAnswerTimeoutUs(best.getRetryUs())
            << Math.min(unansweredJoinCount++ / 4, 4);
    joinTimer.scheduleAt(nowUs + retryUs + transport.channel.drawUs(retryUs / 2));
  }

  /**
   * A lossy link delays everyone below a forwarder. It costs a leaf only the lost symbols, and link
   * cost is exponential in loss.
   */
  private static int scoreLink(int linkCost, boolean isForwarder) {
    return isForwarder
        ? LINK_WEIGHT * linkCost
        : (int)
                (LEAF_SCORE_PER_DOUBLING
                    * Math.log(Math.max(1.0, (double) linkCost / UNIT))
                    / Math.log(2))
            + linkCost / UNIT;
  }

  private static boolean isServing(Upstream entry, int layer, long nowUs) {
    Advert advert = entry.getAdvert(nowUs);
    return advert != null && advert.leasedLayer() >= layer;
  }

  private @Nullable Upstream selectParent(int layer, long nowUs) {
    boolean isForwarder = stream.hasChildren(nowUs);
    int ceiling = isForwarder ? getCost(nowUs) : Upstream.NO_PATH;
    int newestSequence = stream.window.getNewestSequence();
    Upstream best = null;
    int bestScore = Integer.MAX_VALUE;
    for (Upstream entry : stream.upstreams.getEntries()) {
      int linkCost = entry.neighbor.getCost();
      if (entry.isUnresponsive(nowUs) || linkCost >= Neighbor.UNUSABLE_COST) {
        continue;
      }
      Advert advert = entry.getAdvert(nowUs);
      int entryCost = stream.upstreams.getCost(entry, nowUs);
      int score = scoreLink(linkCost, isForwarder);
      if (starvationCount > 0 && advert != null && advert.newestSequence() > newestSequence) {
        score +=
            entryCost / 8 + (entry.isSendingData(nowUs) ? 0 : RENEWAL_PENALTY) - Upstream.NO_PATH;
      } else if (starvationCount > 1) {
        // The tree may be broken or looped. The announcement's gradient is neither.
        entryCost = stream.upstreams.getFloodCost(entry);
        score += entryCost;
      } else if (entry.equals(parent) || (entryCost < ceiling && !entry.isChild(nowUs))) {
        score += isForwarder || !entry.isSendingData(nowUs) ? entryCost / 2 : entryCost / 8;
        if (!isServing(entry, layer, nowUs)) {
          score +=
              entry.isSendingData(nowUs) || entry.promisedUntilUs > nowUs || entryCost == 0
                  ? RENEWAL_PENALTY
                  : NEW_FORWARDER_PENALTY;
        }
        score += advert != null && advert.newestSequence() < newestSequence - 2 ? 2 * UNIT : 0;
        score -= entry.equals(parent) ? UNIT / 4 : 0;
      } else {
        continue;
      }
      if (entryCost < Upstream.NO_PATH && score < bestScore) {
        best = entry;
        bestScore = score;
      }
    }
    return best;
  }
}
