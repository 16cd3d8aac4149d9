package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.node.rtp.ReorderBuffer.Arrival;
import org.guardmesh.node.rtp.ReorderBuffer.Position;
import org.jspecify.annotations.Nullable;

/**
 * Selects one stream among an input's packets, and delivers it in sequence with capture times.
 *
 * <p>A stream is one SSRC, one payload type and one run of sequence numbers. The packets of another
 * wait as candidates: they are discarded if the stream continues, and replace it if it has ended.
 */
final class InboundStream {
  /** After this much silence, any sender and any sequence number may take over. */
  private static final long TAKEOVER_US = 1_000_000;

  /** The least silence after which a new stream is the stream's successor. */
  private static final long MIN_SUCCESSION_US = 100_000;

  /** Takes packets in sequence. */
  interface Receiver {
    /** {@code packet} has a payload. */
    FormatMatch matchFormat(RtpPacket packet);

    /** Returns how much silence after {@code latest} shows that a new stream has replaced it. */
    long getSuccessionTimeoutUs(RtpPacket latest, boolean isSameSocket);

    /** Reports a packet whose payload type is not the stream's. */
    void onOtherPayloadType(RtpPacket packet);

    void onPacket(ReceivedPacket packet, long nowUs);

    /** Returns the length of the media in {@code packet} in ticks, or 0 if it does not tell. */
    default int getDurationTicks(RtpPacket packet) {
      return 0;
    }

    /** Follows each arrival and each tick after which no packet waits. */
    default void onDrained(long nowUs) {}
  }

  /** The stream's packets, and the latest of them to arrive. */
  private static final class Run {
    final ReorderBuffer buffer;
    Arrival latest;

    /** Whether it continues the previous run's media after a jump of the sequence number. */
    boolean isAfterJump;

    boolean hasDelivered;

    Run(Arrival first, long reorderTimeoutUs) {
      buffer = new ReorderBuffer(first.packet().sequence(), reorderTimeoutUs);
      latest = first;
    }
  }

  private final int clockRateHz;
  private final long reorderTimeoutUs;
  private final InputMonitor monitor;
  private final PauseDetector pauses;
  private final Receiver receiver;
  private final List<Arrival> candidates = new ArrayList<>();
  private int candidateBytes;
  private @Nullable Run run;
  private @Nullable SenderClock clock;
  private boolean isFormatConfirmed;

  /** When another SSRC last sent at the same time as the stream, and so was not its successor. */
  private long concurrentUs = Timer.DISTANT_PAST_US;

  /** A sender's first report can precede its first packet. */
  private Rtcp.@Nullable SenderReport earlyReport;

  InboundStream(
      int clockRateHz, long reorderTimeoutUs, InputMonitor monitor, long nowUs, Receiver receiver) {
    this.clockRateHz = clockRateHz;
    this.reorderTimeoutUs = reorderTimeoutUs;
    this.monitor = monitor;
    this.receiver = receiver;
    pauses = new PauseDetector(nowUs);
  }

  void addPacket(RtpPacket packet, InetSocketAddress sender, long nowUs) {
    pauses.recordActivity(nowUs);
    boolean isEmpty = packet.payload().length == 0;
    if (run != null && packet.ssrc() == getSsrc() && (isEmpty || !hasPayloadType(packet))) {
      run.buffer.skipPacket(packet, isSilent(nowUs));
    }
    // A keepalive (RFC 6263) or a packet of padding has no media.
    if (!isEmpty) {
      addMediaPacket(new Arrival(packet, sender, pauses.getEarliestArrivalUs(nowUs), nowUs));
    }
    releasePackets(nowUs);
  }

  private void addMediaPacket(Arrival arrival) {
    RtpPacket packet = arrival.packet();
    FormatMatch match = receiver.matchFormat(packet);
    if (run != null && packet.isSameStream(run.latest.packet())) {
      addStreamPacket(run, arrival);
    } else if (hasPayloadType(packet)
        || isCandidateStream(packet)
        || (isFormatConfirmed && match == FormatMatch.CERTAIN)) {
      addCandidate(arrival);
    } else if (!isFormatConfirmed && match != FormatMatch.NONE) {
      discardCandidates();
      if (run != null) {
        run.buffer.listPending().forEach(pending -> receiver.onOtherPayloadType(pending.packet()));
        run = null;
      }
      addCandidate(arrival);
    } else {
      receiver.onOtherPayloadType(packet);
    }
    isFormatConfirmed |= match == FormatMatch.CERTAIN && hasPayloadType(packet);
  }

  private void addStreamPacket(Run current, Arrival arrival) {
    RtpPacket packet = arrival.packet();
    Position position = current.buffer.locatePacket(packet);
    if (position == Position.UNRELATED
        || (position != Position.NEW && isSilent(arrival.timeUs()))
        || (isCandidateStream(packet) && followsCandidates(packet))) {
      addCandidate(arrival);
    } else if (position == Position.NEW) {
      if (!mayBeOvertaken(arrival)) {
        discardCandidates();
      }
      current.latest = arrival;
      current.buffer.addPacket(arrival);
    } else {
      monitor.reportDiscard(
          RtpCounter.RTP_DROPPED_OUT_OF_ORDER,
          position == Position.DUPLICATE
              ? "discarded a duplicate packet"
              : "discarded a packet that arrived after its successors were passed on");
    }
  }

  private void addCandidate(Arrival arrival) {
    if (!isCandidateStream(arrival.packet()) || candidateBytes > ReorderBuffer.MAX_WAITING_BYTES) {
      discardCandidates();
    }
    candidates.add(arrival);
    candidateBytes += arrival.getSize();
    if (isSilent(arrival.timeUs())) {
      promoteCandidates(arrival.timeUs());
    }
  }

  private void discardCandidates() {
    for (Arrival candidate : candidates) {
      RtpPacket packet = candidate.packet();
      if (!hasPayloadType(packet)) {
        receiver.onOtherPayloadType(packet);
      } else if (packet.ssrc() == getSsrc()) {
        monitor.reportDiscard(
            RtpCounter.RTP_DROPPED_OUT_OF_ORDER,
            "discarded a packet with the unrelated sequence number " + packet.sequence());
      } else {
        concurrentUs = candidate.timeUs();
        monitor.reportDiscard(
            RtpCounter.RTP_DROPPED_OUT_OF_ORDER,
            "discarded a second stream, with SSRC %s, from %s"
                .formatted(
                    Integer.toUnsignedString(packet.ssrc()), candidate.sender().getHostString()));
      }
    }
    candidates.clear();
    candidateBytes = 0;
  }

  /** Makes the candidates the stream. */
  private void promoteCandidates(long nowUs) {
    Arrival first = candidates.get(0);
    Run next = new Run(first, reorderTimeoutUs);
    if (run != null) {
      deliverPackets(run, Timer.NEVER, nowUs);
      next.isAfterJump = first.packet().isSameStream(run.latest.packet()) && !isRestart(run, first);
    }
    clock = next.isAfterJump ? clock : null;
    for (Arrival candidate : candidates) {
      if (next.buffer.locatePacket(candidate.packet()) == Position.NEW) {
        next.buffer.addPacket(candidate);
        next.latest = candidate;
      }
    }
    candidates.clear();
    candidateBytes = 0;
    concurrentUs = Timer.DISTANT_PAST_US;
    run = next;
  }

  /** Returns whether a sender resumes after a silence with lower numbers, or with another clock. */
  private boolean isRestart(Run previous, Arrival first) {
    int timestamp = first.packet().timestamp();
    return isSilent(first.timeUs())
        && (previous.buffer.getAdvance(first.packet()) < 0
            || (clock != null
                && (clock.isBackwardStep(timestamp)
                    || clock.extrapolateTimestamp(timestamp) > first.timeUs() + TAKEOVER_US)));
  }

  private boolean hasPayloadType(RtpPacket packet) {
    return run != null && packet.payloadType() == run.latest.packet().payloadType();
  }

  private boolean isCandidateStream(RtpPacket packet) {
    return !candidates.isEmpty() && packet.isSameStream(candidates.get(0).packet());
  }

  private boolean followsCandidates(RtpPacket packet) {
    return (short) (packet.sequence() - candidates.get(candidates.size() - 1).packet().sequence())
        == 1;
  }

  /**
   * Returns whether the candidates are a new SSRC that has overtaken the packet {@code arrival}.
   */
  private boolean mayBeOvertaken(Arrival arrival) {
    if (candidates.isEmpty()) {
      return false;
    }
    Arrival first = candidates.get(0);
    return first.packet().ssrc() != getSsrc()
        && !isConcurrent(first)
        && arrival.timeUs() - first.timeUs() < reorderTimeoutUs;
  }

  private boolean isConcurrent(Arrival candidate) {
    return candidate.timeUs() - concurrentUs <= TAKEOVER_US;
  }

  /** Sets whether the stream has proved to be media, so that other payload types are ignored. */
  void setFormatConfirmed(boolean isConfirmed) {
    isFormatConfirmed = isConfirmed;
  }

  /** Returns whether another sender may take over. */
  boolean isSilent(long nowUs) {
    return nowUs - getArrivalUs() > TAKEOVER_US;
  }

  /** Handles a compound RTCP packet from the sender. */
  void addControlPacket(byte[] bytes, long nowUs) {
    Rtcp.SenderReport report = Rtcp.findSenderReport(bytes, nowUs);
    if (report != null) {
      earlyReport = report;
      if (report.ssrc() == getSsrc() && clock != null) {
        clock.addReport(report);
      }
    }
  }

  /** Delivers the packets that are due. Call it every {@link PauseDetector#TICK_INTERVAL_MS}. */
  void releasePackets(long nowUs) {
    pauses.recordActivity(nowUs);
    if (run != null && candidates.size() > 1) {
      Arrival first = candidates.get(0);
      long timeoutUs =
          receiver.getSuccessionTimeoutUs(
              run.latest.packet(), first.sender().equals(run.latest.sender()));
      if (isSilent(nowUs)
          || (!isConcurrent(first)
              && nowUs - getArrivalUs() > Math.max(timeoutUs, MIN_SUCCESSION_US))) {
        promoteCandidates(nowUs);
      }
    }
    if (run != null) {
      deliverPackets(run, nowUs, nowUs);
      if (run.buffer.isEmpty()) {
        receiver.onDrained(nowUs);
      }
    }
  }

  /** Delivers the packets that are due at {@code dueUs}. */
  private void deliverPackets(Run current, long dueUs, long nowUs) {
    for (ReorderBuffer.Release release; (release = current.buffer.pollPacket(dueUs)) != null; ) {
      boolean isFirst = !current.hasDelivered && !current.isAfterJump;
      int lostCount = !current.hasDelivered && current.isAfterJump ? 1 : release.lostCount();
      current.hasDelivered = true;
      Arrival arrival = release.arrival();
      receiver.onPacket(
          new ReceivedPacket(arrival.packet(), isFirst, lostCount, mapCaptureTime(arrival)), nowUs);
    }
  }

  private long mapCaptureTime(Arrival arrival) {
    RtpPacket packet = arrival.packet();
    int timestamp = packet.timestamp();
    if (arrival.earliestUs() < arrival.timeUs()) {
      if (clock != null && !clock.isBackwardStep(timestamp)) {
        return Math.min(clock.extrapolateTimestamp(timestamp), arrival.timeUs());
      }
      // Only the start of the node's pause bounds this packet's age.
      clock = null;
      return arrival.earliestUs();
    }
    if (clock == null) {
      clock = new SenderClock(clockRateHz, timestamp, arrival.timeUs());
      if (earlyReport != null
          && earlyReport.ssrc() == packet.ssrc()
          && Math.abs(arrival.timeUs() - earlyReport.arrivalUs()) < MIN_SUCCESSION_US) {
        clock.addReport(earlyReport);
      }
    }
    return clock.mapTimestamp(timestamp, receiver.getDurationTicks(packet), arrival.timeUs());
  }

  /** Returns when the stream's latest media packet arrived. */
  long getArrivalUs() {
    return run == null ? Timer.DISTANT_PAST_US : run.latest.timeUs();
  }

  int getSsrc() {
    return run == null ? 0 : run.latest.packet().ssrc();
  }

  @Nullable InetSocketAddress getSender() {
    return run == null ? null : run.latest.sender();
  }
}
