package org.guardmesh.core.link;

import org.guardmesh.core.wire.DatagramCodec;

/**
 * Bounds one neighbor's clock in both directions, and so the age and delay of its datagrams.
 *
 * <p>The two bounds add up to minus the round trip. A positive sum shows that a clock has exceeded
 * the drift allowance, as during an NTP slew. The older bound then follows the newer, less a round
 * trip.
 */
final class NeighborClock {
  private static final long MAX_ACCESS_DELAY_US = 1_000_000;

  private static final long TOLERANCE_US = ClockBound.MAX_TIMESTAMP_LEAD_US;

  /** The airtime that the fastest datagram, from which delays are measured, itself takes. */
  private static final int MIN_FRAME_US = Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES);

  /** The neighbor's clock minus this node's, from its timestamps. Echoes return it. */
  private final ClockBound inbound = new ClockBound();

  /** This node's clock minus the neighbor's, from its echoes. */
  private final ClockBound outbound = new ClockBound();

  private Echoes.Precision echoPrecision = Echoes.Precision.COARSE;
  private int accessDelayUs;

  /** The age of the last echo by the bound, which is at least the shortest recent round trip. */
  private long roundTripUs;

  /** Records a datagram, and returns whether it has contradicted the bound from the echoes. */
  boolean onDatagram(long timestampUs, int airtimeUs, long nowUs) {
    // The frame's airtime is not subtracted, because a real radio may be faster than the model.
    inbound.addSample(timestampUs - nowUs, nowUs);
    long delayUs = inbound.getOffsetUs(nowUs) - (timestampUs - nowUs);
    accessDelayUs = (int) Math.min(delayUs - airtimeUs + MIN_FRAME_US, MAX_ACCESS_DELAY_US);
    boolean isContradicted = toLocalTimeUs(timestampUs) > nowUs + TOLERANCE_US;
    if (isContradicted) {
      outbound.limitOffset(nowUs - timestampUs - roundTripUs, timestampUs);
    }
    return isContradicted;
  }

  void setEchoPrecision(Echoes.Precision precision) {
    echoPrecision = precision;
  }

  /** Records an echo, by which the datagram stamped {@code timestampUs} is at most that old. */
  void onEcho(long timestampUs, long ageUs, long nowUs) {
    long sampleUs = nowUs - ageUs - timestampUs;
    outbound.addSample(sampleUs, timestampUs);
    // During a slew the age can seem to be less than the margins that every echo has.
    roundTripUs = Math.max(echoPrecision.getMeanErrorUs(), nowUs - toLocalTimeUs(timestampUs));
    if (sampleUs + inbound.getOffsetUs(nowUs) > TOLERANCE_US) {
      inbound.limitOffset(timestampUs - nowUs, nowUs);
    }
  }

  /** Returns a lower bound on the neighbor's clock minus this node's at {@code localTimeUs}. */
  long getInboundOffsetUs(long localTimeUs) {
    return inbound.getOffsetUs(localTimeUs);
  }

  /** See {@link Neighbor#toLocalTimeUs}. The result is meaningless before the first echo. */
  long toLocalTimeUs(long neighborTimeUs) {
    return neighborTimeUs + outbound.getOffsetUs(neighborTimeUs);
  }

  /** Returns the best recent round trip, as the last echo showed it. */
  long getBestRoundTripUs(long timestampUs, long nowUs) {
    return -(outbound.getOffsetUs(timestampUs) + inbound.getOffsetUs(nowUs))
        - echoPrecision.getMeanErrorUs();
  }

  /** Returns by how much the last datagram was slower than the fastest recent one. */
  long getAccessDelayUs() {
    return accessDelayUs;
  }
}
