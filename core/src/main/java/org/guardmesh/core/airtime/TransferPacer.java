package org.guardmesh.core.airtime;

import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.DatagramCodec;

/**
 * Paces {@link FlowClass#URGENT_TRANSFER} on the radio. It displaces enhancement, takes a share of
 * the channel that shrinks as voice and base layers need more, and waits during every pause. The
 * frames of neighbors count against the same share.
 */
public final class TransferPacer {
  private static final double MAX_SHARE = 0.6;

  /** At any load, a photo of 40 kB crosses a hop in under 1 s of an unjammed channel. */
  private static final double MIN_SHARE = 0.03;

  /** The share falls to its minimum as the base load rises to {@link Thresholds#VIDEO_LIMIT}. */
  private static final double FULL_SHARE_LOAD = 0.15;

  /** Hidden senders can exceed the share together, and must not silence this node for long. */
  private static final int MAX_DEBT_FRAME_COUNT = 3;

  private final NodeContext context;
  private final RadioAirtime airtime;
  private final FlowMeter flow;
  private long debtFreeUs = Timer.DISTANT_PAST_US;

  public TransferPacer(NodeContext context, RadioAirtime airtime) {
    this.context = context;
    this.airtime = airtime;
    flow = airtime.createFlow(FlowRank.getFirst(FlowClass.URGENT_TRANSFER), shed -> {});
  }

  /** Returns until when the controller holds back this flow or a better one. It may be past. */
  public long getPauseEndUs() {
    long endUs = airtime.getState(flow).retryUs();
    for (FlowMeter other : airtime.getMeter().getFlows()) {
      endUs = Math.max(endUs, airtime.getState(other).getPauseEndUs());
    }
    return endUs;
  }

  /** Returns the earliest time for the next frame of data. It may be past. */
  public long getNextSendUs() {
    return Math.max(debtFreeUs, getPauseEndUs());
  }

  /** Returns the present time between two frames with {@code payloadBytes} each. */
  public long getIntervalUs(int payloadBytes) {
    double spareShare =
        (Thresholds.VIDEO_LIMIT - airtime.getBaseLoad())
            / (Thresholds.VIDEO_LIMIT - FULL_SHARE_LOAD);
    double share = Math.max(MIN_SHARE, MAX_SHARE * Math.min(1, spareShare));
    return (long) (getFrameUs(payloadBytes) * airtime.getMeter().getSlowdown() / share);
  }

  /** Charges a frame of data that this node has sent or overheard. */
  public void charge(int payloadBytes) {
    // Like enhancement it yields, so it must not count towards the load that stops a feed.
    airtime.charge(flow, FlowMeter.Usage.ENHANCEMENT, getFrameUs(payloadBytes));
    airtime.pauseEnhancement();
    long nowUs = context.getNowUs();
    long intervalUs = getIntervalUs(payloadBytes);
    debtFreeUs =
        Math.min(
            Math.max(debtFreeUs, nowUs) + intervalUs, nowUs + MAX_DEBT_FRAME_COUNT * intervalUs);
  }

  private static int getFrameUs(int payloadBytes) {
    return Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES + payloadBytes);
  }
}
