package org.guardmesh.core.airtime;

import java.util.Collection;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Allocates this node's radio airtime. Admitted voice and base layers have all that they need until
 * the {@link FlowController} stops them, and enhancement and uploads share what is left.
 */
public final class RadioAirtime {
  private static final long UPDATE_INTERVAL_US = 100_000;
  private static final long NOTICE_LIFETIME_US = 200_000;

  /** Enhancement falls from all slices to none between these two utilizations. */
  static final double FULL_ENHANCEMENT_UTILIZATION = 0.65;

  static final double NO_ENHANCEMENT_UTILIZATION = 0.9;

  /** The same for enhancement on its way to command, which loads every hop of a long path. */
  private static final double FULL_TRANSIT_UTILIZATION = 0.2;

  private static final double NO_TRANSIT_UTILIZATION = 0.46;

  /** Enhancement also falls to none as the headroom for one more feed falls to this. */
  private static final double NO_ENHANCEMENT_HEADROOM = -0.12;

  private static final double ENHANCEMENT_HEADROOM_RANGE = 0.08;

  /** It falls to none as the delay of one hop rises from half of this, as at a slow receiver. */
  private static final double NO_ENHANCEMENT_DELAY_US = 60_000;

  private static final long NORMAL_DELAY_US = 25_000;
  private static final double DELAY_GAIN = 0.05;

  /** Enhancement pauses for this long after a keyframe's symbol, which a viewer is waiting for. */
  static final long KEYFRAME_PAUSE_US = 120_000;

  /** Uploads are not metered at the neighbors, so they stay far below the capacity. */
  private static final double MAX_UPLOAD_UTILIZATION = 0.25;

  /** After this long above it, they get a minimum rate, unless a feed loses enhancement here. */
  private static final long UPLOAD_STARVATION_US = 30_000_000;

  private static final int STARVED_DATAGRAMS_PER_SECOND = 30;

  /** A feed with this share goes to command, and loses enhancement at that utilization. */
  private static final double MIN_TRANSIT_SHARE = 0.001;

  private static final long LAST_FEED_RANK = FlowRank.getFirst(FlowClass.PREVIEW) - 1;

  /** This node's radio, as its controller sees it. */
  private final class Radio implements Bottleneck {
    /** The best feed alone can keep a slow channel above every limit, beside which previews fit. */
    @Override
    public double getHeadroom(long rank) {
      return FlowRank.getFlowClass(rank) == FlowClass.PREVIEW && !overloadDetector.isAnyFlowAtRisk()
          ? 0
          : RadioAirtime.this.getHeadroom(rank, false);
    }

    @Override
    public boolean allowsEarlyRetry() {
      return !meter.isJammed();
    }

    @Override
    public Collection<FlowMeter> getFlows() {
      return meter.getFlows();
    }

    /** Previews stand in for the feeds that are stopped, so they last as long as the best feed. */
    @Override
    public double getTolerance(Flow flow) {
      long rank = flow.getRank();
      if (FlowRank.getFlowClass(rank) == FlowClass.BASE
          && meter.isJammed()
          && meter.findBestRank(false) < FlowRank.FIRST_ROUTINE_VIDEO) {
        // What a jam leaves belongs to the emergency.
        return 0;
      }
      return FlowRank.getFlowClass(rank) == FlowClass.PREVIEW
          ? Thresholds.MAX_TOLERANCE + meter.getSpeechMargin()
          : Math.min(Thresholds.MAX_TOLERANCE, meter.getAllowance(rank));
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final CongestionMeter meter;
  private final VenueFeeds feeds = new VenueFeeds();
  private final OverloadDetector overloadDetector;
  private final FlowController controller;
  private final SlowReceiver slowReceiver;
  private final TokenBucket starvedUploadBudget =
      new TokenBucket(STARVED_DATAGRAMS_PER_SECOND, STARVED_DATAGRAMS_PER_SECOND / 2.0);

  /** When the utilization was last below {@link #MAX_UPLOAD_UTILIZATION}. */
  private long quietUs;

  private long updatedUs;
  private long keyframeEndUs = Timer.DISTANT_PAST_US;
  private int level = FlowRank.MAX_LEVEL;
  private int transitLevel = FlowRank.MAX_LEVEL;
  private double feedHeadroom = Thresholds.VIDEO_LIMIT;
  private double baseLoad;
  private double queueingDelayUs;

  public RadioAirtime(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    meter = new CongestionMeter(link.getLoadMonitor(), feeds);
    overloadDetector = new OverloadDetector(meter);
    controller = new FlowController(new Radio(), Thresholds.RADIO);
    slowReceiver = new SlowReceiver(meter);
    updatedUs = context.getNowUs();
    link.register(OverloadNotice.TYPE, (sender, notice) -> onNotice(notice));
    link.setUploadGate(this::isUploadAdmitted);
    link.addBeaconSource((medium, beacon) -> updateIfDue());
  }

  public CongestionMeter getMeter() {
    return meter;
  }

  public VenueFeeds getFeeds() {
    return feeds;
  }

  public SlowReceiver getSlowReceiver() {
    return slowReceiver;
  }

  /** Returns how long symbols queue on one hop, beyond what access to a busy channel explains. */
  public long getQueueingDelayUs() {
    return (long) Math.max(0, queueingDelayUs - NORMAL_DELAY_US);
  }

  /** Returns {@link CongestionMeter#getBaseLoad} as of the last update. */
  public double getBaseLoad() {
    return baseLoad;
  }

  /** Returns the headroom for a feed that ranks after all others. */
  public double getFeedHeadroom() {
    return feedHeadroom;
  }

  /** Returns the highest level at which feeds should pass this node on their way to command. */
  public int getSustainedLevel() {
    return transitLevel;
  }

  /** Returns the highest level of {@code flow} that may use the radio now. */
  public int getLevel(FlowMeter flow) {
    if (getState(flow).isStopped()) {
      return FlowRank.REFUSED_LEVEL;
    }
    return context.getNowUs() < keyframeEndUs ? FlowRank.BASE_LEVEL : level;
  }

  public FlowState getState(Flow flow) {
    return controller.getState(flow, context.getNowUs());
  }

  /** Returns whether a talker of {@code rank} may start here. Emergency voice always may. */
  public boolean admitsTalker(long rank) {
    updateIfDue();
    return rank < FlowRank.getFirst(FlowClass.VOICE) || getHeadroom(rank, false) >= 0;
  }

  /** Reports a signal from outside this package. */
  public void onSignal(CongestionSignal signal) {
    long nowUs = context.getNowUs();
    controller.onSignal(signal, nowUs);
    // With its retries and acknowledgements, a routed request takes several frames for each hop.
    if (signal.pauseUs() > 0
        && signal.excessLoad() == CongestionSignal.ALL
        && (signal.firstRank() <= FlowRank.FIRST_VIDEO || !feeds.hasPin())) {
      link.suspendUntil(TrafficClass.VIDEO_SIGNAL, nowUs + signal.pauseUs());
      if (FlowRank.isVoice(signal.firstRank())) {
        link.suspendUntil(TrafficClass.CONTROL, nowUs + signal.pauseUs());
        link.suspendUntil(TrafficClass.BULK, nowUs + signal.pauseUs());
      }
      // No media flows, so its announcements and the gradient's rounds would only collide.
      if (signal.firstRank() < FlowRank.getFirst(FlowClass.VOICE)) {
        link.suspendUntil(TrafficClass.SIGNAL, nowUs + signal.pauseUs());
        link.suspendUntil(TrafficClass.BEACON, nowUs + signal.pauseUs());
      }
    }
  }

  /** Reports that a chunk of {@code talker} is overdue here or at a neighbor. */
  public void onVoiceOverdue(FlowMeter talker) {
    CongestionSignal signal = overloadDetector.onVoiceOverdue(talker, context.getNowUs());
    if (signal != null) {
      pauseEnhancement();
      onSignal(signal);
    }
  }

  /** Returns the headroom for {@code rank}, with its allowance. A pause frees no capacity. */
  double getHeadroom(long rank, boolean wasShed) {
    return controller.isStopped(rank, context.getNowUs())
        ? -1
        : meter.getHeadroom(rank) + meter.getStartAllowance(rank, wasShed);
  }

  /**
   * Records how long a base symbol took from its sender's process to this one, beyond the usual.
   */
  public void onSymbolDelay(long delayUs) {
    queueingDelayUs +=
        DELAY_GAIN
            * (Math.min((double) (delayUs - link.getExtraLatencyUs()), 4 * NO_ENHANCEMENT_DELAY_US)
                - queueingDelayUs);
  }

  /** Pauses enhancement, because a keyframe is passing or about to, or voice is overdue. */
  public void pauseEnhancement() {
    keyframeEndUs = context.getNowUs() + KEYFRAME_PAUSE_US;
  }

  /** Creates a stream's meter; {@code shedListener} runs when this node decides to stop it. */
  public FlowMeter createFlow(long rank, Consumer<FlowMeter> shedListener) {
    return new FlowMeter(
        rank,
        flow -> {
          link.broadcast(
              Medium.RADIO,
              TrafficClass.SIGNAL,
              new OverloadNotice(flow.getRank()),
              context.getNowUs() + NOTICE_LIFETIME_US);
          shedListener.accept(flow);
        });
  }

  /** Charges {@code flow} for a frame that this node has sent or overheard. */
  public void charge(FlowMeter flow, FlowMeter.Usage usage, long airtimeUs) {
    meter.charge(flow, usage, airtimeUs, context.getNowUs());
    updateIfDue();
  }

  /**
   * Brings the measurements up to date. Frames and beacons call it, so an idle node has no timer.
   */
  public void updateIfDue() {
    long nowUs = context.getNowUs();
    if (nowUs - updatedUs < UPDATE_INTERVAL_US) {
      return;
    }
    meter.update((double) (nowUs - updatedUs), nowUs);
    updatedUs = nowUs;
    updateFlows(nowUs);
    baseLoad = meter.getBaseLoad();
    quietUs = meter.getUtilization() < MAX_UPLOAD_UTILIZATION ? nowUs : quietUs;
    queueingDelayUs *= 1 - DELAY_GAIN;
    feedHeadroom = meter.getHeadroom(LAST_FEED_RANK);
    level = computeLevel(FULL_ENHANCEMENT_UTILIZATION, NO_ENHANCEMENT_UTILIZATION, nowUs);
    transitLevel =
        Math.min(level, computeLevel(FULL_TRANSIT_UTILIZATION, NO_TRANSIT_UTILIZATION, nowUs));
  }

  private void updateFlows(long nowUs) {
    boolean isDraining = controller.isSettling(nowUs + Thresholds.RADIO.settlingUs() / 2);
    for (FlowMeter flow : meter.getFlows()) {
      if (isDraining) {
        flow.clearLateCount();
      }
      if (flow.state.isStopped()) {
        controller.requestAdmission(flow, nowUs);
      }
    }
    overloadDetector.detect(nowUs).forEach(this::onSignal);
  }

  private void onNotice(OverloadNotice notice) {
    for (FlowMeter flow : meter.getFlows()) {
      if (flow.getRank() == notice.rank()) {
        controller.onRemoteLimit(flow, context.getNowUs());
      }
    }
  }

  /** Returns a level that falls between two utilizations, and as the room for feeds runs out. */
  private int computeLevel(double fullUtilization, double noUtilization, long nowUs) {
    double share =
        Math.min(
            (noUtilization - meter.getUtilization()) / (noUtilization - fullUtilization),
            (feedHeadroom - NO_ENHANCEMENT_HEADROOM) / ENHANCEMENT_HEADROOM_RANGE);
    share = Math.min(share, 2 * (1 - queueingDelayUs / NO_ENHANCEMENT_DELAY_US));
    int sliceCount = FlowRank.MAX_LEVEL - FlowRank.BASE_LEVEL;
    return FlowRank.BASE_LEVEL
        + (controller.isSettling(nowUs)
                || meter.hasRefusedFeed()
                || meter.isJammed()
                || meter.getSpeechMargin() > 0
            ? 0
            : (int) Math.round(sliceCount * Math.max(0, Math.min(1, share))));
  }

  /** A priority upload displaces enhancement layers, and any other upload uses spare airtime. */
  private boolean isUploadAdmitted(TrafficClass trafficClass) {
    updateIfDue();
    if (trafficClass == TrafficClass.PRIORITY_UPLOAD) {
      return meter.getFlows().isEmpty() || baseLoad < Thresholds.VIDEO_LIMIT;
    }
    long nowUs = context.getNowUs();
    return shedsNothing()
        && (meter.getUtilization() < MAX_UPLOAD_UTILIZATION
            || (nowUs - quietUs > UPLOAD_STARVATION_US
                && meter.getFlows().stream()
                    .allMatch(
                        flow ->
                            FlowRank.isVoice(flow.getRank())
                                || flow.getShare(FlowMeter.Usage.TRANSIT) < MIN_TRANSIT_SHARE)
                && starvedUploadBudget.tryTake(1, nowUs)));
  }

  private boolean shedsNothing() {
    return meter.getFlows().isEmpty() || level == FlowRank.MAX_LEVEL;
  }
}
