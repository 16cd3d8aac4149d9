package org.guardmesh.node.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.config.PhoneSettings;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.phone.CertifiedKey;
import org.guardmesh.node.phone.PairingFile;
import org.guardmesh.node.phone.PhoneLink;
import org.guardmesh.node.storage.IoErrors;

/**
 * Serves the API over TLS to the paired phone; see docs/operating/phones.md. A node without {@code
 * phone_interface} loads neither this class nor any of TLS.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PhoneListener {
  private static final long POLL_INTERVAL_MS = 500;
  private static final int IDLE_INTERVAL_S = 4;
  private static final int MAX_SESSION_COUNT = 16;

  private final PhoneSettings settings;
  private final int deviceId;
  private final EventLoop loop;
  private final ApiServer.Services services;
  private final PairingFile pairingFile;
  private final ChannelGroup channels;

  /** Handshakes and file reads would otherwise delay the protocol. */
  private final ScheduledExecutorService worker =
      Executors.newScheduledThreadPool(2, new DefaultThreadFactory("phone", true));

  private String tokenHash = "";
  private boolean isListening;
  private String loggedProblem = "";

  private PhoneListener(
      PhoneSettings settings, int deviceId, ApiServer.Services shared, EventLoop loop) {
    this.settings = settings;
    this.deviceId = deviceId;
    this.loop = loop;
    pairingFile = new PairingFile(settings.pairingFile());
    channels = new DefaultChannelGroup(loop.getNettyLoop());
    services =
        shared.withAccess(
            AccessPolicy.forPhone(
                PhoneLink.formatOrigin(deviceId, settings.port()), this::isPairedToken));
  }

  /**
   * Listens once the interface has its address and the certificate is readable, until {@code loop}
   * closes. The mesh does not wait for either.
   */
  static void start(
      PhoneSettings settings, int deviceId, ApiServer.Services shared, EventLoop loop) {
    PhoneListener listener = new PhoneListener(settings, deviceId, shared, loop);
    loop.getNettyLoop().terminationFuture().addListener(future -> listener.worker.shutdownNow());
    listener.worker.execute(listener::poll);
  }

  private boolean isPairedToken(String token) {
    return MessageDigest.isEqual(
        tokenHash.getBytes(StandardCharsets.US_ASCII),
        PairingFile.hashToken(token).getBytes(StandardCharsets.US_ASCII));
  }

  /** Runs on the worker, one call at a time. A failed read leaves the pairing as it was. */
  private void poll() {
    try {
      String currentHash = pairingFile.readTokenHash();
      loop.execute(() -> setTokenHash(currentHash));
      if (!isListening) {
        listen();
      }
      loggedProblem = "";
    } catch (IOException exception) {
      logProblem(IoErrors.describe(exception));
    } catch (InputException exception) {
      logProblem(String.valueOf(exception.getMessage()));
    }
    worker.schedule(this::poll, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void logProblem(String problem) {
    if (!problem.equals(loggedProblem)) {
      loggedProblem = problem;
      Log.warn("phone link: " + problem);
    }
  }

  /** A listening socket outlasts its address, so it serves again when the interface returns. */
  private void listen() throws IOException {
    PhoneLink.checkInterface(settings.interfaceName(), deviceId);
    CertifiedKey identity = CertifiedKey.readForDevice(settings.certificateFile(), deviceId);
    SslContext tls =
        SslContextBuilder.forServer(identity.key(), identity.certificate())
            .sslProvider(SslProvider.JDK)
            .sessionCacheSize(MAX_SESSION_COUNT)
            .build();
    ChannelFuture binding =
        ApiServer.bind(
                loop,
                PhoneLink.formatDeviceAddress(deviceId),
                settings.port(),
                channel -> accept(channel, tls))
            .awaitUninterruptibly();
    ApiServer.checkBinding(binding, "phone_port " + settings.port());
    isListening = true;
    Log.info("phone link: serves " + PhoneLink.formatOrigin(deviceId, settings.port()) + "/");
  }

  private void setTokenHash(String currentHash) {
    if (!currentHash.equals(tokenHash)) {
      tokenHash = currentHash;
      channels.close();
      Log.info("phone link: " + (currentHash.isEmpty() ? "unpaired" : "paired"));
    }
  }

  private void accept(SocketChannel channel, SslContext tls) {
    // Linux accepts a packet for this address on any interface, the mesh's too. It routes replies
    // to the link's subnet through the phone's interface, so no other host completes a connection.
    if (!PhoneLink.containsAddress(channel.remoteAddress().getAddress())) {
      services.counters().increment(NodeCounter.API_REQUESTS_DENIED);
      channel.close();
      return;
    }
    channels.add(channel);
    Connection connection = services.connections().addConnection(channel);
    SslHandler handler = tls.newHandler(channel.alloc(), worker);
    // Closing must not wait for a client that has stopped reading.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    channel.pipeline().addLast(handler, new LivenessHandler(connection));
    HttpHandler.install(connection, services);
  }

  /**
   * Closes the WebSocket of a phone that was unplugged or has left its hotspot. It would hold the
   * camera and the talk button, and roll call would go on reporting an open page.
   */
  private static final class LivenessHandler extends IdleStateHandler {
    private final Connection connection;

    LivenessHandler(Connection connection) {
      super(IDLE_INTERVAL_S, 0, 0);
      this.connection = connection;
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      Channel channel = connection.channel;
      if (connection.isWebSocket && event.isFirst()) {
        channel.writeAndFlush(new PingWebSocketFrame());
      } else if (connection.isWebSocket) {
        channel.close();
      }
    }
  }
}
