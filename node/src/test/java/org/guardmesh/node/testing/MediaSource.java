package org.guardmesh.node.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.api.MediaFrames;

/** A camera or microphone on a {@link SocketClient}. A frame's number determines its payload. */
public final class MediaSource implements AutoCloseable {
  private static final int[] LAYER_PATTERN = {0, 2, 1, 2};

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final SocketClient client;
  private long frameNumber;
  private long baseNumber = VideoFrame.NO_REFERENCE;

  private MediaSource(SocketClient client) {
    this.client = client;
  }

  /** Publishes 30 frames of {@code frameBytes} a second, in three temporal layers. */
  public static MediaSource startCamera(SocketClient client, int frameBytes) throws Exception {
    return startCamera(client, frameBytes, true);
  }

  /** Without {@code isLayered}, every frame is in the base layer, so that none is shed first. */
  public static MediaSource startCamera(SocketClient client, int frameBytes, boolean isLayered)
      throws Exception {
    assertThat(client.call("publish", "codec", "vp8").has("result")).isTrue();
    MediaSource camera = new MediaSource(client);
    camera.repeat(33_333, () -> camera.sendVideoFrame(frameBytes, isLayered));
    return camera;
  }

  /** Takes the floor of {@code talkgroup}, and speaks. */
  public static MediaSource startMicrophone(SocketClient client, String talkgroup)
      throws Exception {
    client.call("talk", "talkgroup", talkgroup);
    client.takeEvent("talk_granted");
    MediaSource microphone = new MediaSource(client);
    microphone.repeat(20_000, () -> microphone.sendVoiceFrame(talkgroup));
    return microphone;
  }

  /** Asserts that {@code frames} are unchanged, in order and decodable. */
  public static void assertDecodable(List<VideoFrame> frames) {
    Set<Long> decodedNumbers = new HashSet<>(Set.of(VideoFrame.NO_REFERENCE));
    for (VideoFrame frame : frames) {
      assertThat(decodedNumbers).contains(frame.reference());
      assertThat(frame.payload()).isEqualTo(createPayload(frame.number(), frame.payload().length));
      decodedNumbers.add(frame.number());
    }
    assertThat(frames.stream().map(VideoFrame::number).toList()).isSorted().doesNotHaveDuplicates();
  }

  public static byte[] createPayload(long frameNumber, int byteCount) {
    byte[] payload = new byte[byteCount];
    new Random(frameNumber).nextBytes(payload);
    return payload;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A closed socket ends the task.
  private void repeat(long intervalUs, Runnable task) {
    executor.scheduleAtFixedRate(task, 0, intervalUs, TimeUnit.MICROSECONDS);
  }

  private void sendVideoFrame(int frameBytes, boolean isLayered) {
    long number = frameNumber++;
    int layer = isLayered ? LAYER_PATTERN[(int) (number % LAYER_PATTERN.length)] : 0;
    long reference = layer == 2 ? number - 1 : baseNumber;
    if (layer == 0) {
      baseNumber = number;
      reference = client.removeEvents("keyframe_request") ? VideoFrame.NO_REFERENCE : reference;
    }
    client.sendBinary(
        MediaFrames.encodeVideo(
            0,
            new VideoFrame(
                number,
                layer,
                reference,
                client.getDeviceTimeUs(),
                createPayload(number, frameBytes))));
  }

  private void sendVoiceFrame(String talkgroup) {
    long number = frameNumber++;
    client.sendBinary(
        MediaFrames.encodeVoice(
            0,
            talkgroup,
            new VoiceFrame(number, client.getDeviceTimeUs(), createPayload(number, 80))));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
