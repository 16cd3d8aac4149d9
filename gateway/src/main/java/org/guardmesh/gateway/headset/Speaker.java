package org.guardmesh.gateway.headset;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import javax.sound.sampled.SourceDataLine;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.client.DeviceClock;

/** Mixes every talker and cue into the headset's output. */
final class Speaker extends DeviceThread {
  static final long BLOCK_US = VoiceEncoder.FRAME_US;

  private static final long STALL_TIMEOUT_US = 500_000;

  private final AudioDevice device;

  /** Changes of the maps below, which only the speaker's thread accesses. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final Map<String, JitterBuffer> buffersByTalker = new HashMap<>();
  private final Map<Cue, Integer> sampleIndexesByCue = new EnumMap<>(Cue.class);
  private volatile long workingUntilUs = Long.MIN_VALUE;

  Speaker(AudioDevice device) {
    super("speaker");
    this.device = device;
  }

  /** Returns whether the device takes samples. Otherwise nothing is played, or kept for later. */
  boolean isWorking() {
    return DeviceClock.getLocalTimeUs() < workingUntilUs;
  }

  /** Plays {@code cue} unless it is playing: 300 emergencies at once sound like one. */
  void playCue(Cue cue) {
    addTask(() -> sampleIndexesByCue.putIfAbsent(cue, 0));
  }

  void playFrame(String talker, JitterBuffer.Frame frame) {
    addTask(
        () -> buffersByTalker.computeIfAbsent(talker, key -> new JitterBuffer()).addFrame(frame));
  }

  private void addTask(Runnable task) {
    if (isWorking()) {
      tasks.add(task);
    }
  }

  @Override
  void useDevice() throws IOException {
    int[] mix = new int[VoiceEncoder.getFrameLength(AudioDevice.SAMPLE_RATE_HZ)];
    ByteBuffer block = ByteBuffer.allocate(mix.length * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (SourceDataLine line = device.openOutput()) {
      while (!isStopped()) {
        mixBlock(mix, waitForSpace(line, block.capacity()));
        block.clear();
        for (int sample : mix) {
          block.putShort((short) Math.max(Short.MIN_VALUE, Math.min(Short.MAX_VALUE, sample)));
        }
        if (line.write(block.array(), 0, block.capacity()) < block.capacity()) {
          throw new IOException("the audio device no longer takes samples");
        }
        workingUntilUs = DeviceClock.getLocalTimeUs() + STALL_TIMEOUT_US;
        reportWorking();
      }
    }
  }

  /**
   * Sleeps until {@code line} can take {@code byteCount} bytes, and returns the duration of what it
   * still holds. A block that waited in {@code write} would be older, and that method polls.
   */
  private static long waitForSpace(SourceDataLine line, int byteCount) {
    int freeBytes = line.available();
    long waitUs = AudioDevice.getDurationUs(Math.max(0, byteCount - freeBytes) / Short.BYTES);
    LockSupport.parkNanos(waitUs * 1_000);
    return AudioDevice.getDurationUs((line.getBufferSize() - freeBytes) / Short.BYTES) - waitUs;
  }

  @Override
  void onFailure() {
    workingUntilUs = Long.MIN_VALUE;
  }

  private void mixBlock(int[] mix, long queuedUs) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    Arrays.fill(mix, 0);
    long nowUs = DeviceClock.getLocalTimeUs();
    buffersByTalker.values().removeIf(buffer -> buffer.isIdle(nowUs));
    buffersByTalker.values().forEach(buffer -> buffer.addSamples(mix, nowUs, nowUs + queuedUs));
    sampleIndexesByCue.entrySet().removeIf(cue -> !cue.getKey().addSamples(cue.getValue(), mix));
    sampleIndexesByCue.replaceAll((cue, index) -> index + mix.length);
  }
}
