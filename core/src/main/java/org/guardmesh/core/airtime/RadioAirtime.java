package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;

/**
 * The one owner of this node's radio airtime. It meters the flows in range, admits them in rank
 * order up to the estimated capacity, and terminates them in reverse order when a better one is
 * late.
 */
public final class RadioAirtime {
  private static final long UPDATE_INTERVAL_US = 100_000;
  private static final double LOAD_TIME_CONSTANT_US = 400_000;

  /** The share of the capacity up to which new flows are admitted. */
  private static final double ADMISSIBLE_SHARE = 0.88;

  /** The share of the capacity that other traffic cannot take from the media. */
  private static final double MIN_MEDIA_SHARE = 0.35;

  /** Uploads are not metered at the neighbors, so they stay far below the capacity. */
  private static final double MAX_UPLOAD_UTILIZATION = 0.25;

  /** A sender hardly disturbs a neighbor that it hears less well than this. */
  private static final double MIN_VOTER_DELIVERY = 0.2;

  /**
   * A node at the edge of a busy area must not charge all of its load to the few frames that it
   * hears.
   */
  private static final double MAX_LOSS_FACTOR = 2.2;

  /** What was learned under this much foreign traffic does not apply once it has ended. */
  private static final double HEAVY_FOREIGN_SHARE = 0.7;

  /** For this long after that, all feeds resume at once, which says nothing about the capacity. */
  private static final long JAM_RECOVERY_US = 2_500_000;

  /** Enhancement that takes this much leaves room for a further base layer when it yields. */
  private static final double AMPLE_ENHANCEMENT_UTILIZATION = 0.12;

  private static final double FULL_DELAY_US = 10_000;
  private static final double FULL_ENHANCEMENT_UTILIZATION = 0.08;
  private static final int FULL_FEED_COUNT = 4;
  private static final int NEIGHBORS_PER_VOTE = 8;
  private static final int MAX_QUORUM = 3;

  private final NodeContext context;
  private final LinkLayer link;
  private final LoadMonitor load;
  private final CapacityEstimator estimator = new CapacityEstimator();
  private final Termination termination = new Termination();
  private final Preemption preemption = new Preemption();
  private final NoticeSender noticeSender;
  private final DelayAverage hopDelay = new DelayAverage();
  private final DelayAverage voiceDelay = new DelayAverage();
  private final NeighborCutoffs neighborCutoffs = new NeighborCutoffs();
  private final List<FlowMeter> flows = new ArrayList<>(0);

  private long updatedUs;
  private long sampledAirtimeUs;
  private long jamEndUs = Timer.DISTANT_PAST_US;
  private long meteredUs;
  private long transitUs;
  private double observedShare;
  private double unmeteredShare;
  private double transitShare;
  private boolean wasHeavilyJammed;
  private ChannelState channel = new ChannelState(0, 0, 0);
  private long ownAdmission = FlowRank.NO_CUTOFF;
  private Cutoffs cutoffs = Cutoffs.NONE;

  public RadioAirtime(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    load = link.getLoadMonitor();
    updatedUs = context.getNowUs();
    noticeSender = new NoticeSender(context, link);
    link.register(OverloadNotice.TYPE, (sender, notice) -> onNotice(notice));
    link.register(AdmissionAdvert.TYPE, this::onAdvert);
    link.addBeaconSource(this::appendAdvert);
    link.setUploadGate(this::isUploadAdmitted);
  }

  /** A priority upload displaces enhancement layers, and any other upload uses spare airtime. */
  private boolean isUploadAdmitted(TrafficClass trafficClass) {
    long admission = getCutoffs().admission();
    return trafficClass == TrafficClass.PRIORITY_UPLOAD
        ? admission >= FlowRank.getFirst(FlowClass.LAYER_1)
        : admission > FlowRank.getFirst(FlowClass.BULK)
            && channel.utilization() < MAX_UPLOAD_UTILIZATION;
  }

  /** Returns the cutoffs that apply to what this node sends on the radio. */
  public Cutoffs getCutoffs() {
    long nowUs = context.getNowUs();
    if (nowUs - updatedUs >= UPDATE_INTERVAL_US) {
      update(nowUs);
    }
    return cutoffs;
  }

  /** Returns how much longer than usual the load makes a chunk wait at each hop. */
  public long getCongestionDelayUs() {
    return channel.getCongestionDelayUs();
  }

  /** Returns whether foreign traffic takes most of the channel. */
  public boolean isJammed() {
    return channel.isJammed();
  }

  /** Returns whether enhancement uses airtime here that would carry another base layer. */
  public boolean hasAmpleEnhancement() {
    return getEnhancementUtilization() > AMPLE_ENHANCEMENT_UTILIZATION;
  }

  /**
   * Returns whether the base layers before {@code rank} already queue here, so that the start of
   * another feed's tree would break them.
   */
  public boolean isFullBefore(long rank) {
    long cutoff = Math.min(Math.min(rank, FlowRank.FIRST_OPTIONAL), getCutoffs().termination());
    return channel.hopDelayUs() > FULL_DELAY_US
        && !channel.isJammed()
        && getEnhancementUtilization() < FULL_ENHANCEMENT_UTILIZATION
        && flows.stream()
                .filter(flow -> !flow.isVoice() && flow.isEstablished() && flow.getRank() < cutoff)
                .count()
            >= FULL_FEED_COUNT;
  }

  /** Charges {@code flow} for a frame that this node has sent or overheard. */
  public void charge(FlowMeter flow, int layer, boolean isKeyframe, long airtimeUs) {
    long nowUs = context.getNowUs();
    meteredUs += airtimeUs;
    if (layer == 0) {
      preemption.onBaseFrame(flow.getRank(), isKeyframe, flows.size(), hopDelay.getUs(), nowUs);
    }
    if (flow.charge(layer, isKeyframe, (double) airtimeUs, nowUs)) {
      flows.add(flow);
    }
  }

  /** Records that a charged frame takes voice or base video to command. */
  public void addTransit(long airtimeUs) {
    transitUs += airtimeUs;
  }

  /** Records how long a chunk of voice or base video has waited at this node or at a neighbor. */
  public void addHopDelay(FlowMeter flow, long delayUs) {
    if (flow.isVoice()) {
      voiceDelay.add((double) delayUs);
    }
    // A slow channel explains part of a delay, but the deadlines do not grow with it.
    hopDelay.add(delayUs / Math.sqrt(load.getSlowdown()));
  }

  /**
   * Records a chunk of voice or base video that has waited here too long, since {@code startUs}.
   */
  public void onLateChunk(FlowMeter flow, long startUs) {
    if (!termination.isDraining(startUs)) {
      flow.onLateChunk();
    }
  }

  private double getEnhancementUtilization() {
    return load.getSlowdown() * flows.stream().mapToDouble(FlowMeter::getEnhancementUsage).sum();
  }

  private void onAdvert(Neighbor sender, AdmissionAdvert advert) {
    if (sender.getInboundDelivery() >= MIN_VOTER_DELIVERY) {
      neighborCutoffs.add(sender.getId(), advert.cutoff(), context.getNowUs());
    }
  }

  private void appendAdvert(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO) {
      getCutoffs();
      if (ownAdmission != FlowRank.NO_CUTOFF) {
        beacon.add(new AdmissionAdvert(ownAdmission));
      }
    }
  }

  private void onNotice(OverloadNotice notice) {
    noticeSender.onCopy(notice);
    if (termination.onOverload(notice.cutoff(), context.getNowUs())) {
      estimator.onOverload(channel.utilization());
      cutoffs = cutoffs.terminateFrom(notice.cutoff());
      if (notice.remainingHopCount() > 0) {
        noticeSender.send(new OverloadNotice(notice.cutoff(), notice.remainingHopCount() - 1));
      }
    }
  }

  private void update(long nowUs) {
    double elapsedUs = (double) (nowUs - updatedUs);
    updatedUs = nowUs;
    sampleChannel(elapsedUs);
    double capacityShare = channel.utilization() / estimator.getCapacity();
    flows.removeIf(flow -> !flow.update(cutoffs.getSendCutoff(), capacityShare, elapsedUs, nowUs));
    if (!flows.isEmpty() || ownAdmission != FlowRank.NO_CUTOFF) {
      ownAdmission = AdmissionPlanner.findCutoff(flows, createBudget(), cutoffs.termination());
    }
    updateTermination(nowUs);
    int quorum =
        Math.min(MAX_QUORUM, 1 + link.getNeighbors(Medium.RADIO).size() / NEIGHBORS_PER_VOTE);
    // A node may shed enhancement on its own estimate, which is too noisy to refuse a feed on.
    long admission =
        Math.min(
            Math.max(ownAdmission, FlowRank.FIRST_OPTIONAL),
            neighborCutoffs.combine(ownAdmission, quorum, load.getSlowdown(), nowUs));
    cutoffs =
        new Cutoffs(
            admission,
            Math.min(
                termination.getCutoff(), Math.min(preemption.getCutoff(nowUs), getAlertCutoff())));
  }

  private void updateTermination(long nowUs) {
    wasHeavilyJammed |= channel.foreignShare() > HEAVY_FOREIGN_SHARE;
    if (wasHeavilyJammed && !channel.isJammed()) {
      wasHeavilyJammed = false;
      termination.reset(nowUs);
      jamEndUs = nowUs;
    }
    if (nowUs - jamEndUs < JAM_RECOVERY_US) {
      estimator.reset();
    }
    long previousCutoff = termination.getCutoff();
    if (termination.update(flows, channel, ownAdmission, nowUs)) {
      noticeSender.send(
          new OverloadNotice(termination.getCutoff(), OverloadNotice.MAX_REMAINING_HOP_COUNT));
    }
    if (termination.getCutoff() < previousCutoff) {
      estimator.onOverload(channel.utilization());
    }
  }

  /** Returns the first rank that yields to overdue alerts, which precede every flow. */
  public long getAlertCutoff() {
    if (link.isSuspended(TrafficClass.VOICE, AdmissionAdvert.TYPE.code())) {
      return 0;
    }
    return link.isSuspended(TrafficClass.BASE_VIDEO, AdmissionAdvert.TYPE.code())
        ? FlowRank.FIRST_VIDEO
        : FlowRank.NO_CUTOFF;
  }

  private void sampleChannel(double elapsedUs) {
    double weight = elapsedUs / (elapsedUs + LOAD_TIME_CONSTANT_US);
    long observedUs = load.getTotalObservedUs() - sampledAirtimeUs;
    sampledAirtimeUs += observedUs;
    observedShare += weight * (observedUs / elapsedUs - observedShare);
    unmeteredShare += weight * ((observedUs - meteredUs) / elapsedUs - unmeteredShare);
    transitShare += weight * (transitUs / elapsedUs - transitShare);
    meteredUs = 0;
    transitUs = 0;
    double utilization =
        channel.utilization() + weight * (load.getSharedUtilization() - channel.utilization());
    // A low radio rate also slows frames, but leaves the channel idle whenever the mesh is.
    double availableShare = (1.001 - load.getBusyShare()) / (1.001 - load.getUtilization());
    double foreignShare =
        channel.foreignShare() + weight * (1 - availableShare - channel.foreignShare());
    estimator.update(utilization, foreignShare, hopDelay.getUs(), elapsedUs);
    hopDelay.decay(elapsedUs);
    voiceDelay.decay(elapsedUs);
    channel = new ChannelState(utilization, foreignShare, hopDelay.getUs());
  }

  /** Meters count nominal airtime, so the capacity is converted at the measured exchange rate. */
  private AdmissionPlanner.Budget createBudget() {
    double total =
        estimator.getCapacity()
            / Math.max(
                1,
                Math.min(
                    MAX_LOSS_FACTOR * load.getSlowdown(),
                    channel.utilization() / Math.max(1e-3, observedShare)));
    double capacity = Math.max(MIN_MEDIA_SHARE * total, total - Math.max(0, unmeteredShare));
    // Capacity that enhancement has proved says little about as many converging base layers.
    double admissibleShare =
        ADMISSIBLE_SHARE
            * Math.min(1, CapacityEstimator.INITIAL_UTILIZATION / estimator.getCapacity());
    return new AdmissionPlanner.Budget(
        capacity,
        admissibleShare * capacity,
        transitShare,
        hopDelay.getUs(),
        channel.limitToLoad(voiceDelay.getUs()),
        channel.isJammed());
  }
}
