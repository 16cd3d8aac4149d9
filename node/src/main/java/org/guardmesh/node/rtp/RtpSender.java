package org.guardmesh.node.rtp;

import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Encodes one RTP stream and its sender reports, with consecutive sequence numbers. */
public final class RtpSender {
  private static final long REPORT_INTERVAL_US = 1_000_000;

  private final int clockRateHz;
  private final Consumer<byte[]> packetSink;
  private final Consumer<byte[]> reportSink;
  private final SplittableRandom random = new SplittableRandom();
  private final int ssrc = random.nextInt();
  private final int firstSequence = random.nextInt();
  private int packetCount;
  private int byteCount;
  private long nextReportUs = Long.MIN_VALUE;

  public RtpSender(int clockRateHz, Consumer<byte[]> packetSink, Consumer<byte[]> reportSink) {
    this.clockRateHz = clockRateHz;
    this.packetSink = packetSink;
    this.reportSink = reportSink;
  }

  /** Sends a packet that is stamped with {@code timeUs}, on the clock that reads {@code nowUs}. */
  public void sendPacket(
      int payloadType, boolean isMarked, long timeUs, byte[] payload, long nowUs) {
    if (nowUs >= nextReportUs) {
      nextReportUs = nowUs + REPORT_INTERVAL_US;
      reportSink.accept(
          Rtcp.encodeSenderReport(
              ssrc, System.currentTimeMillis(), toTimestamp(nowUs), packetCount, byteCount));
    }
    int sequence = firstSequence + packetCount++;
    byteCount += payload.length;
    packetSink.accept(
        new RtpPacket(payloadType, isMarked, sequence, toTimestamp(timeUs), ssrc, payload)
            .encode());
  }

  private int toTimestamp(long timeUs) {
    return (int) (timeUs / 1000 * (clockRateHz / 1000));
  }
}
