package org.guardmesh.core.service.alert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.Message;

/**
 * Takes this node's share of the radio from media while alerts around it are overdue.
 *
 * <p>Access classes do not protect alerts from hidden terminals, and without interface signals a
 * node can misjudge the load. A lag that persists is direct evidence, so video stops first, and
 * voice if that does not help. It must be one device's lag: devices that restart one after another
 * each lag briefly, whatever the media does.
 *
 * <p>A notice extends the suspension to the neighbors, whose frames collide with the repair here
 * although they may not hear the device that lags.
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

  private static final double LIGHT_LOAD_SHARE = 0.4;

  /**
   * Under a light load, a shorter lag is a restarted device that catches up, or a neighbor that has
   * stopped hearing this node and not yet said so.
   */
  private static final long LIGHT_LOAD_LAG_US = 2_000_000;

  private static final long SUSPENSION_US = 700_000;

  /** Outlasts the gaps between the few digests that a crowded channel delivers. */
  private static final long CROWD_SUSPENSION_US = 1_500_000;

  /**
   * Video stays off this much longer than voice. It would otherwise be repaired afterwards, within
   * its longer age limit, and so survive an interval in which voice was lost.
   */
  private static final long VIDEO_EXTENSION_US = VideoFrame.MAX_AGE_US - VoiceFrame.MAX_AGE_US;

  private static final long NOTICE_INTERVAL_US = 300_000;

  /** In a crowd each frame counts, and the neighbors' beacons carry most of the notices. */
  private static final long CROWD_NOTICE_INTERVAL_US = 1_200_000;

  /** One device's lag, from its first report to its latest. */
  private record Episode(long startUs, long reportedUs) {}

  private final NodeContext context;
  private final LinkLayer link;

  /** In microseconds: 10 s in 60, so that a neighbor that never catches up cannot silence media. */
  private final TokenBucket budget = new TokenBucket(10e6 / 60, 10e6);

  private final Map<Integer, Episode> episodesByDeviceId = new HashMap<>();
  private long suspendedUntilUs;
  private long videoUntilUs;
  private long nextNoticeUs;
  private long beaconNoticeUntilUs;
  private long expectedCount;
  private long expectedSinceUs;

  MediaPreemption(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    link.register(OverdueNotice.TYPE, this::onNotice);
    link.addBeaconSource(this::appendNotice);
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
    boolean isPersistent = isPersistent(lagUs, link.getLoadMonitor().getBusyShare());
    // The collisions of a collapsed channel stop repair as a jam does.
    boolean isCollapsed = link.getLoadMonitor().isCollapsed();
    boolean isJammed = isCollapsed || (isSaturated && link.getLoadMonitor().isJammed());
    if (link.isCrowded() && lagCount <= MAX_LAG_COUNT) {
      beaconNoticeUntilUs = nowUs + REPORT_GAP_US;
    }
    boolean stopsVoice = isSaturated || isCollapsed || lagUs > VOICE_LAG_US;
    if ((isSaturated || isCollapsed || isPersistent)
        && trySuspend(stopsVoice)
        && (isJammed || isPersistent)
        && lagCount <= MAX_LAG_COUNT
        && nowUs >= nextNoticeUs) {
      postponeNotice();
      link.broadcast(Medium.RADIO, TrafficClass.ALERT, new OverdueNotice(isJammed), nextNoticeUs);
    }
  }

  /** Returns whether media is a likely cause of a lag of {@code lagUs} at {@code busyShare}. */
  private static boolean isPersistent(long lagUs, double busyShare) {
    return busyShare > MIN_BUSY_SHARE
        && lagUs > (busyShare > LIGHT_LOAD_SHARE ? VIDEO_LAG_US : LIGHT_LOAD_LAG_US);
  }

  /** A notice is not passed on, and replaces this node's own for a while. */
  private void onNotice(Neighbor sender, OverdueNotice notice) {
    postponeNotice();
    trySuspend(notice.stopsVoice());
  }

  private void postponeNotice() {
    nextNoticeUs =
        context.getNowUs() + (link.isCrowded() ? CROWD_NOTICE_INTERVAL_US : NOTICE_INTERVAL_US);
  }

  private void appendNotice(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO && context.getNowUs() < beaconNoticeUntilUs) {
      beacon.add(new OverdueNotice(true));
    }
  }

  private boolean trySuspend(boolean stopsVoice) {
    long nowUs = context.getNowUs();
    long untilUs = nowUs + (link.isColliding() ? CROWD_SUSPENSION_US : SUSPENSION_US);
    if (!budget.tryTake((double) Math.max(0, untilUs - Math.max(nowUs, suspendedUntilUs)), nowUs)) {
      return false;
    }
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_MEDIA_SUSPENSIONS);
    suspendedUntilUs = Math.max(suspendedUntilUs, untilUs);
    if (stopsVoice) {
      link.suspendMediaUntil(untilUs);
    }
    videoUntilUs = Math.max(videoUntilUs, untilUs + (stopsVoice ? VIDEO_EXTENSION_US : 0));
    link.suspendVideoUntil(videoUntilUs);
    return true;
  }
}
