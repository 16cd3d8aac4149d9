package org.guardmesh.system.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.clip.DemoClip;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.evidence.export.ExportManifest;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Ffmpeg;
import org.guardmesh.system.testing.RecordedChain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A camera's process is cut off for 20 s, killed while it films, and restarted. ffmpeg reads the
 * export.
 */
class FootageUploadTest {
  private static final int TICK_MS = 20;
  private static final int TICKS_PER_SECOND = 1000 / TICK_MS;
  private static final double OUT_OF_RANGE_M = 200;
  private static final String CHANNEL = "emergency-1";

  @TempDir Path directory;
  private final DemoClip clip = DemoClip.load();
  private final DemoClip.Camera camera = clip.openCamera();
  private final List<byte[]> pictures = new ArrayList<>();
  private final List<byte[]> speech = new ArrayList<>();

  @Test
  void exportHasEverySyncedFrameByteForByte() throws Exception {
    try (Ffmpeg ffmpeg = new Ffmpeg(directory);
        Cluster cluster = RecordedChain.start(directory, Map.of(), Map.of());
        SocketClient guard = connect(cluster)) {
      Waits.waitUntil(
          "the guard knows the recorder",
          () -> !guard.call("get_evidence").at("/result/recorders").isEmpty());
      String alertId =
          guard
              .call(
                  "submit_alert",
                  "emergency",
                  true,
                  "position",
                  Map.of("x_m", 3, "y_m", 4, "source", "gps"))
              .at("/result/id")
              .asText();
      guard.call("talk", "talkgroup", CHANNEL, "emergency", true);
      guard.takeEvent("talk_granted");
      guard.call("publish", "codec", DemoClip.CODEC);
      captureForS(guard, 3);
      moveGuard(cluster, cluster.getTimeS(), OUT_OF_RANGE_M);
      captureForS(guard, 20);
      cluster.scheduleAction(new Action.Crash(cluster.getTimeS(), DeviceIds.of(1), 1.0, Disk.KEEP));
      String disk = readFootageFiles();
      List<String> syncedPictures = hashSyncedFrames(pictures, disk);
      List<String> syncedSpeech = hashSyncedFrames(speech, disk);
      assertThat(syncedPictures).hasSizeGreaterThan(pictures.size() * 3 / 4);
      assertThat(exportAlert(alertId, "early").pendingCount()).isPositive();
      moveGuard(cluster, cluster.getTimeS() + 1, -OUT_OF_RANGE_M);

      Waits.waitUntil(
          "the guard has deleted its footage",
          () -> getFootageDirectory().toFile().list().length == 0);

      assertThat(exportAlert(alertId, "final"))
          .isEqualTo(new IncidentExport.Summary(1, 1, 0, 1, 0, 0, true));
      Path export = directory.resolve("final");
      assertThat(export.resolve("timeline.csv")).content().contains("x 3.0 m, y 4.0 m (gps");
      assertThat(ExportManifest.verifyExport(export).problems()).isEmpty();
      String video =
          "final/"
              + Stream.of(export.toFile().list())
                  .filter(name -> name.contains("-video-"))
                  .findFirst()
                  .orElseThrow();
      ffmpeg.run(
          "-i "
              + video
              + " -map 0:v -c copy -f framemd5 video.md5 -map 0:a -c copy -f framemd5 audio.md5");
      List<String> exportedPictures = ffmpeg.readHashes("video.md5");
      assertThat(exportedPictures)
          .hasSizeGreaterThanOrEqualTo(syncedPictures.size())
          .isEqualTo(hashFrames(pictures.subList(0, exportedPictures.size())));
      assertThat(ffmpeg.readHashes("audio.md5")).containsSubsequence(syncedSpeech);
      assertThat(ffmpeg.hashFrames(Path.of(video))).hasSameSizeAs(exportedPictures);
      // CodecDelay is 6.5 ms, and SeekPreRoll 80 ms.
      assertThat(HexFormat.of().formatHex(ffmpeg.readBytes(video), 0, 1000))
          .contains("56aa01000000000000080000000000632ea0", "56bb01000000000000080000000004c4b400");
    }
  }

  private static void moveGuard(Cluster cluster, double timeS, double offsetM) {
    cluster.scheduleAction(
        new Action.Move(timeS, DeviceIds.of(1), 0.001, List.of(0.0, offsetM), null, null, 0));
  }

  private static SocketClient connect(Cluster cluster) throws Exception {
    Endpoint endpoint = cluster.getEndpoint(1);
    return new SocketClient(endpoint.port(), endpoint.token());
  }

  /** Sends 50 speech frames and 25 pictures a second. */
  private void captureForS(SocketClient guard, int durationS) throws InterruptedException {
    long startUs = guard.getDeviceTimeUs();
    for (int tick = 1; tick <= durationS * TICKS_PER_SECOND; tick++) {
      long captureUs = startUs + 1000L * tick * TICK_MS;
      TimeUnit.MICROSECONDS.sleep(captureUs - guard.getDeviceTimeUs());
      byte[] packet = clip.getSpeechFrame(speech.size());
      guard.sendBinary(
          MediaFrames.encodeVoice(0, CHANNEL, new VoiceFrame(speech.size(), captureUs, packet)));
      speech.add(packet);
      if (tick % 2 == 0) {
        if (guard.removeEvents("keyframe_request")) {
          camera.requestKeyframe();
        }
        DemoClip.Frame frame = camera.readFrame();
        long reference =
            frame.isKeyframe()
                ? VideoFrame.NO_REFERENCE
                : pictures.size() - frame.referenceDistance();
        guard.sendBinary(
            MediaFrames.encodeVideo(
                0,
                new VideoFrame(
                    pictures.size(), frame.layer(), reference, captureUs, frame.payload())));
        pictures.add(frame.payload());
      }
    }
  }

  private Path getFootageDirectory() {
    return directory.resolve("cluster/devices/1/data/footage");
  }

  private String readFootageFiles() throws IOException {
    StringBuilder bytes = new StringBuilder();
    for (String name : getFootageDirectory().toFile().list()) {
      bytes.append(
          Files.readString(getFootageDirectory().resolve(name), StandardCharsets.ISO_8859_1));
    }
    return bytes.toString();
  }

  /** Returns the MD5 of each frame up to the last one that is on the guard's {@code disk}. */
  private static List<String> hashSyncedFrames(List<byte[]> frames, String disk)
      throws NoSuchAlgorithmException {
    int count = frames.size();
    while (count > 0
        && !disk.contains(
            new String(
                ByteBuffer.allocate(Long.BYTES)
                    .putLong(Hashes.hashFrame(1, count - 1, frames.get(count - 1)))
                    .array(),
                StandardCharsets.ISO_8859_1))) {
      count--;
    }
    return hashFrames(frames.subList(0, count));
  }

  private static List<String> hashFrames(List<byte[]> frames) throws NoSuchAlgorithmException {
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    return frames.stream().map(frame -> HexFormat.of().formatHex(md5.digest(frame))).toList();
  }

  private IncidentExport.Summary exportAlert(String alertId, String name) throws IOException {
    return new IncidentExport(directory.resolve("recording"))
        .writeExport(ExportSelection.ofAlert(alertId), directory.resolve(name));
  }
}
