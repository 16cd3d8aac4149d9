package org.guardmesh.node.api;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshakerFactory;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;
import java.util.Map;
import org.guardmesh.node.loop.NodeCounter;
import org.jspecify.annotations.Nullable;

/** Answers the HTTP requests of one connection, or upgrades it to a WebSocket. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpHandler extends ConnectionHandler<FullHttpRequest> {
  private static final String SOCKET_PATH = Operations.PATH_PREFIX + "/socket";

  /** Frees the connection slot of a client that has gone silent without upgrading. */
  private static final int IDLE_TIMEOUT_S = 30;

  private HttpHandler(Connection connection, ApiServer.Services services) {
    super(FullHttpRequest.class, connection, services);
  }

  static void install(Connection connection, ApiServer.Services services) {
    HttpHandler handler = new HttpHandler(connection, services);
    HttpObjectAggregator aggregator =
        new HttpObjectAggregator(Request.MAX_JSON_BYTES) {
          @Override
          protected void handleOversizedMessage(
              ChannelHandlerContext context, HttpMessage message) {
            handler.sendError(Request.createSizeError());
          }
        };
    connection
        .channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_TIMEOUT_S),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            aggregator,
            handler);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    // HTTP replies keep the order of their requests.
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (Operations.isBulkRead(request.method() + " " + path)
        || services.reads().isDeferredByBoot(path)
        || connection.isResponsePending
        || !connection.deferredRequests.isEmpty()) {
      FullHttpRequest copy = request.replace(Unpooled.copiedBuffer(request.content()));
      scheduleRead(
          copy.toString().length() + copy.content().readableBytes(), () -> handleRequest(copy));
    } else {
      handleRequest(request);
    }
  }

  private void handleRequest(FullHttpRequest request) {
    connection.isResponsePending = true;
    try {
      QueryStringDecoder uri = parseUri(request);
      services.access().checkOrigin(request.headers());
      route(request, uri);
    } catch (ApiException exception) {
      sendError(exception);
    }
  }

  private static QueryStringDecoder parseUri(FullHttpRequest request) throws ApiException {
    if (request.decoderResult().isFailure()) {
      throw new ApiException(
          400, "invalid_request", null, "malformed or oversized HTTP request line or header");
    }
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    try {
      // The decoder is lazy, so these calls are what finds a bad escape.
      uri.path();
      uri.parameters();
    } catch (IllegalArgumentException exception) {
      throw new ApiException(
          400, "invalid_request", null, "the URL has a malformed percent escape");
    }
    return uri;
  }

  private void route(FullHttpRequest request, QueryStringDecoder uri) throws ApiException {
    boolean isGet = request.method().equals(HttpMethod.GET);
    String route = request.method() + " " + uri.path();
    Operation operation = services.operations().findByRoute(route);
    if (operation != null) {
      services.access().checkToken(request.headers(), null);
      operation.perform(
          isGet ? Request.ofQuery(uri.parameters()) : Request.parseJson(request.content()),
          result -> {
            if (route.equals("GET /api/v1/roster") && GzipEncoding.isAccepted(request.headers())) {
              sendCompressedJson(result);
            } else {
              sendJson(200, result);
            }
          });
    } else if (route.equals("GET " + SOCKET_PATH)) {
      List<String> tokens = uri.parameters().get("token");
      services.access().checkToken(request.headers(), tokens == null ? null : tokens.get(0));
      upgrade(request);
    } else if (route.equals("GET /metrics")) {
      services.access().checkToken(request.headers(), null);
      send(createResponse(200, PrometheusMetrics.format(services.reports())));
    } else if (route.equals("GET /health")) {
      List<String> problems = services.reports().listProblems();
      sendJson(
          problems.isEmpty() ? 200 : 503,
          Json.createObject("healthy", problems.isEmpty(), "problems", problems));
    } else {
      sendFile(request, isGet ? StaticFiles.find(uri.path()) : null, route);
    }
  }

  private void sendFile(FullHttpRequest request, StaticFiles.@Nullable Content file, String route)
      throws ApiException {
    if (file == null) {
      throw ApiException.ofNotFound("no such operation or file: " + route + "; see /openapi.json");
    }
    // checkOrigin has validated the host.
    String host = request.headers().get(HttpHeaderNames.HOST);
    FullHttpResponse response = createResponse(200, file);
    response
        .headers()
        .set("referrer-policy", "no-referrer")
        .set(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            "default-src 'self'; connect-src 'self' ws://"
                + host
                + " wss://"
                + host
                + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");
    send(response);
  }

  private void upgrade(FullHttpRequest request) throws ApiException {
    WebSocketServerHandshaker handshaker =
        new WebSocketServerHandshakerFactory(
                SOCKET_PATH, null, false, MediaFrames.MAX_MESSAGE_BYTES)
            .newHandshaker(request);
    if (handshaker == null
        || !"13".equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
      throw new ApiException(
          400, "invalid_request", null, SOCKET_PATH + " needs a WebSocket version 13 handshake");
    }
    try {
      handshaker.handshake(channel, request);
    } catch (WebSocketHandshakeException exception) {
      throw new ApiException(400, "invalid_request", null, String.valueOf(exception.getMessage()));
    }
    connection.isResponsePending = false;
    services.connections().onUpgrade(connection);
    channel.pipeline().remove(ReadTimeoutHandler.class);
    channel.pipeline().remove(HttpServerKeepAliveHandler.class);
    channel
        .pipeline()
        .remove(this)
        .addLast(
            new WebSocketFrameAggregator(MediaFrames.MAX_MESSAGE_BYTES),
            new SocketHandler(connection, services));
  }

  private void sendError(ApiException exception) {
    if (exception.getHttpStatus() == 401 || exception.getHttpStatus() == 403) {
      services.counters().increment(NodeCounter.API_REQUESTS_DENIED);
    }
    sendJson(exception.getHttpStatus(), Json.createObject("error", exception.toJson()));
  }

  private void sendJson(int status, Map<String, ?> body) {
    send(createResponse(status, new StaticFiles.Content("application/json", Json.encode(body))));
  }

  /** Every page fetches the roster after each sign-in, over the link that carries its speech. */
  private void sendCompressedJson(Map<String, ?> body) {
    byte[] bytes = GzipEncoding.compress(Json.encode(body));
    FullHttpResponse response =
        createResponse(200, new StaticFiles.Content("application/json", bytes));
    response.headers().set(HttpHeaderNames.CONTENT_ENCODING, "gzip");
    send(response);
  }

  private void send(FullHttpResponse response) {
    write(response);
    channel.flush();
    connection.isResponsePending = false;
    if (!connection.deferredRequests.isEmpty()) {
      // A response can come from within the protocol, which the next request must not call.
      channel.eventLoop().execute(() -> services.reads().resume(connection));
    }
  }

  private static FullHttpResponse createResponse(int status, StaticFiles.Content content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(content.bytes()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, content.type())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.bytes().length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    return response;
  }
}
