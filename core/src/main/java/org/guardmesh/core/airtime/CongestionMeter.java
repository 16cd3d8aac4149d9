package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LoadMonitor;

/**
 * Measures how full the radio is around this node, and with which flows.
 *
 * <p>A <i>load</i> is a part of the utilization: of the mesh's share of the airtime that foreign
 * traffic leaves. It therefore assumes no radio rate, and a slow host or a poor link does not raise
 * it. See journal/design/reservation.md.
 */
public final class CongestionMeter {

  /** From this many talkers on, admission also projects the busy time, up to this limit. */
  private static final int MANY_TALKER_COUNT = 5;

  private static final double BUSY_VOICE_LIMIT = 0.42;
  private static final double UNDERESTIMATE_FACTOR = 1.6;

  /** As many talkers again have been granted the floor, or claim it, and have sent nothing yet. */
  private static final double UNMEASURED_FACTOR = 2;

  /** The load that one feed's path or tree adds at the nominal radio rate. */
  public static final double FEED_LOAD = 0.06;

  /** A first keyframe and the joins add this much to it. */
  private static final double START_FACTOR = 1.5;

  /** Among fewer contenders, a feed has fewer forwarders in range, down to the minimum share. */
  private static final double FULL_CONTENDER_COUNT = 20;

  private static final double MIN_FEED_SHARE = 0.4;
  private static final double MAX_SLOWDOWN = 10;

  private static final double TIME_CONSTANT_US = 500_000;
  private static final double BUSY_MESH_SHARE = 0.15;

  /**
   * Shedding a feed, or a talker, that has less than this share of the load would not help here.
   */
  private static final double MIN_SHED_FEED_SHARE = 0.04;

  private static final double MIN_SHED_TALKER_SHARE = 0.01;

  /** The allowance halves at this many better feeds, and then falls with the fourth power. */
  private static final double HALF_ALLOWANCE_COUNT = 3.3;

  /** Among more contenders, a feed takes about twice the airtime. */
  private static final int CROWD_CONTENDER_COUNT = 100;

  private static final double SCARCE_HALF_ALLOWANCE_COUNT = 1.9;

  /** Any closer neighbor can forward to command, so that traffic tolerates this much more load. */
  private static final double TRANSIT_DISCOUNT = 0.2;

  /**
   * Where that traffic outweighs the trees, whose viewers suffer first, its excess counts this much
   * less again.
   */
  private static final double EXCESS_TRANSIT_DISCOUNT = 0.3;

  private final LoadMonitor monitor;
  private final List<FlowMeter> flows = new ArrayList<>(0);
  private long sampledAirtimeUs;
  private double observedShare;
  private double utilization;
  private double voiceFraction = 1;
  private double speechMargin;

  /** The foreign traffic's share of time, which rises only while there is at most one talker. */
  private double foreignShare;

  private final VenueFeeds feeds;

  CongestionMeter(LoadMonitor monitor, VenueFeeds feeds) {
    this.feeds = feeds;
    this.monitor = monitor;
  }

  /**
   * Returns how much of the reserve above the limit a feed of {@code rank} may use. Later feeds
   * leave it free, so that a fault or a keyframe does not break the first ones. Beside a pin,
   * routine feeds leave all of it.
   */
  public double getAllowance(long rank) {
    boolean isCrowded = monitor.getContenderCount() > CROWD_CONTENDER_COUNT;
    return getAllowance(rank, isCrowded ? 1 : speechMargin / Thresholds.MAX_SPEECH_MARGIN);
  }

  /** {@code scarcity}, from 0 to 1, is how much of the reserve other needs have claimed. */
  private double getAllowance(long rank, double scarcity) {
    double position =
        feeds.countBefore(rank)
            / (HALF_ALLOWANCE_COUNT
                - scarcity * (HALF_ALLOWANCE_COUNT - SCARCE_HALF_ALLOWANCE_COUNT));
    return FlowRank.isVoice(rank) || (rank >= FlowRank.FIRST_ROUTINE_VIDEO && feeds.hasPin())
        ? 0
        : Thresholds.MAX_ALLOWANCE / (1 + position * position * position * position);
  }

  /**
   * Returns the same for a start. On a jammed channel, only the first routine feed has one. A feed
   * that {@code wasShed} has shown that the reserve is scarce somewhere on its way.
   */
  double getStartAllowance(long rank, boolean wasShed) {
    if (rank >= FlowRank.FIRST_ROUTINE_VIDEO && isJammed() && feeds.countBefore(rank) > 0) {
      return 0;
    }
    return wasShed ? getAllowance(rank, 1) : getAllowance(rank);
  }

  /**
   * Returns the load to reserve for a feed that has just started, with its first keyframe and
   * joins.
   */
  public double getStartLoad() {
    return START_FACTOR * getFeedLoad();
  }

  /** Returns the load of all traffic. */
  public double getUtilization() {
    return utilization;
  }

  /** Returns the load of all traffic in about the last 100 ms. */
  public double getRecentUtilization() {
    return monitor.getSharedUtilization();
  }

  /** Returns the part of the media's airtime that voice takes, which is 1 without video. */
  public double getVoiceFraction() {
    return voiceFraction;
  }

  /** See {@link LoadMonitor#isJammed}. */
  public boolean isJammed() {
    return monitor.isJammed();
  }

  /** Returns the load without enhancement, which yields to every other flow. */
  public double getBaseLoad() {
    return getLoadBefore(FlowRank.NO_CUTOFF);
  }

  /** Returns the load that would be left below the limit if a flow of {@code rank} started. */
  public double getHeadroom(long rank) {
    boolean isVoice = FlowRank.isVoice(rank);
    double peerShare = 0;
    double unmeasuredShare = 0;
    int peerCount = 0;
    for (FlowMeter flow : flows) {
      if (flow.getRank() < rank && FlowRank.isVoice(flow.getRank()) == isVoice) {
        peerShare += flow.getBaseShare();
        unmeasuredShare += flow.getUnmeasuredShare();
        peerCount++;
      }
    }
    if (peerCount == 0 && !(isJammed() && flows.stream().anyMatch(flow -> flow.getRank() < rank))) {
      // Refusing the only feed or the only talker would help nobody.
      return Thresholds.VIDEO_LIMIT;
    }
    return isVoice
        ? getVoiceHeadroom(
            getLoadBefore(rank) + toLoad(peerShare) / Math.max(1, peerCount),
            unmeasuredShare,
            peerCount)
        : Thresholds.VIDEO_LIMIT
            - getLoadBefore(rank)
            - speechMargin
            - getFeedLoad() / (peerCount == 0 ? 3 : 1);
  }

  /** Returns whether the radio is below the nominal rate, which looks like foreign traffic. */
  public boolean isLoadUnderestimated() {
    return getBusyLoad() > UNDERESTIMATE_FACTOR * Math.max(utilization, getRecentUtilization());
  }

  private double getBusyLoad() {
    return (monitor.getBusyShare() - foreignShare) / (1 - foreignShare);
  }

  /** Returns the headroom at {@code load}, which includes one more talker. */
  private double getVoiceHeadroom(double load, double unmeasuredShare, int talkerCount) {
    if (talkerCount < MANY_TALKER_COUNT || !isLoadUnderestimated()) {
      return Thresholds.VOICE_LIMIT - load;
    }
    double projectedLoad = load + UNMEASURED_FACTOR * toLoad(unmeasuredShare);
    return Math.min(
        Thresholds.VOICE_LIMIT - load,
        BUSY_VOICE_LIMIT - projectedLoad * getBusyLoad() / Math.max(0.01, utilization));
  }

  /** Returns the load by which admitted flows are stopped. */
  double getTerminationLoad() {
    double excessShare = 0;
    double lateCount = 0;
    for (FlowMeter flow : flows) {
      lateCount += flow.getLateCount();
      if (!FlowRank.isVoice(flow.getRank())) {
        excessShare += flow.getShare(FlowMeter.Usage.TRANSIT) - flow.getShare(FlowMeter.Usage.TREE);
      }
    }
    boolean isImpaired = isJammed() || lateCount > 1;
    return getBaseLoad()
        - (isImpaired ? 0 : EXCESS_TRANSIT_DISCOUNT * toLoad(Math.max(0, excessShare)));
  }

  /** Returns the load that feeds must leave free because of the talkers here. */
  double getSpeechMargin() {
    return speechMargin;
  }

  /** Returns the best rank of the talkers, or of the feeds, that take airtime here. */
  long findBestRank(boolean isVoice) {
    long bestRank = FlowRank.NO_CUTOFF;
    for (FlowMeter flow : flows) {
      if (flow.getLoad() > 0
          && !flow.state.isStopped()
          && FlowRank.isVoice(flow.getRank()) == isVoice) {
        bestRank = Math.min(bestRank, flow.getRank());
      }
    }
    return bestRank;
  }

  List<FlowMeter> getFlows() {
    return flows;
  }

  double toLoad(double share) {
    return utilization * Math.min(1, share / Math.max(1e-4, observedShare));
  }

  void charge(FlowMeter flow, FlowMeter.Usage usage, long airtimeUs, long nowUs) {
    if (flow.charge(usage, airtimeUs, nowUs)) {
      flows.add(flow);
    }
  }

  void update(double elapsedUs, long nowUs) {
    double weight = elapsedUs / (elapsedUs + TIME_CONSTANT_US);
    long observedUs = monitor.getTotalObservedUs() - sampledAirtimeUs;
    sampledAirtimeUs += observedUs;
    observedShare += weight * ((double) observedUs / elapsedUs - observedShare);
    utilization += weight * (monitor.getSharedUtilization() - utilization);

    flows.removeIf(flow -> !flow.update(elapsedUs, weight, nowUs));
    for (FlowMeter flow : flows) {
      double load = toLoad(flow.getBaseShare());
      double minShare =
          FlowRank.isVoice(flow.getRank()) ? MIN_SHED_TALKER_SHARE : MIN_SHED_FEED_SHARE;
      flow.setLoad(load > minShare * utilization ? load : 0);
    }
    voiceFraction = computeVoiceFraction();
    speechMargin = computeSpeechMargin();
    double foreignChange = weight * (1 - monitor.getAvailableShare() - foreignShare);
    if (foreignChange < 0
        || flows.stream().filter(flow -> FlowRank.isVoice(flow.getRank())).count() <= 1) {
      foreignShare += foreignChange;
    }
  }

  /** A talker that has just started counts with its whole load, which the averages show later. */
  private double computeSpeechMargin() {
    double share = 0;
    for (FlowMeter flow : flows) {
      share +=
          FlowRank.isVoice(flow.getRank()) ? flow.getBaseShare() + flow.getUnmeasuredShare() : 0;
    }
    double excessLoad = Math.max(0, toLoad(share) - Thresholds.LIGHT_SPEECH_LOAD);
    return Math.min(Thresholds.MAX_SPEECH_MARGIN, Thresholds.SPEECH_MARGIN_FACTOR * excessLoad);
  }

  private double computeVoiceFraction() {
    double voiceShare = 0;
    double totalShare = 0;
    for (FlowMeter flow : flows) {
      voiceShare += FlowRank.isVoice(flow.getRank()) ? flow.getBaseShare() : 0;
      totalShare += flow.getBaseShare() + flow.getShare(FlowMeter.Usage.ENHANCEMENT);
    }
    return totalShare == 0 ? 1 : voiceShare / totalShare;
  }

  /**
   * Returns the load without enhancement, and without the feeds and talkers from {@code rank} on.
   */
  private double getLoadBefore(long rank) {
    double yieldingShare = 0;
    for (FlowMeter flow : flows) {
      yieldingShare += flow.getShare(FlowMeter.Usage.ENHANCEMENT);
      boolean isPreview = FlowRank.getFlowClass(flow.getRank()) == FlowClass.PREVIEW;
      // Admission leaves room for the previews of the feeds that it refuses.
      if (flow.getRank() >= rank && (!isPreview || FlowRank.isVoice(rank))) {
        yieldingShare += flow.getBaseShare();
      } else if (!FlowRank.isVoice(rank)) {
        yieldingShare += TRANSIT_DISCOUNT * flow.getShare(FlowMeter.Usage.TRANSIT);
      }
    }
    return utilization - toLoad(yieldingShare);
  }

  /**
   * Returns whether the mesh takes much airtime itself, so that what looks like a jam is probably
   * its own distant traffic.
   */
  public boolean isMeshBusy() {
    return observedShare > BUSY_MESH_SHARE;
  }

  /** Returns whether a feed is stopped here, or is refused and has previews that pass here. */
  boolean hasRefusedFeed() {
    return flows.stream()
        .anyMatch(
            flow ->
                flow.state.isStopped()
                    || (FlowRank.getFlowClass(flow.getRank()) == FlowClass.PREVIEW
                        && feeds.isRefused(FlowRank.getSource(flow.getRank()))));
  }

  private double getFeedLoad() {
    double share =
        Math.max(MIN_FEED_SHARE, Math.min(1, monitor.getContenderCount() / FULL_CONTENDER_COUNT));
    return FEED_LOAD * share * getSlowdown();
  }

  /** See {@link LoadMonitor#getSlowdown}. */
  double getSlowdown() {
    return Math.min(MAX_SLOWDOWN, monitor.getSlowdown());
  }

  /** Returns whether a pinned feed passes here on a jammed channel. */
  boolean isPinJammed() {
    return isJammed() && findBestRank(false) < FlowRank.FIRST_UNPINNED_VIDEO;
  }
}
