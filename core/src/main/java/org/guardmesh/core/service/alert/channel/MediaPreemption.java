package org.guardmesh.core.service.alert.channel;

import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.LagTracker.LinkState;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.Message;

/**
 * Takes this node's share of the radio from media while alerts around it are overdue.
 *
 * <p>Access classes do not protect alerts from hidden terminals, and without interface signals a
 * node can misjudge the load. A lag that persists is direct evidence, so routine video yields
 * first, then all video, then voice. The {@link LagTracker} tells such a lag from one with another
 * cause.
 *
 * <p>A notice extends the suspension to the neighbors, whose frames collide with the repair here
 * although they may not hear the device that lags.
 */
public final class MediaPreemption {
  /** A record that a neighbor has held for this long should have arrived. */
  public static final long OVERDUE_US = 700_000;

  /** Fewer records fit in a datagram or two, which gets through a crowd's own media in time. */
  public static final int BURST_RECORD_COUNT = 12;

  /** Records that arrive within this period form a burst. */
  public static final long BURST_PERIOD_US = 2_000_000;

  /** About a quarter of the frames are lost on such a link, even on an idle channel. */
  private static final int POOR_LINK_COST = 3 * Neighbor.UNIT_COST;

  /** Below this, alerts have room beside the media, or a single node has mistaken it for a jam. */
  private static final double FULL_UTILIZATION = 0.5;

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

  private final NodeContext context;
  private final LinkLayer link;

  /** In microseconds: 10 s in 60, so that a neighbor that never catches up cannot silence media. */
  private final TokenBucket budget = new TokenBucket(10e6 / 60, 10e6);

  private final LagTracker lags = new LagTracker();
  private long suspendedUntilUs;
  private Consumer<CongestionSignal> listener = signal -> {};
  private long nextNoticeUs;
  private long beaconNoticeUntilUs;
  private long expectedCount;
  private long expectedSinceUs;

  public MediaPreemption(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    link.register(OverdueNotice.TYPE, this::onNotice);
    link.addBeaconSource(this::appendNotice);
  }

  public void setListener(Consumer<CongestionSignal> listener) {
    this.listener = listener;
  }

  /** Notes that this node holds {@code ownCount} records, and a verified neighbor more. */
  public void onNeighborAhead(Neighbor neighbor, long ownCount, long neighborCount) {
    long nowUs = context.getNowUs();
    if (ownCount >= expectedCount) {
      expectedSinceUs = nowUs;
      expectedCount = neighborCount;

    } else if (nowUs - expectedSinceUs > OVERDUE_US) {
      onOwnLag(neighbor, neighborCount - ownCount, link.getLoadMonitor().isSaturated());
    }
  }

  /** Notes that a verified neighbor lacks {@code lagCount} records, some of them overdue. */
  public void onNeighborOverdue(Neighbor neighbor, long lagCount) {
    boolean isSaturated = link.getLoadMonitor().isSaturated();
    // A neighbor that cannot hear this node lags whatever the media does, unless the cause of both
    // is a saturated channel. Its link report shows that only after several beacon intervals, but
    // its utilization falls at once. Under a light load, one that hears a digest sends a notice.
    boolean isLoaded =
        link.getLoadMonitor().isCollapsed()
            || neighbor.getUtilization() > LagTracker.LIGHT_LOAD_SHARE;
    if (isSaturated || (isLoaded && neighbor.getOutboundDelivery() > 0)) {
      LinkState linkState = getLinkState(neighbor);
      onOverdue(neighbor.getId(), lagCount, linkState, isSaturated);
    }
  }

  /** Notes that the verified {@code peer} has left this node's fetches unanswered. */
  public void onRepairStalled(Neighbor peer, long missingCount) {
    onOwnLag(peer, missingCount, link.getLoadMonitor().isJammed());
  }

  /** Notes a burst of records on a crowded channel, of which some are certain to be overdue. */
  public void onCrowdBurst() {
    if (isChannelFull()) {
      suspendAround(FlowClass.VOICE, true);
    }
  }

  /** Without interface signals, one node's estimate of a jam needs this confirmation. */
  private boolean isChannelFull() {
    LoadMonitor load = link.getLoadMonitor();
    return load.isCollapsed() || load.getSharedUtilization() > FULL_UTILIZATION;
  }

  /** Notes that {@code deviceId} lacks {@code lagCount} records, some of them overdue. */
  void onOverdue(int deviceId, long lagCount, LinkState linkState, boolean isSaturated) {
    LoadMonitor load = link.getLoadMonitor();
    double busyShare = isSaturated || load.isCollapsed() ? 1 : load.getBusyShare();
    // The collisions of a collapsed channel stop the repair of a burst as a jam does.
    boolean isJammed =
        (lagCount >= BURST_RECORD_COUNT && load.isCollapsed()) || (isSaturated && load.isJammed());
    FlowClass firstClass =
        lags.addReport(
            deviceId,
            lagCount,
            isJammed ? LinkState.JAMMED : linkState,
            busyShare,
            context.getNowUs());
    // Here even a catch-up cannot pass beside media, and a second report may take seconds.
    if ((load.isSeverelyJammed() || (isJammed && isChannelFull()))
        && lagCount <= LagTracker.MAX_LAG_COUNT) {
      firstClass = FlowClass.VOICE;
    }
    if (firstClass != null) {
      suspendAround(firstClass, isJammed);
    }
  }

  /** Suspends {@code firstClass} here and at the neighbors, whose voice yields only in a jam. */
  private void suspendAround(FlowClass firstClass, boolean isJammed) {
    long nowUs = context.getNowUs();
    boolean stopsVoice = firstClass == FlowClass.VOICE;
    if (stopsVoice && link.isCrowded()) {
      beaconNoticeUntilUs = nowUs + LagTracker.REPORT_GAP_US;
    }
    if (trySuspend(firstClass) && nowUs >= nextNoticeUs) {
      postponeNotice(firstClass);
      OverdueNotice notice =
          new OverdueNotice(stopsVoice && !isJammed ? FlowClass.PINNED_BASE : firstClass);
      link.broadcast(Medium.RADIO, TrafficClass.ALERT, notice, nextNoticeUs);
    }
  }

  private void onOwnLag(Neighbor holder, long lagCount, boolean isSaturated) {
    onOverdue(context.getDeviceId(), lagCount, getLinkState(holder), isSaturated);
  }

  private static LinkState getLinkState(Neighbor neighbor) {
    if (neighbor.getStableCost() > POOR_LINK_COST) {
      return LinkState.POOR;
    }
    return neighbor.isUnsettled() ? LinkState.UNSETTLED : LinkState.GOOD;
  }

  /** A notice is not passed on, and replaces this node's own for a while. */
  private void onNotice(Neighbor sender, OverdueNotice notice) {
    postponeNotice(notice.firstClass());
    trySuspend(notice.firstClass());
  }

  /** The long interval of a crowd must not delay the notice of the next step. */
  private void postponeNotice(FlowClass firstClass) {
    boolean isLong = firstClass == FlowClass.VOICE && link.isCrowded();
    nextNoticeUs = context.getNowUs() + (isLong ? CROWD_NOTICE_INTERVAL_US : NOTICE_INTERVAL_US);
  }

  private void appendNotice(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO && context.getNowUs() < beaconNoticeUntilUs) {
      beacon.add(new OverdueNotice(FlowClass.VOICE));
    }
  }

  /** Video alone yields for one step, which is a pause: it becomes a stop only if it is renewed. */
  private boolean trySuspend(FlowClass firstClass) {
    long nowUs = context.getNowUs();
    boolean stopsVoice = firstClass == FlowClass.VOICE;
    long durationUs =
        !stopsVoice ? LagTracker.STEP_US : link.isColliding() ? CROWD_SUSPENSION_US : SUSPENSION_US;
    long untilUs = nowUs + durationUs;
    if (!budget.tryTake((double) Math.max(0, untilUs - Math.max(nowUs, suspendedUntilUs)), nowUs)) {
      return false;
    }
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_MEDIA_SUSPENSIONS);
    suspendedUntilUs = Math.max(suspendedUntilUs, untilUs);
    if (stopsVoice) {
      // Only a jam leaves so little that alerts cannot pass beside emergency speech.
      boolean isJammed = link.getLoadMonitor().isJammed();
      listener.accept(
          CongestionSignal.createForAlerts(
              isJammed ? FlowClass.EMERGENCY_VOICE : firstClass, durationUs));
      listener.accept(
          CongestionSignal.createForAlerts(FlowClass.PINNED_BASE, durationUs + VIDEO_EXTENSION_US));
    } else {
      listener.accept(CongestionSignal.createForAlerts(firstClass, durationUs));
    }
    return true;
  }
}
