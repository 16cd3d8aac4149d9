package org.guardmesh.gateway.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.api.MediaFrames;

/** One held talk button on a {@link NodeConnection}, from its request until {@link #release}. */
public final class Floor {
  /** The {@link #getRefusal} while the node is not connected. */
  public static final String NODE_DOWN = "node_down";

  private static final long RETRY_INTERVAL_US = 500_000;

  private final NodeConnection connection;
  private final String talkgroup;
  private final boolean isEmergency;
  private boolean isRequested;
  private boolean isAccepted;
  private boolean isGranted;
  private String refusal = "";
  private long nextRequestUs = Long.MIN_VALUE;

  public Floor(NodeConnection connection, String talkgroup, boolean isEmergency) {
    this.connection = connection;
    this.talkgroup = talkgroup;
    this.isEmergency = isEmergency;
  }

  public boolean isGranted() {
    return isGranted;
  }

  /** Returns why the floor is not granted, or "" while it is granted or undecided. */
  public String getRefusal() {
    return refusal;
  }

  /**
   * Requests the floor unless the node has the request. Call it periodically, because the node
   * keeps no request that it has answered with an error, or that came on an earlier connection.
   */
  public void request() {
    long nowUs = DeviceClock.getLocalTimeUs();
    if (!connection.isConnected()) {
      onDisconnected();
    } else if (!isRequested && nowUs >= nextRequestUs) {
      isRequested = true;
      connection.call(
          "talk",
          Map.of("talkgroup", talkgroup, "emergency", isEmergency),
          reply -> {
            isAccepted = isRequested = reply.has("result");
            if (!isAccepted) {
              refusal = reply.at("/error/reason").asText();
              nextRequestUs = nowUs + RETRY_INTERVAL_US;
            }
          });
    }
  }

  public void release() {
    connection.send("end_talk", "talkgroup", talkgroup);
  }

  public void onDisconnected() {
    isRequested = isAccepted = isGranted = false;
    refusal = NODE_DOWN;
  }

  /** Applies a talk event, and returns whether it is about this button. */
  public boolean onEvent(String name, JsonNode event) {
    // An event before the reply to the request belongs to an earlier press.
    if (!isAccepted
        || !name.startsWith("talk_")
        || !event.path("talkgroup").asText().equals(talkgroup)) {
      return false;
    }
    if (name.equals("talk_granted") || name.equals("talk_refused")) {
      isGranted = name.equals("talk_granted");
      refusal = event.path("reason").asText();
    }
    return true;
  }

  /** Sends a frame whose first sample has the local time {@code captureTimeUs}. */
  public void sendFrame(long number, long captureTimeUs, byte[] payload) {
    // Speech from before the node's start has no time on its clock.
    long deviceTimeUs = connection.getClock().getLowerBoundUs(captureTimeUs);
    if (isAccepted && deviceTimeUs >= 0 && connection.isWritable()) {
      connection.sendFrame(
          MediaFrames.encodeVoice(0, talkgroup, new VoiceFrame(number, deviceTimeUs, payload)));
    }
  }
}
