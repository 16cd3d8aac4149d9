package org.guardmesh.system.rtsp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.LocalNodes.SCREEN_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Role;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Ffmpeg;
import org.guardmesh.system.testing.Gateways;
import org.guardmesh.system.testing.MediaMtx;
import org.guardmesh.system.testing.Programs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway's RTSP server, with ffmpeg, GStreamer and MediaMTX as its clients. */
class RtspServerTest {
  private static final String PASSWORD = "vms-password";
  private static final String PATTERN = "testsrc2=s=480x270";

  private final List<AutoCloseable> resources = new ArrayList<>();
  @TempDir private Path directory;
  private LocalNodes nodes;
  private Ffmpeg ffmpeg;
  private Gateway gateway;
  private int port;

  @BeforeEach
  void startGateway() throws Exception {
    ffmpeg = register(new Ffmpeg(directory));
    nodes = register(new LocalNodes(directory));
    port = Gateways.findFreePort();
    gateway =
        register(
            Gateways.readGateway(
                nodes.getConfigFile(SCREEN_ID),
                """
                rtsp:
                  listen: %d
                  emergency_paths: 1
                  max_transcoders: 1
                  users:
                    - {name: vms, password: %s}
                    - {name: police, password: police-password, access: shared}
                """
                    .formatted(port, PASSWORD)));
    gateway.start();
    waitForStatus("/device/1", "200");
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"h264, /device/1", "vp9, /device/1/vp9"})
  void ffmpegDecodesTheSourcesOwnPictures(String codec, String path) throws Exception {
    Clip clip = startCamera(1, codec, PATTERN);
    List<String> expected = ffmpeg.hashFrames(clip.file());

    startReceiver(formatUrl(path));

    waitForPictures(expected);
  }

  @Test
  void mediaMtxPullsAFeedOnDemand() throws Exception {
    List<String> expected = ffmpeg.hashFrames(startCamera(1, "h264", PATTERN).file());
    int proxyPort = Gateways.findFreePort();
    register(
        new MediaMtx(
            directory,
            proxyPort,
            "{guard: {source: '%s', sourceOnDemand: yes}}".formatted(formatUrl("/device/1"))));

    startReceiver("rtsp://admin:%s@127.0.0.1:%d/guard".formatted(MediaMtx.PASSWORD, proxyPort));

    waitForPictures(expected);
  }

  @Test
  void gstreamerDecodesVp9AsH264() throws Exception {
    startCamera(1, "vp9", "color=red:s=320x180");
    Path file = directory.resolve("pixels.rgb");

    Programs.runProgram(
        ("timeout 60 gst-launch-1.0 -q rtspsrc latency=0 location=%s ! rtph264depay ! avdec_h264 ! identity eos-after=60"
                + " ! videoconvert ! video/x-raw,format=RGBx ! filesink location=%s")
            .formatted(formatUrl("/device/1"), file)
            .split(" "));

    byte[] pixels = Files.readAllBytes(file);
    assertThat(pixels[pixels.length - 4] & 0xff).as("red").isGreaterThan(220);
    assertThat(pixels[pixels.length - 3] & 0xff).as("green").isLessThan(40);
    Waits.waitUntil(
        "the transcoder has ended", () -> ProcessHandle.current().children().findAny().isEmpty());
  }

  @Test
  void emergencyPathFollowsTheOpenEmergencies() throws Exception {
    List<String> first = ffmpeg.hashFrames(startCamera(1, "h264", PATTERN).file());
    List<String> second = ffmpeg.hashFrames(startCamera(2, "h264", "testsrc2=s=320x180").file());
    startReceiver(formatUrl("/emergency/1"));
    Waits.waitUntil("the placeholder plays", () -> readHashes().size() > 2);
    String placeholder = readHashes().get(0);

    String firstId = raiseEmergency(1);
    waitForPictures(first);
    String secondId = raiseEmergency(2);
    nodes.connect(1).call("submit_alert", "kind", "resolve", "subject", firstId);
    waitForPictures(second);
    nodes.connect(2).call("submit_alert", "kind", "resolve", "subject", secondId);

    Waits.waitUntil(
        "the placeholder returns",
        () -> readHashes().lastIndexOf(placeholder) > readHashes().indexOf(second.get(0)));
  }

  @Test
  @Tag("gate")
  void refusesWithTheCause() throws Exception {
    try (RtspClient client = new RtspClient(port, "vms", "wrong-password")) {
      assertThat(client.request("DESCRIBE", "/device/1")).startsWith("401");
      assertThat(client.request("SETUP", "/device/1", "Transport: RTP/AVP/TCP")).startsWith("401");
      assertThat(client.request("PLAY", "/device/1")).startsWith("401");
      client.waitUntilClosed();
    }
    RtspClient client = connect();
    assertThat(client.request("DESCRIBE", "/device/99")).isEqualTo("404 Device 99 is not enrolled");
    assertThat(client.request("DESCRIBE", "/emergency/2")).isEqualTo("404 emergency_paths is 1");
    assertThat(client.request("DESCRIBE", "/")).startsWith("404 The paths are");
    assertThat(client.request("SETUP", "/device/1", "Transport: RTP/AVP;client_port=2-3"))
        .startsWith("461");
    assertThat(client.request("PLAY", "/device/1")).startsWith("454");
    assertThat(client.request("ANNOUNCE", "/device/1")).startsWith("501");
    assertThat(client.exchange("$\1\0\2\r\nOPTIONS * RTSP/1.0\r\nCSeq: 9\r\n\r\n"))
        .contains("200 OK", "CSeq: 9");
    assertThat(client.exchange("GET / HTTP/1.1\r\n\r\n")).startsWith("RTSP/1.0 400");
    client.waitUntilClosed();
    assertThat(gateway.examine())
        .extracting(Doctor.Finding::verdict)
        .containsOnly(Doctor.Verdict.OK);
  }

  @Test
  void refusesATranscoderPastTheLimit() throws Exception {
    startCamera(1, "vp9", PATTERN);
    startCamera(2, "vp9", PATTERN);
    play("/device/1").readVideo();

    play("/device/1").readVideo();
    play("/device/2/vp9").readVideo();

    assertThat(connect().play("/device/2")).isEqualTo("503 max_transcoders is 1");
    assertThat(connect().play("/device/2/vp8")).isEqualTo("415 The codec of device 2 is VP9");
  }

  @Test
  @Tag("gate")
  void restrictionEndsAndRefusesEveryStream() throws Exception {
    startCamera(1, "h264", PATTERN);
    RtspClient client = play("/device/1");
    client.readVideo();

    nodes.getAuthority().restrictWatching(Set.of(Role.GUARD));
    SocketClient screen = nodes.connect(SCREEN_ID);
    for (VenueUpdate update : nodes.getAuthority().getRoster().getUpdates()) {
      screen.call(
          "publish_venue_update",
          "update",
          Base64.getEncoder().encodeToString(update.toByteArray()));
    }

    client.waitUntilClosed();
    waitForStatus("/device/1", "403");
  }

  @Test
  @Tag("gate")
  void userWithSharedAccessPlaysOnlyWhileTheIncidentIsShared() throws Exception {
    startCamera(1, "h264", PATTERN);
    String id = raiseEmergency(1);
    SocketClient screen = nodes.connect(SCREEN_ID);
    RtspClient police = register(new RtspClient(port, "police", "police-password"));
    assertThat(police.request("DESCRIBE", "/device/1")).startsWith("403");

    screen.call("submit_alert", "kind", "incident", "type", "share", "subject", id);
    Waits.waitUntil(
        "it is shared", () -> police.request("DESCRIBE", "/device/1").startsWith("200"));
    assertThat(police.request("DESCRIBE", "/device/2")).startsWith("403");
    assertThat(police.request("DESCRIBE", "/emergency/1")).startsWith("403");
    assertThat(police.play("/device/1")).isEqualTo("200 OK");
    police.readVideo();
    screen.call("submit_alert", "kind", "incident", "type", "unshare", "subject", id);

    police.waitUntilClosed();
  }

  @Test
  void emergencyTakesTheTranscoderOfARoutineFeed() throws Exception {
    startCamera(1, "vp9", PATTERN);
    startCamera(2, "vp9", PATTERN);
    play("/device/1").readVideo();
    RtspClient client = play("/emergency/1");

    raiseEmergency(2);

    client.readVideo();
    assertThat(connect().play("/device/1")).isEqualTo("503 max_transcoders is 1");
  }

  @Test
  void hungTranscoderIsReplaced() throws Exception {
    startCamera(1, "vp9", PATTERN);
    play("/device/1").readVideo();
    ProcessHandle transcoder = ProcessHandle.current().children().findAny().orElseThrow();

    Programs.runProgram("sh", "-c", "kill -STOP " + transcoder.pid());

    Waits.waitUntil("the transcoder has ended", () -> !transcoder.isAlive());
    assertThat(play("/device/1").readVideo().byteCount())
        .isGreaterThan(RtspClient.MAX_PLACEHOLDER_BYTES);
  }

  @Test
  void playerOutlivesARestartOfTheNode() throws Exception {
    startCamera(1, "h264", PATTERN);
    RtspClient client = play("/device/1");
    client.readVideo();

    nodes.stopNode(SCREEN_ID);
    waitForStatus("/device/1", "503");
    Waits.waitUntil(
        "the placeholder plays",
        () -> client.readPicture().timestamp() + 15_000 < client.readPicture().timestamp());
    nodes.startNode(SCREEN_ID);

    assertThat(client.readVideo().byteCount()).isGreaterThan(RtspClient.MAX_PLACEHOLDER_BYTES);
  }

  @Test
  void stalledClientIsClosedWhileAnotherPlays() throws Exception {
    startCamera(1, "h264", PATTERN);
    RtspClient stalled = play("/device/1");
    RtspClient client = play("/device/1");

    for (int count = 0; count < 30 * 20; count++) {
      client.readPicture();
    }

    stalled.waitUntilClosed();
    assertThat(client.readVideo().byteCount()).isGreaterThan(RtspClient.MAX_PLACEHOLDER_BYTES);
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.add(0, resource);
    return resource;
  }

  private Clip startCamera(int deviceId, String codec, String source) throws Exception {
    Clip clip = Clip.encode(directory, codec, source, 20, 600);
    register(new ClipCamera(nodes.connect(deviceId), clip));
    return clip;
  }

  private String raiseEmergency(int deviceId) throws Exception {
    return nodes
        .connect(deviceId)
        .call("submit_alert", "emergency", true)
        .at("/result/id")
        .asText();
  }

  private RtspClient connect() throws IOException {
    return register(new RtspClient(port, "vms", PASSWORD));
  }

  private RtspClient play(String path) throws Exception {
    RtspClient client = connect();
    assertThat(client.play(path)).isEqualTo("200 OK");
    return client;
  }

  private void waitForStatus(String path, String code) throws Exception {
    RtspClient client = connect();
    Waits.waitUntil(
        path + " has status " + code, () -> client.request("DESCRIBE", path).startsWith(code));
  }

  private String formatUrl(String path) {
    return "rtsp://vms:" + PASSWORD + "@127.0.0.1:" + port + path;
  }

  private void startReceiver(String url) throws IOException {
    ffmpeg.start(
        "-rtsp_transport tcp -analyzeduration 1 -probesize 32 -threads 1 -i "
            + url
            + " -autoscale 0 -fps_mode passthrough -enc_time_base 1/90000 -flush_packets 1 -f framemd5 received.md5");
  }

  private List<String> readHashes() {
    return ffmpeg.readHashes("received.md5");
  }

  private void waitForPictures(List<String> expected) throws Exception {
    Waits.waitUntil(
        "every picture of the clip is decoded", () -> readHashes().containsAll(expected));
  }
}
