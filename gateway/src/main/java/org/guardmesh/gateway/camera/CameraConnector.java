package org.guardmesh.gateway.camera;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.connector.NodeChecks;
import org.guardmesh.gateway.ffmpeg.FfmpegProcess;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.loop.RateLimitedLog;

/** Offers the venue's RTSP cameras as feeds of a screen, and pulls each while it is watched. */
public final class CameraConnector implements Connector {
  private static final long CHECK_INTERVAL_MS = 250;

  private final CameraSettings settings;
  private final Map<Integer, CameraFeed> feedsByNumber = new TreeMap<>();

  public CameraConnector(CameraSettings settings) {
    this.settings = settings;
  }

  @Override
  public void start(EventLoop loop, NodeSettings node) {
    Session session = new Session(loop, node);
    session.connection.open();
    var unused =
        loop.scheduleWithFixedDelay(
            session::updateFeeds, 0, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void stop() {
    feedsByNumber.values().forEach(CameraFeed::stop);
    feedsByNumber.clear();
  }

  @Override
  public List<Finding> examine(NodeSettings node) {
    List<Finding> findings = new ArrayList<>();
    findings.add(NodeChecks.examineScreen("cameras", node));
    Finding encoder =
        FfmpegProcess.examineEncoder(
            "cameras: ffmpeg", CameraDecoder.formatOutputArguments(settings));
    findings.add(encoder);
    List<CameraSettings.Camera> cameras =
        encoder.verdict() == Verdict.OK ? settings.cameras() : List.of();
    for (int start = 0; start < cameras.size(); start += settings.maxActiveCount()) {
      cameras.stream()
          .skip(start)
          .limit(settings.maxActiveCount())
          .map(this::examineCamera)
          .toList()
          .forEach(finding -> findings.add(finding.join()));
    }
    return findings;
  }

  private CompletableFuture<Finding> examineCamera(CameraSettings.Camera camera) {
    CompletableFuture<String> error = new CompletableFuture<>();
    try {
      FfmpegProcess ffmpeg =
          CameraDecoder.start(
              settings, camera, Runnable::run, frame -> error.complete(""), error::complete);
      var unused =
          error
              .completeOnTimeout(
                  "it sends no video", CameraFeed.START_TIMEOUT_US, TimeUnit.MICROSECONDS)
              .thenRun(ffmpeg::stop);
    } catch (IOException exception) {
      error.complete(exception.getMessage());
    }
    return error.thenApply(
        cause ->
            cause.isEmpty()
                ? new Finding(Verdict.OK, camera.toString(), "a picture was decoded")
                : new Finding(Verdict.FAIL, camera.toString(), cause));
  }

  private final class Session implements NodeConnection.Listener {
    private final NodeConnection connection;
    private final RateLimitedLog log = new RateLimitedLog();

    /** Oldest first, so that a further camera displaces none. */
    private final Set<Integer> demandedNumbers = new LinkedHashSet<>();

    private boolean needsOffer;

    Session(EventLoop loop, NodeSettings node) {
      connection = new NodeConnection(loop, node, "cameras", this);
      for (CameraSettings.Camera camera : settings.cameras()) {
        feedsByNumber.put(
            camera.number(),
            new CameraFeed(loop, connection, settings, camera, () -> needsOffer = true));
      }
    }

    @Override
    public void onConnected() {
      offerCameras();
    }

    @Override
    public void onDisconnected() {
      demandedNumbers.clear();
      updateFeeds();
    }

    @Override
    public void onEvent(String name, JsonNode event) {
      if (name.equals("camera_demand")) {
        int number = event.path("number").asInt();
        if (event.path("demanded").asBoolean()) {
          demandedNumbers.add(number);
        } else {
          demandedNumbers.remove(number);
        }
        updateFeeds();
      }
    }

    /** A camera that waits for its next attempt leaves its share of the limit to the others. */
    private void updateFeeds() {
      feedsByNumber.forEach(
          (number, feed) -> {
            if (!demandedNumbers.contains(number)) {
              feed.stop();
            }
          });
      for (int number : demandedNumbers) {
        CameraFeed feed = feedsByNumber.get(number);
        if (feed != null && (feed.isRunning() || countRunning() < settings.maxActiveCount())) {
          feed.keepRunning();
        } else if (feed != null) {
          feed.setError(
              "its gateway already runs max_active (" + settings.maxActiveCount() + ") cameras");
        }
      }
      if (needsOffer) {
        offerCameras();
      }
    }

    private long countRunning() {
      return feedsByNumber.values().stream().filter(CameraFeed::isRunning).count();
    }

    private void offerCameras() {
      needsOffer = false;
      List<?> cameras =
          feedsByNumber.values().stream()
              .map(
                  feed ->
                      Json.createObject(
                          "number", feed.getCamera().number(),
                          "name", feed.getCamera().name(),
                          "error", feed.getError()))
              .toList();
      connection.call(
          "set_cameras",
          Map.of("codec", CameraDecoder.CODEC, "cameras", cameras),
          reply -> {
            if (reply.has("error")) {
              log.warn("cameras: the node refused: " + reply.at("/error/message").asText());
              needsOffer = true;
            }
          });
    }
  }
}
