package org.guardmesh.node.rtp;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.VideoCodec;

/** Splits pictures into RTP payloads. */
public final class Packetizer {
  public static final int VIDEO_CLOCK_RATE_HZ = 90_000;

  /** Leaves room for tunnel headers within an Ethernet frame. */
  private static final int MAX_CHUNK_BYTES = 1184;

  /**
   * Counts the pictures that are sent, so that shed ones leave no gap for a receiver to wait on.
   */
  private int pictureId;

  /** The payloads of one picture. */
  public record Payloads(int payloadType, List<byte[]> chunks) {}

  private interface DescriptorWriter {
    void writeDescriptor(WireWriter writer, boolean isFirst, boolean isLast);
  }

  /** Returns the payload type of {@code codec}, or 0 if it has no payload format here. */
  public static int getPayloadType(VideoCodec codec) {
    return switch (codec) {
      case VP8 -> 96;
      case H264 -> 97;
      case VP9 -> 98;
      case AV1, UNKNOWN -> 0;
    };
  }

  /** {@code codec} must have a {@link #getPayloadType payload type}. */
  public Payloads splitPicture(VideoCodec codec, boolean isKeyframe, byte[] picture) {
    pictureId++;
    List<byte[]> chunks =
        switch (codec) {
          case VP8 ->
              split(picture, 0, (writer, isFirst, isLast) -> writeVp8Descriptor(writer, isFirst));
          case H264 -> splitH264(picture);
          case VP9 -> splitVp9(isKeyframe, picture);
          case AV1, UNKNOWN -> throw new IllegalArgumentException(codec + " has no payload format");
        };
    return new Payloads(getPayloadType(codec), chunks);
  }

  /** RFC 7741, section 4.2: extended, with a 15-bit picture ID. */
  private void writeVp8Descriptor(WireWriter writer, boolean isFirst) {
    writer.writeU8(isFirst ? 0x90 : 0x80);
    writer.writeU8(0x80);
    writer.writeU16(0x8000 | pictureId);
  }

  /** RFC 9628, section 4.2: a 15-bit picture ID, and the predicted, begin and end bits. */
  private List<byte[]> splitVp9(boolean isKeyframe, byte[] picture) {
    int flags = isKeyframe ? 0x80 : 0xc0;
    return split(
        picture,
        0,
        (writer, isFirst, isLast) -> {
          writer.writeU8(flags | (isFirst ? 0x08 : 0) | (isLast ? 0x04 : 0));
          writer.writeU16(0x8000 | pictureId);
        });
  }

  private static List<byte[]> splitH264(byte[] picture) {
    List<byte[]> chunks = new ArrayList<>();
    for (byte[] unit : H264Units.splitUnits(picture)) {
      if (unit.length - 1 <= MAX_CHUNK_BYTES) {
        chunks.add(unit);
        continue;
      }
      chunks.addAll(
          split(
              unit,
              1,
              (writer, isFirst, isLast) -> {
                writer.writeU8((unit[0] & 0xe0) | H264Depacketizer.FRAGMENT);
                writer.writeU8(
                    H264Units.getType(unit)
                        | (isFirst ? H264Depacketizer.FIRST_FRAGMENT_BIT : 0)
                        | (isLast ? H264Depacketizer.LAST_FRAGMENT_BIT : 0));
              }));
    }
    return chunks;
  }

  private static List<byte[]> split(byte[] bytes, int start, DescriptorWriter descriptor) {
    List<byte[]> chunks = new ArrayList<>();
    for (int offset = start; offset < bytes.length; offset += MAX_CHUNK_BYTES) {
      int length = Math.min(MAX_CHUNK_BYTES, bytes.length - offset);
      WireWriter writer = new WireWriter();
      descriptor.writeDescriptor(writer, offset == start, offset + length == bytes.length);
      writer.writeBytes(bytes, offset, length);
      chunks.add(writer.toByteArray());
    }
    return chunks;
  }
}
