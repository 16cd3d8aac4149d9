package org.guardmesh.core.service.alert.channel;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.airtime.FlowClass;
import org.jspecify.annotations.Nullable;

/**
 * Decides which media yields to a device that lacks overdue records. Only a lag that persists from
 * its first report counts: a device that returns from a restart, a pause or a partition lacks old
 * records whatever the media does. Each device has its own episode, because they return in turn.
 */
final class LagTracker {
  /** Reports that are further apart belong to different episodes. */
  static final long REPORT_GAP_US = 1_000_000;

  /** A longer backlog is slow because it is paced, whatever the media does. */
  static final int MAX_LAG_COUNT = 400;

  /** A jammed channel delivers few digests, so its episodes outlast this gap. */
  private static final long JAMMED_REPORT_GAP_US = 3_000_000;

  /** A device that is only catching up has its records within this time. */
  private static final long MIN_LAG_US = 500_000;

  /** Routine video yields first, then all video, then voice, each after this much more lag. */
  static final long STEP_US = 350_000;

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
    /** The channel leaves so little that any media delays the repair, on any link. */
    JAMMED,
    /** Either end has just restarted or moved. */
    UNSETTLED,
    POOR
  }

  private record Episode(long startUs, long expiryUs, long maxLagCount) {}

  private final Map<Integer, Episode> episodesByDeviceId = new HashMap<>();

  /**
   * Notes that {@code deviceId} lacks {@code lagCount} records, and returns the first class that
   * should yield, or null.
   */
  @Nullable FlowClass addReport(
      int deviceId, long lagCount, LinkState linkState, double busyShare, long nowUs) {
    episodesByDeviceId.values().removeIf(episode -> nowUs > episode.expiryUs());
    if (lagCount > MAX_LAG_COUNT) {
      return null;
    }
    boolean isJammed = linkState == LinkState.JAMMED;
    Episode previous = episodesByDeviceId.getOrDefault(deviceId, new Episode(nowUs, nowUs, 0));
    long maxLagCount = Math.max(lagCount, previous.maxLagCount());
    long expiryUs = nowUs + (isJammed ? JAMMED_REPORT_GAP_US : REPORT_GAP_US);
    episodesByDeviceId.put(deviceId, new Episode(previous.startUs(), expiryUs, maxLagCount));
    long lagUs = nowUs - previous.startUs();
    if (isJammed) {
      // The repair itself takes seconds here, so the steps are half as long.
      return selectFirstClass(2 * (lagUs - STEP_US));
    }
    boolean isEnding = lagCount * lagUs < (maxLagCount - lagCount) * MAX_REMAINING_US;
    boolean isDoubtful = linkState != LinkState.GOOD || busyShare <= LIGHT_LOAD_SHARE;
    long excessUs = lagUs - (isDoubtful ? DOUBTFUL_LAG_US : MIN_LAG_US);
    if (isEnding
        || busyShare <= (linkState == LinkState.POOR ? POOR_LINK_BUSY_SHARE : MIN_BUSY_SHARE)
        || excessUs > MAX_SUSPENSION_US) {
      return null;
    }
    return selectFirstClass(excessUs);
  }

  private static @Nullable FlowClass selectFirstClass(long excessUs) {
    if (excessUs <= 0) {
      return null;
    }
    if (excessUs <= STEP_US) {
      return FlowClass.BASE;
    }
    return excessUs <= 2 * STEP_US ? FlowClass.PINNED_BASE : FlowClass.VOICE;
  }
}
