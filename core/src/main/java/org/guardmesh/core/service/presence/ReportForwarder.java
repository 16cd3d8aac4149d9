package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Comparator;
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
 * <p>A small batch and its acknowledgement ride in radio beacons, which costs no frames. A large
 * batch, and one that waits too long for a beacon, goes by unicast. Acknowledgements that wait too
 * long share one broadcast.
 */
final class ReportForwarder implements LinkLayer.BeaconSource {
  /** Just over the beacon interval outside a crowd. */
  private static final long MAX_HOLD_US = 550_000;

  /** In a crowd, beacons are seconds apart. A report waits this long only on its first hop. */
  private static final long MAX_OWN_HOLD_US = 4_000_000;

  private static final long LAN_HOLD_US = 320_000;
  private static final long RADIO_TIMEOUT_US = 700_000;
  private static final long UPLINK_TIMEOUT_US = 3_000_000;
  private static final int MAX_PREFERRED_COST = 2 * Neighbor.UNIT_COST;
  private static final int MAX_BEACON_REPORTS = 40;
  private static final int MAX_BEACON_ACKNOWLEDGEMENTS = 32;
  private static final int MAX_UNACKNOWLEDGED = 64;

  /** 0.4% of a radio's airtime: a roll call of 10,000 devices through one node. */
  private static final int BYTES_PER_SECOND = 12_000;

  private record Transmission(int sequence, List<Report> reports, long deadlineUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final CommandGradient gradient;
  private final Consumer<Report> collector;
  private final Counters<PresenceCounter> counters;
  private final TokenBucket budget = new TokenBucket(BYTES_PER_SECOND, BYTES_PER_SECOND / 2.0);
  private final Timer timer;
  private final Timer acknowledgementTimer;

  /** At most one report for each device, oldest first. */
  private final Map<Integer, Report> queued = new LinkedHashMap<>();

  private final List<Transmission> unacknowledged = new ArrayList<>();
  private final List<BatchAcknowledgement> beaconAcknowledgements = new ArrayList<>();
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
    this.acknowledgementTimer = context.createTimer(this::broadcastAcknowledgements);
    link.register(ReportBatch.TYPE, this::onBatch);
    link.register(BatchAcknowledgement.TYPE, this::onAcknowledgement);
    link.addBeaconSource(this);
  }

  void submit(Report report) {
    queued.merge(report.deviceId(), report, Report::merge);
    timer.scheduleNoLaterThan(context.getNowUs() + getHoldUs(report));
  }

  private long getHoldUs(Report report) {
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
    long nowUs = context.getNowUs();
    Consumer<Report> receiver = isShared ? collector : this::submit;
    batch.reports().forEach(report -> receiver.accept(report.shiftClock(nowUs)));
    if (!isShared) {
      acknowledge(sender, new BatchAcknowledgement(sender.getId(), batch.sequence()));
    }
  }

  private void acknowledge(Neighbor sender, BatchAcknowledgement acknowledgement) {
    if (sender.getMedium() == Medium.RADIO) {
      beaconAcknowledgements.add(acknowledgement);
      acknowledgementTimer.scheduleNoLaterThan(context.getNowUs() + MAX_HOLD_US);
      if (beaconAcknowledgements.size() == MAX_BEACON_ACKNOWLEDGEMENTS) {
        broadcastAcknowledgements();
      }
    } else {
      long deadlineUs = context.getNowUs() + RADIO_TIMEOUT_US;
      link.unicast(sender, TrafficClass.CONTROL, acknowledgement, deadlineUs);
    }
  }

  private void broadcastAcknowledgements() {
    long deadlineUs = context.getNowUs() + RADIO_TIMEOUT_US;
    drainAcknowledgements(
        message -> link.broadcast(Medium.RADIO, TrafficClass.CONTROL, message, deadlineUs));
  }

  private void drainAcknowledgements(Consumer<Message> sender) {
    acknowledgementTimer.cancel();
    beaconAcknowledgements.forEach(sender);
    beaconAcknowledgements.clear();
  }

  private void onAcknowledgement(Neighbor sender, BatchAcknowledgement acknowledgement) {
    if (acknowledgement.senderId() == context.getDeviceId()) {
      unacknowledged.removeIf(sent -> sent.sequence() == acknowledgement.sequence());
    }
  }

  /** This device's own report waits for a beacon that is not skipped. */
  @Override
  public boolean needsEveryBeacon() {
    return !beaconAcknowledgements.isEmpty()
        || queued.size() > (queued.containsKey(context.getDeviceId()) ? 1 : 0);
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO) {
      return;
    }
    if (!beaconAcknowledgements.isEmpty()) {
      drainAcknowledgements(beacon::add);
    }
    Neighbor nextHop = queued.isEmpty() ? null : selectNextHop();
    if (nextHop != null && nextHop.getMedium() == medium && queued.size() <= MAX_BEACON_REPORTS) {
      sendBatch(nextHop, beacon::add);
      scheduleTimer();
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    requeueTimedOut(nowUs);
    Neighbor nextHop = selectNextHop();
    if (gradient.isCommand()) {
      shareOnLan(nowUs);
    } else if (nextHop == null) {
      removeExpired(nowUs);
    } else {
      long deadlineUs = nowUs + RADIO_TIMEOUT_US;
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
    removeExpired(nowUs);
    while (!queued.isEmpty()) {
      List<Report> reports = takeReports();
      reports.forEach(collector);
      ReportBatch batch = createBatch(ReportBatch.ALL_SCREENS, reports, nowUs);
      link.broadcast(Medium.LAN, TrafficClass.CONTROL, batch, nowUs + RADIO_TIMEOUT_US);
    }
  }

  /** Passes one batch to {@code sender}, unless nothing is queued or a limit forbids it. */
  private boolean sendBatch(Neighbor nextHop, Consumer<Message> sender) {
    long nowUs = context.getNowUs();
    removeExpired(nowUs);
    if (queued.isEmpty()
        || unacknowledged.size() == MAX_UNACKNOWLEDGED
        || budget.getTokens(nowUs) < ReportBatch.MAX_REPORT_BYTES) {
      return false;
    }
    List<Report> reports = takeReports();
    ReportBatch batch = createBatch(nextHop.getId(), reports, nowUs);
    WireWriter writer = new WireWriter();
    batch.encode(writer);
    budget.take(writer.getSize(), nowUs);
    counters.add(PresenceCounter.PRESENCE_BYTES_SENT, writer.getSize());
    long timeoutUs = nextHop.getMedium() == Medium.UPLINK ? UPLINK_TIMEOUT_US : RADIO_TIMEOUT_US;
    unacknowledged.add(new Transmission(batch.sequence(), reports, nowUs + timeoutUs));
    sender.accept(batch);
    return true;
  }

  private void removeExpired(long nowUs) {
    int countBefore = queued.size();
    queued.values().removeIf(report -> nowUs - report.createdUs() >= Report.MAX_AGE_US);
    counters.add(PresenceCounter.PRESENCE_DROPPED_EXPIRED, countBefore - queued.size());
  }

  /** Removes the oldest reports that fit in one batch, and sorts them by device ID. */
  private List<Report> takeReports() {
    List<Report> reports = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<Report> iterator = queued.values().iterator(); iterator.hasNext(); ) {
      Report report = iterator.next();
      byteCount += report.getMaxEncodedBytes();
      if (byteCount > ReportBatch.MAX_REPORT_BYTES) {
        break;
      }
      reports.add(report);
      iterator.remove();
    }
    reports.sort(Comparator.comparingInt(Report::deviceId));
    return reports;
  }

  private ReportBatch createBatch(int receiverId, List<Report> reports, long nowUs) {
    List<Report> relativeReports = new ArrayList<>(reports);
    relativeReports.replaceAll(report -> report.shiftClock(-nowUs));
    nextSequence = (nextSequence + 1) & 0xff;
    return new ReportBatch(receiverId, nextSequence, relativeReports);
  }
}
