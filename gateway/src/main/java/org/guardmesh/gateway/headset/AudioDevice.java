package org.guardmesh.gateway.headset;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioSystem;
import javax.sound.sampled.LineUnavailableException;
import javax.sound.sampled.Mixer;
import javax.sound.sampled.SourceDataLine;
import javax.sound.sampled.TargetDataLine;
import org.jspecify.annotations.Nullable;

/** The headset's sound card, through Java Sound. Samples are mono, 16-bit and little-endian. */
final class AudioDevice {
  static final int SAMPLE_RATE_HZ = 48_000;
  static final long OUTPUT_BUFFER_US = 60_000;

  /** Java Sound polls a line four times for each buffer, so a larger one would delay speech. */
  private static final long INPUT_BUFFER_US = 60_000;

  private static final AudioFormat FORMAT = new AudioFormat(SAMPLE_RATE_HZ, 16, 1, true, false);

  private final @Nullable String name;

  /** {@code name} is a part of the device's name, or null for the default device. */
  AudioDevice(@Nullable String name) {
    this.name = name;
  }

  static long getDurationUs(int sampleCount) {
    return sampleCount * 1_000_000L / SAMPLE_RATE_HZ;
  }

  /** Throws an exception unless there is a device of this name. */
  void checkName() throws IOException {
    var unused = findMixer();
  }

  SourceDataLine openOutput() throws IOException {
    try {
      SourceDataLine line = AudioSystem.getSourceDataLine(FORMAT, findMixer());
      line.open(FORMAT, getByteCount(OUTPUT_BUFFER_US));
      line.start();
      return line;
    } catch (LineUnavailableException | IllegalArgumentException exception) {
      throw createError("play on", exception);
    }
  }

  TargetDataLine openInput() throws IOException {
    try {
      TargetDataLine line = AudioSystem.getTargetDataLine(FORMAT, findMixer());
      line.open(FORMAT, getByteCount(INPUT_BUFFER_US));
      line.start();
      return line;
    } catch (LineUnavailableException | IllegalArgumentException exception) {
      throw createError("record from", exception);
    }
  }

  private Mixer.@Nullable Info findMixer() throws IOException {
    // A port mixer has a card's volume controls, and no lines for samples.
    List<Mixer.Info> mixers =
        Arrays.stream(AudioSystem.getMixerInfo())
            .filter(mixer -> !mixer.getName().startsWith("Port "))
            .toList();
    if (mixers.isEmpty()) {
      throw new IOException("found no audio device");
    }
    if (name == null) {
      return null;
    }
    for (Mixer.Info mixer : mixers) {
      if (mixer.getName().contains(name)) {
        return mixer;
      }
    }
    throw new IOException(
        "audio_device '"
            + name
            + "' matches none of "
            + mixers.stream().map(Mixer.Info::getName).toList());
  }

  private IOException createError(String action, Exception cause) {
    String device = name == null ? "the default audio device" : "audio_device '" + name + "'";
    return new IOException("cannot " + action + " " + device + ": " + cause.getMessage(), cause);
  }

  private static int getByteCount(long durationUs) {
    return (int) (durationUs * SAMPLE_RATE_HZ / 1_000_000) * Short.BYTES;
  }
}
