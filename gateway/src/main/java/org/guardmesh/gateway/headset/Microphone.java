package org.guardmesh.gateway.headset;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import javax.sound.sampled.TargetDataLine;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.client.DeviceClock;

/** Captures and encodes speech, from its start until it is stopped. */
final class Microphone extends DeviceThread {
  /** Receives the frames, on the microphone's thread. */
  interface Listener {
    /** {@code captureTimeUs} is the local time of the frame's first sample. */
    void onFrame(byte[] payload, long captureTimeUs);
  }

  private final AudioDevice device;
  private final Listener listener;

  Microphone(AudioDevice device, Listener listener) {
    super("microphone");
    this.device = device;
    this.listener = listener;
  }

  @Override
  void useDevice() throws IOException {
    VoiceEncoder encoder = new VoiceEncoder(AudioDevice.SAMPLE_RATE_HZ);
    short[] samples = new short[VoiceEncoder.getFrameLength(AudioDevice.SAMPLE_RATE_HZ)];
    byte[] bytes = new byte[samples.length * Short.BYTES];
    try (TargetDataLine line = device.openInput()) {
      while (!isStopped()) {
        if (line.read(bytes, 0, bytes.length) < bytes.length) {
          throw new IOException("the audio device no longer delivers samples");
        }
        long ageUs = AudioDevice.getDurationUs(samples.length + line.available() / Short.BYTES);
        long captureTimeUs = DeviceClock.getLocalTimeUs() - ageUs;
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer().get(samples);
        listener.onFrame(encoder.encodeFrame(samples), captureTimeUs);
        reportWorking();
      }
    }
  }

  @Override
  void onFailure() {
    // The transmitter notices the absence of frames, which also covers a device that hangs.
  }
}
