package org.guardmesh.gateway.rtsp;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.rtsp.RtspEncoder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.connector.NodeChecks;
import org.guardmesh.gateway.ffmpeg.FfmpegProcess;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** Serves the guards' feeds to video systems, over RTSP with interleaved TCP. */
public final class RtspConnector implements Connector {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int PROBE_TIMEOUT_MS = 2_000;

  /** With the kernel's doubling, a stalled client is at most about 256 KiB and a frame behind. */
  private static final int SEND_BUFFER_BYTES = 64 * 1024;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(32 * 1024, 128 * 1024);

  private final RtspSettings settings;
  private final RateLimitedLog log = new RateLimitedLog();

  /** Oldest first. */
  private final Set<RtspConnection> connections = new LinkedHashSet<>();

  private @Nullable FeedHub hub;

  public RtspConnector(RtspSettings settings) {
    this.settings = settings;
  }

  /** Returns whether {@code login} is {@code USER:PASSWORD} of a user with shared access. */
  public boolean isSharedLogin(String login) {
    return settings.usersByName().values().stream()
        .anyMatch(
            user ->
                user.access() == RtspSettings.Access.SHARED
                    && login.equals(user.name() + ":" + user.password()));
  }

  @Override
  public void start(EventLoop loop, NodeSettings node) throws IOException {
    FeedHub feedHub = new FeedHub(loop, node, settings);
    ServerSocketChannel socket = bindSocket(settings.address());
    ChannelFactory<ServerChannel> factory = () -> new NioServerSocketChannel(socket);
    var unusedRegistration =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(factory)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    addConnection(channel, feedHub);
                  }
                })
            .register();
    var unusedTimer = loop.scheduleWithFixedDelay(this::checkTimeouts, 1, 1, TimeUnit.SECONDS);
    hub = feedHub;
    feedHub.start();
  }

  private static ServerSocketChannel bindSocket(InetSocketAddress address) throws IOException {
    ServerSocketChannel socket = ServerSocketChannel.open();
    try {
      return socket
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(address, MAX_CONNECTION_COUNT);
    } catch (IOException exception) {
      socket.close();
      throw new IOException(
          "cannot listen on "
              + NetUtil.toSocketAddressString(address)
              + ": "
              + exception.getMessage(),
          exception);
    }
  }

  /** Past the limit, the oldest connection without a login is closed, which can be the new one. */
  private void addConnection(SocketChannel channel, FeedHub feedHub) {
    RtspConnection connection = new RtspConnection(channel, feedHub, settings, log);
    channel.pipeline().addLast(new RequestDecoder(), new RtspEncoder(), connection);
    connections.add(connection);
    var unused = channel.closeFuture().addListener(closed -> connections.remove(connection));
    if (connections.size() > MAX_CONNECTION_COUNT) {
      log.warn("rtsp: closed a connection, because " + MAX_CONNECTION_COUNT + " are open");
      connections.stream()
          .filter(each -> !each.isAuthenticated())
          .findFirst()
          .ifPresent(RtspConnection::close);
    }
  }

  private void checkTimeouts() {
    List.copyOf(connections)
        .forEach(connection -> connection.checkTimeouts(DeviceClock.getLocalTimeUs()));
  }

  @Override
  public void stop() {
    if (hub != null) {
      hub.stop();
    }
  }

  @Override
  public List<Finding> examine(NodeSettings node) {
    List<Finding> findings = new ArrayList<>();
    findings.add(NodeChecks.examineViewer("rtsp", node));
    findings.add(examineAddress());
    if (settings.maxTranscoderCount() > 0) {
      findings.add(FfmpegProcess.examineEncoder("rtsp: ffmpeg", Transcoder.OUTPUT_ARGUMENTS));
    }
    return findings;
  }

  private Finding examineAddress() {
    String check = "rtsp: listen";
    String address = NetUtil.toSocketAddressString(settings.address());
    try {
      bindSocket(settings.address()).close();
      return new Finding(Verdict.OK, check, address + " is free");
    } catch (IOException exception) {
      return isGatewayListening()
          ? new Finding(Verdict.OK, check, "a gateway answers on " + address)
          : new Finding(Verdict.FAIL, check, String.valueOf(exception.getMessage()));
    }
  }

  private boolean isGatewayListening() {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(settings.address(), PROBE_TIMEOUT_MS);
      socket.setSoTimeout(PROBE_TIMEOUT_MS);
      socket
          .getOutputStream()
          .write("DESCRIBE / RTSP/1.0\r\nCSeq: 1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readNBytes(1024), StandardCharsets.US_ASCII)
          .contains("realm=\"" + DigestAuthenticator.REALM);
    } catch (IOException exception) {
      return false;
    }
  }
}
