package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Splits a video frame into chunks, and joins them again. */
final class FrameChunks {
  /** The largest payload, after end-to-end encryption. */
  static final int MAX_FRAME_BYTES = VideoFrame.MAX_PAYLOAD_BYTES + 48;

  /** Two frame numbers, two part counts and a codec label. */
  private static final int MAX_HEADER_BYTES = 9 + 9 + 2 + 1 + Announcement.MAX_LABEL_BYTES;

  private static final int MAX_PART_BYTES = ChunkHeader.MAX_BYTES - MAX_HEADER_BYTES;
  private static final int MAX_PART_COUNT =
      MAX_FRAME_BYTES
              / (ChunkHeader.MAX_SYMBOL_COUNT * ChunkHeader.MAX_KEYFRAME_SYMBOL_BYTES
                  - MAX_HEADER_BYTES)
          + 1;

  /** A whole frame. {@code codec} is empty except in a keyframe. */
  record Assembled(VideoFrame frame, String codec, int endSequence) {}

  private FrameChunks() {}

  /** Returns the chunks of {@code frame}, which have equal sizes so that they pipeline evenly. */
  static List<byte[]> split(VideoFrame frame, String codec, int keyframeChunkBytes) {
    byte[] payload = frame.payload();
    int partCount =
        countParts(
            payload, frame.isKeyframe() ? keyframeChunkBytes - MAX_HEADER_BYTES : MAX_PART_BYTES);
    List<byte[]> chunks = new ArrayList<>(partCount);
    for (int part = 0; part < partCount; part++) {
      WireWriter writer = new WireWriter();
      writer.writeVarint(part);
      writer.writeVarint(partCount);
      if (part == 0) {
        writer.writeVarint(frame.number());
        writer.writeVarint(frame.isKeyframe() ? 0 : frame.number() - frame.reference());
        if (frame.isKeyframe()) {
          writer.writeString(codec);
        }
      }
      int start = payload.length * part / partCount;
      writer.writeBytes(payload, start, payload.length * (part + 1) / partCount - start);
      chunks.add(writer.toByteArray());
    }
    return chunks;
  }

  /** Returns the first chunk of the frame that the complete {@code chunk} belongs to. */
  static int getFirstSequence(Chunk chunk) {
    return chunk.getSequence() - new WireReader(chunk.getData()).readVarint(MAX_PART_COUNT);
  }

  /**
   * Returns the frame that starts at chunk {@code sequence}, or null if any part is missing.
   *
   * @throws MalformedException if the chunks do not form a frame
   */
  static @Nullable Assembled assemble(ChunkStore store, int layer, int sequence) {
    Chunk first = store.findComplete(layer, sequence);
    if (first == null) {
      return null;
    }
    WireReader reader = new WireReader(first.getData());
    reader.readVarint(0);
    int partCount = reader.readVarint(MAX_PART_COUNT);
    List<Chunk> rest = new ArrayList<>(0);
    for (int part = 1; part < partCount; part++) {
      Chunk chunk = store.findComplete(layer, sequence + part);
      if (chunk == null) {
        return null;
      }
      rest.add(chunk);
    }
    long number = reader.readVarint();
    long distance = reader.readVarint();
    if (distance > number) {
      throw new MalformedException("frame " + number + " references " + distance + " frames back");
    }
    String codec = distance == 0 ? reader.readString(Announcement.MAX_LABEL_BYTES) : "";
    byte[] payload = reader.readBytes(reader.getRemaining());
    if (!rest.isEmpty()) {
      payload = appendParts(payload, rest);
    }
    long reference = distance == 0 ? VideoFrame.NO_REFERENCE : number - distance;
    return new Assembled(
        new VideoFrame(number, layer, reference, first.getCaptureUs(), payload),
        codec,
        sequence + 1 + rest.size());
  }

  private static int countParts(byte[] payload, int maxPartBytes) {
    return Math.max(1, (payload.length + maxPartBytes - 1) / maxPartBytes);
  }

  private static byte[] appendParts(byte[] start, List<Chunk> rest) {
    WireWriter writer = new WireWriter();
    writer.writeBytes(start);
    for (Chunk chunk : rest) {
      WireReader reader = new WireReader(chunk.getData());
      reader.readVarint();
      reader.readVarint();
      writer.writeBytes(reader.readBytes(reader.getRemaining()));
    }
    return writer.toByteArray();
  }
}
