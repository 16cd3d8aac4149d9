package org.guardmesh.node.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;

/** The HTTP and WebSocket server, on loopback and for a phone; see docs/reference/api.md. */
public final class ApiServer {
  /** The kernel's buffer is small, so that the node soon notices a client that does not read. */
  private static final int SEND_BUFFER_BYTES = 64 * 1024;

  /** What the handlers of every connection share. */
  record Services(
      AccessPolicy access,
      Operations operations,
      NodeReports reports,
      Sessions sessions,
      ConnectionTable connections,
      ReadScheduler reads,
      Counters<NodeCounter> counters) {
    Services withAccess(AccessPolicy policy) {
      return new Services(policy, operations, reports, sessions, connections, reads, counters);
    }
  }

  private final Services services;
  private final int port;

  /** Binds the configured port. The server runs until {@code loop} closes. */
  public ApiServer(
      ApiSettings settings,
      String token,
      MeshNode mesh,
      Sessions sessions,
      NodeReports reports,
      EventLoop loop)
      throws IOException {
    Counters<NodeCounter> counters = mesh.getContext().getCounters(NodeCounter.class);
    services =
        new Services(
            AccessPolicy.forLoopback(token, settings.origins()),
            new Operations(mesh, sessions, reports, settings.map(), loop),
            reports,
            sessions,
            new ConnectionTable(sessions::getTimeUs, counters),
            new ReadScheduler(loop, sessions::getTimeUs, mesh::isBooting),
            counters);
    ChannelFuture binding =
        bind(
            loop,
            "127.0.0.1",
            settings.port(),
            channel ->
                HttpHandler.install(services.connections().addConnection(channel), services));
    while (!binding.isDone()) {
      loop.runOnce(0);
    }
    checkBinding(binding, "api_port " + settings.port());
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    if (settings.phone() != null) {
      PhoneListener.start(settings.phone(), mesh.getContext().getDeviceId(), services, loop);
    }
  }

  static ChannelFuture bind(
      EventLoop loop, String address, int port, Consumer<SocketChannel> initializer) {
    return new ServerBootstrap()
        .group(loop.getNettyLoop())
        .channel(NioServerSocketChannel.class)
        .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                initializer.accept(channel);
              }
            })
        .bind(address, port);
  }

  /** Throws unless the completed {@code binding} of the port {@code setting} has succeeded. */
  static void checkBinding(ChannelFuture binding, String setting) throws IOException {
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + setting + ": " + binding.cause().getMessage(), binding.cause());
    }
  }

  public void addOperations(EvidenceOperations evidence) {
    evidence.addTo(services.operations());
  }

  public int getPort() {
    return port;
  }
}
