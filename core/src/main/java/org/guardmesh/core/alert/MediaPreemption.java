package org.guardmesh.core.alert;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.runtime.NodeContext;
import org.guardmesh.core.runtime.TokenBucket;

/**
 * Takes this node's share of the radio from media while alerts around it are overdue.
 *
 * <p>Access classes do not protect alerts from hidden terminals, and without interface signals a
 * node can misjudge the load. A lag that persists is direct evidence, so video stops first, and
 * voice if that does not help. It must be one device's lag: devices that restart one after another
 * each lag briefly, whatever the media does.
 */
final class MediaPreemption {
  /** A record that a neighbor has held for this long should have arrived. */
  static final long OVERDUE_US = 700_000;

  private static final long VIDEO_LAG_US = 500_000;
  private static final long VOICE_LAG_US = 1_200_000;

  /** Reports that are further apart belong to different episodes. */
  private static final long REPORT_GAP_US = 1_000_000;

  /** A longer backlog is slow because it is paced, whatever the media does. */
  private static final int MAX_LAG_COUNT = 400;

  /** On a quieter channel, a lag has another cause. */
  private static final double MIN_BUSY_SHARE = 0.25;

  private static final long SUSPENSION_US = 700_000;

  /** One device's lag, from its first report to its latest. */
  private record Episode(long startUs, long reportedUs) {}

  private final NodeContext context;
  private final LinkLayer link;

  /** In microseconds: 5 s in 30, so that a neighbor that never catches up cannot silence media. */
  private final TokenBucket budget = new TokenBucket(5e6 / 30, 5e6);

  private final Map<Integer, Episode> episodesByDeviceId = new HashMap<>();
  private long suspendedUntilUs;
  private long expectedCount;
  private long expectedSinceUs;

  MediaPreemption(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
  }

  /** Notes that this node holds {@code ownCount} records, and a neighbor {@code neighborCount}. */
  void onNeighborAhead(long ownCount, long neighborCount, boolean isSaturated) {
    long nowUs = context.getNowUs();
    if (ownCount >= expectedCount) {
      expectedSinceUs = nowUs;
      expectedCount = neighborCount;
    } else if (nowUs - expectedSinceUs > OVERDUE_US) {
      onOverdue(context.getDeviceId(), neighborCount - ownCount, isSaturated);
    }
  }

  /** Notes that {@code deviceId} lacks {@code lagCount} records, some of them overdue. */
  void onOverdue(int deviceId, long lagCount, boolean isSaturated) {
    long nowUs = context.getNowUs();
    episodesByDeviceId.values().removeIf(episode -> nowUs - episode.reportedUs() > REPORT_GAP_US);
    Episode previous = episodesByDeviceId.get(deviceId);
    long startUs = previous == null ? nowUs : previous.startUs();
    if (lagCount <= MAX_LAG_COUNT) {
      episodesByDeviceId.put(deviceId, new Episode(startUs, nowUs));
    }
    long lagUs = nowUs - startUs;
    boolean isPersistent =
        lagUs > VIDEO_LAG_US && link.getLoadMonitor().getBusyShare() > MIN_BUSY_SHARE;
    long untilUs = nowUs + SUSPENSION_US;
    if ((isSaturated || isPersistent)
        && budget.tryTake((double) (untilUs - Math.max(nowUs, suspendedUntilUs)), nowUs)) {
      suspendedUntilUs = untilUs;
      link.suspendVideoUntil(untilUs);
      if (isSaturated || lagUs > VOICE_LAG_US) {
        link.suspendMediaUntil(untilUs);
      }
    }
  }
}
