package org.guardmesh.node.codec;

import java.util.Arrays;
import java.util.Locale;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** The video formats that the RTP gateway and the evidence export recognize. */
public enum VideoCodec {
  VP8("vp8"),
  VP9("vp9|vp09\\..*"),
  H264("h264|avc[13]\\..*"),
  AV1("av1|av01\\..*"),
  UNKNOWN(".*");

  /**
   * The largest frame that the node reads from a publisher. It exceeds what the mesh carries, so
   * that the protocol sees an oversized frame and can tell the publisher and the viewers why it is
   * refused.
   */
  public static final int MAX_INPUT_BYTES = 2 << 20;

  private final String labelPattern;

  /** A picture's size in pixels. */
  public record Size(int width, int height) {}

  VideoCodec(String labelPattern) {
    this.labelPattern = labelPattern;
  }

  /** Returns the codec that a publisher's label, a name or a WebCodecs codec string, stands for. */
  public static VideoCodec fromLabel(String label) {
    return Arrays.stream(values())
        .filter(codec -> label.toLowerCase(Locale.ROOT).matches(codec.labelPattern))
        .findFirst()
        .orElse(UNKNOWN);
  }

  /** Returns the size that a VP8, VP9 or H.264 keyframe declares, or null if it declares none. */
  public @Nullable Size findSize(byte[] keyframe) {
    try {
      return switch (this) {
        case VP8 -> readVp8Size(new BitReader(keyframe));
        case VP9 -> readVp9Size(new BitReader(keyframe));
        case H264 -> H264Units.findSize(keyframe);
        case AV1, UNKNOWN -> null;
      };
    } catch (MalformedException exception) {
      return null;
    }
  }

  /** RFC 6386, section 9.1. */
  private static @Nullable Size readVp8Size(BitReader bits) {
    bits.readBits(24);
    if (bits.readBits(24) != 0x9d012a) {
      return null;
    }
    int width = bits.readBits(8) | (bits.readBits(8) & 0x3f) << 8;
    return new Size(width, bits.readBits(8) | (bits.readBits(8) & 0x3f) << 8);
  }

  /** The VP9 bitstream specification, section 6.2, for profile 0. */
  private static @Nullable Size readVp9Size(BitReader bits) {
    // The frame marker, profile 0, no repeated frame and a keyframe; two flags; the sync code.
    if (bits.readBits(8) >> 2 != 0b10_00_0_0 || bits.readBits(24) != 0x498342) {
      return null;
    }
    bits.readBits(4); // The color space and range.
    return new Size(bits.readBits(16) + 1, bits.readBits(16) + 1);
  }
}
