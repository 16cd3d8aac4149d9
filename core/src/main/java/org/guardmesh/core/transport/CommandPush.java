package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.jspecify.annotations.Nullable;

/**
 * Takes one stream's chunks to command by anycast custody transfer down the command gradient.
 *
 * <p>No path is set up. A custodian's burst names up to three candidates, closest to command first.
 * Each has a time slot, and the first that has the whole chunk claims it, which silences the others
 * and acknowledges the custodian. A lucky long reception is therefore used, and a shadowed, moved
 * or dead neighbor costs one slot. Repair is needed only if no candidate has the whole chunk.
 */
final class CommandPush {
  /** A candidate hears an earlier one's claim and first symbol before its own slot starts. */
  private static final long SLOT_US = 900;

  private static final long ACK_TIMEOUT_US = 3_000;
  private static final double PARITY_MARGIN = 0.15;
  private static final int MAX_BASE_ATTEMPTS = 40;
  private static final int MAX_ENHANCEMENT_ATTEMPTS = 4;
  private static final int MAX_UPLINK_ATTEMPTS = 2;
  private static final long UPLINK_HOLD_DOWN_US = 3_000_000;

  /** A chunk is in a dead end once its custodian's cost exceeds the chunk's lowest by this much. */
  private static final int DEAD_END_COST = 2 * Neighbor.UNIT_COST;

  private static final int MESH_ATTEMPT_PERIOD = 3;

  private final Stream stream;
  private final Transport transport;
  private final CommandGradient gradient;
  private final Timer timer;
  private final List<Chunk> timed = new ArrayList<>(0);
  private long uplinkFailedUs = Stream.LONG_AGO_US;
  private long commandBoundUs = Stream.LONG_AGO_US;

  CommandPush(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
    gradient = transport.gradient;
    timer = transport.context.createTimer(this::checkTimeouts);
  }

  /** Offers a chunk at its source to the source itself. */
  void start(Chunk chunk, long nowUs) {
    commandBoundUs = nowUs;
    CustodyRecord record = getRecord(chunk);
    record.route = gradient.getBestPath();
    record.phase = CustodyRecord.Phase.OFFERED;
    transport.uplink.activate();
  }

  /**
   * Pushes a chunk that has left its source on the mesh once more. The flood route supersedes what
   * the nodes on the way remember of the first attempt.
   */
  void restart(Chunk chunk, long nowUs) {
    CustodyRecord record = chunk.custody;
    int cost = gradient.getCost(CommandPath.FLOOD);
    if (record != null
        && record.route == CommandPath.MESH
        && record.phase == CustodyRecord.Phase.OBSERVING
        && cost != CommandGradient.NO_PATH) {
      transport.counters.increment(MediaCounter.MEDIA_CHUNKS_RESENT);
      record.route = CommandPath.FLOOD;
      record.cost = cost;
      record.attemptCount = 0;
      passOn(chunk, record, nowUs);
    }
  }

  /**
   * Handles a custody statement from a {@link Handoff}, or from a burst that ends at {@code endUs}.
   */
  void onCustody(Neighbor sender, Chunk chunk, Custody custody, long endUs, long nowUs) {
    CustodyRecord record = getRecord(chunk);
    commandBoundUs = nowUs;
    gradient.onCostHeard(sender, custody.gradientCost());
    int rank = custody.getRank(transport.context.getDeviceId());
    if (custody.route() != record.route) {
      if (!custody.route().isFallbackFor(record.route) && record.cost != Integer.MAX_VALUE) {
        if (rank >= 0 && record.route == CommandPath.FLOOD && record.offerer == null) {
          // The answer tells the sender that the chunk has left its route.
          sendClaim(sender, chunk, record);
        }
        return;
      }
      // A chunk whose route has failed starts again on the next, even through earlier custodians.
      record.route = custody.route();
      record.cost = Integer.MAX_VALUE;
      record.phase = CustodyRecord.Phase.OBSERVING;
    }

    if (custody.cost() < record.cost) {
      // Custody has moved on, which ends any that this node held and any offer from further back.
      record.cost = custody.cost();
      record.phase = CustodyRecord.Phase.OBSERVING;
      record.offerer = null;
    }
    if (rank >= 0) {
      record.offerer = sender;
      record.rank = rank;
      long slotUs = sender.getMedium() == Medium.RADIO ? getSlotUs() : 0;
      record.slotUs = endUs + rank * slotUs;
      record.slotsEndUs = endUs + custody.candidates().length * slotUs;
      if (record.phase == CustodyRecord.Phase.OBSERVING && custody.cost() == record.cost) {
        record.phase = CustodyRecord.Phase.OFFERED;
      }
      if (chunk.isComplete()) {
        schedule(chunk, record, record.slotUs);
      }
    } else if (sender.equals(record.offerer) || custody.candidates().length == 0) {
      // The offer has been withdrawn, or another candidate has answered it.
      record.offerer = null;
      record.phase =
          record.phase == CustodyRecord.Phase.OFFERED
              ? CustodyRecord.Phase.OBSERVING
              : record.phase;
    }
    if (isSettled(record) && timed.size() == 1 && timed.remove(chunk)) {
      // The timer has nothing left to check, and would only wake the host.
      record.isTimed = false;
      timer.cancel();
    }
  }

  /** Schedules the claim of a chunk that is now complete, or at command shares it on the LAN. */
  void onComplete(Chunk chunk, long nowUs) {
    CustodyRecord record = chunk.custody;

    if (gradient.isCommand() && !chunk.isOnLan && nowUs - commandBoundUs < 1_000_000) {
      // Any command radio that completes a chunk shares it; the first copy cancels the others.
      stream.transmitter.forward(
          chunk,
          Outlet.LAN,
          nowUs
              + (record != null && record.offerer != null
                  ? record.rank * 500L
                  : 2_000 + transport.channel.drawUs(2_000)));
    }
    if (record != null && record.phase == CustodyRecord.Phase.OFFERED) {
      if (record.slotUs <= nowUs
          || (record.offerer != null && record.offerer.getMedium() != Medium.RADIO)) {
        claim(chunk, record, nowUs);
      } else {
        schedule(chunk, record, record.slotUs);
      }
    }
  }

  /** Returns the custody statement for a burst that ends at {@code endUs}, and times its answer. */
  @Nullable Custody onBurst(Chunk chunk, Outlet outlet, long endUs) {
    CustodyRecord record = chunk.custody;
    if (record == null) {
      return null;
    }
    if (record.phase == CustodyRecord.Phase.HOLDING
        && Outlet.toward(record.candidates.get(0)).equals(outlet)) {
      awaitClaim(chunk, record, endUs);
      return createCustody(record, record.candidates);
    }
    return gradient.isCommand() && outlet.medium() == Medium.LAN
        ? createCustody(record, List.of())
        : null;
  }

  /** Returns whether this node has yet to pass {@code chunk} on. */
  boolean isHolding(Chunk chunk) {
    return chunk.custody != null && chunk.custody.phase == CustodyRecord.Phase.HOLDING;
  }

  private static CustodyRecord getRecord(Chunk chunk) {
    if (chunk.custody == null) {
      chunk.custody = new CustodyRecord();
    }
    return chunk.custody;
  }

  /** Returns whether this node neither awaits a claim nor owes one. */
  private static boolean isSettled(CustodyRecord record) {
    return record.phase != CustodyRecord.Phase.HOLDING && record.offerer == null;
  }

  private void schedule(Chunk chunk, CustodyRecord record, long timeUs) {
    if (!record.isTimed) {
      record.isTimed = true;
      timed.add(chunk);
    }
    timer.scheduleNoLaterThan(timeUs);
  }

  /** Answers the pending offer, and takes custody unless the chunk has already passed this node. */
  private void claim(Chunk chunk, CustodyRecord record, long nowUs) {
    Neighbor offerer = record.offerer;
    record.offerer = null;
    boolean isForwarded = false;
    if (record.phase == CustodyRecord.Phase.OFFERED) {
      record.phase = CustodyRecord.Phase.DONE;
      record.attemptCount = 0;
      record.cost =
          gradient.isCommand()
              ? 0
              : Math.max(1, Math.min(record.cost - 1, gradient.getCost(record.route)));
      if (chunk.layer > stream.forwarder.getAllowedLayer() && !gradient.isCommand()) {
        transport.counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      } else if (!gradient.isCommand()) {
        isForwarded = passOn(chunk, record, nowUs);
      }
    }
    // A voice chunk is as short as a claim, and is sent at once.
    if (offerer != null
        && !(isForwarded
            && stream.isVoice
            && offerer.getMedium() == Medium.RADIO
            && record.candidates.get(0).getMedium() == Medium.RADIO)) {
      sendClaim(offerer, chunk, record);
    }
  }

  private void sendClaim(Neighbor offerer, Chunk chunk, CustodyRecord record) {
    transport.signal(
        stream,
        Outlet.toward(offerer),
        MediaCounter.MEDIA_CLAIMS_SENT,
        new Handoff(stream.id, chunk.layer, chunk.sequence, createCustody(record, List.of())));
  }

  private Custody createCustody(CustodyRecord record, List<Neighbor> candidates) {

    int[] ids = new int[candidates.size()];
    Arrays.setAll(ids, index -> candidates.get(index).getId());
    return new Custody(
        record.route,
        ids,
        gradient.isCommand() ? 0 : record.cost,
        gradient.getCost(CommandPath.MESH));
  }

  /** Offers a chunk to the current candidates, and returns whether there are any. */
  private boolean passOn(Chunk chunk, CustodyRecord record, long nowUs) {
    record.candidates = selectCandidates(chunk, record, nowUs);
    if (record.candidates.isEmpty()
        || record.attemptCount++
            == (chunk.layer == 0 ? MAX_BASE_ATTEMPTS : MAX_ENHANCEMENT_ATTEMPTS)) {
      transport.counters.increment(MediaCounter.MEDIA_DROPPED_NO_ROUTE);
      record.phase = CustodyRecord.Phase.DONE;
      return false;
    }
    record.phase = CustodyRecord.Phase.HOLDING;
    Outlet outlet = Outlet.toward(record.candidates.get(0));
    if (outlet.medium() == Medium.UPLINK) {
      transport.uplink.activate();
    }
    if (!stream.isVoice
        && (outlet.medium() == Medium.RADIO ? chunk.sentUntilUs != 0 : record.attemptCount > 1)) {
      // The candidates have probably received the chunk, and will ask for what they lack.
      transport.signal(
          stream,
          outlet,
          MediaCounter.MEDIA_HANDOFFS_SENT,
          new Handoff(
              stream.id, chunk.layer, chunk.sequence, createCustody(record, record.candidates)));
      awaitClaim(chunk, record, nowUs);
    } else {
      record.timeoutUs = chunk.expiryUs;
      stream.transmitter.push(chunk, outlet, countSymbols(chunk, record.candidates.get(0)), nowUs);
    }
    return true;
  }

  /**
   * On slow hosts each slot and repair is costly, so a burst has parity for the first candidate.
   */
  private int countSymbols(Chunk chunk, Neighbor first) {
    int count = chunk.getHeader().getSymbolCount();
    if (chunk.layer > 0 || first.getMedium() != Medium.RADIO || !stream.isLatencyBound()) {
      return count;
    }
    return Math.min(
        ChunkHeader.MAX_BURST_COUNT,
        1 + (int) Math.round(count / Math.max(0.5, first.getOutboundDelivery() - PARITY_MARGIN)));
  }

  private List<Neighbor> selectCandidates(Chunk chunk, CustodyRecord record, long nowUs) {
    int count = Custody.MAX_CANDIDATE_COUNT;
    if (record.route == CommandPath.UPLINK) {
      boolean isHeldDown =
          nowUs - uplinkFailedUs < UPLINK_HOLD_DOWN_US
              || record.attemptCount >= 2 * MAX_UPLINK_ATTEMPTS
              || isInDeadEnd(record);
      List<Neighbor> candidates =
          gradient.findCandidates(
              CommandPath.UPLINK, count, record.attemptCount, stream.isLatencyBound());
      if (!gradient.hasMeshPath() || !(isHeldDown || candidates.isEmpty())) {
        return candidates;
      }
      record.route = CommandPath.MESH;
      record.cost = gradient.getCost(CommandPath.MESH);
    }
    // A flood leaves few candidates, so the mesh's take turns with those that do not answer.
    if (record.route == CommandPath.FLOOD
        ? record.attemptCount % MESH_ATTEMPT_PERIOD != MESH_ATTEMPT_PERIOD - 1
        : chunk.layer == 0 && isInDeadEnd(record)) {
      List<Neighbor> candidates =
          gradient.findCandidates(
              CommandPath.FLOOD, count, record.attemptCount, stream.isLatencyBound());
      if (!candidates.isEmpty()) {
        if (record.route != CommandPath.FLOOD) {
          transport.counters.increment(MediaCounter.MEDIA_DEAD_ENDS);
          record.route = CommandPath.FLOOD;
          record.cost = gradient.getCost(CommandPath.FLOOD);
        }
        return candidates;
      }
    }
    return gradient.findCandidates(
        CommandPath.MESH, count, record.attemptCount, stream.isLatencyBound());
  }

  private boolean isInDeadEnd(CustodyRecord record) {
    return gradient.getCost(record.route) > record.cost + DEAD_END_COST;
  }

  private long getSlotUs() {
    return transport.channel.scaleByLoad(SLOT_US) + transport.channel.getLatencyUs();
  }

  private void awaitClaim(Chunk chunk, CustodyRecord record, long fromUs) {
    long waitUs =
        record.candidates.get(0).getMedium() == Medium.UPLINK
            ? gradient.getUplinkRoundTripUs() * 5 / 4 + 30_000
            : record.candidates.size() * getSlotUs()
                + transport.channel.getAnswerTimeoutUs(
                    ACK_TIMEOUT_US << Math.min(record.attemptCount / 6, 4));
    record.timeoutUs = fromUs + waitUs + transport.channel.drawUs(waitUs / 4);
    schedule(chunk, record, record.timeoutUs);
  }

  private void checkTimeouts() {
    long nowUs = transport.getNowUs();
    for (int index = timed.size() - 1; index >= 0; index--) {
      Chunk chunk = timed.get(index);
      CustodyRecord record = getRecord(chunk);
      if (record.offerer != null && record.slotUs <= nowUs && chunk.isComplete()) {
        claim(chunk, record, nowUs);
      }
      if (chunk.expiryUs <= nowUs || stream.isAbandoned(chunk, nowUs) || isSettled(record)) {
        record.isTimed = false;
        timed.remove(index);
        continue;
      }
      if (record.phase == CustodyRecord.Phase.HOLDING && record.timeoutUs <= nowUs) {
        onClaimOverdue(chunk, record, nowUs);
      }
      long nextUs =
          Math.min(
              record.offerer != null && chunk.isComplete() ? record.slotUs : chunk.expiryUs,
              record.phase == CustodyRecord.Phase.HOLDING ? record.timeoutUs : chunk.expiryUs);
      timer.scheduleNoLaterThan(Math.max(nextUs, nowUs + 1));
    }
  }

  private void onClaimOverdue(Chunk chunk, CustodyRecord record, long nowUs) {
    Neighbor first = record.candidates.get(0);
    if (first.getMedium() == Medium.RADIO
        && transport.channel.getQuietUs() > nowUs
        && !stream.isVoice) {
      record.timeoutUs = transport.channel.getQuietUs() + 300 + transport.channel.drawUs(1_000);
      return;
    }
    if (first.getMedium() == Medium.UPLINK && record.attemptCount >= MAX_UPLINK_ATTEMPTS) {
      uplinkFailedUs = nowUs;
      transport.uplink.reportFailure(first);
    }
    if (record.attemptCount > 1) {
      record.candidates.forEach(
          candidate -> gradient.onUnanswered(candidate, record.attemptCount - 1));
    }
    transport.counters.increment(MediaCounter.MEDIA_CLAIM_TIMEOUTS);
    passOn(chunk, record, nowUs);
  }
}
