package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Moves reports towards command, hop by hop with acknowledgements, and shares them on the LAN.
 *
 * <p>A small batch and its retransmissions are part of radio beacons, which costs no frames. A
 * large batch, and one that waits too long for a beacon or an acknowledgement, goes by unicast.
 */
final class ReportForwarder implements LinkLayer.BeaconSource {
  private static final long MAX_HOLD_US = BatchAcknowledger.MAX_DELAY_US;

  /** In a crowd, beacons are seconds apart. A report waits this long only on its first hop. */
  private static final long MAX_OWN_HOLD_US = 4_000_000;

  private static final long LAN_HOLD_US = 320_000;
  private static final long QUEUE_LIFETIME_US = 700_000;

  /** Allows for two retransmissions in beacons. */
  private static final long RADIO_TIMEOUT_US = 3 * MAX_HOLD_US;

  private static final long UPLINK_TIMEOUT_US = 3_000_000;
  private static final int MAX_PREFERRED_COST = 2 * Neighbor.UNIT_COST;
  private static final int MAX_BEACON_REPORTS = 40;
  private static final int MAX_UNACKNOWLEDGED = 64;

  /** 0.4% of a radio's airtime: a roll call of 10,000 devices through one node. */
  private static final int BYTES_PER_SECOND = 12_000;

  /** A batch that awaits its acknowledgement; {@code reports} are on this node's clock. */
  private record Transmission(
      int nextHopId, int sequence, List<Report> reports, long retryUs, long deadlineUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final CommandGradient gradient;
  private final Consumer<Report> collector;
  private final Counters<PresenceCounter> counters;
  private final TokenBucket budget = new TokenBucket(BYTES_PER_SECOND, BYTES_PER_SECOND / 2.0);
  private final Timer timer;
  private final BatchAcknowledger acknowledger;

  /** At most one report for each device, oldest first. */
  private final Map<Integer, Report> queued = new LinkedHashMap<>();

  private final List<Transmission> unacknowledged = new ArrayList<>();
  private int nextSequence;

  /** Creates a forwarder that passes every report that reaches command to {@code collector}. */
  ReportForwarder(
      NodeContext context, LinkLayer link, CommandGradient gradient, Consumer<Report> collector) {
    this.context = context;
    this.link = link;
    this.gradient = gradient;
    this.collector = collector;
    this.counters = context.getCounters(PresenceCounter.class);
    this.timer = context.createTimer(this::onTimer);
    this.acknowledger = new BatchAcknowledger(context, link);
    link.register(ReportBatch.TYPE, this::onBatch);
    link.register(BatchAcknowledgement.TYPE, this::onAcknowledgement);
    link.addBeaconSource(this);
  }

  void submit(Report report) {
    queued.merge(report.deviceId(), report, Report::merge);
    timer.scheduleNoLaterThan(context.getNowUs() + getHoldUs(report));
  }

  private long getHoldUs(Report report) {
    if (report.position() != null && report.position().isUrgent()) {
      return 0;
    }
    Neighbor nextHop = gradient.getNextHop();
    if (nextHop == null || nextHop.getMedium() != Medium.RADIO) {
      return LAN_HOLD_US;
    }
    return report.deviceId() == context.getDeviceId() ? MAX_OWN_HOLD_US : MAX_HOLD_US;
  }

  /** Prefers a neighbor that skips no beacons, so that reports merge there and cost it no frame. */
  private @Nullable Neighbor selectNextHop() {
    List<Neighbor> ranked = gradient.rankNeighbors(gradient.getBestPath(), 1);
    for (Neighbor neighbor : ranked) {
      if (neighbor.getMedium() != Medium.RADIO
          || (neighbor.getBeaconIntervalUs() <= MAX_HOLD_US
              && neighbor.getCost() <= MAX_PREFERRED_COST)) {
        return neighbor;
      }
    }
    return ranked.isEmpty() ? null : ranked.get(0);
  }

  private void onBatch(Neighbor sender, ReportBatch batch) {
    boolean isShared = batch.receiverId() == ReportBatch.ALL_SCREENS;
    if (!isShared && batch.receiverId() != context.getDeviceId()) {
      return;
    }
    if (!isShared && !acknowledger.acceptBatch(sender, batch.sequence())) {
      counters.increment(PresenceCounter.PRESENCE_DROPPED_DUPLICATE);
      return;
    }
    long nowUs = context.getNowUs();
    if (isShared && batch.sequence() != ReportBatch.REPEATED && link.isLanRepeaterFor(sender)) {
      ReportBatch copy =
          new ReportBatch(ReportBatch.ALL_SCREENS, ReportBatch.REPEATED, batch.reports());
      link.broadcast(Medium.LAN, TrafficClass.CONTROL, copy, nowUs + QUEUE_LIFETIME_US);
    }
    Consumer<Report> receiver = isShared ? collector : this::submit;
    batch.reports().forEach(report -> receiver.accept(report.shiftClock(nowUs)));
  }

  private void onAcknowledgement(Neighbor sender, BatchAcknowledgement acknowledgement) {
    if (acknowledgement.senderId() == context.getDeviceId()) {
      unacknowledged.removeIf(sent -> sent.sequence() == acknowledgement.sequence());
    }
  }

  /** This device's own report waits for a beacon that is not skipped. */
  @Override
  public boolean needsEveryBeacon() {
    long nowUs = context.getNowUs();
    return !isOwnOnly(queued.values())
        || unacknowledged.stream()
            .anyMatch(sent -> sent.retryUs() <= nowUs && !isOwnOnly(sent.reports()));
  }

  private boolean isOwnOnly(Collection<Report> reports) {
    return reports.stream().allMatch(report -> report.deviceId() == context.getDeviceId());
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO) {
      return;
    }
    appendRetransmissions(beacon);
    Neighbor nextHop = queued.isEmpty() ? null : selectNextHop();
    if (nextHop != null && nextHop.getMedium() == medium && queued.size() <= MAX_BEACON_REPORTS) {
      sendBatch(nextHop, beacon::add);
      scheduleTimer();
    }
  }

  private void appendRetransmissions(List<Message> beacon) {
    long nowUs = context.getNowUs();
    int reportCount = 0;
    for (Transmission sent : unacknowledged) {
      if (sent.retryUs() <= nowUs
          && reportCount + sent.reports().size() <= MAX_BEACON_REPORTS
          && hasBudget()
          && sent.reports().stream().noneMatch(this::isExpired)) {
        reportCount += sent.reports().size();
        counters.increment(PresenceCounter.PRESENCE_BATCH_RETRANSMITTED);
        transmit(sent, beacon::add);
      }
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    requeueTimedOut(nowUs);
    Neighbor nextHop = selectNextHop();
    if (gradient.isCommand()) {
      shareOnLan(nowUs);
    } else if (nextHop == null) {
      removeExpired();
    } else {
      long deadlineUs = nowUs + QUEUE_LIFETIME_US;
      boolean isSent = true;
      while (isSent) {
        isSent =
            sendBatch(
                nextHop, batch -> link.unicast(nextHop, TrafficClass.CONTROL, batch, deadlineUs));
      }
    }
    scheduleTimer();
  }

  private void scheduleTimer() {
    timer.cancel();
    if (!queued.isEmpty()) {
      timer.scheduleAt(context.getNowUs() + MAX_HOLD_US);
    }
    unacknowledged.forEach(sent -> timer.scheduleNoLaterThan(sent.deadlineUs()));
  }

  private void requeueTimedOut(long nowUs) {
    for (Iterator<Transmission> iterator = unacknowledged.iterator(); iterator.hasNext(); ) {
      Transmission sent = iterator.next();
      if (sent.deadlineUs() <= nowUs) {
        iterator.remove();
        counters.increment(PresenceCounter.PRESENCE_BATCH_TIMED_OUT);
        sent.reports().forEach(this::submit);
      }
    }
  }

  private void shareOnLan(long nowUs) {
    removeExpired();
    while (!queued.isEmpty()) {
      List<Report> reports = ReportBatch.takeReports(queued.values());
      reports.forEach(collector);
      ReportBatch batch = ReportBatch.create(ReportBatch.ALL_SCREENS, 0, reports, nowUs);
      link.broadcast(Medium.LAN, TrafficClass.CONTROL, batch, nowUs + QUEUE_LIFETIME_US);
    }
  }

  /** Passes one batch to {@code sender}, unless nothing is queued or a limit forbids it. */
  private boolean sendBatch(Neighbor nextHop, Consumer<Message> sender) {
    removeExpired();
    if (queued.isEmpty() || unacknowledged.size() == MAX_UNACKNOWLEDGED || !hasBudget()) {
      return false;
    }
    nextSequence = (nextSequence + 1) & 0xff;
    Transmission transmission =
        createTransmission(nextHop, nextSequence, ReportBatch.takeReports(queued.values()));
    unacknowledged.add(transmission);
    transmit(transmission, sender);
    return true;
  }

  private boolean hasBudget() {
    return budget.getTokens(context.getNowUs()) >= ReportBatch.MAX_REPORT_BYTES;
  }

  private void transmit(Transmission transmission, Consumer<Message> sender) {
    ReportBatch batch =
        ReportBatch.create(
            transmission.nextHopId(),
            transmission.sequence(),
            transmission.reports(),
            context.getNowUs());
    WireWriter writer = new WireWriter();
    batch.encode(writer);
    budget.take(writer.getSize(), context.getNowUs());
    counters.add(PresenceCounter.PRESENCE_BYTES_SENT, writer.getSize());
    sender.accept(batch);
  }

  private Transmission createTransmission(Neighbor nextHop, int sequence, List<Report> reports) {
    long nowUs = context.getNowUs();
    if (nextHop.getMedium() != Medium.RADIO) {
      long timeoutUs = nextHop.getMedium() == Medium.UPLINK ? UPLINK_TIMEOUT_US : QUEUE_LIFETIME_US;
      return new Transmission(nextHop.getId(), sequence, reports, Timer.NEVER, nowUs + timeoutUs);
    }
    long retryUs = nowUs + Math.min(MAX_HOLD_US, nextHop.getBeaconIntervalUs()) * 3 / 4;
    long timeoutUs = isOwnOnly(reports) ? MAX_OWN_HOLD_US : RADIO_TIMEOUT_US;
    return new Transmission(nextHop.getId(), sequence, reports, retryUs, nowUs + timeoutUs);
  }

  private boolean isExpired(Report report) {
    return report.isExpiredAt(context.getNowUs());
  }

  private void removeExpired() {
    int countBefore = queued.size();
    queued.values().removeIf(this::isExpired);
    counters.add(PresenceCounter.PRESENCE_DROPPED_EXPIRED, countBefore - queued.size());
  }
}
