package org.guardmesh.gateway.tak;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.connector.NodeChecks;
import org.guardmesh.node.config.GeoReference;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.jspecify.annotations.Nullable;

/** Sends the incidents that command shares to a TAK server, as Cursor on Target over TLS. */
public final class TakConnector implements Connector {
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final long MAX_SYNC_AGE_MS = 10_000;
  private static final String ORIGIN_ERROR =
      "the node's configuration needs "
          + GeoReference.KEY
          + ", which gives positions a latitude and longitude";

  /** With TLS 1.3, a server refuses a client's certificate after the client's handshake. */
  private static final long REFUSAL_TIMEOUT_S = 2;

  private final TakSettings settings;

  public TakConnector(TakSettings settings) {
    this.settings = settings;
  }

  /** Returns {@code USER:PASSWORD} of the video URL, if it has them. */
  public @Nullable String findVideoLogin() {
    return settings.videoUrl() == null ? null : settings.videoUrl().getUserInfo();
  }

  @Override
  public void start(EventLoop loop, NodeSettings node) throws IOException {
    GeoReference origin = node.api().map().geoReference();
    if (origin == null) {
      throw new IOException(ORIGIN_ERROR);
    }
    Session session = new Session(loop, node, origin);
    session.publisher.connect();
    session.connection.open();
    var unused =
        loop.scheduleWithFixedDelay(
            session::pollIncidents, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public List<Finding> examine(NodeSettings node) {
    return List.of(
        NodeChecks.examineViewer("tak", node),
        node.api().map().geoReference() == null
            ? new Finding(Verdict.FAIL, "tak: origin", ORIGIN_ERROR)
            : new Finding(
                Verdict.OK, "tak: origin", node.api().map().geoReference().formatSetting()),
        examineServer());
  }

  private Finding examineServer() {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    CompletableFuture<String> error = new CompletableFuture<>();
    Runnable onOpen =
        () -> {
          var unused = error.completeOnTimeout("", REFUSAL_TIMEOUT_S, TimeUnit.SECONDS);
        };
    loops.execute(() -> new TakClient(loops.next(), settings, onOpen, error::complete));
    String cause = error.join();
    var unused = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    return cause.isEmpty()
        ? new Finding(
            Verdict.OK, "tak: server", settings.formatServer() + " accepts the connection")
        : new Finding(Verdict.FAIL, "tak: server", settings.formatServer() + ": " + cause);
  }

  private final class Session implements NodeConnection.Listener {
    private final NodeConnection connection;
    private final MarkerPublisher publisher;
    private final GeoReference origin;
    private JsonNode roster = MissingNode.getInstance();
    private boolean isPolling;

    Session(EventLoop loop, NodeSettings node, GeoReference origin) {
      this.origin = origin;
      connection = new NodeConnection(loop, node, "tak", this);
      publisher = new MarkerPublisher(loop, settings);
    }

    @Override
    public void onConnected() {
      isPolling = false;
      connection.subscribeRoster();
      loadRoster();
    }

    @Override
    public void onEvent(String name, JsonNode event) {
      if (name.equals("roster_changed")) {
        loadRoster();
      }
    }

    private void loadRoster() {
      connection.call("get_roster", Map.of(), reply -> roster = reply.path("result"));
    }

    /** Without a node nothing is sent, so the clients show the markers as stale. */
    private void pollIncidents() {
      if (!isPolling && connection.isConnected()) {
        isPolling = true;
        connection.call("get_status", Map.of(), this::onStatus);
      }
    }

    /** A screen that is cut off or revoked cannot learn that a share has ended. */
    private void onStatus(JsonNode reply) {
      boolean isInContact =
          !reply.at("/result/revoked").asBoolean()
              && reply.at("/result/alerts_sync_age_ms").asLong(Long.MAX_VALUE) <= MAX_SYNC_AGE_MS;
      connection.call(
          "get_incidents", Map.of("closed_limit", 0), list -> onIncidents(list, isInContact));
    }

    private void onIncidents(JsonNode reply, boolean isInContact) {
      boolean isCurrent = isInContact && reply.at("/result/current").asBoolean();
      List<JsonNode> incidents =
          reply
              .at("/result/incidents")
              .valueStream()
              .filter(incident -> incident.hasNonNull("share"))
              .toList();
      if (incidents.isEmpty()) {
        isPolling = false;
        publisher.publishMarkers(Map.of(), isCurrent);
        return;
      }
      connection.call(
          "get_feeds",
          Map.of(),
          feeds ->
              connection.call(
                  "get_contacts",
                  Map.of(),
                  contacts -> {
                    isPolling = false;
                    MarkerBuilder builder =
                        new MarkerBuilder(
                            origin,
                            settings.videoUrl(),
                            roster,
                            contacts.at("/result/contacts"),
                            feeds.at("/result/feeds"));
                    publisher.publishMarkers(builder.buildMarkers(incidents), isCurrent);
                  }));
    }
  }
}
