package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;

/**
 * Keeps each press of the emergency key, in memory and on disk, until other devices have its alert.
 * The request ID makes a repeated submission harmless.
 */
final class EmergencyOutbox {
  private static final String FILE_PREFIX = "press-";
  private static final long LATE_SAVE_US = 2_000_000;
  private static final long MAX_REQUEST_ID = (1L << 53) - 1;

  private static final class Press {
    final long requestId;
    final long localTimeUs;
    final String staffId;

    /** The alert's ID, or "" unless the present connection has accepted it. */
    String alertId = "";

    boolean isInFlight;

    Press(long requestId, long localTimeUs, String staffId) {
      this.requestId = requestId;
      this.localTimeUs = localTimeUs;
      this.staffId = staffId;
    }
  }

  private final NodeConnection connection;
  private final StateDirectory state;
  private final Runnable lateSaveListener;
  private final List<Press> presses = new ArrayList<>();
  private final SecureRandom random = new SecureRandom();
  private final RateLimitedLog log = new RateLimitedLog();

  /** {@code lateSaveListener} runs when other devices have saved a press that had to wait. */
  EmergencyOutbox(NodeConnection connection, StateDirectory state, Runnable lateSaveListener) {
    this.lateSaveListener = lateSaveListener;
    this.connection = connection;
    this.state = state;
    state.readFiles(FILE_PREFIX + "[1-9]*").forEach(this::restorePress);
  }

  /** Raises an emergency of the holder {@code staffId}, and returns its request ID. */
  long addPress(String staffId) {
    long requestId = 1 + random.nextLong(MAX_REQUEST_ID);
    presses.add(new Press(requestId, DeviceClock.getLocalTimeUs(), staffId));
    state.writeFile(
        FILE_PREFIX + requestId,
        Map.of("pressed_at_ms", System.currentTimeMillis(), "staff_id", staffId));
    submitPresses();
    Log.info("the emergency key was pressed");
    return requestId;
  }

  /** Submits the presses that the node has refused or not seen. */
  void submitPresses() {
    for (Press press : presses) {
      if (connection.isConnected() && press.alertId.isEmpty() && !press.isInFlight) {
        press.isInFlight = true;
        long ageMs = (DeviceClock.getLocalTimeUs() - press.localTimeUs) / 1_000;
        connection.call(
            "submit_alert",
            Json.createObject(
                "type",
                "emergency",
                "emergency",
                true,
                "request_id",
                press.requestId,
                "author_staff_id",
                press.staffId,
                "age_ms",
                Math.min(ageMs, Integer.MAX_VALUE)),
            reply -> onReply(press, reply));
      }
    }
  }

  void onDisconnected() {
    for (Press press : presses) {
      press.alertId = "";
      press.isInFlight = false;
    }
  }

  /** Applies an {@code alert_status} event, or the result of a submission. */
  void onStatus(JsonNode status) {
    if (!status.path("status").asText().equals("sending")) {
      String alertId = status.path("id").asText();
      long nowUs = DeviceClock.getLocalTimeUs();
      if (presses.stream()
          .anyMatch(
              press -> press.alertId.equals(alertId) && nowUs - press.localTimeUs > LATE_SAVE_US)) {
        lateSaveListener.run();
      }
      removePress(alertId);
    }
  }

  /** Forgets the press of the alert {@code alertId}, if there is one. */
  void removePress(String alertId) {
    for (Press press : List.copyOf(presses)) {
      if (!alertId.isEmpty() && press.alertId.equals(alertId)) {
        presses.remove(press);
        state.deleteFile(FILE_PREFIX + press.requestId);
      }
    }
  }

  private void onReply(Press press, JsonNode reply) {
    press.isInFlight = false;
    if (reply.has("error")) {
      log.warn("the node refused an emergency: " + reply.at("/error/message").asText());
    } else {
      press.alertId = reply.at("/result/id").asText();
      onStatus(reply.path("result"));
    }
  }

  private void restorePress(String fileName, JsonNode content) {
    String requestId = fileName.substring(FILE_PREFIX.length());
    if (requestId.matches("\\d{1,16}") && Long.parseLong(requestId) <= MAX_REQUEST_ID) {
      long nowMs = System.currentTimeMillis();
      long ageMs = Math.max(0, nowMs - content.path("pressed_at_ms").asLong(nowMs));
      presses.add(
          new Press(
              Long.parseLong(requestId),
              DeviceClock.getLocalTimeUs() - ageMs * 1_000,
              content.path("staff_id").asText()));
    }
  }
}
