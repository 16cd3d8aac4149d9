package org.guardmesh.core.routing;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** A ping request or reply. */
record Ping(Kind kind, long sequence, byte[] payload) implements Message {
  static final MessageType<Ping> TYPE = new MessageType<>(23, Ping::decode);
  static final int MAX_PAYLOAD_BYTES = 256;

  /** What the receiver does; the ordinal is the wire code. */
  enum Kind {
    ONE_WAY,
    REQUEST,
    REPLY
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(kind.ordinal());
    writer.writeLong(sequence);
    writer.writeVarint(payload.length);
    writer.writeBytes(payload);
  }

  private static Ping decode(WireReader reader) {
    Kind[] kinds = Kind.values();
    return new Ping(
        kinds[reader.readVarint(kinds.length - 1)],
        reader.readLong(),
        reader.readBytes(reader.readVarint(MAX_PAYLOAD_BYTES)));
  }
}
