package org.guardmesh.gateway.rtsp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.rtsp.RtspResponseStatuses;
import io.netty.handler.codec.rtsp.RtspVersions;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.rtsp.RtspSettings.User;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;
import org.guardmesh.node.rtp.Packetizer;
import org.jspecify.annotations.Nullable;

/** Answers the RTSP 1.0 requests of one connection, which has one session at most. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RtspConnection extends SimpleChannelInboundHandler<HttpRequest> {
  private static final String METHODS =
      "OPTIONS, DESCRIBE, SETUP, PLAY, PAUSE, TEARDOWN, GET_PARAMETER";
  private static final Pattern INTERLEAVED = Pattern.compile("interleaved=(\\d{1,2})\\b");
  private static final int MAX_FAILED_LOGIN_COUNT = 3;
  private static final long LOGIN_TIMEOUT_US = 10_000_000;

  /** Applies only to a connection that does not play. */
  private static final long IDLE_TIMEOUT_US = 60_000_000;

  private static final long STALL_TIMEOUT_US = 10_000_000;

  private final Channel channel;
  private final FeedHub hub;
  private final DigestAuthenticator authenticator;
  private final RateLimitedLog log;
  private final String peer;
  private final String sessionId = UUID.randomUUID().toString().substring(0, 8);
  private @Nullable User user;
  private @Nullable Player player;
  private int failedLoginCount;
  private long idleDeadlineUs = DeviceClock.getLocalTimeUs() + LOGIN_TIMEOUT_US;
  private long writableUs = DeviceClock.getLocalTimeUs();

  RtspConnection(Channel channel, FeedHub hub, RtspSettings settings, RateLimitedLog log) {
    this.channel = channel;
    this.hub = hub;
    this.log = log;
    authenticator = new DigestAuthenticator(settings.usersByName());
    peer = NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress());
  }

  boolean isAuthenticated() {
    return user != null;
  }

  void close() {
    channel.close();
  }

  void checkTimeouts(long nowUs) {
    writableUs = channel.isWritable() ? nowUs : writableUs;
    if (player != null && hub.isPlaying(player)) {
      idleDeadlineUs = nowUs + IDLE_TIMEOUT_US;
    }
    if (nowUs - writableUs > STALL_TIMEOUT_US) {
      Log.warn("rtsp: closed the connection of " + peer + ", which has not read for 10 s");
      close();
    } else if (nowUs > idleDeadlineUs) {
      close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    FullHttpResponse response = createResponse(RtspResponseStatuses.OK);
    boolean isMalformed =
        request.decoderResult().isFailure()
            || !request.protocolVersion().equals(RtspVersions.RTSP_1_0);
    try {
      if (isMalformed) {
        throw new RtspException(400, "Expected an RTSP/1.0 request");
      }
      handleRequest(request, response);
    } catch (RtspException exception) {
      response.setStatus(exception.getStatus());
      if (exception.getStatus().code() != 401 && exception.getStatus().code() != 461) {
        log.warn("rtsp: refused a request of " + peer + ": " + exception.getMessage());
      }
    }
    String sequence = request.headers().get("CSeq", "");
    if (sequence.matches("\\d{1,10}")) {
      response.headers().set("CSeq", sequence);
    }
    channel.writeAndFlush(response);
    if (isMalformed || failedLoginCount >= MAX_FAILED_LOGIN_COUNT) {
      close();
    }
  }

  private static FullHttpResponse createResponse(HttpResponseStatus status) {
    return new DefaultFullHttpResponse(RtspVersions.RTSP_1_0, status);
  }

  private void handleRequest(HttpRequest request, FullHttpResponse response) throws RtspException {
    String method = request.method().name();
    if (method.equals("OPTIONS")) {
      response.headers().set("Public", METHODS);
      return;
    }
    User requester = authenticate(request, response);
    idleDeadlineUs = DeviceClock.getLocalTimeUs() + IDLE_TIMEOUT_US;
    switch (method) {
      case "DESCRIBE" -> describeStream(request, response, requester);
      case "SETUP" -> setUpSession(request, response, requester);
      case "PLAY" -> hub.addPlayer(getPlayer(request));
      case "PAUSE" -> hub.removePlayer(getPlayer(request));
      case "TEARDOWN" -> endSession();
      case "GET_PARAMETER" -> {}
      default -> throw new RtspException(501, "The methods are " + METHODS);
    }
    if (player != null) {
      response.headers().set("Session", sessionId + (method.equals("SETUP") ? ";timeout=60" : ""));
    }
  }

  /** A connection logs in once, since some clients send their keepalives without credentials. */
  private User authenticate(HttpRequest request, FullHttpResponse response) throws RtspException {
    String authorization = request.headers().get("Authorization");
    if (user == null && authorization != null && failedLoginCount < MAX_FAILED_LOGIN_COUNT) {
      user = authenticator.findUser(request.method().name(), authorization);
      if (user == null) {
        failedLoginCount++;
        log.warn("rtsp: " + peer + " sent a wrong user name or password, or did not use Digest");
      }
    }
    if (user == null) {
      response.headers().set("WWW-Authenticate", authenticator.formatChallenge());
      throw new RtspException(401, "Unauthorized");
    }
    return user;
  }

  private StreamPath resolvePath(HttpRequest request, User requester) throws RtspException {
    StreamPath path = StreamPath.parse(request.uri());
    if (path == null) {
      throw new RtspException(404, "The paths are /device/ID and /emergency/N");
    }
    hub.checkPath(path, requester);
    return path;
  }

  private void describeStream(HttpRequest request, FullHttpResponse response, User requester)
      throws RtspException {
    StreamPath path = resolvePath(request, requester);
    int payloadType = Packetizer.getPayloadType(path.codec());
    String description =
        String.join(
            "\r\n",
            "v=0",
            "o=- 0 0 IN IP4 0.0.0.0",
            "s=" + path,
            "c=IN IP4 0.0.0.0",
            "t=0 0",
            "a=control:*",
            "a=range:npt=now-",
            "m=video 0 RTP/AVP " + payloadType,
            "a=rtpmap:" + payloadType + " " + path.codec() + "/" + Packetizer.VIDEO_CLOCK_RATE_HZ,
            (path.codec() == VideoCodec.H264
                    ? "a=fmtp:" + payloadType + " packetization-mode=1\r\n"
                    : "")
                + "a=control:"
                + StreamPath.TRACK_NAME,
            "");
    response.content().writeCharSequence(description, StandardCharsets.US_ASCII);
    response
        .headers()
        .set("Content-Base", request.uri().replaceFirst("/?(\\?.*)?$", "/"))
        .set("Content-Type", "application/sdp")
        .setInt("Content-Length", description.length());
  }

  private void setUpSession(HttpRequest request, FullHttpResponse response, User requester)
      throws RtspException {
    StreamPath path = resolvePath(request, requester);
    String transport = request.headers().get("Transport", "");
    if (!transport.contains("RTP/AVP/TCP")) {
      throw new RtspException(461, "Unsupported Transport: use TCP");
    }
    if (player != null) {
      throw new RtspException(455, "A connection plays one stream");
    }
    Matcher matcher = INTERLEAVED.matcher(transport);
    int channelId = matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    player = new Player(channel, channelId, path, requester, peer);
    response
        .headers()
        .set("Transport", "RTP/AVP/TCP;unicast;interleaved=" + channelId + "-" + (channelId + 1));
  }

  private Player getPlayer(HttpRequest request) throws RtspException {
    if (player == null || !request.headers().get("Session", "").startsWith(sessionId)) {
      throw new RtspException(454, "Session Not Found");
    }
    return player;
  }

  private void endSession() {
    if (player != null) {
      hub.removePlayer(player);
      player = null;
    }
  }

  /** A client that does not read its responses cannot queue more of them. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endSession();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      Log.error("rtsp: a request of " + peer + " caused an exception", cause);
    }
    close();
  }
}
