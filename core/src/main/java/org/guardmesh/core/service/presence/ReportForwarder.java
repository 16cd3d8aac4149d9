package org.guardmesh.core.service.presence;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.routing.aggregation.BatchForwarder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Moves reports towards command.
 *
 * <p>A small batch and its retransmissions are part of radio beacons, which costs no frames. A
 * large batch, an urgent one, and one that waits too long for a beacon or an acknowledgement, goes
 * by unicast. On a campus, so does one with a late report, which takes each forwarder's queue
 * along: the time to command therefore does not grow by a beacon interval for each hop.
 */
final class ReportForwarder extends BatchForwarder<Report> implements LinkLayer.BeaconSource {
  private static final long MAX_HOLD_US = BatchAcknowledger.MAX_DELAY_US;

  /** In a crowd, beacons are seconds apart. A report waits this long only on its first hop. */
  private static final long MAX_OWN_HOLD_US = 4_000_000;

  private static final long LAN_HOLD_US = 320_000;

  /** Leaves time for the longest path and for the next report, within {@link Report#MAX_AGE_US}. */
  private static final long LATE_AGE_US = 10_000_000;

  /** Urgent or late reports that follow one within this time share a batch. */
  private static final long URGENT_INTERVAL_US = 250_000;

  /** Allows for two retransmissions in beacons. */
  private static final long RADIO_TIMEOUT_US = 3 * MAX_HOLD_US;

  private static final int MAX_PREFERRED_COST = 2 * Neighbor.UNIT_COST;
  private static final int MAX_BEACON_REPORTS = 40;

  /** 0.4% of a radio's airtime: a roll call of 10,000 devices through one node. */
  private static final int BYTES_PER_SECOND = 12_000;

  private final Counters<PresenceCounter> counters;
  private final RoutingService routing;
  private final BatchAcknowledger acknowledger;

  /** The last or the next flush for urgent reports. */
  private long urgentFlushUs = Timer.DISTANT_PAST_US;

  /** Creates a forwarder that passes every report that reaches command to {@code collector}. */
  ReportForwarder(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      RoutingService routing,
      Consumer<Report> collector) {
    super(
        context,
        link,
        gradient,
        routing.getRouter(),
        ReportBatch.TYPE,
        TrafficClass.CONTROL,
        BYTES_PER_SECOND,
        collector);
    this.routing = routing;
    this.counters = context.getCounters(PresenceCounter.class);
    this.acknowledger = new BatchAcknowledger(context, link);
    link.register(BatchAcknowledgement.TYPE, this::onAcknowledgement);
    link.addBeaconSource(this);
  }

  @Override
  protected Batch<Report> createBatch(int receiverId, int sequence, List<Report> items) {
    return ReportBatch.create(receiverId, sequence, items);
  }

  @Override
  protected long getFlushIntervalUs() {
    return MAX_HOLD_US;
  }

  @Override
  protected long getRadioTimeoutUs(Neighbor nextHop, List<Report> items) {
    return isOwnOnly(items) && items.stream().noneMatch(Report::isUrgent)
        ? MAX_OWN_HOLD_US
        : RADIO_TIMEOUT_US;
  }

  @Override
  protected long getHoldUs(Report report) {
    long nowUs = context.getNowUs();
    if (report.isUrgent() || (routing.hasAreas() && nowUs - report.createdUs() >= LATE_AGE_US)) {
      if (nowUs > urgentFlushUs) {
        urgentFlushUs = Math.max(nowUs, urgentFlushUs + URGENT_INTERVAL_US);
      }
      return urgentFlushUs - nowUs;
    }
    Neighbor nextHop = gradient.getNextHop();
    if (nextHop == null || nextHop.getMedium() != Medium.RADIO) {
      return LAN_HOLD_US;
    }
    return report.deviceId() == context.getDeviceId() ? MAX_OWN_HOLD_US : MAX_HOLD_US;
  }

  /** Prefers a neighbor that skips no beacons, so that reports merge there and cost it no frame. */
  @Override
  protected @Nullable Neighbor selectNextHop() {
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

  @Override
  protected boolean acceptBatch(Neighbor sender, int sequence) {
    boolean isNew = acknowledger.acceptBatch(sender, sequence);
    counters.add(PresenceCounter.PRESENCE_DROPPED_DUPLICATE, isNew ? 0 : 1);
    return isNew;
  }

  @Override
  protected void count(Event event, int amount) {
    counters.add(
        switch (event) {
          case BYTES_SENT -> PresenceCounter.PRESENCE_BYTES_SENT;
          case BATCH_TIMED_OUT -> PresenceCounter.PRESENCE_BATCH_TIMED_OUT;
          case ITEM_EXPIRED -> PresenceCounter.PRESENCE_DROPPED_EXPIRED;
        },
        amount);
  }

  private void onAcknowledgement(Neighbor sender, BatchAcknowledgement acknowledgement) {
    if (acknowledgement.senderId() == context.getDeviceId()) {
      onAcknowledged(acknowledgement.sequence());
    }
  }

  /** This device's own report waits for a beacon that is not skipped. */
  @Override
  public boolean needsEveryBeacon() {
    return !isOwnOnly(getQueued())
        || getUnacknowledged().stream()
            .anyMatch(sent -> isRetransmissionDue(sent) && !isOwnOnly(sent.items()));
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
    Neighbor nextHop = getQueued().isEmpty() ? null : selectNextHop();
    if (nextHop != null
        && nextHop.getMedium() == medium
        && getQueued().size() <= MAX_BEACON_REPORTS) {
      sendBatch(nextHop, beacon::add);
      scheduleTimer();
    }
  }

  private void appendRetransmissions(List<Message> beacon) {
    long nowUs = context.getNowUs();
    int reportCount = 0;
    for (Transmission<Report> sent : getUnacknowledged()) {
      if (isRetransmissionDue(sent)
          && reportCount + sent.items().size() <= MAX_BEACON_REPORTS
          && hasBudget()
          && sent.items().stream().noneMatch(report -> report.isExpiredAt(nowUs))) {
        reportCount += sent.items().size();
        counters.increment(PresenceCounter.PRESENCE_BATCH_RETRANSMITTED);
        transmit(sent, beacon::add);
      }
    }
  }

  private boolean isRetransmissionDue(Transmission<Report> sent) {
    Neighbor nextHop = sent.nextHop();
    long delayUs = Math.min(MAX_HOLD_US, nextHop.getBeaconIntervalUs()) * 3 / 4;
    return nextHop.getMedium() == Medium.RADIO && sent.sentUs() + delayUs <= context.getNowUs();
  }
}
