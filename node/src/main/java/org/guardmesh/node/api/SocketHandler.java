package org.guardmesh.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.FixedCameraApi.FixedCamera;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** One WebSocket connection: turns its messages into calls on a {@link ClientSession}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class SocketHandler extends ConnectionHandler<WebSocketFrame> {
  /** A capture time further ahead than this is on the wrong clock, and not an estimation error. */
  private static final long MAX_CAPTURE_LEAD_US = 100_000;

  private final SocketEvents events;
  private final RateLimitedLog log = new RateLimitedLog();
  private final ClientSession session;
  private final HeadsetLink headset;
  private final PatchTable patches;
  private final Map<String, Operation> sessionOperations = new HashMap<>();

  SocketHandler(Connection connection, ApiServer.Services services) {
    super(WebSocketFrame.class, connection, services);
    events = new SocketEvents(this, services.operations().getDirectory());
    session = services.sessions().open(events);
    add(
        "subscribe_alerts",
        List.of("cursor"),
        request -> session.subscribeAlerts(request.getString("cursor", "")));
    add("publish", List.of("codec", "previews"), this::publish);
    add("unpublish", List.of(), request -> session.stopPublishing());
    add("set_cameras", List.of("cameras", "codec"), this::setCameras);
    add("watch", List.of("source", "previews"), this::watch);
    add("unwatch", List.of("source"), request -> session.unwatch(request.getSource("source")));
    add(
        "request_keyframe",
        List.of("source"),
        request -> session.requestKeyframe(request.getSource("source")));
    add(
        "listen",
        List.of("enabled"),
        request -> session.setListening(request.getBoolean("enabled", true)));
    add(
        "set_talkgroups",
        List.of("talkgroups"),
        request -> session.setTalkgroups(request.getStrings("talkgroups")));
    add(
        "talk",
        List.of("talkgroup", "emergency"),
        request ->
            session.pressTalk(
                request.getString("talkgroup"), request.getBoolean("emergency", false)));
    add(
        "end_talk",
        List.of("talkgroup"),
        request -> session.releaseTalk(request.getString("talkgroup")));
    add("subscribe_probes", List.of(), request -> session.subscribeProbes());
    add("send_probe", List.of("target", "sequence", "payload"), this::sendProbe);
    headset = services.operations().getHeadset();
    headset.addClient(events);
    add(
        "attach_headset",
        List.of("playing"),
        request -> headset.attachHeadset(events, request.getBoolean("playing", true)));
    add(
        "update_headset",
        List.of("talkgroup", "private", "answered_orders"),
        headset::forwardUpdate);
    patches = services.operations().getPatches();
    add("report_patch", PatchTable.REPORT_FIELDS, request -> patches.reportPatch(events, request));
    add("set_patch", List.of("name", "enabled"), patches::switchPatch);
  }

  private void add(String name, List<String> fieldNames, Operations.Action action) {
    sessionOperations.put(name, new Operation(fieldNames, false, Operations.toHandler(action)));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof TextWebSocketFrame) {
      handleText(frame.content());
    } else if (frame instanceof BinaryWebSocketFrame) {
      try {
        handleMedia(frame.content().nioBuffer());
      } catch (ApiException exception) {
        log.warn("refused a media frame of a client: " + exception.getMessage());
        events.sendJson(Json.createObject("error", exception.toJson()));
      }
    } else if (frame instanceof PingWebSocketFrame) {
      events.send(new PongWebSocketFrame(frame.content().retain()));
    } else if (frame instanceof PongWebSocketFrame) {
      events.onPong(frame.content());
    } else if (frame instanceof CloseWebSocketFrame) {
      channel.writeAndFlush(frame.retain());
      channel.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    events.flush();
    super.channelReadComplete(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    events.onWritabilityChanged();
    super.channelWritabilityChanged(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.close();
    headset.removeClient(events);
    patches.removeClient(events);
  }

  private void handleText(ByteBuf content) {
    Long call = null;
    try {
      Request request = Request.parseJson(content);
      call = request.has("call") ? request.getLong("call", 0, Request.MAX_SAFE_INTEGER) : null;
      dispatch(request, call, content.readableBytes());
    } catch (ApiException exception) {
      sendError(call, exception);
    }
  }

  private void dispatch(Request request, @Nullable Long call, int byteCount) throws ApiException {
    String name = request.getString("op");
    Operation operation =
        sessionOperations.getOrDefault(name, services.operations().findByName(name));
    if (operation == null) {
      throw new ApiException(404, "not_found", "op", "op is not an operation of this API");
    }
    connection.hasSessionState |= sessionOperations.containsKey(name);
    if (operation.isBulkRead() || services.reads().isDeferredByBoot(name)) {
      scheduleRead(byteCount, () -> perform(operation, request, call));
    } else {
      perform(operation, request, call);
    }
  }

  private void sendError(@Nullable Long call, ApiException exception) {
    events.sendJson(Json.createObject("call", call, "error", exception.toJson()));
  }

  private void perform(Operation operation, Request request, @Nullable Long call) {
    try {
      operation.perform(
          request.omitFields("op", "call"),
          result -> {
            if (call != null) {
              events.send(
                  new TextWebSocketFrame(
                      Json.encodeDirect(Json.createObject("call", call, "result", result))));
            }
          });
    } catch (ApiException exception) {
      sendError(call, exception);
    }
  }

  private void publish(Request request) throws ApiException, RefusedException {
    boolean isMakingPreviews = request.getBoolean("previews", false);
    session.startPublishing(request.getString("codec"));
    events.setMakingPreviews(isMakingPreviews);
  }

  private void setCameras(Request request) throws ApiException, RefusedException {
    List<FixedCamera> cameras = new ArrayList<>();
    for (Request camera : request.getObjects("cameras")) {
      camera.rejectFieldsOtherThan(List.of("number", "name", "error"));
      int number = (int) camera.getLong("number", 1, FeedId.MAX_CAMERA_NUMBER);
      cameras.add(
          new FixedCamera(
              getCameraSource(number), camera.getString("name"), camera.getString("error", "")));
    }
    session.setCameras(cameras, request.getString("codec"));
  }

  private int getCameraSource(int number) {
    return FeedId.create(services.sessions().getProtocol().getContext().getDeviceId(), number);
  }

  private void watch(Request request) throws ApiException, RefusedException {
    int source = request.getSource("source");
    boolean hasPreviews = request.getBoolean("previews", false);
    events.setPreviewsEnabled(source, hasPreviews && !FeedId.isFixedCamera(source));
    session.watch(source);
  }

  private void sendProbe(Request request) throws ApiException, RefusedException {
    services
        .sessions()
        .getProtocol()
        .getPing()
        .sendPing(
            request.getDeviceId("target"),
            request.getLong("sequence", 0, Request.MAX_SAFE_INTEGER),
            request.has("payload") ? request.getBase64("payload") : new byte[0],
            false);
  }

  private void handleMedia(ByteBuffer bytes) throws ApiException {
    MediaFrames.Message message;
    try {
      message = MediaFrames.decode(bytes);
    } catch (IllegalArgumentException exception) {
      throw new ApiException(400, "invalid_frame", null, String.valueOf(exception.getMessage()));
    }
    try {
      if (message instanceof MediaFrames.Video video) {
        VideoFrame frame = video.frame();
        VideoFrame checkedFrame =
            new VideoFrame(
                frame.number(),
                frame.layer(),
                frame.reference(),
                checkCaptureTime(frame.captureTimeUs()),
                frame.payload());
        if (FeedId.isFixedCamera(video.source())) {
          session.publishCameraFrame(
              getCameraSource(FeedId.getCameraNumber(video.source())), checkedFrame);
        } else {
          session.publishFrame(checkedFrame);
        }
      } else if (message instanceof MediaFrames.Voice voice) {
        VoiceFrame frame = voice.frame();
        session.sendVoice(
            voice.talkgroup(),
            new VoiceFrame(
                frame.number(), checkCaptureTime(frame.captureTimeUs()), frame.payload()));
      } else if (message instanceof MediaFrames.Still still) {
        Preview preview = still.preview();
        session.publishPreview(
            new Preview(
                preview.number(), checkCaptureTime(preview.captureTimeUs()), preview.payload()));
      }
    } catch (RefusedException refusal) {
      throw new ApiException(refusal);
    }
  }

  /** Returns a capture time that is not in the future, which would extend the frame's deadline. */
  private long checkCaptureTime(long captureTimeUs) throws ApiException {
    long nowUs = services.sessions().getTimeUs();
    if (captureTimeUs < 0 || captureTimeUs > nowUs + MAX_CAPTURE_LEAD_US) {
      throw new ApiException(
          400,
          "invalid_frame",
          "capture_time",
          "capture time "
              + captureTimeUs
              + " is not on the device clock, which reads "
              + nowUs
              + "; see get_clock");
    }
    return Math.min(captureTimeUs, nowUs);
  }
}
