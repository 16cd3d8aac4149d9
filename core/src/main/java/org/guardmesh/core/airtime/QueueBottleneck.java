package org.guardmesh.core.airtime;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.airtime.CongestionSignal.Cause;
import org.guardmesh.core.platform.Timer;

/**
 * The feeds at a bottleneck that only its queue shows: a slow receiver, or a relay's path to one
 * guard. Its capacity is unknown, so a stopped feed retries after a hold, or when another ends.
 */
public final class QueueBottleneck {
  private static final long IDLE_TIMEOUT_US = 3_000_000;

  private static final class Feed extends Flow {
    private long usedUs;

    Feed(long rank) {
      super(rank);
    }
  }

  private final Map<Long, Feed> feedsByStream = new LinkedHashMap<>(0);

  /** When the next stopped feed returns ahead of its hold. */
  private long releaseUs = Timer.NEVER;

  private final FlowController controller =
      new FlowController(
          new Bottleneck() {
            @Override
            public double getHeadroom(long rank) {
              return feedsByStream.values().stream()
                      .anyMatch(feed -> feed.getRank() < rank && feed.state.isStopped())
                  ? -1
                  : 1;
            }

            @Override
            public Collection<Feed> getFlows() {
              return feedsByStream.values();
            }
          },
          Thresholds.FEED_QUEUE);

  /** Records that {@code stream}, with the base layer's {@code rank}, crosses the bottleneck. */
  public void onChunk(long stream, long rank, long nowUs) {
    removeIdleFeeds(nowUs);
    Feed feed = feedsByStream.computeIfAbsent(stream, unused -> new Feed(rank));
    feed.usedUs = nowUs;
    requestAdmission(feed, rank, nowUs);
  }

  /** Returns whether {@code stream}, whose base layer has {@code rank} by now, is stopped. */
  public boolean isStopped(long stream, long rank, long nowUs) {
    Feed feed = feedsByStream.isEmpty() ? null : feedsByStream.get(stream);
    if (feed == null || !feed.state.isStopped()) {
      return false;
    }
    feed.usedUs = nowUs;
    removeIdleFeeds(nowUs);
    requestAdmission(feed, rank, nowUs);
    return feed.state.isStopped();
  }

  /** Reports a standing queue, and returns whether a feed has yielded to it. The best one stays. */
  public boolean onQueue(Cause cause, long nowUs) {
    releaseUs = Timer.NEVER;
    long bestRank = FlowRank.NO_CUTOFF;
    for (Feed feed : feedsByStream.values()) {
      boolean isSending =
          !feed.state.isStopped() && nowUs - feed.usedUs < Thresholds.FEED_QUEUE.settlingUs();
      feed.setLoad(isSending ? 1 : 0);
      bestRank = isSending ? Math.min(bestRank, feed.getRank()) : bestRank;
    }
    return controller.onSignal(new CongestionSignal(cause, bestRank + 1, 1, 0, 0), nowUs);
  }

  /** Reports that the capacity may have grown. The stopped feeds then return one at a time. */
  public void onCapacityChange(long nowUs) {
    releaseUs = nowUs;
  }

  /** A pin or an emergency moves a stopped feed ahead of served ones. */
  private void requestAdmission(Feed feed, long rank, long nowUs) {
    if (FlowRank.isPromoted(feed.getRank(), rank)) {
      controller.release(feed);
    }
    feed.setRank(rank);
    if (nowUs >= releaseUs) {
      feedsByStream.values().stream()
          .filter(other -> other.state.isStopped())
          .min(Comparator.comparingLong(Flow::getRank))
          .ifPresent(controller::release);
      releaseUs = nowUs + Thresholds.FEED_QUEUE.settlingUs();
    }
    controller.requestAdmission(feed, nowUs);
  }

  private void removeIdleFeeds(long nowUs) {
    if (feedsByStream
        .values()
        .removeIf(feed -> nowUs - Math.max(feed.usedUs, feed.state.retryUs()) > IDLE_TIMEOUT_US)) {
      onCapacityChange(nowUs);
    }
  }
}
