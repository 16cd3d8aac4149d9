package org.guardmesh.node.rtp;

import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Counters;
import org.jspecify.annotations.Nullable;

/** Puts one sender's packets in sequence, and gives each its capture time on the device clock. */
final class InboundStream {
  /** After this much silence, any sender and any sequence number may take over. */
  private static final long TAKEOVER_US = 1_000_000;

  /** At a stream's start, a packet at most this far behind the first is out of order. */
  private static final int MAX_MISORDER = 100;

  /** How long packets wait for a missing predecessor. Packets in sequence do not wait. */
  private static final long REORDER_TIMEOUT_US = 50_000;

  private static final int MAX_PENDING_COUNT = 128;

  /** Takes packets in sequence. */
  interface Receiver {
    void onPacket(RtpPacket packet, Order order, long captureTimeUs, long nowUs);

    /** Follows each arrival and each tick after which no packet waits. */
    default void onDrained(long nowUs) {}
  }

  /** How a packet continues the stream. */
  enum Order {
    FIRST,
    NEXT,
    AFTER_LOSS
  }

  private record Arrival(RtpPacket packet, long timeUs) {}

  private final int clockRateHz;
  private final Counters<RtpCounter> counters;
  private final PauseDetector pauses;
  private final Receiver receiver;

  /** By index, which is the sequence number without wrap-around. */
  private final TreeMap<Long, Arrival> pending = new TreeMap<>();

  private @Nullable SenderClock clock;
  private int ssrc;
  private long nextIndex;
  private boolean isStarting;
  private long arrivalUs = Long.MIN_VALUE / 2;

  InboundStream(int clockRateHz, Counters<RtpCounter> counters, long nowUs, Receiver receiver) {
    this.clockRateHz = clockRateHz;
    this.counters = counters;
    this.receiver = receiver;
    pauses = new PauseDetector(nowUs);
  }

  /** Returns false if the packet is a duplicate, too late, or from a second sender. */
  boolean addPacket(RtpPacket packet, long nowUs) {
    int advance = (short) (packet.sequence() - nextIndex);
    boolean isSameStream = packet.ssrc() == ssrc && advance >= -MAX_MISORDER && arrivalUs >= 0;
    if ((!isSameStream || advance < 0) && isSilent(nowUs)) {
      ssrc = packet.ssrc();
      nextIndex = packet.sequence();
      advance = 0;
      isStarting = true;
      clock = null;
      pending.clear();
    } else if (!isSameStream
        || (advance < 0 && !isStarting)
        || pending.containsKey(nextIndex + advance)) {
      counters.increment(RtpCounter.RTP_DROPPED_OUT_OF_ORDER);
      return false;
    }
    arrivalUs = nowUs;
    pending.put(nextIndex + advance, new Arrival(packet, nowUs));
    releasePackets(nowUs);
    return true;
  }

  /** Returns whether another sender may take over. */
  boolean isSilent(long nowUs) {
    return nowUs - arrivalUs > TAKEOVER_US;
  }

  /** Handles a compound RTCP packet from the sender. */
  void addControlPacket(byte[] bytes) {
    Rtcp.SenderReport report = Rtcp.findSenderReport(bytes);
    if (report != null && report.ssrc() == ssrc && clock != null) {
      clock.addReport(report);
    }
  }

  /** Delivers the packets that are due. Call it every {@link PauseDetector#TICK_INTERVAL_MS}. */
  void releasePackets(long nowUs) {
    pauses.recordActivity(nowUs);
    while (!pending.isEmpty()) {
      Map.Entry<Long, Arrival> head = pending.firstEntry();
      // The first packet to arrive may not be the stream's first.
      boolean isNext = isStarting ? pending.size() > 1 : head.getKey() == nextIndex;
      if (!isNext
          && pending.size() <= MAX_PENDING_COUNT
          && nowUs - head.getValue().timeUs() < REORDER_TIMEOUT_US) {
        return;
      }
      pending.pollFirstEntry();
      nextIndex = head.getKey() + 1;
      isStarting = false;
      deliverPacket(head.getValue(), isNext ? Order.NEXT : Order.AFTER_LOSS, nowUs);
    }
    receiver.onDrained(nowUs);
  }

  private void deliverPacket(Arrival arrival, Order order, long nowUs) {
    int timestamp = arrival.packet().timestamp();
    if (!pauses.isArrivalTimeKnown(arrival.timeUs())
        && (clock == null || clock.isBackwardStep(timestamp))) {
      // Neither the timestamp nor the arrival time bounds this packet's age.
      clock = null;
      counters.increment(RtpCounter.RTP_DROPPED_LATE);
    } else if (clock == null) {
      clock = new SenderClock(clockRateHz, timestamp, arrival.timeUs());
      receiver.onPacket(arrival.packet(), Order.FIRST, arrival.timeUs(), nowUs);
    } else {
      long captureTimeUs =
          pauses.isArrivalTimeKnown(arrival.timeUs())
              ? clock.mapTimestamp(timestamp, arrival.timeUs())
              : Math.min(clock.extrapolateTimestamp(timestamp), arrival.timeUs());
      receiver.onPacket(arrival.packet(), order, captureTimeUs, nowUs);
    }
  }

  long getArrivalUs() {
    return arrivalUs;
  }

  int getSsrc() {
    return ssrc;
  }
}
