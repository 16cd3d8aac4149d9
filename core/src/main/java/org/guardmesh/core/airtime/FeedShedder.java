package org.guardmesh.core.airtime;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.platform.Timer;

/**
 * Refuses whole feeds at a bottleneck that the radio's load does not show, the last in rank first.
 * The capacity is unknown, so a refused feed tries again after a hold, or when a served one ends.
 */
public final class FeedShedder {
  /** The bottleneck's queue drains in this time after a refusal. */
  private static final long SETTLING_US = 1_000_000;

  private static final long IDLE_TIMEOUT_US = 3_000_000;

  /** Each attempt disturbs the served feeds, so the hold doubles while the overload recurs. */
  private static final long MIN_HOLD_US = 4_000_000;

  private static final long MAX_HOLD_US = 32_000_000;

  private static final class Feed {
    private long rank;
    private long usedUs;
    private long holdUs;
    private long holdEndUs = Timer.DISTANT_PAST_US;
  }

  private final Map<Long, Feed> feedsByStream = new LinkedHashMap<>(0);
  private long refusedUs = Timer.DISTANT_PAST_US;

  /** Records that {@code stream}, with the base layer's {@code rank}, crosses the bottleneck. */
  public void onChunk(long stream, long rank, long nowUs) {
    removeIdleFeeds(nowUs);
    Feed feed = feedsByStream.computeIfAbsent(stream, unused -> new Feed());
    feed.rank = rank;
    feed.usedUs = nowUs;
    for (Feed other : feedsByStream.values()) {
      if (other.rank < rank && nowUs < other.holdEndUs && nowUs >= feed.holdEndUs) {
        // The better feed tries first.
        feed.holdEndUs = other.holdEndUs + MIN_HOLD_US;
      }
    }
  }

  /** Returns whether {@code stream}, whose base layer has {@code rank} by now, is refused. */
  public boolean isRefused(long stream, long rank, long nowUs) {
    Feed feed = feedsByStream.isEmpty() ? null : feedsByStream.get(stream);
    if (feed == null || nowUs >= feed.holdEndUs) {
      return false;
    }
    removeIdleFeeds(nowUs);
    // A pin or an emergency can move a refused feed ahead of a served one.
    return feedsByStream.values().stream()
        .noneMatch(other -> nowUs >= other.holdEndUs && other.rank > rank && feed.rank > rank);
  }

  /**
   * Refuses the last served feed, unless it is the only one or the previous refusal is recent.
   *
   * @return whether the overload is dealt with, by this refusal or by the previous one
   */
  public boolean refuseLastFeed(long nowUs) {
    if (nowUs - refusedUs < SETTLING_US) {
      return true;
    }
    Feed last =
        feedsByStream.values().stream()
            .filter(feed -> nowUs >= feed.holdEndUs && nowUs - feed.usedUs < SETTLING_US)
            .sorted(Comparator.comparingLong(feed -> feed.rank))
            .skip(1)
            .reduce((better, worse) -> worse)
            .orElse(null);
    if (last == null) {
      return false;
    }
    boolean isRecurring = nowUs - last.holdEndUs < MAX_HOLD_US;
    last.holdUs = Math.max(MIN_HOLD_US, isRecurring ? Math.min(MAX_HOLD_US, 2 * last.holdUs) : 0);
    last.holdEndUs = nowUs + last.holdUs;
    refusedUs = nowUs;
    return true;
  }

  private void removeIdleFeeds(long nowUs) {
    if (feedsByStream
        .values()
        .removeIf(feed -> nowUs - Math.max(feed.usedUs, feed.holdEndUs) > IDLE_TIMEOUT_US)) {
      feedsByStream.values().forEach(feed -> feed.holdEndUs = Math.min(feed.holdEndUs, nowUs));
    }
  }
}
