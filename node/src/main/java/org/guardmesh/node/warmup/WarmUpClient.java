package org.guardmesh.node.warmup;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.loop.EventLoop;

/**
 * A WebSocket client of a {@link VirtualDevice} that publishes, watches, talks and sends alerts.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WarmUpClient extends SimpleChannelInboundHandler<WebSocketFrame> {
  private static final int[] LAYER_PATTERN = {0, 2, 1, 2};
  private static final int KEYFRAME_BYTES = 12_000;
  private static final int DELTA_FRAME_BYTES = 3_000;
  private static final int VOICE_FRAME_BYTES = 80;
  static final int TICKS_PER_VIDEO_FRAME = 2;

  /** Alerts come singly, because a storm of them takes other paths. */
  static final int TICKS_PER_ALERT = 28;

  private static final int TICKS_PER_JOIN = 30;

  /** A client watches {@code sourceIds}, and publishes from media tick {@code publishTick} on. */
  record Script(int deviceId, List<Integer> sourceIds, int publishTick, boolean isTalker) {}

  private final VirtualDevice device;
  private final Script script;
  private final String talkgroup;
  private final Channel channel;
  private final Set<String> eventNames = new TreeSet<>();
  private boolean isUpgraded;
  private boolean isKeyframeDue = true;
  private long baseFrameNumber;
  private int videoFrameCount;
  private int voiceFrameCount;

  WarmUpClient(VirtualDevice device, EventLoop loop, Script script, String talkgroup)
      throws IOException {
    super(WebSocketFrame.class);
    this.device = device;
    this.script = script;
    this.talkgroup = talkgroup;
    String token = UUID.randomUUID().toString();
    int port = device.startApi(loop, token);
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://127.0.0.1:" + port + "/api/v1/socket?token=" + token)
            .handshakeTimeoutMillis(TimeUnit.MINUTES.toMillis(1))
            .build();
    channel =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, EventLoop.ALLOCATOR)
            .handler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    socket
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(1_024),
                            new WebSocketClientProtocolHandler(config),
                            WarmUpClient.this);
                  }
                })
            .connect(NetUtil.LOCALHOST4, port)
            .channel();
    while (!isUpgraded && channel.isOpen()) {
      loop.runOnce(1_000);
    }
  }

  /** Sends the requests and frames of one 20 ms tick. Media starts at {@code alertTickCount}. */
  void sendTick(int tick, int alertTickCount) {
    if (tick < alertTickCount) {
      sendAlertTick(tick);
    } else {
      sendMediaTick(tick - alertTickCount);
    }
    channel.flush();
  }

  private void sendAlertTick(int tick) {
    if (tick == 0) {
      sendRequest("op", "get_status", "call", 1);
      sendRequest("op", "subscribe_alerts");
    }
    if (tick % TICKS_PER_ALERT == (script.deviceId() - 1) * TICKS_PER_ALERT / WarmUp.DEVICE_COUNT) {
      sendRequest(
          "op",
          "submit_alert",
          "call",
          2,
          "text",
          "warm-up",
          "emergency",
          script.isTalker(),
          "request_id",
          tick + 1);
      sendRequest("op", "ping", "call", 3, "target", script.sourceIds().get(0));
    }
  }

  private void sendMediaTick(int tick) {
    if (tick == 0) {
      sendRequest("op", "listen");
      sendRequest("op", script.isTalker() ? "talk" : "end_talk", "talkgroup", talkgroup);
    }
    if (tick == script.publishTick()) {
      sendRequest("op", "publish", "codec", "vp8");
    }
    if (tick % TICKS_PER_JOIN == 0) {
      sendRequest("op", "get_feeds", "call", 4);
      for (int sourceId : script.sourceIds()) {
        sendRequest("op", "unwatch", "source", sourceId);
        sendRequest("op", "watch", "source", sourceId);
      }
    }
    int feedTick = tick - script.publishTick();
    if (feedTick >= 0 && feedTick % TICKS_PER_VIDEO_FRAME == 0) {
      sendBinary(MediaFrames.encodeVideo(0, createVideoFrame(feedTick / TICKS_PER_VIDEO_FRAME)));
    }
    if (script.isTalker()) {
      sendBinary(
          MediaFrames.encodeVoice(
              0, talkgroup, new VoiceFrame(tick, device.getTimeUs(), new byte[VOICE_FRAME_BYTES])));
    }
  }

  WarmUp.Result getResult() {
    return new WarmUp.Result(videoFrameCount, voiceFrameCount, eventNames);
  }

  private VideoFrame createVideoFrame(int number) {
    int layer = LAYER_PATTERN[number % LAYER_PATTERN.length];
    long reference = layer == VideoFrame.MAX_LAYER ? number - 1 : baseFrameNumber;
    if (layer == 0) {
      reference = isKeyframeDue ? VideoFrame.NO_REFERENCE : reference;
      baseFrameNumber = number;
      isKeyframeDue = false;
    }
    int byteCount = reference == VideoFrame.NO_REFERENCE ? KEYFRAME_BYTES : DELTA_FRAME_BYTES;
    return new VideoFrame(number, layer, reference, device.getTimeUs(), new byte[byteCount]);
  }

  private void sendRequest(Object... namesAndValues) {
    channel.write(
        new TextWebSocketFrame(
            Unpooled.wrappedBuffer(Json.encode(Json.createObject(namesAndValues)))));
  }

  private void sendBinary(byte[] message) {
    channel.write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    isUpgraded |=
        event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame)
      throws IOException {
    if (frame instanceof TextWebSocketFrame) {
      Map<String, Object> message = Json.decode(ByteBufUtil.getBytes(frame.content()));
      if (message.get("event") instanceof String name) {
        eventNames.add(name);
        isKeyframeDue |= name.equals("keyframe_request");
      }
    } else if (MediaFrames.decode(frame.content().nioBuffer()) instanceof MediaFrames.Video) {
      videoFrameCount++;
    } else {
      voiceFrameCount++;
    }
  }

  /** The server's end closes first when the warm-up ends, which can reset this one. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
