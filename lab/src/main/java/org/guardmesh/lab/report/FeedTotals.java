package org.guardmesh.lab.report;

import java.util.List;
import org.guardmesh.lab.check.FeedResult;

/** The counts that accompany a verdict, because the promises also hold when video is refused. */
public record FeedTotals(
    long offeredFeedCount,
    long servedFeedCount,
    long visibleFeedCount,
    long viewerCount,
    long failedViewerCount,
    long disconnectedViewerCount) {
  public static FeedTotals sumFeeds(List<FeedResult> feeds) {
    return new FeedTotals(
        feeds.stream().filter(FeedResult::isOffered).count(),
        feeds.stream().filter(FeedResult::isServed).count(),
        feeds.stream().filter(FeedResult::isVisible).count(),
        feeds.stream().mapToLong(feed -> feed.viewers().size()).sum(),
        feeds.stream().mapToLong(FeedResult::countFailedViewers).sum(),
        feeds.stream().mapToLong(FeedResult::disconnectedViewerCount).sum());
  }

  boolean hasShortfall() {
    return servedFeedCount < offeredFeedCount || failedViewerCount + disconnectedViewerCount > 0;
  }

  String formatLine() {
    return "Feeds served: "
        + servedFeedCount
        + " of "
        + offeredFeedCount
        + (visibleFeedCount > servedFeedCount ? " (" + visibleFeedCount + " visible)" : "")
        + ". Failed viewers: "
        + failedViewerCount
        + " of "
        + viewerCount
        + (disconnectedViewerCount > 0
            ? ", and " + disconnectedViewerCount + " more without a path to the camera."
            : ".");
  }
}
