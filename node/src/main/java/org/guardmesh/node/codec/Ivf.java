package org.guardmesh.node.codec;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** The IVF container, which needs no knowledge of the frames and so can hold any codec. */
public final class Ivf {
  public static final int FILE_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 12;

  /** {@code timestamp} is in the file's time base. */
  public record Frame(long timestamp, byte[] payload) {}

  private Ivf() {}

  /** Returns a header that leaves the size to the decoder, with a time base of 1 ms. */
  public static byte[] encodeFileHeader(VideoCodec codec) {
    String fourcc =
        switch (codec) {
          case VP8 -> "VP80";
          case VP9 -> "VP90";
          case H264 -> "H264";
          case AV1 -> "AV01";
          case UNKNOWN -> "NONE";
        };
    return ByteBuffer.allocate(FILE_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put("DKIF".getBytes(StandardCharsets.US_ASCII))
        .putShort((short) 0)
        .putShort((short) FILE_HEADER_BYTES)
        .put(fourcc.getBytes(StandardCharsets.US_ASCII))
        .putInt(0)
        .putInt(1000)
        .putInt(1)
        .array();
  }

  public static byte[] encodeFrameHeader(long timeMs, int payloadBytes) {
    return ByteBuffer.allocate(FRAME_HEADER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(payloadBytes)
        .putLong(timeMs)
        .array();
  }

  /** Reads the next frame after the file header, and throws {@code EOFException} at the end. */
  public static Frame readFrame(DataInputStream input) throws IOException {
    byte[] payload = new byte[Integer.reverseBytes(input.readInt())];
    long timestamp = Long.reverseBytes(input.readLong());
    input.readFully(payload);
    return new Frame(timestamp, payload);
  }
}
