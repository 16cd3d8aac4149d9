package org.guardmesh.node.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;

/** The HTTP and WebSocket server on loopback; see docs/api.md. */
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
      Counters<NodeCounter> counters) {}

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
            new AccessPolicy(token, settings.origins()),
            new Operations(mesh, sessions, reports, settings.map(), loop),
            reports,
            sessions,
            new ConnectionTable(sessions::getTimeUs, counters),
            new ReadScheduler(loop, sessions::getTimeUs),
            counters);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    HttpHandler.install(services.connections().addConnection(channel), services);
                  }
                })
            .bind("127.0.0.1", settings.port());
    while (!binding.isDone()) {
      loop.runOnce(0);
    }
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on api_port " + settings.port() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public void addOperations(EvidenceOperations evidence) {
    evidence.addTo(services.operations());
  }

  public int getPort() {
    return port;
  }
}
