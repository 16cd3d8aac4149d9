package org.guardmesh.gateway.audio;

import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.Arrays;
import org.guardmesh.core.service.voice.VoiceFrame;

/** Encodes one channel of speech in the pages' format: Opus frames of 20 ms at 32 kbps. */
public final class VoiceEncoder {
  public static final long FRAME_US = 20_000;

  private static final int BITRATE_BPS = 32_000;

  private final OpusEncoder encoder;
  private final byte[] packet = new byte[VoiceFrame.MAX_PAYLOAD_BYTES];

  public VoiceEncoder(int sampleRateHz) {
    try {
      // This mode costs the least CPU time and delay; see journal/design/headset.md.
      encoder =
          new OpusEncoder(sampleRateHz, 1, OpusApplication.OPUS_APPLICATION_RESTRICTED_LOWDELAY);
    } catch (OpusException exception) {
      throw new IllegalArgumentException("sampleRateHz " + sampleRateHz, exception);
    }
    encoder.setBitrate(BITRATE_BPS);
    encoder.setUseVBR(false);
    encoder.setComplexity(5);
  }

  /** Returns the number of samples in a frame. */
  public static int getFrameLength(int sampleRateHz) {
    return (int) (sampleRateHz * FRAME_US / 1_000_000);
  }

  /** Encodes {@code samples}, which is one frame. */
  public byte[] encodeFrame(short[] samples) {
    try {
      return Arrays.copyOf(
          packet, encoder.encode(samples, 0, samples.length, packet, 0, packet.length));
    } catch (OpusException exception) {
      throw new IllegalArgumentException("samples has length " + samples.length, exception);
    }
  }

  /** Runs both codecs until they are compiled, so that the first word is not late. */
  public static void warmUp(int sampleRateHz) {
    VoiceEncoder encoder = new VoiceEncoder(sampleRateHz);
    VoiceDecoder decoder = new VoiceDecoder(sampleRateHz);
    short[] samples = new short[getFrameLength(sampleRateHz)];
    for (int frame = 0; frame < 200; frame++) {
      for (int index = 0; index < samples.length; index++) {
        samples[index] = (short) (index * index * frame);
      }
      decoder.decodePacket(encoder.encodeFrame(samples));
    }
  }
}
