package org.guardmesh.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.client.LogEntry;
import org.guardmesh.lab.client.NodeEvents;
import org.guardmesh.lab.client.NodeSession;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.client.ApiSocket;
import org.jspecify.annotations.Nullable;

/**
 * A scripted client's connection to the public API of a node process. It runs on one event loop.
 */
final class WebSocketSession extends SimpleChannelInboundHandler<WebSocketFrame>
    implements NodeSession {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long HANDSHAKE_TIMEOUT_MS = 60_000;

  private final LongSupplier deviceClockUs;
  private final Consumer<WebSocketSession> onOpen;
  private final CompletableFuture<?> outcome;
  private final Map<Integer, Consumer<JsonNode>> replyHandlers = new HashMap<>();
  private final Map<String, String> unsavedTextsById = new HashMap<>();
  private @Nullable Channel channel;
  private @Nullable NodeEvents client;
  private int lastCall;

  /** Creates a session that calls {@code onOpen} once the node has answered its handshake. */
  WebSocketSession(
      LongSupplier deviceClockUs, Consumer<WebSocketSession> onOpen, CompletableFuture<?> outcome) {
    this.deviceClockUs = deviceClockUs;
    this.onOpen = onOpen;
    this.outcome = outcome;
  }

  void connect(EventLoop loop, Endpoint endpoint) {
    channel =
        ApiSocket.connect(loop, endpoint.getSocketUri(), HANDSHAKE_TIMEOUT_MS, this).channel();
  }

  /** Starts to pass the node's alerts, voice, probes and other events to {@code client}. */
  void setClient(NodeEvents client) {
    this.client = client;
    send(createRequest("listen"));
    send(createRequest("subscribe_probes"));
  }

  void close() {
    client = null;
    if (channel != null) {
      var unused = channel.close();
    }
  }

  /** Runs an operation without fields, and passes its result, empty if it failed, to a handler. */
  void query(String operation, Consumer<JsonNode> handler) {
    call(createRequest(operation), reply -> handler.accept(reply.path("result")));
  }

  @Override
  public long getTimeUs() {
    return deviceClockUs.getAsLong();
  }

  @Override
  public void subscribeAlerts(String cursor) {
    send(createRequest("subscribe_alerts").put("cursor", cursor));
  }

  @Override
  public void submitAlert(String text, boolean isEmergency) {
    submitText(text, createRequest("submit_alert").put("emergency", isEmergency));
  }

  @Override
  public void submitOrder(String text, String talkgroup, byte @Nullable [] photo) {
    ObjectNode order = createRequest("submit_alert").put("kind", "order").put("subject", talkgroup);
    if (photo == null) {
      submitText(text, order);
    } else {
      call(
          createRequest("add_order_photo").put("jpeg", photo),
          reply -> submitText(text, order.put("photo", reply.at("/result/photo").asText())));
    }
  }

  @Override
  public void requestOrderPhoto(PhotoId id, long timeoutMs) {
    call(
        createRequest("get_order_photo").put("photo", id.hex()).put("timeout_ms", timeoutMs),
        reply -> {
          JsonNode jpeg = reply.at("/result/jpeg");
          if (client != null && !jpeg.isMissingNode()) {
            client.onOrderPhoto(
                id, jpeg.isNull() ? null : Base64.getDecoder().decode(jpeg.asText()));
          }
        });
  }

  @Override
  public void submitButtonPress(String text) {
    submitText(
        text,
        createRequest("submit_alert").put("type", LogEntry.BUTTON_TYPE).put("emergency", true));
  }

  @Override
  public void resolveAlert(String alertId) {
    send(createRequest("submit_alert").put("kind", "resolve").put("subject", alertId));
  }

  @Override
  public void confirmOrder(String orderId) {
    send(createRequest("submit_alert").put("kind", "acknowledge").put("subject", orderId));
  }

  @Override
  public void requestContacts() {
    query(
        "get_contacts",
        result -> {
          List<Integer> inContactIds = new ArrayList<>();
          for (JsonNode contact : result.path("contacts")) {
            if (contact.path("in_contact").asBoolean()) {
              inContactIds.add(contact.path("id").asInt());
            }
          }
          if (client != null) {
            client.onContacts(inContactIds);
          }
        });
  }

  private void submitText(String text, ObjectNode request) {
    call(
        request.put("text", text),
        reply -> {
          if (reply.has("result")) {
            unsavedTextsById.put(reply.get("result").path("id").asText(), text);
            onAlertStatus(reply.get("result"));
          }
        });
  }

  @Override
  public void startPublishing(String codec) {
    send(createRequest("publish").put("codec", codec).put("previews", true));
  }

  @Override
  public void publishFrame(VideoFrame frame) {
    write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(MediaFrames.encodeVideo(0, frame))));
  }

  @Override
  public void publishPreview(Preview preview) {
    write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(MediaFrames.encodePreview(0, preview))));
  }

  @Override
  public void stopPublishing() {
    send(createRequest("unpublish"));
  }

  @Override
  public void watch(int source) {
    send(createRequest("watch").put("source", source).put("previews", true));
  }

  @Override
  public void unwatch(int source) {
    send(createRequest("unwatch").put("source", source));
  }

  @Override
  public void setPinned(int source, boolean isPinned) {
    send(createRequest("set_pinned").put("source", source).put("pinned", isPinned));
  }

  @Override
  public void requestFeeds() {
    query(
        "get_feeds",
        result -> {
          if (client != null) {
            client.onFeeds(
                result
                    .path("feeds")
                    .valueStream()
                    .map(feed -> feed.path("source").asInt())
                    .toList(),
                result.path("pinned_sources").valueStream().map(JsonNode::asInt).toList());
          }
        });
  }

  @Override
  public void requestIncidents() {
    query(
        "get_incidents",
        result -> {
          Map<String, String> incidentIdsByAlertId = new HashMap<>();
          for (JsonNode incident : result.path("incidents")) {
            for (JsonNode alertId : incident.path("alerts")) {
              incidentIdsByAlertId.put(alertId.asText(), incident.path("id").asText());
            }
          }
          if (client != null) {
            client.onIncidents(incidentIdsByAlertId);
          }
        });
  }

  @Override
  public void setTalkgroups(List<String> talkgroups) {
    send(createRequest("set_talkgroups").putPOJO("talkgroups", talkgroups));
  }

  @Override
  public void pressTalk(String talkgroup, boolean isEmergency) {
    call(
        createRequest("talk").put("talkgroup", talkgroup).put("emergency", isEmergency),
        reply -> {
          if (reply.has("error") && client != null) {
            client.onTalkRefused(talkgroup, reply.get("error").path("reason").asText());
          }
        });
  }

  @Override
  public void sendVoice(String talkgroup, VoiceFrame frame) {
    write(
        new BinaryWebSocketFrame(
            Unpooled.wrappedBuffer(MediaFrames.encodeVoice(0, talkgroup, frame))));
  }

  @Override
  public void releaseTalk(String talkgroup) {
    send(createRequest("end_talk").put("talkgroup", talkgroup));
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload) {
    send(
        createRequest("send_probe")
            .put("target", target)
            .put("sequence", sequence)
            .put("payload", payload));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      onOpen.accept(this);
    }
  }

  /** A broken connection belongs to a dead process, whose exit is reported; the rest are bugs. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      outcome.completeExceptionally(cause);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame)
      throws IOException {
    if (frame instanceof TextWebSocketFrame) {
      JsonNode message = MAPPER.readTree(ByteBufUtil.getBytes(frame.content()));
      Consumer<JsonNode> replyHandler = replyHandlers.remove(message.path("call").asInt());
      if (replyHandler != null) {
        replyHandler.accept(message);
      } else if (client != null) {
        onEvent(client, message);
      }
    } else if (frame instanceof BinaryWebSocketFrame && client != null) {
      MediaFrames.Message message = MediaFrames.decode(frame.content().nioBuffer());
      if (message instanceof MediaFrames.Video video) {
        client.onVideoFrame(video.source(), video.frame());
      } else if (message instanceof MediaFrames.Voice voice) {
        client.onVoiceFrame(voice.source(), voice.talkgroup(), voice.frame());
      } else if (message instanceof MediaFrames.Still still) {
        client.onPreview(still.source(), still.preview());
      }
    }
  }

  private void onEvent(NodeEvents receiver, JsonNode event) throws IOException {
    int source = event.path("source").asInt();
    String talkgroup = event.path("talkgroup").asText();
    String reason = event.path("reason").asText();
    switch (event.path("event").asText()) {
      case "alerts" -> {
        for (JsonNode alert : event.path("alerts")) {
          if (alert.path("kind").asText().equals("confirmed")) {
            receiver.onConfirmed(alert.path("subject").asText(), alert.path("text").asText());
          } else if (alert.path("kind").asText().equals("resolve")) {
            reportEntry(receiver, alert);
          } else {
            receiver.onAlert(
                alert.path("cursor").asText(),
                alert.path("id").asText(),
                alert.path("text").asText(),
                alert.path("late").asBoolean(),
                alert.path("durable").asBoolean());
            reportEntry(receiver, alert);
          }
        }
      }
      case "urgent_alerts" -> event.path("alerts").forEach(alert -> reportEntry(receiver, alert));
      case "alert_status" -> onAlertStatus(event);
      case "keyframe_request" -> receiver.onKeyframeRequest();
      case "preview_request" -> receiver.onPreviewRequest();
      case "video_refused" -> receiver.onVideoRefused(source, reason);
      case "talk_granted" -> receiver.onTalkGranted(talkgroup);
      case "talk_refused" -> receiver.onTalkRefused(talkgroup, reason);
      case "probe" ->
          receiver.onPing(
              source, event.path("sequence").asLong(), event.path("payload").binaryValue());
      default -> {
        // Codec labels are unused, and the checker reports a refused request as a missing result.
      }
    }
  }

  private static void reportEntry(NodeEvents receiver, JsonNode alert) {
    receiver.onEntry(
        new LogEntry(
            alert.path("id").asText(),
            alert.path("sender").asInt(),
            alert.path("created_at_ms").asLong(),
            AlertApi.Kind.valueOf(alert.path("kind").asText().toUpperCase(Locale.ROOT)),
            alert.path("type").asText(),
            alert.path("emergency").asBoolean(),
            alert.path("text").asText(),
            alert.path("subject").asText(),
            PhotoId.parse(alert.path("photo").asText())));
  }

  private void onAlertStatus(JsonNode status) {
    String id = status.path("id").asText();
    if (client != null
        && !status.path("status").asText().equals("sending")
        && unsavedTextsById.containsKey(id)) {
      client.onAlertSaved(unsavedTextsById.remove(id), id);
    }
  }

  private static ObjectNode createRequest(String operation) {
    return MAPPER.createObjectNode().put("op", operation);
  }

  private void call(ObjectNode request, Consumer<JsonNode> replyHandler) {
    replyHandlers.put(++lastCall, replyHandler);
    send(request.put("call", lastCall));
  }

  private void send(ObjectNode request) {
    write(new TextWebSocketFrame(request.toString()));
  }

  private void write(WebSocketFrame frame) {
    var unused = Objects.requireNonNull(channel).writeAndFlush(frame);
  }
}
