package org.guardmesh.gateway.patch;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.util.NetUtil;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.rtp.PayloadTypes;
import org.guardmesh.node.rtp.RtpPacket;
import org.jspecify.annotations.Nullable;

/** One patch's UDP port, which exchanges RTP or SRTP with the radio gateway. */
final class RadioSocket {
  private static final int MAX_DATAGRAM_BYTES = 9_000;
  private static final long FAULT_DURATION_US = 10_000_000;

  /** Within this time after speech, a discard is DTMF or a stray packet, and no fault. */
  private static final long VALID_STREAM_TIMEOUT_US = 2_000_000;

  private static final int COMFORT_NOISE_TYPE = 13;

  private final EventLoop loop;
  private final PatchSettings settings;
  private final Consumer<RtpPacket> listener;
  private final @Nullable Srtp srtp;
  private final int ssrc;
  private final int timestampOffset;
  private long nextIndex;
  private @Nullable Channel channel;
  private boolean isBinding;
  private String bindFault = "";
  private String fault = "";
  private long faultEndUs = Long.MIN_VALUE;
  private long validUntilUs = Long.MIN_VALUE;

  /** {@code listener} gets the peer's packets that have the patch's payload type. */
  RadioSocket(EventLoop loop, PatchSettings settings, Consumer<RtpPacket> listener) {
    this.loop = loop;
    this.settings = settings;
    this.listener = listener;
    srtp = settings.srtpKey() == null ? null : new Srtp(settings.srtpKey());
    SecureRandom random = new SecureRandom();
    ssrc = random.nextInt();
    timestampOffset = random.nextInt();
    nextIndex = random.nextInt(Short.MAX_VALUE);
  }

  /** Returns why the socket does not work, or has discarded recent packets, or "". */
  String getFault() {
    return bindFault.isEmpty() && DeviceClock.getLocalTimeUs() < faultEndUs ? fault : bindFault;
  }

  boolean hasReceivedPacket() {
    return validUntilUs != Long.MIN_VALUE;
  }

  /** Binds the port, unless it is bound. Call it periodically, because an address can be absent. */
  void bind() {
    if (channel != null || isBinding) {
      return;
    }
    isBinding = true;
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioDatagramChannel.class)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(MAX_DATAGRAM_BYTES))
            .handler(new Handler())
            .bind(settings.listenAddress());
    var unused =
        attempt.addListener(
            result -> {
              isBinding = false;
              channel = result.isSuccess() ? attempt.channel() : null;
              bindFault =
                  result.isSuccess()
                      ? ""
                      : "cannot bind "
                          + NetUtil.toSocketAddressString(settings.listenAddress())
                          + ": "
                          + result.cause().getMessage();
            });
  }

  /** Sends {@code payload}, whose first sample has the local time {@code timeUs}. */
  void sendPacket(byte[] payload, long timeUs, boolean isMarked) {
    if (channel == null || !channel.isWritable()) {
      return;
    }
    int timestamp =
        timestampOffset + (int) (timeUs * (settings.codec().getClockRateHz() / 1_000) / 1_000);
    long index = nextIndex++;
    byte[] packet =
        new RtpPacket(settings.payloadType(), isMarked, (int) index, timestamp, ssrc, payload)
            .encode();
    var unused =
        channel
            .writeAndFlush(
                new DatagramPacket(
                    Unpooled.wrappedBuffer(
                        srtp == null ? packet : srtp.protectPacket(packet, index)),
                    settings.peerAddress()))
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    setFault("cannot send to peer: " + result.cause().getMessage());
                  }
                });
  }

  private void onDatagram(byte[] datagram) {
    // RFC 5761 tells RTCP from RTP by the second byte.
    if (datagram.length < 2 || (datagram[1] & 0xe0) == 0xc0) {
      return;
    }
    byte[] bytes = srtp == null ? datagram : srtp.unprotectPacket(datagram);
    RtpPacket packet = bytes == null ? null : RtpPacket.decode(bytes);
    if (packet == null
        || packet.ssrc() == ssrc
        || packet.payload().length == 0
        || packet.payloadType() == COMFORT_NOISE_TYPE) {
      return;
    }
    if (packet.payloadType() != settings.payloadType()) {
      throw new MalformedException(
          PayloadTypes.describeDiscard(
              packet.payloadType(), "payload_type " + settings.payloadType()));
    }
    listener.accept(packet);
    validUntilUs = DeviceClock.getLocalTimeUs() + VALID_STREAM_TIMEOUT_US;
    faultEndUs = Long.MIN_VALUE;
  }

  private void onDiscard(String cause) {
    if (DeviceClock.getLocalTimeUs() >= validUntilUs) {
      setFault(cause);
    }
  }

  private void setFault(String cause) {
    fault = cause;
    faultEndUs = DeviceClock.getLocalTimeUs() + FAULT_DURATION_US;
  }

  private final class Handler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
      if (!datagram.sender().getAddress().equals(settings.peerAddress().getAddress())) {
        onDiscard(
            "ignored a packet of "
                + datagram.sender().getAddress().getHostAddress()
                + ", which is not the peer");
        return;
      }
      try {
        onDatagram(ByteBufUtil.getBytes(datagram.content()));
      } catch (MalformedException exception) {
        onDiscard(String.valueOf(exception.getMessage()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Log.error("patch " + settings.name() + ": a datagram caused an exception", cause);
    }
  }
}
