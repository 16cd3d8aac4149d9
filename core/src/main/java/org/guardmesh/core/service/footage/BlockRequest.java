package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks for some blocks of an object. Each {@link Block} of the answer repeats {@code downloadId},
 * and is sent with the same priority.
 */
record BlockRequest(int downloadId, ObjectKey key, List<Integer> indexes, boolean hasPriority)
    implements Message {
  static final MessageType<BlockRequest> TYPE = new MessageType<>(3, BlockRequest::decode);

  /** Bounds the burst that one request causes. */
  static final int MAX_BLOCK_COUNT = 8;

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(indexes.size());
    indexes.forEach(writer::writeU16);
    writer.writeInt(downloadId);
    key.encode(writer);
    writer.writeU8(hasPriority ? 1 : 0);
  }

  private static BlockRequest decode(WireReader reader) {
    List<Integer> indexes = new ArrayList<>();
    for (int remaining = reader.readVarint(MAX_BLOCK_COUNT); remaining > 0; remaining--) {
      indexes.add(reader.readU16());
    }
    return new BlockRequest(
        reader.readInt(), ObjectKey.decode(reader), indexes, reader.readVarint(1) == 1);
  }
}
