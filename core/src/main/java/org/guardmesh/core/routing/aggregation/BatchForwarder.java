package org.guardmesh.core.routing.aggregation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Convergecast: moves items from many devices down the command gradient in acknowledged batches,
 * which merge at each hop, and shares them on command's LAN. A subclass sets the timing.
 *
 * <p>A node that has a route but no gradient, as behind a relay that is off the LAN, can route a
 * batch instead. The first node with a gradient takes it over, as that leads to a running screen.
 */
public abstract class BatchForwarder<T extends BatchItem<T>> {
  protected static final long QUEUE_LIFETIME_US = 700_000;

  private static final long UPLINK_TIMEOUT_US = 3_000_000;
  private static final int MAX_UNACKNOWLEDGED = 64;

  /** What a forwarder reports to {@link #count}. */
  protected enum Event {
    BYTES_SENT,
    BATCH_TIMED_OUT,
    ITEM_EXPIRED
  }

  /** A batch that awaits its acknowledgement; {@code items} are on this node's clock. */
  protected record Transmission<T>(
      Neighbor nextHop, int sequence, List<T> items, long sentUs, long deadlineUs) {}

  protected final NodeContext context;
  protected final LinkLayer link;
  protected final CommandGradient gradient;
  private final Router router;
  private final TrafficClass trafficClass;
  private final TokenBucket budget;
  private final Consumer<T> collector;
  private final Timer timer;

  /** At most one item for each key, oldest first. */
  private final Map<Object, T> queued = new LinkedHashMap<>();

  private final List<Transmission<T>> unacknowledged = new ArrayList<>();
  private int nextSequence;

  /** Creates a forwarder that passes every item that reaches command to {@code collector}. */
  protected <B extends Batch<T>> BatchForwarder(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      Router router,
      MessageType<B> batchType,
      TrafficClass trafficClass,
      int bytesPerSecond,
      Consumer<T> collector) {
    this.context = context;
    this.link = link;
    this.gradient = gradient;
    this.router = router;
    this.trafficClass = trafficClass;
    this.budget = new TokenBucket(bytesPerSecond, bytesPerSecond / 2.0);
    this.collector = collector;
    this.timer = context.createTimer(this::onTimer);
    link.register(batchType, this::onBatch);
    router.registerForAnyScreen(batchType, new RoutedBatchHandler<>());
  }

  /** Creates a batch of {@code items}, whose times are relative to the transmission. */
  protected abstract Batch<T> createBatch(int receiverId, int sequence, List<T> items);

  /** Returns how long a new {@code item} may wait for others. */
  protected abstract long getHoldUs(T item);

  /** Returns how long the items that a flush has left in the queue wait for the next one. */
  protected abstract long getFlushIntervalUs();

  protected abstract @Nullable Neighbor selectNextHop();

  protected abstract long getRadioTimeoutUs(Neighbor nextHop, List<T> items);

  /** Acknowledges a batch, and returns whether to forward its items. */
  protected abstract boolean acceptBatch(Neighbor sender, int sequence);

  protected abstract void count(Event event, int amount);

  /** Returns whether a flush sends another batch from the queue, which is not empty. */
  protected boolean isBatchDue() {
    return true;
  }

  /** Notes that a batch has left the queue. */
  protected void onBatchSent() {}

  /** Takes an item that the previous hop has sent. */
  protected void forwardItem(T item) {
    submit(item);
  }

  protected void onTimedOut(Neighbor nextHop) {}

  public final void submit(T item) {
    queued.merge(item.getKey(), item, T::merge);
    timer.scheduleNoLaterThan(context.getNowUs() + getHoldUs(item));
  }

  /** Returns whether this node has no gradient, so that only {@link #routeItem} reaches command. */
  public final boolean isCutOff() {
    return !gradient.isCommand() && gradient.getNextHop() == null;
  }

  public final void routeItem(int screenId, T item) {
    router.send(screenId, trafficClass, encodeItems(Batch.ALL_SCREENS, 0, List.of(item)));
  }

  protected final Collection<T> getQueued() {
    return queued.values();
  }

  protected final List<Transmission<T>> getUnacknowledged() {
    return unacknowledged;
  }

  protected final void onAcknowledged(int sequence) {
    unacknowledged.removeIf(sent -> sent.sequence() == sequence);
  }

  /** Passes one batch to {@code sender}, unless nothing is due or a limit forbids it. */
  protected final boolean sendBatch(Neighbor nextHop, Consumer<Message> sender) {
    removeExpired();
    if (queued.isEmpty()
        || !isBatchDue()
        || unacknowledged.size() == MAX_UNACKNOWLEDGED
        || !hasBudget()) {
      return false;
    }
    long nowUs = context.getNowUs();
    nextSequence = (nextSequence + 1) & 0xff;
    List<T> items = Batch.takeItems(queued.values());
    long timeoutUs =
        switch (nextHop.getMedium()) {
          case RADIO -> getRadioTimeoutUs(nextHop, items);
          case LAN -> QUEUE_LIFETIME_US;
          case UPLINK -> UPLINK_TIMEOUT_US;
        };
    Transmission<T> sent =
        new Transmission<>(nextHop, nextSequence, items, nowUs, nowUs + timeoutUs);
    unacknowledged.add(sent);
    transmit(sent, sender);
    onBatchSent();
    return true;
  }

  protected final boolean hasBudget() {
    return budget.getTokens(context.getNowUs()) >= Batch.MAX_ITEM_BYTES;
  }

  protected final void transmit(Transmission<T> sent, Consumer<Message> sender) {
    Message batch = encodeItems(sent.nextHop().getId(), sent.sequence(), sent.items());
    WireWriter writer = new WireWriter();
    batch.encode(writer);
    budget.take(writer.getSize(), context.getNowUs());
    count(Event.BYTES_SENT, writer.getSize());
    sender.accept(batch);
  }

  protected final void scheduleTimer() {
    timer.cancel();
    if (!queued.isEmpty()) {
      timer.scheduleAt(context.getNowUs() + getFlushIntervalUs());
    }
    unacknowledged.forEach(sent -> timer.scheduleNoLaterThan(sent.deadlineUs()));
  }

  private Batch<T> encodeItems(int receiverId, int sequence, List<T> items) {
    return createBatch(receiverId, sequence, Batch.shiftClock(items, -context.getNowUs()));
  }

  private void receiveItems(Batch<T> batch, Consumer<T> receiver) {
    Batch.shiftClock(batch.items(), context.getNowUs()).forEach(receiver);
  }

  private void onBatch(Neighbor sender, Batch<T> batch) {
    if (batch.receiverId() == Batch.ALL_SCREENS) {
      if (batch.sequence() != Batch.REPEATED && link.isLanRepeaterFor(sender)) {
        broadcastOnLan(createBatch(Batch.ALL_SCREENS, Batch.REPEATED, batch.items()));
      }
      receiveItems(batch, collector);
    } else if (batch.receiverId() == context.getDeviceId()
        && acceptBatch(sender, batch.sequence())) {
      receiveItems(batch, this::forwardItem);
    }
  }

  private void onTimer() {
    requeueTimedOut();
    removeExpired();
    Neighbor nextHop = queued.isEmpty() ? null : selectNextHop();
    if (gradient.isCommand()) {
      shareOnLan();
    } else if (nextHop != null) {
      long deadlineUs = context.getNowUs() + QUEUE_LIFETIME_US;
      boolean isSent = true;
      while (isSent) {
        isSent =
            sendBatch(nextHop, batch -> link.unicast(nextHop, trafficClass, batch, deadlineUs));
      }
    }
    scheduleTimer();
  }

  private void requeueTimedOut() {
    for (Transmission<T> sent : new ArrayList<>(unacknowledged)) {
      if (sent.deadlineUs() <= context.getNowUs()) {
        unacknowledged.remove(sent);
        count(Event.BATCH_TIMED_OUT, 1);
        onTimedOut(sent.nextHop());
        sent.items().forEach(this::submit);
      }
    }
  }

  private void shareOnLan() {
    while (!queued.isEmpty() && isBatchDue()) {
      List<T> items = Batch.takeItems(queued.values());
      items.forEach(collector);
      broadcastOnLan(encodeItems(Batch.ALL_SCREENS, 0, items));
      onBatchSent();
    }
  }

  private void broadcastOnLan(Batch<T> batch) {
    link.broadcast(Medium.LAN, trafficClass, batch, context.getNowUs() + QUEUE_LIFETIME_US);
  }

  private void removeExpired() {
    int countBefore = queued.size();
    queued.values().removeIf(item -> item.isExpiredAt(context.getNowUs()));
    count(Event.ITEM_EXPIRED, countBefore - queued.size());
  }

  private final class RoutedBatchHandler<B extends Batch<T>> implements Router.Handler<B> {
    @Override
    public boolean onTransit(int origin, B batch) {
      if (isCutOff()) {
        return true;
      }
      receiveItems(batch, BatchForwarder.this::submit);
      return false;
    }

    @Override
    public void onRouted(int origin, B batch, int hopCount) {
      receiveItems(batch, BatchForwarder.this::submit);
    }

    @Override
    public boolean isFloodable(int origin, B batch) {
      return false;
    }
  }
}
