package org.guardmesh.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/** Writes a session's events and replies to its WebSocket. */
final class SocketEvents implements SessionListener {
  /** A client that reads promptly clears even several large keyframes within this time. */
  private static final long MAX_MEDIA_BACKLOG_US = 300_000;

  private static final long MAX_MEDIA_BACKLOG_BYTES = 2 << 20;

  private final ConnectionHandler<?> handler;
  private final Directory directory;

  /** The sources whose previews the client requested. Other clients may not know the message. */
  private final BitSet previewSources = new BitSet();

  private final LinkDelay linkDelay = new LinkDelay();
  private final boolean isRemote;
  private boolean isMakingPreviews;
  private boolean isAttended = true;

  /** The talkgroups that this client may hear if it is a radio patch, or else null. */
  private @Nullable Predicate<String> patchFilter;

  private long writabilityChangeUs;
  private boolean hasUnflushedWrites;

  SocketEvents(ConnectionHandler<?> handler, Directory directory) {
    this.directory = directory;
    this.handler = handler;
    isRemote =
        handler.channel.remoteAddress() instanceof InetSocketAddress address
            && !address.getAddress().isLoopbackAddress();
  }

  void send(WebSocketFrame frame) {
    handler.write(frame);
    hasUnflushedWrites = true;
  }

  void sendJson(Map<String, ?> message) {
    send(new TextWebSocketFrame(Unpooled.wrappedBuffer(Json.encode(message))));
  }

  @Override
  public void flush() {
    if (hasUnflushedWrites) {
      hasUnflushedWrites = false;
      handler.channel.flush();
    }
  }

  @Override
  public boolean isWritable() {
    if (!handler.channel.isWritable()) {
      // Bytes that the kernel has not been offered yet say nothing about the client.
      flush();
    }
    return handler.channel.isWritable();
  }

  @Override
  public boolean canAcceptMedia() {
    return isWritable()
        || (getTimeUs() - writabilityChangeUs < MAX_MEDIA_BACKLOG_US
            && handler.connection.getUnsentBytes() < MAX_MEDIA_BACKLOG_BYTES);
  }

  @Override
  public boolean canAcceptVideo(int layer) {
    return canAcceptMedia() && linkDelay.canSendVideo(layer, getTimeUs());
  }

  void onPong(ByteBuf payload) {
    if (payload.readableBytes() == Long.BYTES) {
      linkDelay.onPong(payload.readLong(), getTimeUs());
    }
  }

  void onWritabilityChanged() {
    writabilityChangeUs = getTimeUs();
  }

  private long getTimeUs() {
    return handler.services.sessions().getTimeUs();
  }

  @Override
  public int getAlertBatchSize(int maxCount) {
    if (!isWritable()) {
      return 0;
    }
    return isRemote ? linkDelay.getAlertBatchSize(maxCount, getTimeUs()) : maxCount;
  }

  @Override
  public void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
    Map<String, @Nullable Object> event = Json.createObject("event", "alerts");
    event.putAll(AlertJson.formatPage(entries, cursor, isCurrent, directory));
    boolean isPaced = isRemote && !isCurrent && !entries.isEmpty();
    long nowUs = getTimeUs();
    if (isPaced && linkDelay.startIdleBatchPing(nowUs)) {
      send(new PingWebSocketFrame(Unpooled.copyLong(nowUs - 1)));
      // In one TLS record with the batch, the ping would wait for up to 16 kB of it.
      flush();
    }
    sendJson(event);
    if (isPaced) {
      linkDelay.startBacklogPing(nowUs);
      send(new PingWebSocketFrame(Unpooled.copyLong(nowUs)));
    }
  }

  @Override
  public void onUrgentAlerts(List<AlertApi.Entry> entries) {
    sendJson(
        Json.createObject(
            "event", "urgent_alerts", "alerts", AlertJson.formatEntries(entries, directory)));
  }

  @Override
  public void onAlertStatus(String id, AlertApi.Status status) {
    sendJson(Json.createObject("event", "alert_status", "id", id, "status", status));
  }

  @Override
  public void onVideoCodec(int source, String codec) {
    sendJson(Json.createObject("event", "video_codec", "source", source, "codec", codec));
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    long nowUs = getTimeUs();
    if (isRemote && linkDelay.startIdlePingIfDue(nowUs)) {
      send(new PingWebSocketFrame(Unpooled.copyLong(nowUs - 1)));
    }
    send(
        new BinaryWebSocketFrame(
            Unpooled.wrappedBuffer(MediaFrames.encodeVideoHeader(source, frame), frame.payload())));
    if (isRemote && linkDelay.startPingIfDue(nowUs)) {
      send(new PingWebSocketFrame(Unpooled.copyLong(nowUs)));
    }
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    sendJson(Json.createObject("event", "video_refused", "source", source, "reason", reason));
  }

  @Override
  public void onKeyframeRequest() {
    sendJson(Json.createObject("event", "keyframe_request"));
  }

  @Override
  public void onCameraDemand(int source, boolean isDemanded) {
    sendJson(
        Json.createObject(
            "event",
            "camera_demand",
            "number",
            FeedId.getCameraNumber(source),
            "demanded",
            isDemanded));
  }

  void setMakingPreviews(boolean isMakingPreviews) {
    this.isMakingPreviews = isMakingPreviews;
  }

  void setPreviewsEnabled(int source, boolean isEnabled) {
    previewSources.set(source, isEnabled);
  }

  @Override
  public void onPreviewRequest() {
    if (isMakingPreviews) {
      sendJson(Json.createObject("event", "preview_request"));
    }
  }

  @Override
  public void onPreview(int source, Preview preview) {
    if (previewSources.get(source)) {
      send(
          new BinaryWebSocketFrame(
              Unpooled.wrappedBuffer(MediaFrames.encodePreview(source, preview))));
    }
  }

  @Override
  public void onTalkGranted(String talkgroup) {
    sendJson(Json.createObject("event", "talk_granted", "talkgroup", talkgroup));
  }

  @Override
  public void onTalkAudience(String talkgroup, Audience audience, boolean isStored) {
    sendJson(
        Json.createObject(
            "event",
            "talk_audience",
            "talkgroup",
            talkgroup,
            "command",
            audience.command().name().toLowerCase(Locale.ROOT),
            "has_subscriber",
            audience.hasSubscriber(),
            "stored",
            isStored));
  }

  @Override
  public void onTalkRefused(String talkgroup, String reason) {
    sendJson(Json.createObject("event", "talk_refused", "talkgroup", talkgroup, "reason", reason));
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    if (patchFilter != null && !patchFilter.test(talkgroup)) {
      return;
    }
    linkDelay.onVoiceSent(getTimeUs());
    send(
        new BinaryWebSocketFrame(
            Unpooled.wrappedBuffer(MediaFrames.encodeVoice(source, talkgroup, frame))));
  }

  @Override
  public void onRosterChanged(int rosterVersion) {
    sendJson(Json.createObject("event", "roster_changed", "roster_version", rosterVersion));
  }

  @Override
  public boolean isInteractive() {
    return patchFilter == null;
  }

  /** Makes this client a radio patch, which exchanges speech with the device's pages. */
  void setPatch(Predicate<String> talkgroupFilter) {
    patchFilter = talkgroupFilter;
    isAttended = false;
  }

  @Override
  public boolean isAttended() {
    return isAttended;
  }

  void setAttended(boolean isAttended) {
    this.isAttended = isAttended;
  }

  @Override
  public void onProbe(int source, long sequence, byte[] payload) {
    sendJson(
        Json.createObject(
            "event",
            "probe",
            "source",
            source,
            "sequence",
            sequence,
            "payload",
            Base64.getEncoder().encodeToString(payload)));
  }
}
