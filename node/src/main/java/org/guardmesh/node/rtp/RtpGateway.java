package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.EventLoop;

/**
 * Connects RTP senders and receivers to the mesh. Each stream is a client session of its own, so it
 * shares the camera, the floor and watched feeds with the console under the same rules.
 */
public final class RtpGateway {
  final Sessions sessions;
  final Counters<RtpCounter> counters;
  private final EventLoop loop;
  private final List<RtpSocket> sockets = new ArrayList<>();

  private RtpGateway(Sessions sessions, NodeContext context, EventLoop loop) {
    this.sessions = sessions;
    this.counters = context.getCounters(RtpCounter.class);
    this.loop = loop;
  }

  /** Opens the configured streams, which last until {@code loop} closes. */
  public static RtpGateway start(
      RtpSettings settings, Sessions sessions, NodeContext context, EventLoop loop) {
    RtpGateway gateway = new RtpGateway(sessions, context, loop);
    Predicate<InetAddress> isSender =
        host -> host.isLoopbackAddress() || settings.senders().contains(host);
    if (settings.videoInput() != null) {
      VideoInput input = new VideoInput(gateway, settings.videoInput(), isSender);
      loop.repeat(PauseDetector.TICK_INTERVAL_MS, input::onTick);
    }
    if (settings.voiceInput() != null) {
      VoiceInput input = new VoiceInput(gateway, settings.voiceInput(), isSender);
      loop.repeat(PauseDetector.TICK_INTERVAL_MS, input::onTick);
    }
    for (RtpSettings.Output<Integer> output : settings.videoOutputs()) {
      new VideoOutput(gateway, output).watchSource();
    }
    for (RtpSettings.Output<String> output : settings.voiceOutputs()) {
      new VoiceOutput(gateway, output).selectTalkgroup();
    }
    return gateway;
  }

  /** Returns the error of each socket that is not bound yet. */
  public List<String> listBindErrors() {
    return sockets.stream().map(RtpSocket::getBindError).filter(Objects::nonNull).toList();
  }

  /** Returns the RTCP address that belongs to an RTP address. */
  public static InetSocketAddress toControlAddress(InetSocketAddress address) {
    return new InetSocketAddress(address.getAddress(), (address.getPort() + 1) & 0xffff);
  }

  /** Binds a socket whose {@code receiver} may throw {@link MalformedException}. */
  RtpSocket openSocket(
      InetSocketAddress address,
      Predicate<InetAddress> isAllowed,
      BiConsumer<byte[], InetSocketAddress> receiver) {
    RtpSocket socket =
        new RtpSocket(
            loop,
            address,
            (datagram, sender) -> {
              if (!isAllowed.test(sender.getAddress())) {
                counters.increment(RtpCounter.RTP_DROPPED_FOREIGN);
                return;
              }
              byte[] bytes = new byte[datagram.remaining()];
              datagram.get(bytes);
              try {
                receiver.accept(bytes, sender);
              } catch (MalformedException exception) {
                counters.increment(RtpCounter.RTP_DROPPED_MALFORMED);
              }
            });
    sockets.add(socket);
    return socket;
  }

  void sendDatagram(RtpSocket socket, byte[] bytes, InetSocketAddress destination) {
    try {
      if (!socket.send(ByteBuffer.wrap(bytes), destination)) {
        counters.increment(RtpCounter.RTP_DROPPED_SEND_ERROR);
      }
    } catch (IOException exception) {
      counters.increment(RtpCounter.RTP_DROPPED_SEND_ERROR);
    }
  }
}
