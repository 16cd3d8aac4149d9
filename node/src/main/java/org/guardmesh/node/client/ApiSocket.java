package org.guardmesh.node.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import java.net.URI;

/** Opens a WebSocket to a running node's API. */
public final class ApiSocket {
  private static final int MAX_MESSAGE_BYTES = 8 << 20;

  private ApiSocket() {}

  /** Connects to {@code uri}. {@code handler} gets the handshake's events and then each frame. */
  public static ChannelFuture connect(
      EventLoop loop, URI uri, long handshakeTimeoutMs, ChannelHandler handler) {
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(uri)
            .generateOriginHeader(false)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .handshakeTimeoutMillis(handshakeTimeoutMs)
            .sendCloseFrame(null)
            .build();
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel created) {
                created
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(1 << 13),
                        new WebSocketClientProtocolHandler(config),
                        handler);
              }
            })
        .connect(uri.getHost(), uri.getPort());
  }
}
