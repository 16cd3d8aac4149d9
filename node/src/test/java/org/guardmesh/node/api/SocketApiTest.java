package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
class SocketApiTest {
  private LocalNodes nodes;

  @BeforeEach
  void startNodes(@TempDir Path directory) throws Exception {
    nodes = new LocalNodes(directory);
  }

  @AfterEach
  void stopNodes() throws Exception {
    nodes.close();
  }

  @Test
  void cursorDeliversEachAlertOnceAcrossRestart() throws Exception {
    SocketClient sender = nodes.connect(1);
    sender.call("subscribe_alerts");
    List<String> expectedIds = new ArrayList<>();
    for (int index = 1; index <= 120; index++) {
      expectedIds.add(
          sender
              .call("submit_alert", "text", "alert " + index, "request_id", index)
              .at("/result/id")
              .asText());
    }
    assertThat(
            sender
                .call("submit_alert", "text", "alert 1", "request_id", 1)
                .at("/result/id")
                .asText())
        .isEqualTo(expectedIds.get(0));
    assertThat(sender.takeEvent("alert_status").get("status").asText()).isIn("saved", "delivered");
    List<String> actualIds = new ArrayList<>();
    String cursor = readAlerts("", actualIds, expectedIds.size());

    nodes.stopNode(2);
    expectedIds.add(
        sender.call("submit_alert", "text", "while device 2 is down").at("/result/id").asText());
    nodes.startNode(2);
    readAlerts(cursor, actualIds, expectedIds.size());

    assertThat(actualIds).isEqualTo(expectedIds);
  }

  /**
   * Reads device 2's alerts into {@code ids} until it has {@code count}, and returns the cursor.
   */
  private String readAlerts(String cursor, List<String> ids, int count) throws Exception {
    SocketClient reader = nodes.connect(2);
    reader.call("subscribe_alerts", "cursor", cursor);
    JsonNode event;
    do {
      event = reader.takeEvent("alerts");
      event.get("alerts").forEach(entry -> ids.add(entry.get("id").asText()));
    } while (ids.size() < count);
    return event.get("cursor").asText();
  }

  @Test
  void emergencyComesInAnUrgentEventAndInTheLogAndItsRequestIdIsNotReusable() throws Exception {
    SocketClient screen = nodes.connect(LocalNodes.SCREEN_ID);
    screen.call("subscribe_alerts");
    SocketClient sender = nodes.connect(1);
    sender.call("submit_alert", "text", "Spill", "request_id", 7);
    assertThat(
            sender
                .call("submit_alert", "emergency", true, "request_id", 7)
                .at("/error/reason")
                .asText())
        .isEqualTo("request_id_reused");
    String id =
        sender.call("submit_alert", "emergency", true, "request_id", 8).at("/result/id").asText();

    JsonNode event = screen.takeEvent("urgent_alerts");
    assertThat(event.findValuesAsText("id")).containsExactly(id);
    assertThat(event.at("/alerts/0/cursor").isNull()).isTrue();
    JsonNode next = screen.takeMessage(message -> message.findValuesAsText("id").contains(id));
    assertThat(next.get("event").asText()).isEqualTo("alerts");
  }

  @Test
  void retryOfAnAcceptedRequestReturnsItsIdAfterItsExpiry() throws Exception {
    SocketClient client = nodes.connect(1);
    String id =
        client.call("submit_alert", "text", "Smoke", "request_id", 7).at("/result/id").asText();

    assertThat(
            client
                .call("submit_alert", "text", "Smoke", "request_id", 7, "expires_at_ms", 1)
                .at("/result/id")
                .asText())
        .isNotEmpty()
        .isEqualTo(id);
  }

  @Test
  void failingDiskIsReportedAndItsAlertsAreNotDurableUntilItRecovers() throws Exception {
    Path store = nodes.getConfigFile(2).resolveSibling("data/store");
    Waits.waitUntil("the write check ends", () -> Files.notExists(store.resolve("write-check")));
    Path detachedStore = Files.move(store, store.resolveSibling("detached"));
    SocketClient client = nodes.connect(2);
    String id = nodes.connect(1).call("submit_alert", "text", "Smoke").at("/result/id").asText();

    Waits.waitUntil(
        "the disk error is reported",
        () -> client.call("get_status").at("/result/disk_error").isTextual());
    Waits.waitUntil(
        "the alert is shown",
        () -> client.call("read_alerts").findValuesAsText("id").equals(List.of(id)));

    assertThat(client.call("read_alerts").findValuesAsText("durable")).containsExactly("false");
    URI health = URI.create("http://127.0.0.1:" + nodes.getPort(2) + "/health");
    assertThat(((HttpURLConnection) health.toURL().openConnection()).getResponseCode())
        .isEqualTo(503);

    Files.move(detachedStore, store);
    Waits.waitUntil(
        "the alert is durable",
        () -> client.call("read_alerts").at("/result/alerts/0/durable").asBoolean());
    assertThat(client.call("get_status").at("/result/disk_error").isNull()).isTrue();
  }

  @Test
  void secondViewerStartsAtKeyframeAndOutlivesFirst() throws Exception {
    try (MediaSource camera = MediaSource.startCamera(nodes.connect(1), 2_000)) {
      SocketClient first = startWatching();
      SocketClient second = startWatching();
      assertThat(second.takeEvent("video_codec").get("codec").asText()).isEqualTo("vp8");
      first.close();
      waitForMoreFrames(second, 30);

      MediaSource.assertDecodable(first.getVideoFrames());
      MediaSource.assertDecodable(second.getVideoFrames());
    }
  }

  @Test
  void secondViewerIsRefusedWhileCameraSendsNoKeyframe() throws Exception {
    SocketClient camera = nodes.connect(2);
    SocketClient second = nodes.connect(2);
    SocketClient first = nodes.connect(2);
    first.call("watch", "source", 2);
    camera.call("publish", "codec", "vp8");
    long number = 0;
    while (first.getVideoFrames().size() < 10 && number < 1_000) {
      sendBaseFrame(camera, number++, first.getVideoFrames().isEmpty());
    }

    second.call("watch", "source", 2);
    boolean isRefused = false;
    for (int frameCount = 0; frameCount < 200 && !isRefused; frameCount++) {
      sendBaseFrame(camera, number++, false);
      isRefused = second.hasEvent("video_refused");
    }

    assertThat(isRefused).isTrue();
    assertThat(second.takeEvent("video_refused").get("reason").asText())
        .isEqualTo("waiting_for_keyframe");
    assertThat(second.getVideoFrames()).isEmpty();
    sendBaseFrame(camera, number, true);
    Waits.waitUntil("the keyframe arrives", () -> !second.getVideoFrames().isEmpty());
  }

  private static void sendBaseFrame(SocketClient camera, long number, boolean isKeyframe)
      throws InterruptedException {
    long reference = isKeyframe ? VideoFrame.NO_REFERENCE : number - 1;
    camera.sendBinary(
        MediaFrames.encodeVideo(
            0, new VideoFrame(number, 0, reference, camera.getDeviceTimeUs(), new byte[100])));
    Thread.sleep(33);
  }

  @Test
  void stalledViewerLosesFramesAndResumesDecodably() throws Exception {
    try (MediaSource camera = MediaSource.startCamera(nodes.connect(2), 100_000)) {
      SocketClient stalled = nodes.connect(2);
      stalled.call("watch", "source", 2);
      waitForMoreFrames(stalled, 1);
      // A refusal before the first frame is not about the stall.
      stalled.removeEvents("video_refused");
      SocketClient monitor = nodes.connect(2);
      stalled.setReading(false);
      Waits.waitUntil(
          "the node drops frames",
          () ->
              monitor
                      .call("get_counters")
                      .at("/result/counters/client_video_dropped_slow_reader")
                      .asInt()
                  > 30);
      long resumeTimeUs = stalled.getDeviceTimeUs();
      stalled.setReading(true);
      Waits.waitUntil(
          "live frames arrive",
          () ->
              stalled.getVideoFrames().stream()
                  .anyMatch(frame -> frame.captureTimeUs() > resumeTimeUs));

      assertThat(stalled.takeEvent("video_refused").get("reason").asText())
          .isEqualTo("slow_client");
      List<VideoFrame> frames = stalled.getVideoFrames();
      MediaSource.assertDecodable(frames);
      assertThat(frames.get(frames.size() - 1).number() - frames.get(0).number())
          .isGreaterThan(frames.size() + 5);
    }
  }

  @Test
  void closingConnectionReleasesCameraAndFloor() throws Exception {
    SocketClient first = nodes.connect(1);
    SocketClient second = nodes.connect(1);
    first.call("publish", "codec", "vp8");
    first.call("talk", "talkgroup", "north");
    first.takeEvent("talk_granted");
    assertThat(second.call("publish", "codec", "vp8").at("/error/reason").asText())
        .isEqualTo("camera_in_use");
    assertThat(second.call("talk", "talkgroup", "north").at("/error/reason").asText())
        .isEqualTo("busy");

    first.close();

    Waits.waitUntil(
        "the camera is free", () -> second.call("publish", "codec", "vp8").has("result"));
    SocketClient otherGuard = nodes.connect(2);
    otherGuard.call("talk", "talkgroup", "north");
    assertThat(otherGuard.takeEvent("talk_granted").get("talkgroup").asText()).isEqualTo("north");
  }

  @Test
  void emergencyTakesButtonFromAnotherClientOfTheDevice() throws Exception {
    SocketClient normal = nodes.connect(1);
    SocketClient emergency = nodes.connect(1);
    normal.call("talk", "talkgroup", "north");
    normal.takeEvent("talk_granted");

    emergency.call("talk", "talkgroup", "north", "emergency", true);

    assertThat(normal.takeEvent("talk_refused").get("reason").asText()).isEqualTo("preempted");
    assertThat(emergency.takeEvent("talk_granted").get("talkgroup").asText()).isEqualTo("north");
  }

  @Test
  void voiceReachesOnlyClientsThatListen() throws Exception {
    SocketClient listener = nodes.connect(2);
    SocketClient other = nodes.connect(2);
    listener.call("listen");
    try (MediaSource microphone = MediaSource.startMicrophone(nodes.connect(1), "north")) {
      Waits.waitUntil("voice arrives", () -> listener.getVoiceFrames().size() >= 10);
    }
    assertThat(listener.getVoiceFrames())
        .allSatisfy(
            frame ->
                assertThat(frame.payload())
                    .isEqualTo(MediaSource.createPayload(frame.number(), 80)));
    assertThat(other.getVoiceFrames()).isEmpty();
  }

  @Test
  void talkerIsToldWhoHearsIt() throws Exception {
    SocketClient talker = nodes.connect(1);
    nodes.connect(LocalNodes.SCREEN_ID).call("set_talkgroups", "talkgroups", List.of("north"));

    try (MediaSource microphone = MediaSource.startMicrophone(talker, "north")) {
      JsonNode event = talker.takeEvent("talk_audience");

      assertThat(event.get("talkgroup").asText()).isEqualTo("north");
      assertThat(event.get("command").asText()).isEqualTo("listening");
      assertThat(event.get("stored").asBoolean()).isTrue();
    }
  }

  @Test
  void eachClientHearsOnlyItsOwnTalkgroups() throws Exception {
    SocketClient selecting = nodes.connect(2);
    SocketClient defaulting = nodes.connect(2);
    SocketClient muted = nodes.connect(2);
    selecting.call("set_talkgroups", "talkgroups", List.of("north"));
    for (SocketClient client : List.of(selecting, defaulting, muted)) {
      client.call("listen");
    }
    muted.call("set_talkgroups", "talkgroups", List.of());
    assertThat(selecting.call("set_talkgroups", "talkgroups", List.of("")).has("error")).isTrue();

    try (MediaSource microphone = MediaSource.startMicrophone(nodes.connect(1), "north")) {
      Waits.waitUntil(
          "voice arrives",
          () ->
              selecting.getVoiceFrames().size() >= 10 && defaulting.getVoiceFrames().size() >= 10);
    }

    assertThat(muted.getVoiceFrames()).isEmpty();
    selecting.close();
    defaulting.close();
    Waits.waitUntil(
        "the node leaves the talkgroup",
        () -> muted.call("get_status").at("/result/talkgroups").isEmpty());
  }

  @Test
  void laterViewerLearnsOfStandingRefusal() throws Exception {
    for (int viewerIndex = 0; viewerIndex < 2; viewerIndex++) {
      SocketClient viewer = nodes.connect(2);
      viewer.call("watch", "source", 1);
      assertThat(viewer.takeEvent("video_refused").get("source").asInt()).isEqualTo(1);
    }
  }

  @Test
  void badFrameGetsAnErrorAndKeepsTheConnection() throws Exception {
    SocketClient client = nodes.connect(1);
    client.call("publish", "codec", "vp8");
    long nowUs = client.getDeviceTimeUs();
    Map<String, byte[]> framesByMessage =
        Map.of(
            "needs 28 bytes", new byte[3],
            "first byte", new byte[40],
            "device clock",
                MediaFrames.encodeVideo(
                    0, new VideoFrame(0, 0, -1, 1_000 * System.currentTimeMillis(), new byte[1])),
            "layer", MediaFrames.encodeVideo(0, new VideoFrame(0, 9, -1, nowUs, new byte[1])),
            "talk request",
                MediaFrames.encodeVoice(0, "north", new VoiceFrame(0, nowUs, new byte[1])));
    for (Map.Entry<String, byte[]> frame : framesByMessage.entrySet()) {
      client.sendBinary(frame.getValue());
      assertThat(client.takeMessage(message -> message.has("error")).at("/error/message").asText())
          .contains(frame.getKey());
    }
    assertThat(client.call("get_status").at("/result/publishing").asBoolean()).isTrue();
  }

  private SocketClient startWatching() throws Exception {
    SocketClient viewer = nodes.connect(2);
    viewer.call("watch", "source", 1);
    waitForMoreFrames(viewer, 10);
    return viewer;
  }

  private static void waitForMoreFrames(SocketClient viewer, int frameCount) throws Exception {
    int expectedCount = viewer.getVideoFrames().size() + frameCount;
    Waits.waitUntil("video arrives", () -> viewer.getVideoFrames().size() >= expectedCount);
  }
}
