package org.guardmesh.node.codec;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The framing of an Opus packet (RFC 6716, section 3). */
public final class OpusPackets {
  public static final int SAMPLE_RATE_HZ = 48_000;

  private static final int DEFAULT_DURATION_US = 20_000;
  private static final int DEFAULT_CONTENTS = 0x08;
  private static final int MAX_DURATION_US = 120_000;
  private static final int MAX_FRAME_BYTES = 1275;
  private static final int[] SILK_DURATIONS_US = {10_000, 20_000, 40_000, 60_000};

  private OpusPackets() {}

  /** Returns how much speech {@code packet} holds, or the usual 20 ms if it is malformed. */
  public static int getDurationUs(byte[] packet) {
    if (packet.length == 0) {
      return DEFAULT_DURATION_US;
    }
    int durationUs = getFrameDurationUs(packet) * countFrames(packet);
    return durationUs == 0 || durationUs > MAX_DURATION_US ? DEFAULT_DURATION_US : durationUs;
  }

  private static int getFrameDurationUs(byte[] packet) {
    int configuration = (packet[0] & 0xff) >> 3;
    return configuration < 16
        ? SILK_DURATIONS_US[configuration % (configuration < 12 ? 4 : 2)]
        : 2_500 << (configuration % 4);
  }

  /**
   * Returns each frame of {@code packet} as a packet of its own, without padding.
   *
   * @throws MalformedException if {@code packet} breaks a rule of RFC 6716, section 3.4
   */
  public static List<byte[]> splitFrames(byte[] packet) {
    WireReader reader = new WireReader(packet);
    int contents = reader.readU8();
    int frameCount = countFrames(packet);
    if (frameCount == 0 || frameCount * getFrameDurationUs(packet) > MAX_DURATION_US) {
      throw new MalformedException("it declares " + frameCount + " frames");
    }
    int flags = (contents & 3) == 3 ? reader.readU8() : 0;
    int paddingBytes = 0;
    for (int part = (flags & 0x40) != 0 ? 255 : 0; part == 255; ) {
      part = reader.readU8();
      paddingBytes += Math.min(part, 254);
    }
    boolean isVariable = (contents & 3) == 2 || (flags & 0x80) != 0;
    int[] lengths = new int[frameCount];
    for (int index = 0; isVariable && index < frameCount - 1; index++) {
      int first = reader.readU8();
      lengths[index] = first < 252 ? first : first + 4 * reader.readU8();
    }
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < frameCount; index++) {
      int remainingBytes = reader.getRemaining() - paddingBytes;
      int remainingCount = frameCount - index;
      boolean isDeclared = isVariable && remainingCount > 1;
      int length = isDeclared ? lengths[index] : remainingBytes / remainingCount;
      if (remainingBytes < 0
          || length > MAX_FRAME_BYTES
          || (!isDeclared && remainingBytes % remainingCount != 0)) {
        throw new MalformedException(
            "its " + packet.length + " bytes do not form " + frameCount + " frames");
      }
      WireWriter frame = new WireWriter();
      frame.writeU8(contents & ~3);
      frame.writeBytes(reader.readBytes(length));
      frames.add(frame.toByteArray());
    }
    return frames;
  }

  private static int countFrames(byte[] packet) {
    int code = packet.length == 0 ? 0 : packet[0] & 3;
    if (code < 3) {
      return Math.min(code + 1, 2);
    }
    return packet.length > 1 ? packet[1] & 0x3f : 0;
  }

  /** Returns a packet of empty frames, as long as {@code packet}, which a decoder conceals. */
  public static byte[] createLossMarker(byte[] packet) {
    int contents = packet.length == 0 ? DEFAULT_CONTENTS : packet[0];
    return new byte[] {(byte) (contents | 3), (byte) Math.max(countFrames(packet), 1)};
  }
}
