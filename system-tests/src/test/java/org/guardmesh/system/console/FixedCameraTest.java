package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.node.codec.Ivf;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Ffmpeg;
import org.guardmesh.system.testing.Gateways;
import org.guardmesh.system.testing.MediaMtx;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cameras that MediaMTX serves, from a gateway on a screen to the wall and the guards. */
class FixedCameraTest extends VenueTestBase {
  private static final int GATE = FeedId.create(BACKUP, 1);
  private static final int LOCKED = FeedId.create(BACKUP, 2);

  private int port;
  private Ffmpeg ffmpeg;
  private MediaMtx server;
  private Gateway gateway;

  @BeforeEach
  void startGateway() throws Exception {
    port = Gateways.findFreePort();
    ffmpeg = new Ffmpeg(directory);
    ffmpeg.run(
        "-f lavfi -i testsrc2=s=1280x720:r=10 -t 2 -g 10 -preset ultrafast -tune zerolatency gate.mp4");
    startCamera();
    gateway =
        Gateways.readGateway(
            venue.nodes.getConfigFile(BACKUP),
            """
            cameras:
              max_size: 320
              kbps: 100
              list:
                - {number: 1, name: <b>Gate 4, url: '%s'}
                - {number: 2, name: Locked, url: "rtsp://admin:wrong'secret@127.0.0.1:%d/gate?key=secret"}
            """
                .formatted(formatUrl(), port));
    gateway.start();
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
    ffmpeg.close();
    server.close();
  }

  @Test
  void wallOpensACameraAndShowsItToOneZone() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser dev = openConsole(DEV);
    Browser eve = openConsole(EVE);
    wall.waitForText("#fixed-cameras", "<b>Gate 4");

    wall.selectOption("#fixed-cameras", String.valueOf(LOCKED));
    wall.waitForText(selectTile(LOCKED), "401 Unauthorized");
    wall.selectOption("#fixed-cameras", String.valueOf(GATE));
    wall.waitForCount(selectTile(GATE) + "[data-state=live]", 1);
    wall.waitForCount(selectTile(GATE) + " [data-slot=pin]", 0);
    wall.click(selectTile(GATE) + " [data-slot=show]");
    wall.selectOption("#show-zone", "south");
    wall.hold("#send-show");

    dev.waitForCount(selectTile(GATE) + "[data-state=live]", 1);
    dev.waitForText("#feed", "<b>Gate 4");
    dev.click("#close-feed");
    dev.click("#shown-feeds button");
    dev.waitForCount("#viewer", 1);
    eve.waitForCount("#viewer", 0);
    venue.resolveAll();
    dev.waitForCount("#viewer", 0);
  }

  @Test
  void cameraIsPulledOnDemandScaledAndReconnected() throws Exception {
    waitForCameras("Gate 4");
    assertThat(server.readLog()).doesNotContain("is reading");
    SocketClient viewer = venue.nodes.connect(EVE);

    viewer.call("watch", "source", GATE);
    Waits.waitUntil("frames arrive", () -> viewer.getVideoFrames().size() > 40);
    assertThat(VideoCodec.VP8.findSize(viewer.getVideoFrames().get(0).payload()))
        .isEqualTo(new VideoCodec.Size(320, 180));
    assertBaseLayerDecodesAlone(viewer.getVideoFrames());
    assertThat(
            ProcessHandle.current()
                .children()
                .flatMap(child -> child.info().commandLine().stream())
                .filter(line -> line.contains("libvpx")))
        .singleElement()
        .asString()
        .doesNotContain(MediaMtx.PASSWORD);

    ffmpeg.close();
    server.close();
    waitForCameras("Connection refused");
    int frameCount = viewer.getVideoFrames().size();
    startCamera();
    Waits.waitUntil("frames arrive again", () -> viewer.getVideoFrames().size() > frameCount + 20);

    viewer.close();
    Waits.waitUntil("the pull ends", () -> server.readLog().contains("destroyed"));
  }

  @Test
  void noMessageHasACamerasCredentials() throws Exception {
    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      venue.nodes.connect(CONTROL).call("watch", "source", LOCKED);
      waitForCameras("401 Unauthorized");
    } finally {
      System.setErr(standardError);
    }
    List<Doctor.Finding> findings = gateway.examine();

    assertThat(findings)
        .filteredOn(finding -> finding.verdict() != Doctor.Verdict.OK)
        .singleElement()
        .asString()
        .contains("Locked", "401");
    assertThat(log.toString(StandardCharsets.UTF_8) + findings + venue.call(CONTROL, "get_cameras"))
        .contains("WARN camera 2")
        .doesNotContain("secret", "admin");
  }

  /** The declared layers are true if dropping the upper one changes no picture of the base. */
  private void assertBaseLayerDecodesAlone(List<VideoFrame> frames) throws Exception {
    List<String> allHashes = decodeFrames(frames);
    List<VideoFrame> baseFrames = frames.stream().filter(frame -> frame.layer() == 0).toList();

    assertThat(baseFrames).hasSizeLessThan(frames.size());
    assertThat(decodeFrames(baseFrames)).hasSameSizeAs(baseFrames).isSubsetOf(allHashes);
  }

  private List<String> decodeFrames(List<VideoFrame> frames) throws Exception {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(Ivf.encodeFileHeader(VideoCodec.VP8));
    for (VideoFrame frame : frames) {
      file.writeBytes(Ivf.encodeFrameHeader(frame.number() * 50, frame.payload().length));
      file.writeBytes(frame.payload());
    }
    return ffmpeg.hashFrames(Files.write(directory.resolve("frames.ivf"), file.toByteArray()));
  }

  private void startCamera() throws Exception {
    server = new MediaMtx(directory, port, "{gate: {}}");
    ffmpeg.start(
        "-re -stream_loop -1 -i gate.mp4 -c copy -f rtsp -rtsp_transport tcp " + formatUrl());
    Waits.waitUntil("the camera publishes", () -> server.readLog().contains("is publishing"));
  }

  private String formatUrl() {
    return "rtsp://admin:" + MediaMtx.PASSWORD + "@127.0.0.1:" + port + "/gate";
  }

  private void waitForCameras(String expected) throws Exception {
    SocketClient client = venue.nodes.connect(CONTROL);
    Waits.waitUntil(
        "the list has " + expected, () -> client.call("get_cameras").toString().contains(expected));
  }
}
