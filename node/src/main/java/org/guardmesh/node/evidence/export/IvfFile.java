package org.guardmesh.node.evidence.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.node.codec.VideoCodec;

/** Writes an IVF file, which needs no knowledge of the frames and so can hold any codec. */
final class IvfFile implements VideoFile {
  private static final int HEADER_BYTES = 32;

  private final OutputStream output;

  IvfFile(Path path, VideoCodec codec) throws IOException {
    String fourcc =
        switch (codec) {
          case VP8 -> "VP80";
          case VP9 -> "VP90";
          case H264 -> "H264";
          case AV1 -> "AV01";
          case UNKNOWN -> "NONE";
        };
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    header
        .put("DKIF".getBytes(StandardCharsets.US_ASCII))
        .putShort((short) 0)
        .putShort((short) HEADER_BYTES);
    // The size is left to the decoder, and the time base is 1/1000 s.
    header.put(fourcc.getBytes(StandardCharsets.US_ASCII)).putInt(0).putInt(1000).putInt(1);
    output = new BufferedOutputStream(Files.newOutputStream(path));
    output.write(header.array());
  }

  @Override
  public void addVideoFrame(long timeMs, boolean isKeyframe, byte[] payload) throws IOException {
    output.write(
        ByteBuffer.allocate(12)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(payload.length)
            .putLong(timeMs)
            .array());
    output.write(payload);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
