package org.guardmesh.core.service.alert.channel;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether stopping media would help a device that lacks overdue records, on a channel that
 * is neither saturated nor collapsed. Each device has its own episode, because devices that restart
 * one after another each lag briefly, whatever the media does.
 */
final class LagTracker {
  /** Reports that are further apart belong to different episodes. */
  static final long REPORT_GAP_US = 1_000_000;

  /** A longer backlog is slow because it is paced, whatever the media does. */
  static final int MAX_LAG_COUNT = 400;

  private static final long VIDEO_LAG_US = 500_000;

  /** Voice stops only if stopping video has not helped within this time. */
  private static final long VOICE_DELAY_US = 700_000;

  /**
   * Applies wherever a lag has a likelier cause than media: a device that has just restarted or
   * moved, a poor link, or a light load.
   */
  private static final long DOUBTFUL_LAG_US = 2_000_000;

  /** A lag that outlasts a suspension of this length has another cause. */
  private static final long MAX_SUSPENSION_US = 3_000_000;

  /** A lag that will end within this time at its present rate needs no help. */
  private static final long MAX_REMAINING_US = 1_500_000;

  private static final double MIN_BUSY_SHARE = 0.25;
  static final double LIGHT_LOAD_SHARE = 0.4;

  /** On a quieter channel, a poor link loses more frames by itself than to collisions. */
  private static final double POOR_LINK_BUSY_SHARE = 0.6;

  /** The link over which a lag shows. */
  enum LinkState {
    GOOD,
    /** Either end has just restarted or moved. */
    UNSETTLED,
    POOR
  }

  /** What to suspend. */
  enum Remedy {
    NONE,
    VIDEO,
    VIDEO_AND_VOICE
  }

  private record Episode(long startUs, long reportedUs, long maxLagCount) {}

  private final Map<Integer, Episode> episodesByDeviceId = new HashMap<>();

  /** Notes that {@code deviceId} lacks {@code lagCount} records, and returns what would help. */
  Remedy addReport(int deviceId, long lagCount, LinkState linkState, double busyShare, long nowUs) {
    episodesByDeviceId.values().removeIf(episode -> nowUs - episode.reportedUs() > REPORT_GAP_US);
    if (lagCount > MAX_LAG_COUNT) {
      return Remedy.NONE;
    }
    Episode previous = episodesByDeviceId.getOrDefault(deviceId, new Episode(nowUs, nowUs, 0));
    long maxLagCount = Math.max(lagCount, previous.maxLagCount());
    episodesByDeviceId.put(deviceId, new Episode(previous.startUs(), nowUs, maxLagCount));
    long lagUs = nowUs - previous.startUs();
    boolean isEnding = lagCount * lagUs < (maxLagCount - lagCount) * MAX_REMAINING_US;
    boolean isDoubtful = linkState != LinkState.GOOD || busyShare <= LIGHT_LOAD_SHARE;
    long excessUs = lagUs - (isDoubtful ? DOUBTFUL_LAG_US : VIDEO_LAG_US);
    if (isEnding
        || busyShare <= (linkState == LinkState.POOR ? POOR_LINK_BUSY_SHARE : MIN_BUSY_SHARE)
        || excessUs <= 0
        || excessUs > MAX_SUSPENSION_US) {
      return Remedy.NONE;
    }
    return excessUs > VOICE_DELAY_US ? Remedy.VIDEO_AND_VOICE : Remedy.VIDEO;
  }
}
