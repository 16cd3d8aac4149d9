package org.guardmesh.core.service.presence;

import java.util.ArrayList;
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
import org.guardmesh.core.wire.Message;

/**
 * Acknowledges report batches, and detects their retransmissions. On the radio, an acknowledgement
 * is part of the next beacon. Those that wait too long for one share a broadcast.
 */
final class BatchAcknowledger implements LinkLayer.BeaconSource {
  /** Just over the beacon interval outside a crowd. */
  static final long MAX_DELAY_US = 550_000;

  private static final int MAX_PENDING = 32;
  private static final int MAX_RECENT_BATCHES = 256;

  /** Covers a sender's retransmissions, and is too short for its 8-bit sequence to wrap. */
  private static final long RETENTION_US = 4_000_000;

  private record BatchKey(Neighbor sender, int sequence) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Timer timer;
  private final List<BatchAcknowledgement> pending = new ArrayList<>();

  /** The last beacon's acknowledgements, which the next one repeats. */
  private final List<BatchAcknowledgement> repeats = new ArrayList<>();

  private final Map<BatchKey, Long> arrivalUsByBatch = new LinkedHashMap<>();

  BatchAcknowledger(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    this.timer = context.createTimer(this::broadcastPending);
    link.addBeaconSource(this);
  }

  /** Acknowledges a batch, and returns false if it has arrived before. */
  boolean acceptBatch(Neighbor sender, int sequence) {
    long nowUs = context.getNowUs();
    BatchAcknowledgement acknowledgement = new BatchAcknowledgement(sender.getId(), sequence);
    if (sender.getMedium() == Medium.RADIO) {
      pending.add(acknowledgement);
      timer.scheduleNoLaterThan(nowUs + MAX_DELAY_US);
      if (pending.size() == MAX_PENDING) {
        broadcastPending();
      }
    } else {
      link.unicast(sender, TrafficClass.CONTROL, acknowledgement, nowUs + MAX_DELAY_US);
    }
    arrivalUsByBatch.values().removeIf(arrivalUs -> nowUs - arrivalUs > RETENTION_US);
    BatchKey key = new BatchKey(sender, sequence);
    if (arrivalUsByBatch.containsKey(key)) {
      return false;
    }
    if (arrivalUsByBatch.size() < MAX_RECENT_BATCHES) {
      arrivalUsByBatch.put(key, nowUs);
    }
    return true;
  }

  @Override
  public boolean needsEveryBeacon() {
    return !pending.isEmpty();
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO) {
      drainPending(beacon::add);
    }
  }

  private void broadcastPending() {
    long deadlineUs = context.getNowUs() + MAX_DELAY_US;
    drainPending(
        message -> link.broadcast(Medium.RADIO, TrafficClass.CONTROL, message, deadlineUs));
  }

  private void drainPending(Consumer<Message> sender) {
    timer.cancel();
    repeats.removeAll(pending);
    repeats.forEach(sender);
    pending.forEach(sender);
    repeats.clear();
    repeats.addAll(pending);
    pending.clear();
  }
}
