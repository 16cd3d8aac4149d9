package org.guardmesh.lab.run;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;

/** Opens the TCP sockets of a {@link Connection}. They close with their event loop. */
final class Sockets {
  private Sockets() {}

  /** Listens on {@code address}, and returns it with the port that was bound. */
  static InetSocketAddress listen(
      EventLoop loop, InetSocketAddress address, Function<Channel, Connection> acceptor)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(acceptor.apply(channel));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + binding.cause().getMessage());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /** Starts to connect. The caller adds its {@link Connection} to the channel's pipeline. */
  static ChannelFuture connect(EventLoop loop, InetSocketAddress address) {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(new ChannelInboundHandlerAdapter())
        .connect(address);
  }
}
