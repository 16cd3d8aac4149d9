package org.guardmesh.gateway.rtsp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.rtsp.RtspSettings.Access;
import org.guardmesh.gateway.rtsp.RtspSettings.User;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.rtp.Packetizer;
import org.jspecify.annotations.Nullable;

/** Decides what each path shows, and connects the players to the node's feeds. */
final class FeedHub implements NodeConnection.Listener, WatchedFeed.TranscoderLimit {
  /** The node's limit on one connection's watches. */
  static final int MAX_FEED_COUNT = 64;

  private static final long UPDATE_INTERVAL_MS = 250;

  private final EventLoop loop;
  private final RtspSettings settings;
  private final NodeConnection connection;
  private final EmergencySlots slots;
  private final Placeholder placeholder = new Placeholder();
  private final Map<Integer, WatchedFeed> feedsBySource = new LinkedHashMap<>();
  private final Map<Player, Integer> sourcesByPlayer = new LinkedHashMap<>();
  private final Map<Integer, VideoCodec> liveCodecsBySource = new HashMap<>();
  private final Set<Integer> emergencySources = new HashSet<>();
  private final Set<Integer> deviceIds = new HashSet<>();

  /** The senders of the open alerts of shared incidents. */
  private final Set<Integer> sharedSources = new HashSet<>();

  private boolean mayWatch;
  private boolean isPolling;

  FeedHub(EventLoop loop, NodeSettings node, RtspSettings settings) throws IOException {
    this.loop = loop;
    this.settings = settings;
    connection = new NodeConnection(loop, node, "rtsp", this);
    slots = new EmergencySlots(settings.emergencyPathCount());
  }

  void start() {
    connection.open();
    var unused =
        loop.scheduleWithFixedDelay(this::update, 0, UPDATE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void stop() {
    connection.close();
    feedsBySource.values().forEach(WatchedFeed::stopTranscoder);
  }

  /** Refuses a path that cannot be played. A camera that is off is no reason. */
  void checkPath(StreamPath path, User user) throws RtspException {
    if (!connection.isConnected() || deviceIds.isEmpty()) {
      throw new RtspException(503, "The gateway has no connection to its node");
    }
    if (!mayWatch) {
      throw new RtspException(403, "The gateway's device may not watch video");
    }
    if (!isPermitted(path, user)) {
      throw new RtspException(403, "This user may play only the devices of shared incidents");
    }
    if (path.isEmergency() && path.number() > settings.emergencyPathCount()) {
      throw new RtspException(404, "emergency_paths is " + settings.emergencyPathCount());
    }
    if (!path.isEmergency() && !deviceIds.contains(path.number())) {
      throw new RtspException(404, "Device " + path.number() + " is not enrolled");
    }
  }

  private boolean isPermitted(StreamPath path, User user) {
    return user.access() == Access.ALL
        || (!path.isEmergency() && sharedSources.contains(path.number()));
  }

  boolean isPlaying(Player player) {
    return sourcesByPlayer.containsKey(player);
  }

  void addPlayer(Player player) throws RtspException {
    if (isPlaying(player)) {
      return;
    }
    StreamPath path = player.getPath();
    checkPath(path, player.getUser());
    checkCapacity(path);
    Log.info("rtsp: playing " + player);
    sourcesByPlayer.put(player, EmergencySlots.NO_SOURCE);
    player.restart(liveCodecsBySource.containsKey(findSource(player)));
    // The response to PLAY must precede the first packet.
    loop.execute(this::attachPlayers);
  }

  private void checkCapacity(StreamPath path) throws RtspException {
    int source = path.isEmergency() ? slots.getSource(path.number()) : path.number();
    WatchedFeed feed = feedsBySource.get(source);
    // Each emergency path may need a watch of its own at any time.
    Set<String> playedPaths = new HashSet<>(Set.of(path.isEmergency() + "/" + path.number()));
    sourcesByPlayer.keySet().stream()
        .map(Player::getPath)
        .forEach(played -> playedPaths.add(played.isEmergency() + "/" + played.number()));
    if (playedPaths.size() > MAX_FEED_COUNT) {
      throw new RtspException(503, "The gateway already serves " + MAX_FEED_COUNT + " paths");
    }
    VideoCodec codec = liveCodecsBySource.getOrDefault(source, path.codec());
    if (codec != path.codec() && (path.codec() != VideoCodec.H264 || codec == VideoCodec.UNKNOWN)) {
      throw new RtspException(415, "The codec of device " + source + " is " + codec);
    }
    if (codec != path.codec() && (feed == null || !feed.isTranscoding()) && !isAvailable(source)) {
      throw new RtspException(503, "max_transcoders is " + settings.maxTranscoderCount());
    }
  }

  void removePlayer(Player player) {
    if (isPlaying(player)) {
      detachPlayer(player);
      sourcesByPlayer.remove(player);
      Log.info("rtsp: stopped " + player);
    }
  }

  @Override
  public boolean isAvailable(int source) {
    return hasFreeTranscoder() || findYieldingFeed(source) != null;
  }

  @Override
  public void reserveTranscoder(int source) {
    WatchedFeed feed = hasFreeTranscoder() ? null : findYieldingFeed(source);
    if (feed != null) {
      feed.onTranscoderFailed("max_transcoders are running, and an emergency takes this one");
    }
  }

  private boolean hasFreeTranscoder() {
    return feedsBySource.values().stream().filter(WatchedFeed::isTranscoding).count()
        < settings.maxTranscoderCount();
  }

  /** Returns the newest transcoded feed of the lowest rank, if that is below {@code source}'s. */
  private @Nullable WatchedFeed findYieldingFeed(int source) {
    WatchedFeed yielding = null;
    int maxRank = getRank(source) - 1;
    for (Map.Entry<Integer, WatchedFeed> entry : feedsBySource.entrySet()) {
      if (entry.getValue().isTranscoding() && getRank(entry.getKey()) <= maxRank) {
        maxRank = getRank(entry.getKey());
        yielding = entry.getValue();
      }
    }
    return yielding;
  }

  /** Returns 2 for a source on an emergency path, 1 for any other emergency, and otherwise 0. */
  private int getRank(int source) {
    return slots.contains(source) ? 2 : emergencySources.contains(source) ? 1 : 0;
  }

  private int findSource(Player player) {
    StreamPath path = player.getPath();
    return path.isEmergency() ? slots.getSource(path.number()) : path.number();
  }

  /** Ends the old watches before it starts the new ones, which could exceed the node's limit. */
  private void attachPlayers() {
    List<Player> movedPlayers = new ArrayList<>(sourcesByPlayer.keySet());
    movedPlayers.removeIf(player -> sourcesByPlayer.getOrDefault(player, 0) == findSource(player));
    movedPlayers.forEach(this::detachPlayer);
    for (Player player : movedPlayers) {
      int source = findSource(player);
      sourcesByPlayer.put(player, source);
      player.restart(liveCodecsBySource.containsKey(source));
      if (source != EmergencySlots.NO_SOURCE) {
        feedsBySource
            .computeIfAbsent(source, unused -> new WatchedFeed(loop, connection, source, this))
            .addPlayer(player);
      }
    }
  }

  private void detachPlayer(Player player) {
    WatchedFeed feed = feedsBySource.get(sourcesByPlayer.get(player));
    if (feed != null) {
      feed.removePlayer(player);
      feedsBySource.values().removeIf(each -> !each.hasPlayers());
    }
  }

  private void update() {
    long nowUs = DeviceClock.getLocalTimeUs();
    Packetizer.Payloads picture = placeholder.getNextPicture();
    sourcesByPlayer.keySet().forEach(player -> player.sendPlaceholderIfDue(picture, nowUs));
    feedsBySource.values().forEach(feed -> feed.repeatWatchIfDue(nowUs));
    if (!isPolling && connection.isConnected()) {
      isPolling = true;
      connection.call("get_feeds", Map.of(), this::onFeeds);
    }
  }

  private void onFeeds(JsonNode reply) {
    liveCodecsBySource.clear();
    for (JsonNode feed : reply.at("/result/feeds")) {
      liveCodecsBySource.put(
          feed.path("source").asInt(), VideoCodec.fromLabel(feed.path("codec").asText()));
    }
    connection.call("get_incidents", Map.of("closed_limit", 0), this::onIncidents);
  }

  private void onIncidents(JsonNode reply) {
    isPolling = false;
    List<List<Integer>> sendersByIncident = new ArrayList<>();
    for (JsonNode incident : reply.at("/result/incidents")) {
      List<Integer> senders = new ArrayList<>();
      for (JsonNode alert : incident.path("open_alerts")) {
        if (alert.path("emergency").asBoolean()) {
          senders.add(alert.path("sender").asInt());
        }
      }
      sendersByIncident.add(senders);
    }
    updateSharedSources(reply.path("result"));
    emergencySources.clear();
    sendersByIncident.forEach(emergencySources::addAll);
    slots.assignSources(sendersByIncident, liveCodecsBySource.keySet());
    attachPlayers();
  }

  /** A node that is catching up may not know yet that a share has ended, so none starts then. */
  private void updateSharedSources(JsonNode result) {
    Set<Integer> sources = new HashSet<>();
    for (JsonNode incident : result.path("incidents")) {
      if (incident.hasNonNull("share")) {
        incident.path("open_alerts").forEach(alert -> sources.add(alert.path("sender").asInt()));
      }
    }
    sharedSources.retainAll(sources);
    if (result.path("current").asBoolean()) {
      sharedSources.addAll(sources);
    }
    closePlayers(
        player -> !isPermitted(player.getPath(), player.getUser()), "it is no longer shared");
  }

  @Override
  public void onDisconnected() {
    updateSharedSources(MissingNode.getInstance());
  }

  @Override
  public void onConnected() {
    isPolling = false;
    connection.subscribeRoster();
    loadRoster();
    feedsBySource.values().forEach(WatchedFeed::watchSource);
  }

  private void loadRoster() {
    connection.call(
        "get_roster",
        Map.of(),
        reply -> {
          deviceIds.clear();
          reply.at("/result/devices").forEach(device -> deviceIds.add(device.path("id").asInt()));
          mayWatch = reply.at("/result/may_watch").asBoolean();
          if (!mayWatch) {
            closePlayers();
          }
        });
  }

  private void closePlayers() {
    closePlayers(player -> true, "the gateway's device may not watch video");
  }

  private void closePlayers(Predicate<Player> condition, String cause) {
    for (Player player : sourcesByPlayer.keySet().stream().filter(condition).toList()) {
      removePlayer(player);
      player.close(cause);
    }
  }

  @Override
  public void onEvent(String name, JsonNode event) {
    WatchedFeed feed = feedsBySource.get(event.path("source").asInt());
    if (name.equals("roster_changed")) {
      loadRoster();
    } else if (name.equals("video_codec") && feed != null) {
      feed.setCodec(event.path("codec").asText());
    } else if (name.equals("video_refused") && event.path("reason").asText().equals("forbidden")) {
      closePlayers();
    } else if (name.equals("video_refused") && feed != null) {
      feed.onRefused(event.path("reason").asText());
    }
  }

  @Override
  public void onFrame(MediaFrames.Message message) {
    if (message instanceof MediaFrames.Video video) {
      WatchedFeed feed = feedsBySource.get(video.source());
      if (feed != null) {
        feed.onFrame(video.frame());
      }
    }
  }
}
