package org.guardmesh.core.transport.offload;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.coding.SlidingWindowCode;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A chunk with its header, as consecutive parts of a {@link SlidingWindowCode}. */
final class OffloadedChunk {
  /** Each part starts with its position in the chunk and the chunk's part count. */
  private static final int MAX_CONTENT_BYTES = SlidingWindowCode.MAX_PART_BYTES - 2;

  /** Deeper than a mesh path, so that command prefers the tighter clock bound of that. */
  private static final int CLOCK_DEPTH = 128;

  private OffloadedChunk() {}

  /** Returns the parts of a chunk, which have equal sizes so that parity has little padding. */
  static List<byte[]> split(BurstHeader header, byte[] data) {
    WireWriter content = new WireWriter();
    new BurstHeader(
            header.advert(),
            header.chunk(),
            header.senderCaptureUs(),
            CLOCK_DEPTH,
            null,
            header.label())
        .encode(content);
    content.writeBytes(data);
    int size = content.getSize();
    int partCount = (size + MAX_CONTENT_BYTES - 1) / MAX_CONTENT_BYTES;
    List<byte[]> parts = new ArrayList<>(partCount);
    for (int position = 0; position < partCount; position++) {
      WireWriter part = new WireWriter();
      part.writeU8(position);
      part.writeU8(partCount);
      int start = size * position / partCount;
      part.writeBytes(content.getBuffer(), start, size * (position + 1) / partCount - start);
      parts.add(part.toByteArray());
    }
    return parts;
  }

  /**
   * Returns the uncoded symbols of the chunk that has part {@code index}, or null if {@code code}
   * lacks any of its parts.
   *
   * @throws MalformedException if the parts do not form a chunk
   */
  static @Nullable List<Symbol> assemble(SlidingWindowCode code, int index) {
    byte[] known = code.findPart(index);
    if (known == null) {
      return null;
    }
    WireReader reader = new WireReader(known);
    int firstIndex = index - reader.readU8();
    int partCount = reader.readU8();
    WireWriter content = new WireWriter();
    for (int position = 0; position < partCount; position++) {
      byte[] part = code.findPart(firstIndex + position);
      if (part == null) {
        return null;
      }
      WireReader partReader = new WireReader(part);
      partReader.readU16();
      content.writeBytes(partReader.readBytes(partReader.getRemaining()));
    }
    return toSymbols(new WireReader(content.toByteArray()));
  }

  private static List<Symbol> toSymbols(WireReader content) {
    BurstHeader header = BurstHeader.decode(content, false);
    int count = header.chunk().getSymbolCount();
    ErasureCode code = new ErasureCode(content.readBytes(header.chunk().length()), count);
    List<Symbol> symbols = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      symbols.add(new Symbol(header, index, count - 1 - index, 0, code.encode(index)));
    }
    return symbols;
  }
}
