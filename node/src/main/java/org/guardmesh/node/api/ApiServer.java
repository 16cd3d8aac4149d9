package org.guardmesh.node.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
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
  private static final int MAX_CONNECTIONS = 64;

  /** Media that a client does not read is dropped once these small buffers are full. */
  private static final int SEND_BUFFER_BYTES = 64 * 1024;

  private static final WriteBufferWaterMark WRITE_WATER_MARK =
      new WriteBufferWaterMark(SEND_BUFFER_BYTES / 2, SEND_BUFFER_BYTES);

  /** What the handlers of every connection share. */
  record Services(
      AccessPolicy access,
      Operations operations,
      NodeReports reports,
      Sessions sessions,
      Counters<NodeCounter> counters) {}

  private final Services services;
  private final int port;
  private int connectionCount;

  /** Binds the configured port. The server runs until {@code loop} closes. */
  public ApiServer(
      ApiSettings settings,
      String token,
      MeshNode mesh,
      Sessions sessions,
      NodeReports reports,
      EventLoop loop)
      throws IOException {
    services =
        new Services(
            new AccessPolicy(token, settings.origins()),
            new Operations(mesh, sessions, reports, loop),
            reports,
            sessions,
            mesh.getContext().getCounters(NodeCounter.class));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.ALLOCATOR, EventLoop.ALLOCATOR)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_WATER_MARK)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel);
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

  public int getPort() {
    return port;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  private void acceptConnection(SocketChannel channel) {
    if (connectionCount == MAX_CONNECTIONS) {
      services.counters().increment(NodeCounter.API_CONNECTIONS_DROPPED);
      channel.close();
      return;
    }
    connectionCount++;
    channel.closeFuture().addListener(future -> connectionCount--);
    HttpHandler.install(channel, services);
  }
}
