package org.guardmesh.gateway.audio;

import io.github.jaredmdobson.concentus.OpusDecoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.Arrays;

/** Decodes one talker's Opus packets to one channel. */
public final class VoiceDecoder {
  private static final int MAX_PACKET_MS = 120;

  private final OpusDecoder decoder;
  private final short[] samples;

  public VoiceDecoder(int sampleRateHz) {
    try {
      decoder = new OpusDecoder(sampleRateHz, 1);
    } catch (OpusException exception) {
      throw new IllegalArgumentException("sampleRateHz " + sampleRateHz, exception);
    }
    samples = new short[sampleRateHz * MAX_PACKET_MS / 1_000];
  }

  /** Returns the samples of {@code packet}, or none if it is not Opus. */
  public short[] decodePacket(byte[] packet) {
    return packet.length == 0 ? new short[0] : decode(packet, samples.length);
  }

  /** Returns {@code sampleCount} samples that continue the last packet, in place of a lost one. */
  public short[] concealLoss(int sampleCount) {
    return decode(new byte[0], sampleCount);
  }

  private short[] decode(byte[] packet, int maxSampleCount) {
    try {
      return Arrays.copyOf(
          samples, decoder.decode(packet, 0, packet.length, samples, 0, maxSampleCount, false));
    } catch (OpusException | RuntimeException | AssertionError malformed) {
      // Concentus reports some malformed packets with an index error or a failed assertion.
      decoder.resetState();
      return new short[0];
    }
  }
}
