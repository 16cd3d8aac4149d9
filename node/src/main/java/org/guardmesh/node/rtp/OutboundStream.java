package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import java.util.SplittableRandom;
import org.guardmesh.node.config.RtpSettings;

/** Sends one RTP stream with consecutive sequence numbers, whatever the mesh has shed. */
final class OutboundStream {
  private static final long REPORT_INTERVAL_US = 1_000_000;

  private final RtpGateway gateway;
  private final InetSocketAddress destination;
  private final int clockRateHz;
  private final RtpSocket socket;
  private final SplittableRandom random = new SplittableRandom();
  private final int ssrc = random.nextInt();
  private final int firstSequence = random.nextInt();
  private int packetCount;
  private int byteCount;
  private long nextReportUs;

  /** Runs {@code onKeyframeRequest} for each request that the destination's host sends. */
  OutboundStream(
      RtpGateway gateway,
      RtpSettings.Output<?> output,
      int clockRateHz,
      Runnable onKeyframeRequest) {
    this.gateway = gateway;
    this.clockRateHz = clockRateHz;
    destination = output.destination();
    socket =
        gateway.openOutputSocket(
            output.getLocalAddress(),
            destination.getAddress(),
            (bytes, sender) -> {
              if (Rtcp.hasKeyframeRequest(bytes)) {
                onKeyframeRequest.run();
              }
            });
  }

  /** Sends a packet that is stamped with {@code timeUs} on the device clock. */
  void sendPacket(int payloadType, boolean isMarked, long timeUs, byte[] payload) {
    long nowUs = gateway.sessions.getTimeUs();
    if (nowUs >= nextReportUs) {
      nextReportUs = nowUs + REPORT_INTERVAL_US;
      gateway.sendDatagram(
          socket,
          Rtcp.encodeSenderReport(
              ssrc, System.currentTimeMillis(), toTimestamp(nowUs), packetCount, byteCount),
          RtpGateway.toControlAddress(destination));
    }
    int sequence = firstSequence + packetCount++;
    byteCount += payload.length;
    RtpPacket packet =
        new RtpPacket(payloadType, isMarked, sequence, toTimestamp(timeUs), ssrc, payload);
    gateway.sendDatagram(socket, packet.encode(), destination);
  }

  private int toTimestamp(long timeUs) {
    return (int) (timeUs / 1000 * (clockRateHz / 1000));
  }
}
