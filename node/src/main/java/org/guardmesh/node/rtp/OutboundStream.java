package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import org.guardmesh.node.config.RtpSettings;

/** Sends one RTP stream with consecutive sequence numbers, whatever the mesh has shed. */
final class OutboundStream {
  private final RtpGateway gateway;
  private final RtpSender sender;

  /** Runs {@code onKeyframeRequest} for each request that the destination's host sends. */
  OutboundStream(
      RtpGateway gateway,
      RtpSettings.Output<?> output,
      int clockRateHz,
      Runnable onKeyframeRequest) {
    this.gateway = gateway;
    InetSocketAddress destination = output.destination();
    RtpSocket socket =
        gateway.openOutputSocket(
            output.getLocalAddress(),
            destination.getAddress(),
            (bytes, origin) -> {
              if (Rtcp.hasKeyframeRequest(bytes)) {
                onKeyframeRequest.run();
              }
            });
    sender =
        new RtpSender(
            clockRateHz,
            packet -> gateway.sendDatagram(socket, packet, destination),
            report ->
                gateway.sendDatagram(socket, report, RtpGateway.toControlAddress(destination)));
  }

  /** Sends a packet that is stamped with {@code timeUs} on the device clock. */
  void sendPacket(int payloadType, boolean isMarked, long timeUs, byte[] payload) {
    sender.sendPacket(payloadType, isMarked, timeUs, payload, gateway.sessions.getTimeUs());
  }
}
