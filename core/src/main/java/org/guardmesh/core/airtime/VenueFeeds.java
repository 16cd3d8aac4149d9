package org.guardmesh.core.airtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Timer;

/** What announcements have told this node of the live feeds in the whole venue. */
public final class VenueFeeds {
  /** The meters, and the gradient that carries their figures, show a new feed after this long. */
  private static final double MEASUREMENT_DELAY_US = 1_200_000;

  private static final long FIRST_UNWATCHED = FlowRank.getFirst(FlowClass.UNREQUESTED_BASE);

  /**
   * @param isRefused whether the source withholds the feed from any viewers for lack of airtime
   * @param startUs when the feed last began to take airtime, or to take more
   */
  private record Feed(
      long rank, boolean isRefused, boolean isSending, boolean isCommandBound, long startUs) {}

  private final Map<Long, Feed> feedsByStream = new LinkedHashMap<>(0);

  /**
   * Records an announcement of {@code stream}, and returns whether the feed starts or resumes.
   *
   * @param isNew whether the camera has just started; a feed that is first heard of later has not
   */
  public boolean update(
      long stream,
      long rank,
      boolean isSuspended,
      boolean isRefused,
      boolean isCommandBound,
      boolean isNew,
      long nowUs) {
    Feed previous = feedsByStream.get(stream);
    boolean isSending = !isSuspended && (isCommandBound || rank < FIRST_UNWATCHED);
    boolean isStarting =
        isSending
            && (previous == null
                ? isNew
                : !previous.isSending() || (isCommandBound && !previous.isCommandBound()));
    long startUs =
        isStarting
            ? nowUs
            : isSending && previous != null ? previous.startUs() : Timer.DISTANT_PAST_US;
    feedsByStream.put(stream, new Feed(rank, isRefused, isSending, isCommandBound, startUs));
    return isStarting;
  }

  public void remove(long stream) {
    feedsByStream.remove(stream);
  }

  /** Returns the number of watched feeds. */
  public int countWatched() {
    return countBefore(FIRST_UNWATCHED);
  }

  /** Returns the number of other watched feeds that precede {@code rank}. */
  int countBefore(long rank) {
    return count(feed -> precedes(feed, rank));
  }

  /** Returns how many of those wait for airtime. */
  int countRefusedBefore(long rank) {
    return count(feed -> feed.isRefused() && precedes(feed, rank));
  }

  /** Returns the number of feeds to command whose class would yield to that of {@code rank}. */
  int countYieldingTo(long rank) {
    return count(feed -> feed.isCommandBound() && FlowRank.isPromoted(feed.rank(), rank));
  }

  boolean hasPin() {
    return count(feed -> feed.rank() < FlowRank.FIRST_UNPINNED_VIDEO) > 0;
  }

  boolean isRefused(int source) {
    return count(feed -> feed.isRefused() && FlowRank.getSource(feed.rank()) == source) > 0;
  }

  /**
   * Returns how many feeds' worth of load has started and is in no meter yet, apart from those that
   * would yield to {@code rank}. Sources that start together would otherwise take the same
   * headroom.
   */
  double sumUnmeasured(long rank, boolean requiresCommandBound, long nowUs) {
    double count = 0;
    for (Feed feed : feedsByStream.values()) {
      if ((feed.isCommandBound() || !requiresCommandBound)
          && FlowRank.getSource(feed.rank()) != FlowRank.getSource(rank)
          && !FlowRank.isPromoted(feed.rank(), rank)) {
        count += Math.max(0, 1 - (nowUs - feed.startUs()) / MEASUREMENT_DELAY_US);
      }
    }
    return count;
  }

  private static boolean precedes(Feed feed, long rank) {
    return feed.rank() < Math.min(rank, FIRST_UNWATCHED)
        && FlowRank.getSource(feed.rank()) != FlowRank.getSource(rank);
  }

  private int count(Predicate<Feed> condition) {

    int count = 0;
    for (Feed feed : feedsByStream.values()) {
      count += condition.test(feed) ? 1 : 0;
    }
    return count;
  }
}
