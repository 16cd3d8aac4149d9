package org.guardmesh.core.transport.keyframe;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.send.ChannelTiming;

/**
 * Who needs one chunk of a keyframe from this node: the next hop to command, the neighbors that
 * have asked for it, and those that {@link Broadcast} serves. Each symbol counts for all of them.
 */
final class ChunkTransfer {
  /** A forwarder's next symbol states its rank too, so its report waits this long for one. */
  private static final long REPORT_DELAY_US = 1_500;

  /** A receiver that sends no symbols reports its rank after this many that name it. */
  private static final int REPORT_INTERVAL_COUNT = 4;

  private final int ownId;
  private final Chunk chunk;
  private final int partCount;
  private final ChannelTiming timing;
  private final Corridor corridor;
  private final Broadcast broadcast;
  private final Candidacy candidacy;
  private final List<Receiver> requesters = new ArrayList<>(0);
  private final ArrayDeque<Long> recentSendTimesUs = new ArrayDeque<>(0);
  private long reportDueUs = Timer.NEVER;
  private long addressedUs = Timer.DISTANT_PAST_US;
  private int unreportedCount;

  ChunkTransfer(
      int ownId, Chunk chunk, ChannelTiming timing, Corridor corridor, Broadcast broadcast) {
    this.ownId = ownId;
    this.chunk = chunk;
    this.timing = timing;
    this.corridor = corridor;
    this.broadcast = broadcast;
    candidacy = new Candidacy(timing);
    partCount = chunk.getHeader().getSymbolCount();
  }

  Chunk getChunk() {
    return chunk;
  }

  Corridor getCorridor() {
    return corridor;
  }

  Broadcast getBroadcast() {
    return broadcast;
  }

  /** Returns whether this node is a hop of a pipeline, whose other hops need the channel too. */
  boolean hasReceivers() {
    return corridor.getNextHop() != null || !requesters.isEmpty();
  }

  /** Adds the previous hop of a viewer's request. It may not watch, and then never asks itself. */
  void addPathHop(Neighbor neighbor) {
    if (requesters.stream().noneMatch(requester -> requester.getNeighbor().equals(neighbor))) {
      add(new Receiver(neighbor, partCount, 0, true, timing));
    }
  }

  /** Adds a neighbor that lacks {@code missingCount} symbols. It asks again if they are lost. */
  void addRequester(Neighbor neighbor, int missingCount) {
    boolean isPolled =
        requesters.stream()
            .anyMatch(
                requester -> requester.getNeighbor().equals(neighbor) && requester.isPolled());
    requesters.removeIf(requester -> requester.getNeighbor().equals(neighbor));
    add(new Receiver(neighbor, partCount, Math.max(0, partCount - missingCount), isPolled, timing));
  }

  /** Handles the header of a neighbor's symbol, after the symbol was added to the chunk. */
  void onSymbol(Neighbor sender, Recoding recoding, long nowUs) {
    broadcast.onOverheard(sender, recoding);
    // Of two suppliers of one requester, the less complete one yields, or else the higher ID.
    if (recoding.rank() == partCount && (!chunk.isComplete() || sender.getId() < ownId)) {
      requesters.removeIf(requester -> recoding.isAddressedTo(requester.getNeighbor().getId()));
    }
    listReceivers().forEach(receiver -> receiver.onOverheard(sender, recoding.rank()));
    if (recoding.commandHopId() == ownId) {
      corridor.join(recoding.corridorCost(), nowUs);
    } else {
      candidacy.onSymbol(sender, recoding, corridor.getOfferedCost(), chunk.getRank(), nowUs);
    }
    if (recoding.isAddressedTo(ownId)) {
      scheduleReport(nowUs);
    }
    onRank(sender, recoding.rank(), recoding.corridorCost(), nowUs);
  }

  void onReport(Neighbor sender, RankReport report, long nowUs) {
    onRank(sender, report.rank(), report.corridorCost(), nowUs);
    candidacy.onReplaced(report.offeredToId());
    if (report.offeredToId() == ownId) {
      corridor.onOffer(sender, report.rank(), nowUs);
    }
  }

  /** Applies the timeouts, and returns the result of {@link Corridor#update}. */
  boolean update(long nowUs) {
    requesters.removeIf(requester -> requester.hasFailed(nowUs));
    broadcast.update(nowUs);
    return corridor.update(nowUs);
  }

  /** Returns when the next symbol is due, or {@link Timer#NEVER}. */
  long getSymbolDueUs() {
    long dueUs = broadcast.getDueUs();
    for (Receiver receiver : listReceivers()) {
      dueUs = Math.min(dueUs, receiver.getDueUs(chunk.getRank()));
    }
    return dueUs;
  }

  long getReportDueUs() {
    return Math.min(reportDueUs, candidacy.getDueUs());
  }

  RankReport takeReport(long stream, long nowUs) {
    onRankStated();
    return new RankReport(
        stream,
        chunk.getSequence(),
        chunk.getRank(),
        corridor.getCost(),
        candidacy.takeDueOffer(nowUs));
  }

  /** Records a symbol that this node sends now, and returns its header. */
  Recoding takeRecoding(byte[] coefficients, long nowUs) {
    listReceivers().forEach(receiver -> receiver.onSent(nowUs));
    broadcast.onSent();
    recentSendTimesUs.add(nowUs);
    onRankStated();
    Receiver commandHop = corridor.getNextHop();
    return new Recoding(
        chunk.getRank(),
        broadcast.isFlooded(),
        corridor.getCost(),
        commandHop == null ? 0 : commandHop.getNeighbor().getId(),
        corridor.getCandidateRank(nowUs),
        requesters.stream().mapToInt(requester -> requester.getNeighbor().getId()).toArray(),
        coefficients);
  }

  /** A full list first drops the requesters that are probably complete. */
  private void add(Receiver requester) {
    if (requesters.size() == Recoding.MAX_RECEIVER_COUNT) {
      requesters.removeIf(other -> chunk.isComplete() && other.getDueUs(partCount) == Timer.NEVER);
    }
    if (requesters.size() < Recoding.MAX_RECEIVER_COUNT) {
      requesters.add(requester);
    }
  }

  private List<Receiver> listReceivers() {
    Receiver commandHop = corridor.getNextHop();
    if (commandHop == null) {
      return requesters;
    }
    List<Receiver> receivers = new ArrayList<>(requesters);
    receivers.add(commandHop);
    return receivers;
  }

  /** A symbol after a pause is a poll, or the first of a sender that does not know this node. */
  private void scheduleReport(long nowUs) {
    boolean isPoll = nowUs - addressedUs > timing.getAnswerTimeoutUs(Receiver.ANSWER_US) * 3 / 4;
    if (isPoll || chunk.isComplete() || ++unreportedCount >= REPORT_INTERVAL_COUNT) {
      reportDueUs = Math.min(reportDueUs, nowUs + (hasReceivers() ? REPORT_DELAY_US : 0));
    }
    addressedUs = nowUs;
  }

  private void onRankStated() {
    reportDueUs = Timer.NEVER;
    unreportedCount = 0;
  }

  private void onRank(Neighbor sender, int rank, int corridorCost, long nowUs) {
    broadcast.onReport(sender, rank);
    int inFlightCount = countInFlight(nowUs);
    requesters.removeIf(requester -> requester.getNeighbor().equals(sender) && rank == partCount);
    for (Receiver requester : requesters) {
      if (requester.getNeighbor().equals(sender)) {
        requester.onReport(rank, chunk.getRank(), inFlightCount);
      }
    }
    corridor.onRank(sender, rank, corridorCost, inFlightCount);
  }

  /** Returns how many symbols of this node are too recent to show in a neighbor's report. */
  private int countInFlight(long nowUs) {
    long roundTripUs = 2 * (timing.getLatencyUs() + timing.getFullBurstUs(1));
    recentSendTimesUs.removeIf(sentUs -> nowUs - sentUs > roundTripUs);
    return recentSendTimesUs.size();
  }
}
