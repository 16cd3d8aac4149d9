package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.LayerGovernor;
import org.guardmesh.core.transport.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares the paths to command among the feeds that screens watch.
 *
 * <p>The approach to command is the venue's bottleneck, and only command sees all that crosses it,
 * so command sets each feed's layer and the sources obey. The signal is the base layer's queueing
 * delay: the utilization at which hidden terminals cause collapse differs too much between paths.
 */
final class CommandAdmission {
  /** The base feeds that the approach is assumed to carry until delay shows otherwise. */
  private static final int INITIAL_FEED_LIMIT = 14;

  /** Enhancement is added only while the total, in base feeds, stays at or below this. */
  private static final int ENHANCEMENT_BUDGET = 10;

  private static final double ENHANCEMENT_CONGESTION = 0.5;
  private static final double OVERLOAD_CONGESTION = 1.3;

  /**
   * So few base feeds fill no healthy path, so they are refused only at thrice that congestion, and
   * not while they stall, which a broken path explains better.
   */
  private static final int FEW_FEEDS = 5;

  /** Queues take this long to show the effect of a change. */
  private static final long SETTLING_US = 700_000;

  private static final long PROBE_INTERVAL_US = 2_500_000;
  private static final long MIN_HOLD_US = 1_000_000;
  private static final long MAX_HOLD_US = 8_000_000;

  private static final class Feed {
    final int source;
    int layer = LayerGovernor.SUSPENDED;
    double congestion;
    boolean isStalled;
    boolean isSilent;
    long lastWatchedUs;
    long raisedUs = Stream.LONG_AGO_US;
    long holdUs = MIN_HOLD_US;
    long holdUntilUs;

    Feed(int source) {
      this.source = source;
    }

    /** Returns the feed's rate in base layers: each further layer doubles it. */
    int getWeight() {
      return layer < 0 ? 0 : 1 << layer;
    }
  }

  private final VideoService service;

  /** In order of first request, so that the newest feed is refused first. */
  private final Map<Integer, Feed> feeds = new LinkedHashMap<>();

  private int liveCount;
  private int feedLimit = INITIAL_FEED_LIMIT;
  private long limitLoweredUs = Stream.LONG_AGO_US;
  private long limitChangedUs = Stream.LONG_AGO_US;

  CommandAdmission(VideoService service) {
    this.service = service;
  }

  /** Records that a screen watches {@code source}, and returns whether that is new. */
  boolean addInterest(int source, long nowUs) {
    Feed feed = feeds.get(source);
    boolean isNew = feed == null && feeds.size() < Demand.MAX_COUNT;
    if (isNew) {
      feed = new Feed(source);
      feed.holdUntilUs = nowUs + MIN_HOLD_US / 3;
      feeds.put(source, feed);
    }
    if (feed != null) {
      feed.lastWatchedUs = nowUs;
    }
    return isNew;
  }

  /** Takes over the layers that another screen has set. */
  void adopt(Demand demand) {
    for (Feed feed : feeds.values()) {
      int layer = demand.getLayer(feed.source);
      feed.layer = layer == Demand.NOT_DEMANDED ? feed.layer : layer;
    }
  }

  void removeUnwatched(long cutoffUs) {
    feeds.values().removeIf(feed -> feed.lastWatchedUs < cutoffUs);
  }

  /** Updates every feed's layer, and returns the result. */
  Demand createDemand(@Nullable PinList pins, long nowUs) {
    List<Feed> live = new ArrayList<>();
    for (Feed feed : feeds.values()) {
      Stream stream = service.findStream(feed.source);
      boolean isSilent =
          stream != null && nowUs - stream.getAliveUs() > VideoService.SILENCE_TIMEOUT_US;
      if (isSilent
          && !feed.isSilent
          && nowUs - limitLoweredUs < 2 * VideoService.SILENCE_TIMEOUT_US) {
        // Announcements outrank video, so it was a lost path that looked like congestion.
        feedLimit = Math.max(feedLimit, Math.min(INITIAL_FEED_LIMIT, feedLimit + 1));
      }
      feed.isSilent = isSilent;
      if (stream == null || isSilent || stream.getState() != Announcement.State.LIVE) {
        // It uses no airtime now, and can start without waiting for command.
        feed.layer = liveCount < feedLimit ? 0 : LayerGovernor.SUSPENDED;
        feed.congestion = 0;
      } else {
        feed.congestion =
            feed.layer < 0 || (feed.layer == 0 && nowUs - feed.raisedUs < SETTLING_US)
                ? 0
                : stream.getCongestion(nowUs);
        feed.isStalled = stream.getOverdueUs(nowUs) > 0;
        live.add(feed);
      }
    }
    liveCount = live.size();
    live.sort(Comparator.comparing(feed -> !service.isPinned(feed.source)));
    adjustFeedLimit(live, nowUs);
    admit(live, nowUs);
    adjustEnhancement(live, nowUs);
    int[] sources = feeds.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    return new Demand(
        sources,
        Arrays.stream(sources)
            .map(source -> Objects.requireNonNull(feeds.get(source)).layer)
            .toArray(),
        pins);
  }

  /**
   * One slow feed has a problem of its own; several, with no enhancement left, share a bottleneck.
   */
  private void adjustFeedLimit(List<Feed> live, long nowUs) {
    long admittedCount = live.stream().filter(feed -> feed.layer >= 0).count();
    Predicate<Feed> isSlow =
        admittedCount <= FEW_FEEDS
            ? feed -> feed.congestion > 3 * OVERLOAD_CONGESTION && !feed.isStalled
            : feed -> feed.congestion > OVERLOAD_CONGESTION;
    long slowCount = live.stream().filter(isSlow).count();
    boolean isOverloaded =
        slowCount >= Math.max(2, (admittedCount + 2) / 3)
            && live.stream().allMatch(feed -> feed.layer <= 0);
    if (isOverloaded && nowUs - limitChangedUs > SETTLING_US) {
      feedLimit = (int) Math.max(1, Math.min(feedLimit, admittedCount) - 1 - slowCount / 5);
      limitChangedUs = nowUs;
      limitLoweredUs = nowUs;
      demoteSlowest(live, (int) admittedCount - feedLimit);
    } else if (!isOverloaded
        && slowCount <= 1
        && feedLimit < Math.max(INITIAL_FEED_LIMIT, live.size())
        && nowUs - limitChangedUs > PROBE_INTERVAL_US) {
      feedLimit++;
      limitChangedUs = nowUs;
    }
  }

  /**
   * Moves the {@code count} slowest feeds to the end of the order: they use airtime and show
   * nothing.
   */
  private void demoteSlowest(List<Feed> live, int count) {
    List<Feed> slowestFirst = new ArrayList<>(live);
    slowestFirst.removeIf(
        feed -> service.isPinned(feed.source) || feed.congestion <= OVERLOAD_CONGESTION);
    slowestFirst.sort(Comparator.comparingDouble(feed -> -feed.congestion));
    for (Feed feed : slowestFirst.subList(0, Math.max(0, Math.min(count, slowestFirst.size())))) {
      feeds.remove(feed.source);
      feeds.put(feed.source, feed);
      live.remove(feed);
      live.add(feed);
    }
  }

  /** Admits the pinned feeds and then the oldest, up to the limit. */
  private void admit(List<Feed> live, long nowUs) {
    for (int index = 0; index < live.size(); index++) {
      Feed feed = live.get(index);
      if (index >= feedLimit && !service.isPinned(feed.source)) {
        feed.layer = LayerGovernor.SUSPENDED;
      } else if (feed.layer < 0) {
        feed.layer = 0;
        feed.raisedUs = nowUs;
      }
    }
  }

  /** Sheds a layer from every delayed feed and until the budget holds, or else adds one layer. */
  private void adjustEnhancement(List<Feed> live, long nowUs) {
    double worst = live.stream().mapToDouble(feed -> feed.congestion).max().orElse(0);
    boolean isAnyRefused = live.stream().anyMatch(feed -> feed.layer < 0);
    int weight = live.stream().mapToInt(Feed::getWeight).sum();
    Feed lowest = null;
    for (int index = live.size() - 1; index >= 0; index--) {
      Feed feed = live.get(index);
      if (feed.layer > 0
          && (weight > ENHANCEMENT_BUDGET
              || isAnyRefused
              || feed.congestion > ENHANCEMENT_CONGESTION
              || worst > OVERLOAD_CONGESTION)) {
        weight -= feed.getWeight() / 2;
        feed.layer--;
        feed.holdUs =
            nowUs - feed.raisedUs < 3 * MIN_HOLD_US
                ? Math.min(2 * feed.holdUs, MAX_HOLD_US)
                : MIN_HOLD_US;
        feed.holdUntilUs = nowUs + feed.holdUs;
      } else if (feed.layer >= 0
          && feed.layer < VideoFrame.MAX_LAYER
          && nowUs >= feed.holdUntilUs
          && feed.congestion < ENHANCEMENT_CONGESTION * 2 / 3
          && (lowest == null || feed.layer <= lowest.layer)) {
        lowest = feed;
      }
    }
    if (lowest != null
        && !isAnyRefused
        && worst < OVERLOAD_CONGESTION
        && weight + lowest.getWeight() <= ENHANCEMENT_BUDGET) {
      lowest.layer++;
      lowest.raisedUs = nowUs;
    }
  }
}
