package org.guardmesh.gateway.tak;

import io.netty.channel.EventLoop;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** Keeps a TAK server's markers equal to the latest set. It queues nothing while disconnected. */
final class MarkerPublisher {
  private static final long RETRY_INTERVAL_S = 2;
  private static final long REFRESH_INTERVAL_US = CotEncoder.LIFETIME.toMillis() * 1000 / 3;

  private record SentMarker(Marker marker, long refreshUs) {}

  private final EventLoop loop;
  private final TakSettings settings;
  private final RateLimitedLog log = new RateLimitedLog();
  private final Map<String, SentMarker> sentByUid = new HashMap<>();
  private @Nullable TakClient client;

  MarkerPublisher(EventLoop loop, TakSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  void connect() {
    client = new TakClient(loop, settings, this::onOpen, this::onClosed);
  }

  private void onOpen() {
    Log.info("tak: connected to " + settings.formatServer());
    sentByUid.replaceAll((uid, sent) -> new SentMarker(sent.marker(), Long.MIN_VALUE));
  }

  private void onClosed(String cause) {
    if (!loop.isShuttingDown()) {
      log.warn("tak: no connection to " + settings.formatServer() + ": " + cause + "; retrying");
      var unused = loop.schedule(this::connect, RETRY_INTERVAL_S, TimeUnit.SECONDS);
    }
  }

  /**
   * Sends what has changed or is due.
   *
   * @param isCurrent false if the node may not know yet that a share has ended, so none may start
   */
  void publishMarkers(Map<String, Marker> markersByUid, boolean isCurrent) {
    TakClient server = client;
    if (server == null || !server.isOpen()) {
      return;
    }
    for (SentMarker sent : List.copyOf(sentByUid.values())) {
      if (!markersByUid.containsKey(sent.marker().uid())) {
        sentByUid.remove(sent.marker().uid());
        server.sendEvent(CotEncoder.encodeDeletion(sent.marker(), Instant.now()));
        Log.info("tak: removed " + sent.marker().callsign());
      }
    }
    long nowUs = DeviceClock.getLocalTimeUs();
    for (Marker marker : isCurrent ? markersByUid.values() : List.<Marker>of()) {
      SentMarker sent = sentByUid.get(marker.uid());
      if (sent == null) {
        Log.info("tak: sharing " + marker.callsign());
      }
      if (sent == null || !sent.marker().equals(marker) || nowUs >= sent.refreshUs()) {
        sentByUid.put(marker.uid(), new SentMarker(marker, nowUs + REFRESH_INTERVAL_US));
        server.sendEvent(CotEncoder.encodeMarker(marker, Instant.now()));
      }
    }
  }
}
