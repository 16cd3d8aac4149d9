package org.guardmesh.system.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;
import org.guardmesh.system.testing.RecordedChain;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs examples/client.py on guard 1 of a chain of node processes. */
class ReferenceClientTest {
  private static final Path SCRIPT = Path.of("../examples/client.py");
  private static final int CLIENT_ID = 1;
  private static final int PEER_ID = 3;
  private static final int VOICE_BYTES = 60;

  /** Longer than the 1.5 s for which a video frame is live. */
  private static final long PAUSE_MS = 2_000;

  private static Cluster cluster;

  @TempDir Path directory;
  private Process client;

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws IOException {
    Programs.findProgram("python3");
    cluster = RecordedChain.start(directory, Map.of(), Map.of());
  }

  @AfterAll
  static void stopNodes() {
    cluster.close();
  }

  @AfterEach
  void stopClient() throws InterruptedException {
    client.destroyForcibly().waitFor();
  }

  @Test
  @Gate
  void alertOutlastsARestartAndIsSentOnce() throws Exception {
    restartNode();
    startClient("alert", "Fight at gate 4");

    assertThat(waitForExit()).isZero();
    try (SocketClient peer = connect(PEER_ID)) {
      Waits.waitUntil(
          "the alert arrives", () -> !peer.call("read_alerts").at("/result/alerts").isEmpty());
      JsonNode alerts = peer.call("read_alerts").at("/result/alerts");
      assertThat(alerts.findValuesAsText("text")).containsExactly("Fight at gate 4");
      assertThat(alerts.findValuesAsText("id")).isEqualTo(readOutput("stdout"));
    }
    assertThat(Files.readAllLines(SCRIPT)).hasSizeLessThan(200);
  }

  @Test
  @SuppressWarnings("try") // The camera runs until it is closed.
  void watchDropsFramesThatAgedInItsBufferAndOutlastsARestart() throws Exception {
    try (SocketClient peer = connect(PEER_ID);
        MediaSource camera = MediaSource.startCamera(peer, 500, false)) {
      startClient("watch", String.valueOf(PEER_ID));
      waitForMoreFrames();
      List<Long> staleNumbers;
      try (SocketClient witness = connect(CLIENT_ID)) {
        witness.call("watch", "source", PEER_ID);
        Programs.runProgram("kill", "-STOP", String.valueOf(client.pid()));
        long pauseUs = witness.getDeviceTimeUs();
        Waits.waitUntil(
            "frames arrive in the pause", () -> listNumbersAfter(witness, pauseUs).size() > 10);
        staleNumbers = listNumbersAfter(witness, pauseUs);
      }
      Thread.sleep(PAUSE_MS);
      Programs.runProgram("kill", "-CONT", String.valueOf(client.pid()));
      waitForMoreFrames();

      restartNode();
      waitForReconnection();
      waitForMoreFrames();

      List<VideoFrame> frames = readFrames();
      assertThat(frames.stream().map(VideoFrame::number)).doesNotContainAnyElementsOf(staleNumbers);
      assertFramesDecodable(frames);
    }
  }

  @Test
  void talkResumesAfterARestart() throws Exception {
    try (SocketClient peer = connect(PEER_ID)) {
      peer.call("listen");
      List<String> packets = createPackets(10_000);
      Files.write(directory.resolve("stdin"), packets);
      startClient("talk", "north");
      Waits.waitUntil("speech arrives", () -> peer.getVoiceFrames().size() > 20);

      restartNode();
      waitForReconnection();
      int count = peer.getVoiceFrames().size();
      Waits.waitUntil("speech resumes", () -> peer.getVoiceFrames().size() > count + 30);

      assertThat(
              peer.getVoiceFrames().stream()
                  .map(
                      frame ->
                          packets.indexOf(Base64.getEncoder().encodeToString(frame.payload()))))
          .doesNotContain(-1)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void talkDropsLiveSpeechThatWaitedForTheFloor() throws Exception {
    try (SocketClient peer = connect(PEER_ID)) {
      peer.call("listen");
      peer.call("talk", "talkgroup", "north", "emergency", true);
      peer.takeEvent("talk_granted");
      List<String> packets = createPackets(700);
      startClient("talk", "north");
      writePackets(packets);
      Waits.waitUntil(
          "the floor is refused", () -> readOutput("stderr").toString().contains("talk_refused"));
      Thread.sleep(PAUSE_MS);
      int earlierCount = peer.getVoiceFrames().size();

      peer.call("end_talk", "talkgroup", "north");
      Waits.waitUntil("speech arrives", () -> peer.getVoiceFrames().size() > earlierCount);

      String first =
          Base64.getEncoder().encodeToString(peer.getVoiceFrames().get(earlierCount).payload());
      assertThat(packets.indexOf(first)).isGreaterThan(earlierCount + 50);
    }
  }

  @Test
  void talkDropsLiveSpeechThatWaitedThroughItsOwnPause() throws Exception {
    try (SocketClient peer = connect(PEER_ID)) {
      peer.call("listen");
      List<String> packets = createPackets(700);
      startClient("talk", "north");
      Waits.waitUntil(
          "speech arrives",
          () -> {
            writePackets(packets.subList(0, 1));
            return !peer.getVoiceFrames().isEmpty();
          });
      // The client waits for input when it is paused.
      Thread.sleep(PAUSE_MS);
      Programs.runProgram("kill", "-STOP", String.valueOf(client.pid()));
      writePackets(packets.subList(1, packets.size()));
      Thread.sleep(PAUSE_MS);
      int earlierCount = peer.getVoiceFrames().size();

      Programs.runProgram("kill", "-CONT", String.valueOf(client.pid()));
      Waits.waitUntil("speech resumes", () -> peer.getVoiceFrames().size() > earlierCount);

      String first =
          Base64.getEncoder().encodeToString(peer.getVoiceFrames().get(earlierCount).payload());
      assertThat(packets.indexOf(first)).isGreaterThan(50);
    }
  }

  @Test
  void talkFailsIfItDroppedSpeech() throws Exception {
    try (SocketClient peer = connect(PEER_ID)) {
      peer.call("talk", "talkgroup", "north", "emergency", true);
      peer.takeEvent("talk_granted");
      startClient("talk", "north");
      writePackets(createPackets(50));
      client.outputWriter().close();

      assertThat(waitForExit()).isEqualTo(1);
      assertThat(directory.resolve("stderr")).content().contains("late packets of a pipe");
    }
  }

  @Test
  void talkOfAFileEndsIfTheTalkgroupIsForbidden() throws Exception {
    Files.write(directory.resolve("stdin"), createPackets(50));
    startClient("talk", "call-" + CLIENT_ID);

    assertThat(waitForExit()).isEqualTo(1);
    assertThat(directory.resolve("stderr")).content().contains("may not talk on 'call-1'");
  }

  private void writePackets(List<String> packets) throws IOException {
    client.outputWriter().write(String.join("\n", packets) + "\n");
    client.outputWriter().flush();
  }

  @Test
  void talkFinishesAFileThatOutlastsTheTimeLimit() throws Exception {
    Files.write(directory.resolve("stdin"), createPackets(62 * 50));
    startClient("talk", "north");

    assertThat(client.waitFor(180, TimeUnit.SECONDS)).isTrue();
    assertThat(client.exitValue()).isZero();
  }

  private static List<String> createPackets(int count) {
    return LongStream.range(0, count)
        .mapToObj(
            index ->
                Base64.getEncoder().encodeToString(MediaSource.createPayload(index, VOICE_BYTES)))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "talk, nowhere, unknown_talkgroup",
    "talk, north, expected one base64 packet",
    "watch, gate, expected a device ID"
  })
  void badInputEndsWithItsCause(String command, String subject, String expected) throws Exception {
    Files.writeString(directory.resolve("stdin"), "not base64!\n", StandardCharsets.UTF_8);
    startClient(command, subject);

    assertThat(waitForExit()).isEqualTo(1);
    assertThat(directory.resolve("stderr"))
        .content()
        .contains(expected)
        .doesNotContain("Traceback");
  }

  /** A keyframe from a cache may repeat frames after a restart, so each run is checked alone. */
  private static void assertFramesDecodable(List<VideoFrame> frames) {
    List<VideoFrame> run = new ArrayList<>();
    for (VideoFrame frame : frames) {
      if (frame.reference() == VideoFrame.NO_REFERENCE) {
        MediaSource.assertDecodable(run);
        run.clear();
      }
      run.add(frame);
    }
    MediaSource.assertDecodable(run);
  }

  private static List<Long> listNumbersAfter(SocketClient viewer, long timeUs) {
    return viewer.getVideoFrames().stream()
        .filter(frame -> frame.captureTimeUs() > timeUs)
        .map(VideoFrame::number)
        .toList();
  }

  private void waitForMoreFrames() throws Exception {
    int count = readOutput("stdout").size();
    Waits.waitUntil("the client prints frames", () -> readOutput("stdout").size() > count + 20);
  }

  private void waitForReconnection() throws Exception {
    Waits.waitUntil(
        "the client reconnects", () -> readOutput("stderr").toString().contains("reconnecting"));
  }

  private List<VideoFrame> readFrames() throws IOException {
    return readOutput("stdout").stream()
        .map(line -> line.split(" ", -1))
        .map(
            fields ->
                new VideoFrame(
                    Long.parseLong(fields[0]),
                    Integer.parseInt(fields[1]),
                    Long.parseLong(fields[2]),
                    0,
                    Base64.getDecoder().decode(fields[3])))
        .toList();
  }

  /** Returns the complete lines of an output file. */
  private List<String> readOutput(String name) throws IOException {
    String text = Files.readString(directory.resolve(name));
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
  }

  private void startClient(String command, String subject) throws IOException {
    Endpoint endpoint = cluster.getEndpoint(CLIENT_ID);
    String link = "http://127.0.0.1:%d/#token=%s".formatted(endpoint.port(), endpoint.token());
    ProcessBuilder builder =
        new ProcessBuilder(SCRIPT.toString(), link, command, subject)
            .redirectOutput(directory.resolve("stdout").toFile())
            .redirectError(directory.resolve("stderr").toFile());
    if (Files.exists(directory.resolve("stdin"))) {
      builder.redirectInput(directory.resolve("stdin").toFile());
    }
    client = builder.start();
  }

  private int waitForExit() throws InterruptedException {
    assertThat(client.waitFor(Waits.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return client.exitValue();
  }

  private static void restartNode() {
    cluster.scheduleAction(
        new Action.Crash(cluster.getTimeS(), DeviceIds.of(CLIENT_ID), 1.0, Disk.KEEP));
  }

  private static SocketClient connect(int deviceId) throws Exception {
    Endpoint endpoint = cluster.getEndpoint(deviceId);
    return new SocketClient(endpoint.port(), endpoint.token());
  }
}
