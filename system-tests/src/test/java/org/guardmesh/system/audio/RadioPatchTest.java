package org.guardmesh.system.audio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.LocalNodes.SCREEN_ID;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway on the screen of three whole nodes, which patches their talkgroup to a radio. */
class RadioPatchTest {
  private static final int FIRST_WORD_HZ = 600;
  private static final int SPEECH_HZ = 1_400;
  private static final String SRTP_KEY =
      Base64.getEncoder()
          .encodeToString("thirty bytes for the test only".getBytes(StandardCharsets.UTF_8));

  private final List<Executable> cleanups = new ArrayList<>();
  @TempDir Path directory;
  private LocalNodes nodes;
  private SocketClient guard;
  private SocketClient wall;
  private RadioPeer radio;
  private Gateway gateway;

  @BeforeEach
  void startNodes() throws Exception {
    nodes = new LocalNodes(directory);
    cleanups.add(nodes::close);
    radio = new RadioPeer();
    cleanups.add(radio::close);
    guard = nodes.connect(1);
    guard.call("listen");
    wall = nodes.connect(SCREEN_ID);
    wall.call("listen");
  }

  @AfterEach
  void stopEverything() {
    Assertions.assertAll(cleanups);
  }

  @ParameterizedTest
  @CsvSource({
    "pcmu, 0, PCMU/8000, pcm_mulaw -ar 8000, false",
    "pcma, 8, PCMA/8000, pcm_alaw -ar 8000, true",
    "opus, 97, opus/48000/2, libopus, false"
  })
  void exchangesSpeechWithFfmpeg(
      String codec, int payloadType, String format, String encoder, boolean isSrtp)
      throws Exception {
    int patchPort = RadioPeer.findFreePort();
    int peerPort = RadioPeer.findFreePort();
    startGateway(
        formatPatch(codec, payloadType, patchPort, peerPort)
            + (isSrtp ? ", srtp_key: " + SRTP_KEY : ""));
    String suite = "AES_CM_128_HMAC_SHA1_80";
    Path description =
        Files.writeString(
            directory.resolve("radio.sdp"),
            "v=0\nc=IN IP4 127.0.0.1\nm=audio %d RTP/%s %d\na=rtpmap:%d %s\n"
                    .formatted(peerPort, isSrtp ? "SAVP" : "AVP", payloadType, payloadType, format)
                + (isSrtp ? "a=crypto:1 " + suite + " inline:" + SRTP_KEY + "\n" : ""));

    String ffmpeg = "ffmpeg -v error -nostdin ";
    assertRadioReachesTheMesh(
        ffmpeg
            + "-re -i "
            + createPhrase()
            + " -af asetnsamples=960 -c:a "
            + encoder
            + " -f rtp "
            + (isSrtp ? "-srtp_out_suite " + suite + " -srtp_out_params " + SRTP_KEY + " s" : "")
            + "rtp://127.0.0.1:"
            + patchPort
            + "?localaddr=127.0.0.1");
    assertMeshReachesTheRadio(
        ffmpeg
            + "-protocol_whitelist file,udp,rtp,srtp -localaddr 127.0.0.1 -analyzeduration 1 -i "
            + description
            + " -ac 1 -ar "
            + Recording.SAMPLE_RATE_HZ
            + " -f s16be -");
  }

  @ParameterizedTest
  @CsvSource({
    "pcmu, 0, PCMU, 8000, mulawenc ! rtppcmupay max-ptime=30000000, rtppcmudepay ! mulawdec",
    "pcma, 8, PCMA, 8000, alawenc ! rtppcmapay max-ptime=20000000, rtppcmadepay ! alawdec",
    "opus, 96, OPUS, 48000, opusenc ! rtpopuspay, rtpopusdepay ! opusdec"
  })
  void exchangesSpeechWithGstreamer(
      String codec, int payloadType, String encoding, int rateHz, String encoder, String decoder)
      throws Exception {
    int patchPort = RadioPeer.findFreePort();
    int peerPort = RadioPeer.findFreePort();
    startGateway(formatPatch(codec, payloadType, patchPort, peerPort));

    assertRadioReachesTheMesh(
        "gst-launch-1.0 -q filesrc location=%s ! wavparse ! audioresample ! %s ! udpsink bind-address=127.0.0.1 host=127.0.0.1 port=%d"
            .formatted(createPhrase(), encoder, patchPort));
    assertMeshReachesTheRadio(
        ("gst-launch-1.0 -q udpsrc address=127.0.0.1 port=%d caps=application/x-rtp,media=audio,payload=%d,encoding-name=%s,clock-rate=%d"
                + " ! rtpjitterbuffer ! %s ! audioresample ! audioconvert ! audio/x-raw,format=S16BE,channels=1,rate=%d ! fdsink")
            .formatted(peerPort, payloadType, encoding, rateHz, decoder, Recording.SAMPLE_RATE_HZ));
  }

  @Test
  @Tag("gate")
  void theRadioHearsTheWallAndNoEchoReturns() throws Exception {
    startGateway(radio.formatPatch("DMR", "north") + ", echo_guard_ms: 3000");
    radio.startEcho();
    try (ToneTalker operator = new ToneTalker(wall, "north", false, SPEECH_HZ)) {
      Waits.waitUntil("the radio has the speech", () -> radio.getArrivals().size() > 25);
    }
    // The echo of the last words comes when the floor is free.
    for (int packet = 0; packet < 10; packet++) {
      radio.sendTone();
      Thread.sleep(20);
    }
    waitForState("idle");
    assertThat(wall.getVoiceFrames()).isEmpty();

    int packetCount = radio.getArrivals().size();
    talkOnRadioUntil("the wall hears the radio", () -> wall.getVoiceFrames().size() > 25);
    assertThat(radio.getArrivals()).hasSize(packetCount);
  }

  @Test
  void holdsTheFloorThroughAPauseAndYieldsItToTheAllCall() throws Exception {
    startGateway(radio.formatPatch("DMR", "north") + ", hang_ms: 3000");
    talkOnRadioUntil("a guard hears the radio", () -> !guard.getVoiceFrames().isEmpty());
    guard.call("talk", "talkgroup", "north");
    assertThat(guard.takeEvent("talk_refused").get("reason").asText()).isEqualTo("busy");
    guard.takeEvent("talk_granted");

    talkOnRadioUntil(
        "the patch is refused", () -> getPatch().path("detail").asText().equals("busy"));
    guard.call("end_talk", "talkgroup", "north");
    talkOnRadioUntil("the patch has the floor", () -> getState().equals("from_radio"));
    try (ToneTalker command = new ToneTalker(wall, "all", true, SPEECH_HZ)) {
      talkOnRadioUntil("the radio has the all-call", () -> radio.getArrivals().size() > 10);
    }
  }

  @Test
  void aPatchThatIsSwitchedOffStaysOffThroughRestarts() throws Exception {
    startGateway(radio.formatPatch("DMR", "north"));
    wall.call("set_patch", "name", "DMR", "enabled", false);
    waitForState("off");
    gateway.close();
    waitForState("down");
    assertThat(wall.call("set_patch", "name", "DMR").at("/error/reason").asText())
        .isEqualTo("unavailable");
    runGateway();
    nodes.restartNode(SCREEN_ID, "");
    wall = nodes.connect(SCREEN_ID);
    wall.call("listen");
    waitForState("off");

    try (ToneTalker talker = new ToneTalker(nodes.connect(2), "north", false, SPEECH_HZ)) {
      talkOnRadioUntil("the wall has speech", () -> wall.getVoiceFrames().size() > 25);
      assertThat(radio.getArrivals()).isEmpty();
      wall.call("set_patch", "name", "DMR", "enabled", true);
      Waits.waitUntil("the radio has speech", () -> !radio.getArrivals().isEmpty());
    }
  }

  @Test
  void resumesAfterTheNodeRestartsInMidSpeechAndForgetsARenamedPatch() throws Exception {
    startGateway(radio.formatPatch("DMR", "north"));
    talkOnRadioUntil("a guard hears the radio", () -> guard.getVoiceFrames().size() > 10);
    FutureTask<Boolean> restart =
        new FutureTask<>(
            () -> {
              nodes.restartNode(SCREEN_ID, "");
              return true;
            });
    new Thread(restart).start();
    talkOnRadioUntil("the node has restarted", restart::isDone);
    int frameCount = guard.getVoiceFrames().size();
    talkOnRadioUntil("speech resumes", () -> guard.getVoiceFrames().size() > frameCount + 25);

    wall = nodes.connect(SCREEN_ID);
    gateway.close();
    waitForState("down");
    startGateway(radio.formatPatch("TETRA", "north"));
    assertThat(wall.call("get_status").at("/result/patches")).hasSize(1);
  }

  @Test
  void noPrivateSpeechReachesTheRadio() throws Exception {
    startGateway(radio.formatPatch("DMR", "north"));
    try (ToneTalker caller =
        new ToneTalker(nodes.connect(2), "call-" + SCREEN_ID, false, SPEECH_HZ)) {
      Waits.waitUntil("the wall has the call", () -> wall.getVoiceFrames().size() > 25);
    }
    int version = nodes.getAuthority().getRoster().getVersion();
    nodes.getAuthority().declareTalkgroup("north", true);
    byte[] update = nodes.getAuthority().getRoster().getUpdates().get(version).toByteArray();
    for (SocketClient client : List.of(wall, guard)) {
      client.call("publish_venue_update", "update", Base64.getEncoder().encodeToString(update));
    }
    int frameCount = wall.getVoiceFrames().size();
    try (ToneTalker member = new ToneTalker(guard, "north", false, SPEECH_HZ)) {
      Waits.waitUntil(
          "the wall has more speech", () -> wall.getVoiceFrames().size() > frameCount + 25);
    }

    assertThat(radio.getArrivals()).isEmpty();
    assertThat(getPatch().get("detail").asText()).isEqualTo("the talkgroup north is private");
    assertThat(gateway.examine())
        .anyMatch(
            finding ->
                finding.verdict() == Doctor.Verdict.FAIL
                    && finding.detail().contains("is private"));
  }

  @Test
  void namesTheWrongCodecAndWorksAfterRandomDatagrams() throws Exception {
    startGateway(radio.formatPatch("DMR", "north"));
    radio.sendPayload(8, new byte[160]);
    waitForState("fault");
    assertThat(getPatch().get("detail").asText()).contains("G.711 PCMA");

    Random random = new Random(1);
    for (int count = 0; count < 500; count++) {
      byte[] bytes = new byte[random.nextInt(200)];
      random.nextBytes(bytes);
      radio.sendDatagram(bytes);
    }
    talkOnRadioUntil("a guard hears the radio", () -> guard.getVoiceFrames().size() > 25);
  }

  /** Returns a file with silence, a short first word, more speech and silence. */
  private Path createPhrase() throws Exception {
    Path file = directory.resolve("phrase.wav");
    String signal =
        "0.3*(between(t,1,1.2)*sin(2*PI*%d*t)+between(t,1.2,2)*sin(2*PI*%d*t))"
            .formatted(FIRST_WORD_HZ, SPEECH_HZ);
    Programs.runProgram(
        "ffmpeg", "-f", "lavfi", "-i", "aevalsrc='" + signal + "':d=3.5:s=48000", file.toString());
    return file;
  }

  private void assertRadioReachesTheMesh(String command) throws Exception {
    Programs.runProgram(command.split(" ", -1));
    waitForState("idle");
    for (SocketClient listener : List.of(guard, wall)) {
      Recording heard = new Recording(listener.getVoiceFrames());
      assertThat(heard.measureToneMs(0, FIRST_WORD_HZ)).isBetween(190.0, 240.0);
      assertThat(heard.measureToneMs(0, SPEECH_HZ)).isGreaterThan(700);
    }
  }

  private void assertMeshReachesTheRadio(String command) throws Exception {
    Process receiver =
        new ProcessBuilder(command.split(" ", -1))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    cleanups.add(receiver::destroyForcibly);
    Recording heard = new Recording(receiver.getInputStream());
    try (ToneTalker talker = new ToneTalker(guard, "north", false, SPEECH_HZ)) {
      Waits.waitUntil("the radio plays speech", () -> heard.measureToneMs(0, SPEECH_HZ) > 1_000);
    }
  }

  private void talkOnRadioUntil(String description, Callable<Boolean> condition) throws Exception {
    Waits.waitUntil(
        description,
        () -> {
          radio.sendTone();
          return condition.call();
        });
  }

  private static String formatPatch(String codec, int payloadType, int patchPort, int peerPort) {
    return "{name: DMR, talkgroup: North, codec: %s, payload_type: %d, listen: %d, peer: %d"
        .formatted(codec, payloadType, patchPort, peerPort);
  }

  /** {@code patch} is an item of {@code patches}, without its closing brace. */
  private void startGateway(String patch) throws Exception {
    Files.writeString(getConfigFile(), "radio: {patches: [" + patch + "}]}");
    runGateway();
    waitForState("idle");
  }

  private void runGateway() throws IOException {
    gateway = Gateway.read(getConfigFile());
    cleanups.add(0, gateway::close);
    gateway.start();
  }

  private Path getConfigFile() {
    return nodes.getConfigFile(SCREEN_ID).resolveSibling("gateway.yaml");
  }

  private JsonNode getPatch() throws Exception {
    return wall.call("get_status").at("/result/patches/0");
  }

  private String getState() throws Exception {
    return getPatch().path("state").asText();
  }

  private void waitForState(String state) throws Exception {
    Waits.waitUntil("the patch is " + state, () -> getState().equals(state));
  }
}
