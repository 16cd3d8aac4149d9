package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;

/**
 * Sends one medium's beacons. The interval stretches with the neighbor count and with foreign
 * traffic, and a token bucket bounds early beacons, so no amount of loss or movement raises a
 * neighborhood's beacon airtime past {@link #MAX_SHARE}.
 *
 * <p>A guard on which no neighbor depends surveys its links at every interval, but skips most of
 * its radio beacons. See journal/design/background-airtime.md.
 */
final class BeaconSender {
  private static final long RADIO_INTERVAL_US = 250_000;
  private static final long LAN_INTERVAL_US = 500_000;
  private static final long MAX_INTERVAL_US = 4_000_000;
  private static final double JITTER = 0.2;

  /** The airtime that a neighborhood's periodic beacons aim to stay under. */
  private static final double TARGET_SHARE = 0.03;

  /** The same while nothing moves, as long as the interval stays within the next constant. */
  private static final double SETTLED_SHARE = 0.009;

  private static final long MAX_SETTLED_INTERVAL_US = 450_000;

  /** A node that skips beacons still sends one in this mean time. */
  private static final long MAX_SKIPPING_INTERVAL_US = 1_400_000;

  /** A node that transmits for this share of the time forwards data, and skips no beacon. */
  private static final double FORWARDER_SHARE = 0.01;

  /** The limit with early beacons included. */
  private static final double MAX_SHARE = 0.06;

  private static final long BURST_US = 600;

  /** Periodic beacons take at most this part of the airtime that foreign traffic leaves. */
  private static final double MAX_FREE_AIRTIME_FRACTION = 0.06;

  private static final long MIN_SPACING_US = 40_000;

  /** Spreads the early beacons of all the neighbors that react to one frame. */
  private static final long EARLY_JITTER_US = 40_000;

  /** The highest cost level of a new link that is worth an early beacon. */
  private static final int MAX_EARLY_LEVEL = 4;

  /** An unchanged link report is sent in one of this many beacons. */
  private static final int REPORT_PERIOD = 3;

  private final NodeContext context;
  private final Medium medium;
  private final NeighborTable table;
  private final Scheduler scheduler;
  private final LoadMonitor load;
  private final List<LinkLayer.BeaconSource> sources;
  private final TokenBucket budget;
  private final Timer timer;
  private final Counters<LinkCounter> counters;
  private final List<Message> messages = new ArrayList<>();
  private final EchoSender echoes;

  private int sequence;
  private long sentUs;
  private long intervalUs = RADIO_INTERVAL_US;
  private long announcedIntervalUs = RADIO_INTERVAL_US;
  private int remainingSkipCount;
  private boolean isEarlyBeaconPending;
  private boolean isPaused;
  private boolean isSkippingEnabled;
  private double meanAirtimeUs = 100;
  private int reportAge = REPORT_PERIOD;

  BeaconSender(
      NodeContext context,
      Medium medium,
      NeighborTable table,
      Scheduler scheduler,
      LoadMonitor load,
      List<LinkLayer.BeaconSource> sources) {
    this.context = context;
    this.medium = medium;
    this.table = table;
    this.scheduler = scheduler;
    this.load = load;
    this.counters = context.getCounters(LinkCounter.class);
    this.sources = sources;
    echoes = new EchoSender(context, medium, table, scheduler, this::createBeacon);
    long nowUs = context.getNowUs();
    budget = new TokenBucket(1e6 * MAX_SHARE, BURST_US);
    timer = context.createTimer(this::onTimer);
    sentUs = nowUs - MIN_SPACING_US;
    sendSoon();
  }

  long getIntervalUs() {
    return intervalUs;
  }

  void enableSkipping() {
    isSkippingEnabled = true;
  }

  /** Stops the beacons, or resumes them with one that is sent at once. */
  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    remainingSkipCount = 0;
    timer.scheduleAt(context.getNowUs());
  }

  /** Brings the next beacon forward, as far as the budget allows. */
  void sendSoon() {
    if (!isEarlyBeaconPending) {
      isEarlyBeaconPending = true;
      long earliestUs =
          Math.max(context.getNowUs(), Math.max(sentUs + MIN_SPACING_US, budget.getDebtFreeUs()));
      timer.scheduleNoLaterThan(earliestUs + context.getRandom().nextLong(EARLY_JITTER_US));
    }
  }

  void useFineEchoes() {
    echoes.useFinePrecision();
  }

  void requestEchoRefresh() {
    echoes.requestRefresh();
  }

  /**
   * Serves a neighbor that has started to wait for an echo. On a fading radio distant devices come
   * and go all the time, so their echoes wait for the periodic beacon.
   */
  void onEchoDue(Neighbor neighbor) {
    if (neighbor.getHandshake().isUrgent() && !isPaused) {
      echoes.scheduleUrgent();
    } else if (medium != Medium.RADIO
        || table.getEnvironment().isSparse()
        || (neighbor.isUnsettled() && neighbor.quality.getCurrentLevel() <= MAX_EARLY_LEVEL)) {
      sendSoon();
    }
  }

  private void onTimer() {
    if (isPaused) {
      return;
    }
    long nowUs = context.getNowUs();
    table.removeExpired(medium);
    int changeWeight = table.updateLinks(medium, load);
    reportAge += changeWeight / 2;
    List<Neighbor> neighbors = table.getNeighbors(medium);
    intervalUs = medium == Medium.RADIO ? adaptToRadio(neighbors.size()) : LAN_INTERVAL_US;
    boolean maySkip = changeWeight == 0 && maySkipBeacons();
    if (maySkip && remainingSkipCount > 0 && !isEarlyBeaconPending) {
      remainingSkipCount--;
      counters.increment(LinkCounter.BEACONS_SKIPPED);
    } else {
      remainingSkipCount =
          maySkip ? (int) Math.max(0, MAX_SKIPPING_INTERVAL_US / intervalUs - 1) : 0;
      announcedIntervalUs = intervalUs * (1 + remainingSkipCount);
      sendBeacon(nowUs);
    }
    double jitter = 1 + JITTER * (2 * context.getRandom().nextDouble() - 1);
    timer.scheduleNoLaterThan(
        Math.max(budget.getDebtFreeUs(), nowUs + (long) (intervalUs * jitter)));
  }

  private boolean maySkipBeacons() {
    return isSkippingEnabled
        && !table.isMovementSuspected()
        && !table.getEnvironment().isSparse()
        && !load.isSaturated()
        && load.getOwnShare() < FORWARDER_SHARE
        && sources.stream().noneMatch(LinkLayer.BeaconSource::needsEveryBeacon);
  }

  private void sendBeacon(long nowUs) {
    sentUs = nowUs;
    scheduler.setBeaconRoutine(
        medium, !isEarlyBeaconPending && !table.getEnvironment().isUnsettled());
    isEarlyBeaconPending = false;
    messages.clear();
    messages.add(createBeacon());
    echoes.appendTo(messages, announcedIntervalUs, nowUs);
    if (++reportAge >= REPORT_PERIOD) {
      reportAge = 0;
      messages.add(table.createReport(medium));
    }
    for (LinkLayer.BeaconSource source : sources) {
      source.appendTo(medium, messages);
    }
    int byteCount = DatagramCodec.OVERHEAD_BYTES;
    for (Message message : messages) {
      byte[] encoded = scheduler.encode(message);
      byteCount += encoded.length;
      scheduler.enqueue(medium, null, TrafficClass.BEACON, encoded, nowUs + Echoes.MAX_QUEUE_US);
    }
    if (medium == Medium.RADIO) {
      int airtimeUs = Airtime.getFrameUs(byteCount);
      meanAirtimeUs += (airtimeUs - meanAirtimeUs) / 8;
      budget.borrow(airtimeUs, nowUs);
    }
  }

  Beacon createBeacon() {
    boolean isUnsettled = medium == Medium.RADIO && table.getEnvironment().isUnsettled();
    counters.increment(LinkCounter.BEACONS_SENT);
    counters.add(LinkCounter.UNSETTLED_BEACONS_SENT, isUnsettled ? 1 : 0);
    return Beacon.create(
        ++sequence,
        announcedIntervalUs,
        load.getUtilization(),
        load.getTotalSentUs(),
        isUnsettled,
        table.getChangedShare());
  }

  /** Divides the budgets among the devices in range, and returns the beacon interval. */
  private long adaptToRadio(int neighborCount) {
    int deviceCount = load.getBootCrowd().estimateCount(neighborCount, context.getNowUs());
    double fraction = 1.0 / (deviceCount + 1);
    double freeShare = Math.max(0.02, 1 - load.getBusyShare() + load.getMeshShare());
    double targetShare = Math.min(TARGET_SHARE, MAX_FREE_AIRTIME_FRACTION * freeShare);
    budget.setRate(1e6 * MAX_SHARE * targetShare / TARGET_SHARE * fraction, context.getNowUs());
    scheduler.setControlFraction(fraction * freeShare);

    echoes.setBudgetFraction(fraction * freeShare);
    double roundUs = meanAirtimeUs / fraction;
    long budgetedUs = Math.min(MAX_INTERVAL_US, (long) (roundUs / targetShare));
    long settledUs =
        table.getEnvironment().isUnsettled()
            ? 0
            : Math.min(MAX_SETTLED_INTERVAL_US, (long) (roundUs / SETTLED_SHARE));
    return Math.max(RADIO_INTERVAL_US, Math.max(budgetedUs, settledUs));
  }
}
