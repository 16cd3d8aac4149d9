package org.guardmesh.gateway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.client.ApiSocket;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket to a node's API that reconnects until it is closed. Every method must be called, and
 * every callback runs, on its event loop.
 */
public final class NodeConnection {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long RETRY_INTERVAL_MS = 200;
  private static final long CLOCK_INTERVAL_MS = 2_000;
  private static final long REPLY_TIMEOUT_MS = 10_000;

  /** Receives what the node sends. */
  public interface Listener {
    /** The clock has a sample. The node keeps no subscription of an earlier connection. */
    void onConnected();

    /** The handlers of the pending calls are never called. */
    default void onDisconnected() {}

    /** {@code name} is the {@code event} field of {@code event}. */
    default void onEvent(String name, JsonNode event) {}

    default void onFrame(MediaFrames.Message frame) {}
  }

  private final EventLoop loop;
  private final NodeSettings node;
  private final String name;
  private final Listener listener;
  private final DeviceClock clock = new DeviceClock();
  private final Map<Integer, Consumer<JsonNode>> replyHandlers = new HashMap<>();
  private final RateLimitedLog errorLog = new RateLimitedLog();
  private @Nullable Channel channel;
  private @Nullable Future<?> timer;
  private boolean isConnected;
  private boolean isClosed;
  private boolean isFailureLogged;
  private String failure = "";
  private int lastCall;

  /** {@code name} identifies the connection in the log. */
  public NodeConnection(EventLoop loop, NodeSettings node, String name, Listener listener) {
    this.loop = loop;
    this.node = node;
    this.name = name;
    this.listener = listener;
  }

  /** Starts to connect. Each attempt reads the node's token and port again. */
  public void open() {
    failure = "the node closed the connection";
    ChannelFuture attempt;
    try {
      attempt =
          ApiSocket.connect(
              loop, ApiClient.forNode(node).getSocketUri(), REPLY_TIMEOUT_MS, new Handler());
    } catch (IOException exception) {
      failure = String.valueOf(exception.getMessage());
      onClosed();
      return;
    }
    channel = attempt.channel();
    var unused =
        attempt.addListener(
            result -> {
              if (!result.isSuccess()) {
                failure = String.valueOf(result.cause().getMessage());
              }
              // A failed write closes the channel at once, inside the listener's own call.
              attempt.channel().closeFuture().addListener(closed -> deferOnClosed());
            });
  }

  /** Closes the connection permanently, without a call of {@link Listener#onDisconnected}. */
  public void close() {
    isClosed = true;
    isConnected = false;
    cancelTimer();
    disconnect("closed");
  }

  public boolean isConnected() {
    return isConnected;
  }

  /** Returns false while the node reads so slowly that a sender should drop its frames. */
  public boolean isWritable() {
    return isConnected && channel != null && channel.isWritable();
  }

  /** Returns the node's clock, which is valid while {@link #isConnected}. */
  public DeviceClock getClock() {
    return clock;
  }

  /**
   * Sends {@code operation} with alternating field names and values, and logs a refusal. Like the
   * other requests, it does nothing unless {@link #isConnected}.
   */
  public void send(String operation, @Nullable Object... namesAndValues) {
    if (isConnected) {
      writeRequest(operation, Json.createObject(namesAndValues));
    }
  }

  /** Passes the reply, which has either {@code result} or {@code error}, to {@code handler}. */
  public void call(String operation, Map<String, ?> fields, Consumer<JsonNode> handler) {
    if (isConnected) {
      writeCall(operation, fields, handler);
    }
  }

  /** Subscribes to {@code roster_changed} alone, by listening to no talkgroup. */
  public void subscribeRoster() {
    send("set_talkgroups", "talkgroups", List.of());
    send("listen");
  }

  /** Sends a binary message from {@link MediaFrames}. */
  public void sendFrame(byte[] message) {
    if (isConnected) {
      write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)));
    }
  }

  private void writeCall(String operation, Map<String, ?> fields, Consumer<JsonNode> handler) {
    Map<String, @Nullable Object> request = Json.createObject("call", ++lastCall);
    request.putAll(fields);
    replyHandlers.put(lastCall, handler);
    writeRequest(operation, request);
  }

  private void writeRequest(String operation, Map<String, @Nullable Object> request) {
    request.put("op", operation);
    write(new TextWebSocketFrame(Unpooled.wrappedBuffer(Json.encode(request))));
  }

  private void write(WebSocketFrame frame) {
    if (channel != null) {
      var unused = channel.writeAndFlush(frame);
    }
  }

  private void sampleClock() {
    long sentUs = DeviceClock.getLocalTimeUs();
    setTimer(REPLY_TIMEOUT_MS, () -> disconnect("no reply within " + REPLY_TIMEOUT_MS + " ms"));
    writeCall(
        "get_clock",
        Map.of(),
        reply -> {
          clock.addSample(
              sentUs, reply.at("/result/time_us").asLong(), DeviceClock.getLocalTimeUs());
          // The first sample is wide, because it includes the loading of classes.
          setTimer(isConnected ? CLOCK_INTERVAL_MS : 0, this::sampleClock);
          if (!isConnected) {
            onConnected();
          }
        });
  }

  private void onConnected() {
    isConnected = true;
    if (isFailureLogged) {
      isFailureLogged = false;
      Log.info(name + ": connected to the node");
    }
    listener.onConnected();
  }

  private void disconnect(String cause) {
    failure = cause;
    if (channel != null) {
      var unused = channel.close();
    }
  }

  private void deferOnClosed() {
    if (!loop.isShuttingDown()) {
      loop.execute(this::onClosed);
    }
  }

  private void onClosed() {
    channel = null;
    replyHandlers.clear();
    clock.reset();
    if (isClosed || loop.isShuttingDown()) {
      return;
    }
    if (!isFailureLogged) {
      isFailureLogged = true;
      Log.warn(name + ": no connection to the node (" + failure + "); retrying");
    }
    setTimer(RETRY_INTERVAL_MS, this::open);
    if (isConnected) {
      isConnected = false;
      listener.onDisconnected();
    }
  }

  private void setTimer(long delayMs, Runnable task) {
    cancelTimer();
    timer = loop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void onMessage(JsonNode message) {
    Consumer<JsonNode> replyHandler = replyHandlers.remove(message.path("call").asInt());
    if (replyHandler != null) {
      replyHandler.accept(message);
    } else if (message.has("event")) {
      listener.onEvent(message.path("event").asText(), message);
    } else if (message.has("error")) {
      errorLog.warn(name + ": the node refused: " + message.at("/error/message").asText());
    }
  }

  private final class Handler extends SimpleChannelInboundHandler<WebSocketFrame> {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        sampleClock();
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame)
        throws IOException {
      if (isClosed) {
        return;
      }
      if (frame instanceof TextWebSocketFrame) {
        onMessage(MAPPER.readTree(ByteBufUtil.getBytes(frame.content())));
      } else if (frame instanceof BinaryWebSocketFrame) {
        listener.onFrame(MediaFrames.decode(frame.content().nioBuffer()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (isConnected && !(cause instanceof IOException)) {
        Log.error(name + ": a message from the node caused an exception", cause);
      }
      disconnect(String.valueOf(cause.getMessage()));
    }
  }
}
