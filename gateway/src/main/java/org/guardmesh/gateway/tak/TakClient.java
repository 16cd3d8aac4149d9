package org.guardmesh.gateway.tak;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** One TLS connection to a TAK server. It discards whatever the server sends. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TakClient extends ChannelInboundHandlerAdapter {
  private static final int TIMEOUT_S = 10;

  /** Keeps a firewall's state while nothing is shared. */
  private static final int KEEPALIVE_INTERVAL_S = 20;

  private final Runnable openListener;
  private final Channel channel;
  private @Nullable String failure;
  private boolean isOpen;

  /** Starts to connect. {@code closeListener} gets the cause of the end, also of a failed start. */
  TakClient(
      EventLoop loop, TakSettings settings, Runnable openListener, Consumer<String> closeListener) {
    this.openListener = openListener;
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_S * 1000)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_INTERVAL_S)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), TIMEOUT_S)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel created) {
                    created
                        .pipeline()
                        .addLast(
                            settings
                                .tls()
                                .newHandler(
                                    created.alloc(),
                                    settings.serverName(),
                                    settings.server().getPort()),
                            new WriteTimeoutHandler(TIMEOUT_S),
                            TakClient.this);
                  }
                })
            .connect(settings.server());
    channel = attempt.channel();
    attempt.addListener(
        result -> {
          if (!result.isSuccess()) {
            failure = describeFailure(result.cause());
          }
          // The pipeline's events that name the cause can follow the close.
          attempt
              .channel()
              .closeFuture()
              .addListener(
                  closed ->
                      loop.execute(
                          () ->
                              closeListener.accept(
                                  failure == null ? "the server closed the connection" : failure)));
        });
  }

  boolean isOpen() {
    return isOpen && channel.isActive();
  }

  void sendEvent(String xml) {
    channel.writeAndFlush(Unpooled.copiedBuffer(xml, StandardCharsets.UTF_8));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      isOpen = handshake.isSuccess();
      if (isOpen) {
        openListener.run();
      } else {
        exceptionCaught(context, handshake.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failure = failure == null ? describeFailure(cause) : failure;
    context.close();
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof NotSslRecordException) {
      return "the port does not use TLS";
    } else if (cause instanceof UnknownHostException) {
      return "the host name is unknown";
    }
    String message =
        cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage();
    if (message.startsWith("Received fatal alert")) {
      return "the server refuses the connection (" + message + "); check client_keystore";
    }
    return cause instanceof GeneralSecurityException
        ? "the server's certificate is refused ("
            + message
            + "); check ca_certificate and server_name"
        : message;
  }
}
