package org.guardmesh.system.console;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.api.MediaFrames;

/** The transport of {@link StubNode}: the console's files and one WebSocket, on loopback. */
final class StubServer implements AutoCloseable {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("html", "text/html", "js", "text/javascript", "css", "text/css");

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Consumer<Map<String, Object>> requestHandler;
  private final List<MediaFrames.Still> previews = new CopyOnWriteArrayList<>();
  private final Supplier<Map<String, ?>> rosterSupplier;
  private final int port;
  private volatile Channel socket;
  private volatile boolean isAccepting = true;

  StubServer(
      Consumer<Map<String, Object>> requestHandler, Supplier<Map<String, ?>> rosterSupplier) {
    this.rosterSupplier = rosterSupplier;
    this.requestHandler = requestHandler;
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(1024),
                    new WebSocketServerProtocolHandler(
                        "/api/v1/socket", null, false, 1 << 20, false, true),
                    new Handler());
          }
        };
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(initializer)
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  int getPort() {
    return port;
  }

  /** With false, closes the WebSocket and answers no API request, as a dead node does. */
  void setAccepting(boolean isAccepting) {
    this.isAccepting = isAccepting;
    if (!isAccepting) {
      socket.close().syncUninterruptibly();
    }
  }

  List<MediaFrames.Still> getPreviews() {
    return previews;
  }

  void sendJson(Map<String, ?> message) {
    write(socket, new TextWebSocketFrame(Unpooled.wrappedBuffer(Json.encode(message))));
  }

  void sendFrame(byte[] message) {
    write(socket, new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)));
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Tests close the page while frames are in flight.
  private static void write(Channel channel, Object message) {
    channel.writeAndFlush(message);
  }

  private FullHttpResponse createResponse(String path) throws IOException {
    String name = path.equals("/") ? "/index.html" : path;
    try (InputStream file = Json.class.getResourceAsStream("/org/guardmesh/node/console" + name)) {
      byte[] body = file == null ? new byte[0] : file.readAllBytes();
      if (name.equals("/api/v1/roster")) {
        body = Json.encode(rosterSupplier.get());
      }
      boolean isFound = file != null || (name.startsWith("/api/v1/") && isAccepting);
      FullHttpResponse response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              isFound ? HttpResponseStatus.OK : HttpResponseStatus.NOT_FOUND,
              Unpooled.wrappedBuffer(body));
      String extension = name.substring(name.lastIndexOf('.') + 1);
      response
          .headers()
          .set("content-type", CONTENT_TYPES.getOrDefault(extension, "image/svg+xml"))
          .set("content-security-policy", "default-src 'self'")
          .setInt("content-length", body.length);
      return response;
    }
  }

  private final class Handler extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) throws IOException {
      if (message instanceof FullHttpRequest request) {
        write(context.channel(), createResponse(new QueryStringDecoder(request.uri()).path()));
      } else if (message instanceof TextWebSocketFrame frame && isAccepting) {
        socket = context.channel();
        requestHandler.accept(Json.decode(ByteBufUtil.getBytes(frame.content())));
      } else if (message instanceof BinaryWebSocketFrame frame
          && MediaFrames.decode(frame.content().nioBuffer()) instanceof MediaFrames.Still still) {
        previews.add(still);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
