package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
  /** Older media would not share a clip with live media, and each frame would start a new one. */
  private static final long MAX_STORED_AGE_US = 2_000_000;

  private static final int STUN_HEADER_BYTES = 20;
  private static final int STUN_COOKIE = 0x2112a442;

  /** A camera or a microphone. */
  interface Input {
    /** Runs every {@link PauseDetector#TICK_INTERVAL_MS}. */
    void onTick();

    InputStatus getStatus();
  }

  final Sessions sessions;
  final Counters<RtpCounter> counters;
  private final EventLoop loop;
  private final List<RtpSocket> sockets = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();
  private final Set<InetAddress> senders;

  private RtpGateway(
      Set<InetAddress> senders, Sessions sessions, NodeContext context, EventLoop loop) {
    this.senders = senders;
    this.sessions = sessions;
    this.counters = context.getCounters(RtpCounter.class);
    this.loop = loop;
  }

  /** Opens the configured streams, which last until {@code loop} closes. */
  public static RtpGateway start(
      RtpSettings settings, Sessions sessions, NodeContext context, EventLoop loop) {
    RtpGateway gateway = new RtpGateway(settings.senders(), sessions, context, loop);
    if (settings.videoInput() != null) {
      gateway.inputs.add(new VideoInput(gateway, settings.videoInput()));
    }
    if (settings.voiceInput() != null) {
      gateway.inputs.add(new VoiceInput(gateway, settings.voiceInput()));
    }
    if (!gateway.inputs.isEmpty()) {
      loop.repeat(PauseDetector.TICK_INTERVAL_MS, gateway::onTick);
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

  public List<InputStatus> listInputs() {
    return inputs.stream().map(Input::getStatus).toList();
  }

  void onTick() {
    inputs.forEach(Input::onTick);
  }

  /** Returns the time at which the evidence dates a frame. */
  static long limitStoredAge(long captureTimeUs, long nowUs) {
    return Math.max(captureTimeUs, nowUs - MAX_STORED_AGE_US);
  }

  static String describeLateMedia(long ageUs) {
    return "only stored media that is "
        + ageUs / 1000
        + " ms old by its timestamps; the sender or its link is behind real time";
  }

  /** Binds a socket of an input, whose {@code receiver} may throw {@link MalformedException}. */
  RtpSocket openInputSocket(
      InetSocketAddress address,
      int minBufferBytes,
      InputMonitor monitor,
      BiConsumer<byte[], InetSocketAddress> receiver) {
    return openSocket(
        address,
        minBufferBytes,
        host -> host.isLoopbackAddress() || senders.contains(host),
        monitor::reportDiscard,
        receiver);
  }

  /** Binds a socket of an output, whose {@code receiver} may throw {@link MalformedException}. */
  RtpSocket openOutputSocket(
      InetSocketAddress address, InetAddress peer, BiConsumer<byte[], InetSocketAddress> receiver) {
    return openSocket(
        address, 1, peer::equals, (counter, detail) -> counters.increment(counter), receiver);
  }

  private RtpSocket openSocket(
      InetSocketAddress address,
      int minBufferBytes,
      Predicate<InetAddress> isAllowed,
      BiConsumer<RtpCounter, String> discardListener,
      BiConsumer<byte[], InetSocketAddress> receiver) {
    RtpSocket socket =
        new RtpSocket(
            loop,
            address,
            senders,
            minBufferBytes,
            (bytes, sender) -> {
              if (!isAllowed.test(sender.getAddress())) {
                discardListener.accept(
                    RtpCounter.RTP_DROPPED_FOREIGN,
                    "discarded a packet from " + sender.getHostString() + ", not in rtp_senders");
                return;
              }
              if (isKeepalive(bytes)) {
                discardListener.accept(RtpCounter.RTP_DROPPED_SIGNALING, "ignored a keepalive");
                return;
              }
              try {
                receiver.accept(bytes, sender);
              } catch (MalformedException exception) {
                discardListener.accept(
                    RtpCounter.RTP_DROPPED_MALFORMED,
                    "discarded a datagram that is not RTP or RTCP: " + exception.getMessage());
              }
            });
    sockets.add(socket);
    return socket;
  }

  /** Returns whether {@code bytes} is an empty datagram or a STUN message (RFC 6263, section 4). */
  private static boolean isKeepalive(byte[] bytes) {
    return bytes.length == 0
        || (bytes.length >= STUN_HEADER_BYTES
            && bytes[0] >> 6 == 0
            && ByteBuffer.wrap(bytes).getInt(4) == STUN_COOKIE);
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
