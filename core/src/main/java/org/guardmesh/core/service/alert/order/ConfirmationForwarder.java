package org.guardmesh.core.service.alert.order;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.routing.aggregation.BatchForwarder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.service.alert.AlertCounter;
import org.jspecify.annotations.Nullable;

/**
 * Moves confirmations towards command. As in Nagle's algorithm, an idle node forwards at once, and
 * a busy one sends full batches and at most one other batch in each interval.
 */
final class ConfirmationForwarder extends BatchForwarder<OrderConfirmation> {
  /** {@link #BYTES_PER_SECOND} bounds what it takes from media. */
  private static final TrafficClass TRAFFIC_CLASS = TrafficClass.ALERT;

  private static final long INTERVAL_US = 70_000;

  /** Covers the radio's retries of the batch and of its acknowledgement on a busy channel. */
  private static final long RADIO_TIMEOUT_US = 80_000;

  /** How long other next hops are preferred to one that has failed. */
  private static final long AVOIDANCE_US = 1_000_000;

  /** Further neighbors are detours, or have links that are worse than one failure suggests. */
  private static final int CANDIDATE_COUNT = 3;

  private static final long LOOP_MEMORY_US = 2_000_000;
  private static final long RETURN_DELAY_US = 250_000;

  /** 2% of a radio's airtime: 600 confirmations a second through one node. */
  private static final int BYTES_PER_SECOND = 60_000;

  private final ConfirmationTable table;
  private final Timer returnTimer;
  private final List<OrderConfirmation> returned = new ArrayList<>(0);

  /** The confirmations that neighbors have passed to this node, by key and oldest first. */
  private final Map<Object, Long> arrivalUsByKey = new LinkedHashMap<>(0);

  private final Map<Integer, Long> failureUsByNeighborId = new HashMap<>(0);
  private long lastBatchUs = Timer.DISTANT_PAST_US;

  ConfirmationForwarder(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      Router router,
      ConfirmationTable table,
      Consumer<OrderConfirmation> collector) {
    super(
        context,
        link,
        gradient,
        router,
        ConfirmationBatch.TYPE,
        TRAFFIC_CLASS,
        BYTES_PER_SECOND,
        collector);
    this.table = table;
    this.returnTimer = context.createTimer(this::submitReturned);
    link.register(
        ConfirmationAcknowledgement.TYPE, (sender, message) -> onAcknowledged(message.sequence()));
  }

  @Override
  protected Batch<OrderConfirmation> createBatch(
      int receiverId, int sequence, List<OrderConfirmation> items) {
    return new ConfirmationBatch(receiverId, sequence, items);
  }

  @Override
  protected long getHoldUs(OrderConfirmation item) {
    return isBatchDue() ? 0 : getFlushIntervalUs();
  }

  @Override
  protected long getFlushIntervalUs() {
    long remainingUs = lastBatchUs + INTERVAL_US - context.getNowUs();
    return remainingUs > 0 ? remainingUs : INTERVAL_US;
  }

  @Override
  protected boolean isBatchDue() {
    return context.getNowUs() >= lastBatchUs + INTERVAL_US || isBatchFull();
  }

  @Override
  protected void onBatchSent() {
    lastBatchUs = context.getNowUs();
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_CONFIRMATION_BATCHES);
  }

  /** Returns the best of the first few neighbors that has not failed, or else failed first. */
  @Override
  protected @Nullable Neighbor selectNextHop() {
    failureUsByNeighborId.values().removeIf(timeUs -> context.getNowUs() - timeUs > AVOIDANCE_US);
    return gradient.rankNeighbors(gradient.getBestPath(), 1).stream()
        .limit(CANDIDATE_COUNT)
        .min(
            Comparator.comparingLong(
                neighbor ->
                    failureUsByNeighborId.getOrDefault(neighbor.getId(), Timer.DISTANT_PAST_US)))
        .orElse(null);
  }

  /**
   * A confirmation that arrives again is a duplicate or has followed a loop. It waits, so that a
   * loop takes little airtime until the gradient has changed, and a duplicate is listed meanwhile.
   */
  @Override
  protected void forwardItem(OrderConfirmation item) {
    long nowUs = context.getNowUs();
    if (arrivalUsByKey.remove(item.getKey()) != null) {
      returned.add(item);
      returnTimer.scheduleNoLaterThan(nowUs + RETURN_DELAY_US);
    } else {
      submitUnlisted(item);
    }
    arrivalUsByKey.put(item.getKey(), nowUs);
    Iterator<Long> arrivalsUs = arrivalUsByKey.values().iterator();
    while (nowUs - arrivalsUs.next() > LOOP_MEMORY_US) {
      arrivalsUs.remove();
    }
  }

  private void submitReturned() {
    returned.forEach(this::submitUnlisted);
    returned.clear();
  }

  private void submitUnlisted(OrderConfirmation item) {
    if (!table.isListed(item.order(), item.getRecipient())) {
      submit(item);
    }
  }

  @Override
  protected long getRadioTimeoutUs(Neighbor nextHop, List<OrderConfirmation> items) {
    return RADIO_TIMEOUT_US
        + link.getBacklogUs(nextHop, TRAFFIC_CLASS)
        + 2 * link.getExtraLatencyUs();
  }

  @Override
  protected void onTimedOut(Neighbor nextHop) {
    failureUsByNeighborId.put(nextHop.getId(), context.getNowUs());
  }

  @Override
  protected boolean acceptBatch(Neighbor sender, int sequence) {
    link.unicast(
        sender,
        TRAFFIC_CLASS,
        new ConfirmationAcknowledgement(sequence),
        context.getNowUs() + QUEUE_LIFETIME_US);
    return true;
  }

  @Override
  protected void count(Event event, int amount) {
    context
        .getCounters(AlertCounter.class)
        .add(
            switch (event) {
              case BYTES_SENT -> AlertCounter.ALERT_CONFIRMATION_BYTES;
              case BATCH_TIMED_OUT -> AlertCounter.ALERT_CONFIRMATION_TIMEOUTS;
              case ITEM_EXPIRED -> AlertCounter.ALERT_DROPPED_CONFIRMATION_EXPIRED;
            },
            amount);
  }

  private boolean isBatchFull() {
    int byteCount = 0;
    for (OrderConfirmation item : getQueued()) {
      byteCount += item.getMaxEncodedBytes();
      if (byteCount > Batch.MAX_ITEM_BYTES) {
        return true;
      }
    }
    return false;
  }
}
