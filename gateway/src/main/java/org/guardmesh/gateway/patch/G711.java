package org.guardmesh.gateway.patch;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioInputStream;
import javax.sound.sampled.AudioSystem;

/** G.711, as lookup tables that Java Sound's converters fill. */
final class G711 {
  private static final AudioFormat PCM = new AudioFormat(8_000, 16, 1, true, true);
  private static final int MAX_MAGNITUDE = 32_000;
  private static final G711 MU_LAW = new G711(AudioFormat.Encoding.ULAW);
  private static final G711 A_LAW = new G711(AudioFormat.Encoding.ALAW);

  private final short[] samplesByCode = new short[1 << Byte.SIZE];
  private final byte[] codesBySample;

  private G711(AudioFormat.Encoding encoding) {
    AudioFormat format = new AudioFormat(encoding, 8_000, 8, 1, 1, 8_000, false);
    byte[] codes = new byte[samplesByCode.length];
    for (int code = 0; code < codes.length; code++) {
      codes[code] = (byte) code;
    }
    ByteBuffer.wrap(convert(codes, format, PCM)).asShortBuffer().get(samplesByCode);
    ByteBuffer samples = ByteBuffer.allocate(Short.BYTES << Short.SIZE);
    for (int bits = 0; samples.hasRemaining(); bits++) {
      // The converters overflow at the most negative sample.
      samples.putShort((short) Math.max(-MAX_MAGNITUDE, (short) bits));
    }
    codesBySample = convert(samples.array(), PCM, format);
  }

  /** {@code codec} is PCMU or PCMA. */
  static G711 getInstance(RadioCodec codec) {
    return codec == RadioCodec.PCMU ? MU_LAW : A_LAW;
  }

  byte[] encodeSamples(short[] samples) {
    byte[] codes = new byte[samples.length];
    for (int index = 0; index < samples.length; index++) {
      codes[index] = codesBySample[Short.toUnsignedInt(samples[index])];
    }
    return codes;
  }

  short[] decodeSamples(byte[] codes) {
    short[] samples = new short[codes.length];
    for (int index = 0; index < codes.length; index++) {
      samples[index] = samplesByCode[Byte.toUnsignedInt(codes[index])];
    }
    return samples;
  }

  private static byte[] convert(byte[] bytes, AudioFormat source, AudioFormat target) {
    AudioInputStream input =
        new AudioInputStream(
            new ByteArrayInputStream(bytes), source, bytes.length / source.getFrameSize());
    try (AudioInputStream output = AudioSystem.getAudioInputStream(target, input)) {
      return output.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
