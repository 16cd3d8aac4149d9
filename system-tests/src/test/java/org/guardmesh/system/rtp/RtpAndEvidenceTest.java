package org.guardmesh.system.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Ffmpeg;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.system.testing.RecordedChain;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * ffmpeg sends to guard 1, and decodes what screen 4 sends and records, three radio hops away. Each
 * decoded picture must equal one of the clip's, bit for bit.
 */
class RtpAndEvidenceTest {
  /** Less than the keyframe interval, because enhancement layers pause after each keyframe. */
  private static final int UNSHED_RUN_LENGTH = 48;

  /** The distance of the recovery points in the clip with intra refresh. */
  private static final int REFRESH_FRAME_COUNT = 30;

  private static final int TONE_HZ = 500;
  private static final int SAMPLE_RATE_HZ = 8000;
  private static final String PICTURES =
      "-f lavfi -i testsrc2=s=640x360:r=30:d=4 -pix_fmt yuv420p ";
  private static final String LAYERED_VP8 =
      "-c:v libvpx -deadline realtime -cpu-used -6 -lag-in-frames 0 -auto-alt-ref 0"
          + " -error-resilient default -b:v 1200k -minrate 1200k -maxrate 1200k -g 60 -keyint_min 60"
          + " -max-intra-rate 300 -ts-parameters ts_number_layers=3:ts_target_bitrate=300,600,1200"
          + ":ts_rate_decimator=4,2,1:ts_periodicity=4:ts_layer_id=0,2,1,2:ts_layering_mode=3 ";

  /** Below the ephemeral range, so that no node's own socket takes a port before it is bound. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(20_000 + 20 * (int) (ProcessHandle.current().pid() % 500));

  @TempDir Path directory;
  private final int inputPort = findPortPair();
  private final int outputPort = findPortPair();
  private final Map<String, String> cameraSettings = new HashMap<>();
  private final Map<String, String> screenSettings = new HashMap<>();
  private Ffmpeg ffmpeg;
  private Cluster cluster;
  private List<String> clipHashes;

  @BeforeEach
  void findFfmpeg() {
    ffmpeg = new Ffmpeg(directory);
  }

  @AfterEach
  void stopProcesses() {
    if (ffmpeg != null) {
      ffmpeg.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void layeredVp8DecodesWithAndWithoutSheddingAndIsRecorded() throws Exception {
    cameraSettings.put("rtp_video_layers", "0 2 1 2");
    startVideo("vp8", LAYERED_VP8, "clip.ivf", "96 VP8/90000");

    waitForFrameRun(1, UNSHED_RUN_LENGTH);
    scheduleJammingRamps();
    waitForFrameRun(4, 20);

    assertThat(ffmpeg.readHashes("live.md5")).isSubsetOf(clipHashes);
    assertThat(hashExportedVideo(exportRecording(), ".webm"))
        .hasSizeGreaterThan(60)
        .isSubsetOf(clipHashes);
  }

  @Test
  @Gate
  void h264DecodesAndItsRecordingSurvivesCrash() throws Exception {
    startVideo(
        "h264",
        "-c:v libx264 -tune zerolatency -x264-params repeat-headers=1 -g 30 -b:v 500k ",
        "clip.mkv",
        "97 H264/90000");
    waitForFrameRun(1, 60);

    cluster.scheduleAction(
        new Action.Crash(cluster.getTimeS(), DeviceIds.of(RecordedChain.SCREEN), 1.0, Disk.KEEP));
    Polling.waitUntil(() -> assertThat(measureSecondSegmentBytes()).isGreaterThan(50_000));

    assertThat(ffmpeg.readHashes("live.md5")).isSubsetOf(clipHashes);
    Path export = exportRecording();
    assertThat(hashExportedVideo(export, ".mkv"))
        .hasSizeGreaterThan(Math.max(30, countFramesBeforeCrash()))
        .isSubsetOf(clipHashes);
    assertThat(export.resolve("timeline.csv"))
        .content()
        .contains("the recorder crashed", "Device 1");
    List<String> manifest = Files.readAllLines(export.resolve("SHA256SUMS"));
    assertThat(manifest).hasSize(listFiles(export, "").size() - 2);
    for (String line : manifest) {
      byte[] bytes = Files.readAllBytes(export.resolve(line.substring(66)));
      assertThat(line)
          .startsWith(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)));
    }
  }

  @Test
  void lateViewerDecodesH264WithIntraRefresh() throws Exception {
    ffmpeg.run(
        PICTURES.replace("d=4", "d=60").replace("640x360", "160x90")
            + "-c:v libx264 -tune zerolatency -x264-params repeat-headers=1:intra-refresh=1 -g 30 clip.mkv");
    clipHashes = ffmpeg.hashFrames(Path.of("clip.mkv"));
    cameraSettings.putAll(Map.of("rtp_video_input", "" + inputPort, "rtp_video_codec", "h264"));
    startCluster();
    ffmpeg.start("-re -i clip.mkv -c copy " + formatRtpOutput());
    Endpoint guard = cluster.getEndpoint(2);
    List<List<VideoFrame>> runs;

    try (SocketClient viewer = new SocketClient(guard.port(), guard.token())) {
      Waits.waitUntil(
          "the feed is live", () -> !viewer.call("get_feeds").at("/result/feeds").isEmpty());
      Thread.sleep(VideoFrame.MAX_AGE_US / 1000); // The only IDR picture expires.
      viewer.call("watch", "source", 1);
      Waits.waitUntil(
          "90 consecutive frames arrive",
          () -> splitAtLosses(viewer.getVideoFrames()).stream().anyMatch(run -> run.size() >= 90));
      runs = splitAtLosses(viewer.getVideoFrames());
    }

    for (List<VideoFrame> run : runs) {
      if (run.size() >= REFRESH_FRAME_COUNT) {
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        run.forEach(frame -> received.writeBytes(frame.payload()));
        Path file = Files.write(directory.resolve("late.h264"), received.toByteArray());
        assertThat(ffmpeg.hashFrames(file))
            .hasSizeGreaterThan(run.size() - REFRESH_FRAME_COUNT)
            .isSubsetOf(clipHashes);
      }
    }
  }

  @Test
  void vp9FromTheApiDecodesAndIsRecorded() throws Exception {
    ffmpeg.run(
        PICTURES
            + "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -lag-in-frames 0 -g 30 -keyint_min 30 -b:v 400k clip.ivf");
    clipHashes = ffmpeg.hashFrames(Path.of("clip.ivf"));
    screenSettings.put("rtp_video_outputs", "1@" + outputPort);
    startCluster();
    ffmpeg.startReceiver("video", outputPort, "98 VP9/90000", "live.md5");
    ByteBuffer clip = ByteBuffer.wrap(ffmpeg.readBytes("clip.ivf")).order(ByteOrder.LITTLE_ENDIAN);
    Endpoint guard = cluster.getEndpoint(1);

    try (SocketClient camera = new SocketClient(guard.port(), guard.token())) {
      camera.call("publish", "codec", "vp09.00.31.08");
      for (long number = 0; number < 3600 && ffmpeg.readHashes("live.md5").size() < 90; number++) {
        // An IVF file has a 32-byte header, and a length and a timestamp before each frame.
        clip.position(number % clipHashes.size() == 0 ? 32 : clip.position());
        byte[] payload = new byte[clip.getInt()];
        clip.position(clip.position() + Long.BYTES).get(payload);
        long reference = number % 30 == 0 ? VideoFrame.NO_REFERENCE : number - 1;
        camera.sendBinary(
            MediaFrames.encodeVideo(
                0, new VideoFrame(number, 0, reference, camera.getDeviceTimeUs(), payload)));
        Thread.sleep(33);
      }
    }

    assertThat(ffmpeg.readHashes("live.md5"))
        .hasSizeGreaterThanOrEqualTo(90)
        .isSubsetOf(clipHashes);
    assertThat(hashExportedVideo(exportRecording(), ".webm"))
        .hasSizeGreaterThan(30)
        .isSubsetOf(clipHashes);
  }

  @Test
  void opusToneIsHeardAndRecorded() throws Exception {
    cameraSettings.putAll(
        Map.of("rtp_voice_input", "" + inputPort, "rtp_voice_talkgroup", "north"));
    screenSettings.put("rtp_voice_outputs", "north@" + outputPort);
    startCluster();
    ffmpeg.startReceiver("audio", outputPort, "111 opus/48000/2", "live.pcm");
    ffmpeg.start(
        "-re -f lavfi -i sine=f="
            + TONE_HZ
            + ":r=48000:samples_per_frame=960 -c:a libopus -b:a 32k "
            + formatRtpOutput());

    Polling.waitUntil(
        () -> assertThat(measureToneS(ffmpeg.readBytes("live.pcm"))).isGreaterThan(3));

    double recordedS = 0;
    for (Path file : listFiles(exportRecording(), ".webm")) {
      ffmpeg.run("-y -i " + directory.relativize(file) + " -ac 1 -ar 8000 -f s8 recorded.pcm");
      recordedS += measureToneS(ffmpeg.readBytes("recorded.pcm"));
    }
    assertThat(recordedS).isGreaterThan(1);
  }

  @Test
  void receiversKeyframeRequestReachesTheSender() throws Exception {
    int requestPort = findPortPair();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (DatagramSocket socket = new DatagramSocket(0, loopback)) {
      cameraSettings.putAll(
          Map.of("rtp_video_layers", "0 2 1 2", "rtp_video_feedback", "" + socket.getLocalPort()));
      screenSettings.put("rtp_video_outputs", "1@" + outputPort + "/" + requestPort);
      // The clip's next keyframe must not follow the frame run, or it would answer the request.
      startVideo("vp8", LAYERED_VP8 + "-g 120 -keyint_min 120 ", "clip.ivf", "96 VP8/90000");
      waitForFrameRun(1, UNSHED_RUN_LENGTH);
      DatagramPacket received = new DatagramPacket(new byte[100], 100);
      socket.setSoTimeout(100);
      while (tryReceive(socket, received)) {
        // Discards the requests that the join caused.
      }

      byte[] pictureLoss = HexFormat.of().parseHex("81ce00020000000100000002");
      socket.send(new DatagramPacket(pictureLoss, pictureLoss.length, loopback, requestPort));

      Polling.waitUntil(() -> assertThat(tryReceive(socket, received)).isTrue());
      assertThat(HexFormat.of().formatHex(received.getData())).contains("81ce0002");
    }
  }

  /**
   * After a loss on the radio or at the input, video resumes at a recovery point, as for a new
   * viewer. The input numbers only the frames that it keeps, so its loss shows as a short cycle.
   */
  private static List<List<VideoFrame>> splitAtLosses(List<VideoFrame> frames) {
    List<List<VideoFrame>> runs = new ArrayList<>();
    List<VideoFrame> run = new ArrayList<>();
    for (VideoFrame frame : frames) {
      if (run.isEmpty()
          || frame.number() != run.get(0).number() + run.size()
          || (frame.isKeyframe() && run.size() % REFRESH_FRAME_COUNT != 0)) {
        assertThat(frame.isKeyframe()).as("frame %d starts a run", frame.number()).isTrue();
        run = new ArrayList<>();
        runs.add(run);
      }
      run.add(frame);
    }
    return runs;
  }

  private static boolean tryReceive(DatagramSocket socket, DatagramPacket packet) {
    try {
      socket.receive(packet);
      return true;
    } catch (IOException timeout) {
      return false;
    }
  }

  private void startVideo(String codec, String encoder, String clip, String rtpmap)
      throws Exception {
    ffmpeg.run(PICTURES + encoder + clip);
    clipHashes = ffmpeg.hashFrames(Path.of(clip));
    cameraSettings.putAll(Map.of("rtp_video_input", "" + inputPort, "rtp_video_codec", codec));
    screenSettings.putIfAbsent("rtp_video_outputs", "1@" + outputPort);
    startCluster();
    ffmpeg.startReceiver("video", outputPort, rtpmap, "live.md5");
    ffmpeg.start("-re -stream_loop -1 -i " + clip + " -c copy " + formatRtpOutput());
  }

  /** Sweeps the jammed share from 70% to 85%, so that no one shedding threshold is assumed. */
  private void scheduleJammingRamps() {
    double startS = cluster.getTimeS();
    for (int step = 0; step < 24; step++) {
      cluster.scheduleAction(
          new Action.Jam(startS + 5 * step, 25, 0, 100, 0.7 + 0.03 * (step % 6), 5));
    }
  }

  private String formatRtpOutput() {
    return "-f rtp rtp://127.0.0.1:" + inputPort + "?pkt_size=1200&localaddr=127.0.0.1";
  }

  private void startCluster() throws IOException {
    cluster = RecordedChain.start(directory, cameraSettings, screenSettings);
  }

  /** Waits for {@code count} new pictures in a row that are {@code step} apart in the clip. */
  private void waitForFrameRun(int step, int count) {
    int skipCount = ffmpeg.readHashes("live.md5").size();
    Polling.waitUntil(
        () -> {
          List<Integer> indexes =
              ffmpeg.readHashes("live.md5").stream()
                  .skip(skipCount)
                  .map(clipHashes::indexOf)
                  .toList();
          StringBuilder steps = new StringBuilder();
          for (int index = 1; index < indexes.size(); index++) {
            int actual =
                Math.floorMod(indexes.get(index) - indexes.get(index - 1), clipHashes.size());
            steps.append(Math.min(actual, 9));
          }
          assertThat(steps).contains(Integer.toString(step).repeat(count));
        });
  }

  private long measureSecondSegmentBytes() {
    return directory.resolve("recording/00000002.gmev").toFile().length();
  }

  private int countFramesBeforeCrash() throws Exception {
    Path recording = Files.createDirectory(directory.resolve("first-segment"));
    Files.copy(directory.resolve("recording/00000001.gmev"), recording.resolve("00000001.gmev"));
    Path output = directory.resolve("first-export");
    new IncidentExport(recording).writeExport(ExportSelection.ALL, output);
    return hashExportedVideo(output, ".mkv").size();
  }

  private Path exportRecording() throws IOException {
    Path output = directory.resolve("export");
    new IncidentExport(directory.resolve("recording")).writeExport(ExportSelection.ALL, output);
    return output;
  }

  private List<String> hashExportedVideo(Path export, String suffix) throws Exception {
    List<String> hashes = new ArrayList<>();
    for (Path file : listFiles(export, suffix)) {
      hashes.addAll(ffmpeg.hashFrames(file));
    }
    return hashes;
  }

  private static List<Path> listFiles(Path parent, String suffix) {
    return Stream.of(parent.toFile().list())
        .filter(name -> name.endsWith(suffix))
        .map(parent::resolve)
        .toList();
  }

  /** Returns the time in 100 ms windows whose zero crossings have the tone's frequency. */
  private static double measureToneS(byte[] samples) {
    int windowLength = SAMPLE_RATE_HZ / 10;
    int windowCount = 0;
    for (int start = 1; start + windowLength <= samples.length; start += windowLength) {
      long cycleCount =
          IntStream.range(start, start + windowLength)
              .filter(index -> samples[index - 1] < 0 && samples[index] >= 0)
              .count();
      windowCount += Math.abs(cycleCount - TONE_HZ / 10) <= 2 ? 1 : 0;
    }
    return windowCount / 10.0;
  }

  /** Returns an even loopback port that is free, as is the next one. */
  private static int findPortPair() {
    int port = NEXT_PORT.getAndAdd(2);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (DatagramSocket media = new DatagramSocket(port, loopback);
        DatagramSocket unusedControl = new DatagramSocket(port + 1, loopback)) {
      return media.getLocalPort();
    } catch (SocketException inUse) {
      return findPortPair();
    }
  }
}
