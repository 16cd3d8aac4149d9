package org.guardmesh.core.service.alert;

import java.util.ArrayDeque;
import java.util.List;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.jspecify.annotations.Nullable;

/**
 * Signs this boot's records, syncs them, and only then floods them. A record that left before its
 * sync could be missing after a crash, and the next record would not name it as a predecessor.
 */
final class Outbox implements AlertLog.Observer {
  /** After a boot, the time in which the node may learn the heads of its own log from a peer. */
  private static final long BOOT_HOLD_US = 200_000;

  /** A sender floods {@link #FLOOD_BURST} times at once, and then bundles for this interval. */
  private static final long FLOOD_INTERVAL_US = 30_000;

  private static final int FLOOD_BURST = 3;
  private static final long SATURATED_FLOOD_INTERVAL_US = 300_000;

  /** Keeps full bundles several hops apart, where they do not collide at hidden terminals. */
  private static final long FULL_BUNDLE_SPACING_US = 12_000;

  /** The end of a chain that this boot writes. */
  private static final class Tail {
    final ChainId chain;
    int assignedCount;
    @Nullable AlertRecord lastRecord;

    Tail(ChainId chain) {
      this.chain = chain;
    }
  }

  private record Unsigned(Tail tail, RecordId id, RecordBody body) {}

  private final NodeContext context;
  private final AlertLink link;
  private final Flooder flooder;
  private final Keyring keyring;
  private final AlertLog log;
  private final SaveTracker tracker;
  private final Tail mainTail;

  /** Watermarks are kept forever, so they have a chain that does not depend on any alert. */
  private final Tail expiryTail;

  private final long holdUntilUs;
  private final Timer signTimer;
  private final Timer floodTimer;
  private final ArrayDeque<Unsigned> unsigned = new ArrayDeque<>(0);
  private final ArrayDeque<AlertRecord> unsynced = new ArrayDeque<>(0);
  private final ArrayDeque<AlertRecord> unsent = new ArrayDeque<>(0);

  /** When the next flood would be due at one for each {@link #FLOOD_INTERVAL_US}. */
  private long nominalFloodUs;

  private long lastFloodUs;

  Outbox(
      NodeContext context,
      AlertLink link,
      Flooder flooder,
      Keyring keyring,
      AlertLog log,
      SaveTracker tracker) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.keyring = keyring;
    this.log = log;
    this.tracker = tracker;
    this.mainTail = new Tail(new ChainId(context.getDeviceId(), log.getWriterId()));
    this.expiryTail = new Tail(new ChainId(context.getDeviceId(), log.getWriterId() + 1));
    this.holdUntilUs = context.getNowUs() + BOOT_HOLD_US;
    this.signTimer = context.createTimer(this::signNext);
    this.floodTimer = context.createTimer(this::floodNext);
  }

  ChainId getChain() {
    return mainTail.chain;
  }

  /** Returns whether {@link #add} has returned {@code id}. */
  boolean isAssigned(RecordId id) {
    return id.chain().equals(mainTail.chain) && id.sequence() <= mainTail.assignedCount;
  }

  /** Queues a record with this device's wall clock and post, and returns its ID. */
  RecordId add(AlertApi.Draft draft) {
    long createdAtMs = context.getHost().getWallTimeMs();
    return add(new RecordBody.Content(createdAtMs, context.getConfig().post(), draft));
  }

  /** Queues a record and returns its ID. */
  RecordId add(RecordBody body) {
    Tail tail = body instanceof RecordBody.Expiry ? expiryTail : mainTail;
    RecordId id = new RecordId(tail.chain, ++tail.assignedCount);
    unsigned.add(new Unsigned(tail, id, body));
    signTimer.scheduleNoLaterThan(Math.max(holdUntilUs, context.getNowUs()));
    return id;
  }

  @Override
  public void onSynced(AlertRecord record) {
    if (!unsynced.isEmpty() && unsynced.element().getId().equals(record.getId())) {
      publish(unsynced.remove());
    }
  }

  /** An alert must get out even if the disk is failing; command's receipt can still save it. */
  @Override
  public void onWriteFailed() {
    while (!unsynced.isEmpty()) {
      publish(unsynced.remove());
    }
  }

  private void signNext() {
    for (Unsigned next = unsigned.poll(); next != null; next = unsigned.poll()) {
      Tail tail = next.tail();
      List<RecordId> heads =
          tail.equals(mainTail) ? log.getChains().listOtherHeads(tail.chain) : List.of();
      tail.lastRecord = AlertRecord.sign(keyring, next.id(), tail.lastRecord, heads, next.body());
      if (!log.getChains().contains(next.id())) {
        unsynced.add(tail.lastRecord);
        log.append(tail.lastRecord, false);
      }
    }
    if (log.getFiles().isFailing()) {
      onWriteFailed();
    }
  }

  private void publish(AlertRecord record) {
    log.getChains().publish(record.getId());
    unsent.add(record);
    if (!floodTimer.isPending()) {
      long earliestUs =
          link.isSaturated()
              ? lastFloodUs + SATURATED_FLOOD_INTERVAL_US
              : nominalFloodUs - (FLOOD_BURST - 1) * FLOOD_INTERVAL_US;
      floodTimer.scheduleAt(Math.max(context.getNowUs(), earliestUs));
    }
  }

  private void floodNext() {
    long nowUs = context.getNowUs();
    TrafficClass trafficClass = link.promote(TrafficClass.ALERT);
    flooder.flood(trafficClass, Bundle.take(unsent), Flooder.UNLIMITED_HOPS);
    lastFloodUs = nowUs;
    if (unsent.isEmpty()) {
      nominalFloodUs = Math.max(nominalFloodUs, nowUs) + FLOOD_INTERVAL_US;
      tracker.onFlooded(mainTail.chain);
    } else {
      floodTimer.scheduleAt(nowUs + FULL_BUNDLE_SPACING_US);
    }
  }
}
