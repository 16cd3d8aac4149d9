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
 * The one owner of this node's radio airtime. It meters the flows in range, fits them into the
 * estimated capacity in rank order, and agrees the resulting cutoffs with the neighbors.
 */
public final class RadioAirtime {
  private static final long UPDATE_INTERVAL_US = 100_000;
  private static final double LOAD_TIME_CONSTANT_US = 400_000;

  /** The share of the capacity up to which new flows are admitted. */
  private static final double ADMISSIBLE_SHARE = 0.8;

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

  /**
   * Without this much delay or foreign traffic, an overload is taken for an error of the estimate.
   */
  private static final double MIN_TERMINATION_DELAY_US = 25_000;

  /** Under more foreign traffic than this, too few beacons arrive for a quorum. */
  private static final double SILENCING_SHARE = 0.88;

  private static final double JAMMED_SHARE = 0.5;

  /**
   * At this hop delay a quorum takes longer than a pinned feed can wait, so routine video yields at
   * once.
   */
  private static final double PREEMPTION_DELAY_US = 20_000;

  private static final long PREEMPTION_US = 400_000;

  private static final int NEIGHBORS_PER_VOTE = 8;
  private static final int MAX_QUORUM = 3;

  private static final Cutoffs NO_ROUTINE_VIDEO =
      new Cutoffs(FlowRank.getFirst(FlowClass.BASE), FlowRank.getFirst(FlowClass.BASE));

  private final NodeContext context;
  private final LinkLayer link;
  private final LoadMonitor load;
  private final CapacityEstimator estimator = new CapacityEstimator();
  private final CutoffPlanner planner = new CutoffPlanner();
  private final DelayAverage hopDelay = new DelayAverage();
  private final DelayAverage voiceDelay = new DelayAverage();
  private final NeighborCutoffs neighborCutoffs = new NeighborCutoffs();
  private final List<FlowMeter> flows = new ArrayList<>(0);
  private long updatedUs;
  private long sampledAirtimeUs;
  private long preemptionEndUs = Timer.DISTANT_PAST_US;
  private long meteredUs;
  private long transitUs;
  private double utilization;
  private double foreignShare;
  private double observedShare;
  private double unmeteredShare;
  private double transitShare;
  private Cutoffs own = Cutoffs.NONE;
  private Cutoffs cutoffs = Cutoffs.NONE;

  public RadioAirtime(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    load = link.getLoadMonitor();
    updatedUs = context.getNowUs();
    link.register(Cutoffs.TYPE, this::onAdvert);
    link.addBeaconSource(this::appendAdvert);
    link.setUploadGate(
        () ->
            getCutoffs().admission() > FlowRank.getFirst(FlowClass.BULK)
                && utilization < MAX_UPLOAD_UTILIZATION);
  }

  /** Returns the cutoffs that apply to what this node sends on the radio. */
  public Cutoffs getCutoffs() {
    long nowUs = context.getNowUs();
    if (nowUs - updatedUs >= UPDATE_INTERVAL_US) {
      update(nowUs);
    }
    return cutoffs;
  }

  /** Charges {@code flow} for a frame that this node has sent or overheard. */
  public void charge(FlowMeter flow, int layer, boolean isKeyframe, long airtimeUs) {
    meteredUs += airtimeUs;
    if (layer == 0
        && FlowRank.getFlowClass(flow.getRank()) == FlowClass.PINNED_BASE
        && hopDelay.getUs() > PREEMPTION_DELAY_US) {
      preemptionEndUs = context.getNowUs() + PREEMPTION_US;
    }
    if (flow.charge(layer, isKeyframe, (double) airtimeUs, context.getNowUs())) {
      flows.add(flow);
    }
  }

  /** Records that a charged frame takes voice or base video to command. */
  public void addTransit(long airtimeUs) {
    transitUs += airtimeUs;
  }

  /** Records how long a chunk of voice or base video has waited at this node or at a neighbor. */
  public void addHopDelay(FlowMeter flow, long delayUs) {
    if (flow.getRank() < CutoffPlanner.FIRST_VIDEO_RANK) {
      voiceDelay.add((double) delayUs);
    }
    // A slow channel explains part of a delay, but the deadlines do not grow with it.
    hopDelay.add(delayUs / Math.sqrt(load.getSlowdown()));
  }

  private void onAdvert(Neighbor sender, Cutoffs advert) {
    if (sender.getInboundDelivery() >= MIN_VOTER_DELIVERY) {
      neighborCutoffs.add(sender.getId(), advert, context.getNowUs());
    }
  }

  private void appendAdvert(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO) {
      getCutoffs();
      if (!own.equals(Cutoffs.NONE)) {
        beacon.add(own);
      }
    }
  }

  private void update(long nowUs) {
    double elapsedUs = (double) (nowUs - updatedUs);
    updatedUs = nowUs;
    sampleLoad(elapsedUs);
    estimator.update(utilization, foreignShare, hopDelay.getUs(), elapsedUs);
    hopDelay.decay(elapsedUs);
    voiceDelay.decay(elapsedUs);
    flows.removeIf(
        flow ->
            !flow.update(
                cutoffs.getSendCutoff(), utilization / estimator.getCapacity(), elapsedUs, nowUs));
    if (!flows.isEmpty() || !own.equals(Cutoffs.NONE)) {
      own =
          planner.plan(flows, createBudget(), cutoffs, Math.min(elapsedUs, LOAD_TIME_CONSTANT_US));
    }
    int quorum =
        Math.min(MAX_QUORUM, 1 + link.getNeighbors(Medium.RADIO).size() / NEIGHBORS_PER_VOTE);
    // A node may shed enhancement on its own estimate, which is too noisy to refuse a feed on.
    Cutoffs ownShedding =
        new Cutoffs(
            Math.max(own.admission(), FlowRank.getFirst(FlowClass.UNREQUESTED_BASE)),
            FlowRank.NO_CUTOFF);
    cutoffs =
        neighborCutoffs
            .combine(own, quorum, load.getSlowdown(), nowUs)
            .restrict(foreignShare > SILENCING_SHARE ? own : ownShedding)
            .restrict(nowUs < preemptionEndUs ? NO_ROUTINE_VIDEO : Cutoffs.NONE)
            .restrict(getAlertCutoffs());
  }

  /** Overdue alerts precede every flow. */
  private Cutoffs getAlertCutoffs() {
    if (link.isSuspended(TrafficClass.VOICE, Cutoffs.TYPE.code())) {
      return new Cutoffs(0, 0);
    }
    return link.isSuspended(TrafficClass.BASE_VIDEO, Cutoffs.TYPE.code())
        ? new Cutoffs(CutoffPlanner.FIRST_VIDEO_RANK, CutoffPlanner.FIRST_VIDEO_RANK)
        : Cutoffs.NONE;
  }

  private void sampleLoad(double elapsedUs) {
    double weight = elapsedUs / (elapsedUs + LOAD_TIME_CONSTANT_US);
    long observedUs = load.getTotalObservedUs() - sampledAirtimeUs;
    sampledAirtimeUs += observedUs;
    utilization += weight * (load.getSharedUtilization() - utilization);
    // A low radio rate also slows frames, but leaves the channel idle whenever the mesh is.
    double availableShare = (1.001 - load.getBusyShare()) / (1.001 - load.getUtilization());
    foreignShare += weight * (1 - availableShare - foreignShare);
    observedShare += weight * (observedUs / elapsedUs - observedShare);
    unmeteredShare += weight * ((observedUs - meteredUs) / elapsedUs - unmeteredShare);
    transitShare += weight * (transitUs / elapsedUs - transitShare);
    meteredUs = 0;
    transitUs = 0;
  }

  /** Meters count nominal airtime, so the capacity is converted at the measured exchange rate. */
  private CutoffPlanner.Budget createBudget() {
    double total =
        estimator.getCapacity()
            / Math.max(
                1,
                Math.min(
                    MAX_LOSS_FACTOR * load.getSlowdown(),
                    utilization / Math.max(1e-3, observedShare)));
    double capacity = Math.max(MIN_MEDIA_SHARE * total, total - Math.max(0, unmeteredShare));
    // Capacity that enhancement has proved says little about as many converging base layers.
    double admissibleShare =
        ADMISSIBLE_SHARE
            * Math.min(1, CapacityEstimator.INITIAL_UTILIZATION / estimator.getCapacity());

    return new CutoffPlanner.Budget(
        capacity,
        admissibleShare * capacity,
        transitShare,
        foreignShare > JAMMED_SHARE || hopDelay.getUs() > MIN_TERMINATION_DELAY_US,
        hopDelay.getUs(),
        voiceDelay.getUs());
  }
}
