package org.guardmesh.core.service.alert.submit;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.receipt.SaveTracker;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Signs this boot's records, syncs them, and only then floods them. A record that left before its
 * sync could be missing after a crash, and the next record would not name it as a predecessor.
 */
public final class Outbox implements AlertLog.Observer {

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
  private final BundlePacker packer;
  private final UrgentAlerts urgentAlerts;
  private final SaveTracker tracker;
  private final Tail mainTail;

  /** Watermarks are kept forever, so they have a chain that does not depend on any alert. */
  private final Tail expiryTail;

  private final Timer signTimer;
  private final Timer floodTimer;
  private final ArrayDeque<Unsigned> unsigned = new ArrayDeque<>(0);
  private final ArrayDeque<AlertRecord> unpublished = new ArrayDeque<>(0);
  private final ArrayDeque<AlertRecord> unsent = new ArrayDeque<>(0);

  /** When the next flood would be due at one for each {@link #FLOOD_INTERVAL_US}. */
  private long nominalFloodUs;

  private long lastFloodUs;
  private boolean isHeld = true;

  /** The records that are published together, so that a merge among them can precede the first. */
  private int firstFloodCount;

  public Outbox(
      NodeContext context,
      AlertLink link,
      Flooder flooder,
      Keyring keyring,
      AlertLog log,
      UrgentAlerts urgentAlerts,
      SaveTracker tracker) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.keyring = keyring;
    this.log = log;
    this.packer = new BundlePacker(log);
    this.urgentAlerts = urgentAlerts;
    this.tracker = tracker;
    this.mainTail = new Tail(new ChainId(context.getDeviceId(), log.getWriterId()));
    this.expiryTail = new Tail(new ChainId(context.getDeviceId(), log.getWriterId() + 1));

    this.signTimer = context.createTimer(this::signNext);
    this.floodTimer = context.createTimer(this::floodNext);
  }

  ChainId getChain() {
    return mainTail.chain;
  }

  /** Returns whether {@link #add} has returned {@code id}. */
  public boolean isAssigned(RecordId id) {
    return id.chain().equals(mainTail.chain) && id.sequence() <= mainTail.assignedCount;
  }

  /**
   * Queues a record that was created {@code ageMs} ago at this device's post, and returns its ID.
   */
  RecordId add(AlertApi.Draft draft, long ageMs) {
    return add(draft, ageMs, Map.of());
  }

  /** Queues a record that also names the guards who confirmed an order. */
  public RecordId add(AlertApi.Draft draft, long ageMs, Map<Integer, Identity> confirmers) {
    return add(draft, ageMs, confirmers, keyring.getDirectory().getIdentity(context.getDeviceId()));
  }

  /** Queues a record in the name of {@code author}. */
  public RecordId add(
      AlertApi.Draft draft, long ageMs, Map<Integer, Identity> confirmers, Identity author) {
    long createdAtMs = context.getWallClock().readTimeMs() - ageMs;
    Member device = Objects.requireNonNull(keyring.getRoster().findMember(context.getDeviceId()));
    return add(new RecordBody.Content(createdAtMs, device.post(), draft, author, confirmers));
  }

  /** Queues a record and returns its ID. */
  RecordId add(RecordBody body) {
    Tail tail = body instanceof RecordBody.Expiry ? expiryTail : mainTail;
    RecordId id = new RecordId(tail.chain, ++tail.assignedCount);
    unsigned.add(new Unsigned(tail, id, body));
    signTimer.scheduleNoLaterThan(context.getNowUs());
    return id;
  }

  /** Passes every accepted record to the storage, before the process exits. */
  public void flushRecords() {
    signNext();
    log.flushFrames();
  }

  /** Returns whether publication still waits for {@link #releaseRecords}. */
  boolean isHeld() {
    return isHeld;
  }

  boolean hasUnpublishedUrgent() {
    return unpublished.stream().anyMatch(AlertRecord::isUrgent);
  }

  boolean hasHeldRecords() {
    return isHeld && !unpublished.isEmpty();
  }

  /** Starts publishing, once every record that was added so far is synced. */
  void releaseRecords() {
    isHeld = false;
    firstFloodCount = mainTail.assignedCount;
    signTimer.scheduleNoLaterThan(context.getNowUs());
  }

  @Override
  public void onSynced(AlertRecord record) {
    if (!unpublished.isEmpty()) {
      publishSynced();
    }
  }

  @Override
  public void onWriteFailed() {
    publishSynced();
  }

  private void publishSynced() {
    if (isHeld
        || !unsigned.isEmpty()
        || (firstFloodCount > 0 && !isPublishable(new RecordId(mainTail.chain, firstFloodCount)))) {
      return;
    }
    firstFloodCount = 0;
    while (!unpublished.isEmpty() && isPublishable(unpublished.element().getId())) {
      publishRecord(unpublished.remove());
    }
  }

  /**
   * An alert must get out even if its write fails, and command's receipt can still save it. A
   * stalled write may yet complete, so only an emergency or order is worth the risk to the send
   * order before the write times out.
   */
  private boolean isPublishable(RecordId id) {
    return log.getChains().isSynced(id)
        || (!log.awaitsReserve(id)
            && (log.getWriter().hasFailed()
                || (log.getWriter().isFailing() && hasUnpublishedUrgent())));
  }

  private void signNext() {
    for (Unsigned next = unsigned.poll(); next != null; next = unsigned.poll()) {
      Tail tail = next.tail();
      List<RecordId> heads = List.of();
      if (tail.equals(mainTail)) {
        heads =
            tail.lastRecord == null
                ? log.getChains().listFirstHeads(tail.chain)
                : log.getChains().listOtherHeads(tail.chain);
      }
      tail.lastRecord = AlertRecord.sign(keyring, next.id(), tail.lastRecord, heads, next.body());
      if (!log.getChains().contains(next.id())) {
        unpublished.add(tail.lastRecord);
        urgentAlerts.onSigned(tail.lastRecord);
        log.append(tail.lastRecord, false, context.getHost().getWallTimeMs());
      }
    }
    publishSynced();
  }

  private void publishRecord(AlertRecord record) {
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
    TrafficClass trafficClass = link.promoteClass(TrafficClass.ALERT);
    flooder.flood(trafficClass, packer.takeForFlood(unsent), Flooder.UNLIMITED_HOPS);
    lastFloodUs = nowUs;
    if (unsent.isEmpty()) {
      nominalFloodUs = Math.max(nominalFloodUs, nowUs) + FLOOD_INTERVAL_US;
      tracker.onFlooded(mainTail.chain);
    } else {
      floodTimer.scheduleAt(nowUs + FULL_BUNDLE_SPACING_US);
    }
  }
}
