package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One datagram's part of an object.
 *
 * @param objectBytes the size of the whole object, or 0 if the sender does not have it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Block(int downloadId, int objectBytes, int index, byte[] data) implements Message {
  static final MessageType<Block> TYPE = new MessageType<>(4, Block::decode);

  /** The size of every block but an object's last. */
  static final int BYTES = 1280;

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeInt(downloadId);
    writer.writeVarint(objectBytes);
    writer.writeU16(index);
    writer.writeBytes(data);
  }

  private static Block decode(WireReader reader) {
    return new Block(
        reader.readInt(),
        reader.readVarint(ClipManifest.MAX_PAYLOAD_BYTES),
        reader.readU16(),
        reader.readBytes(reader.getRemaining()));
  }
}
