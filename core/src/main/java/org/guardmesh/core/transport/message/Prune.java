package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * States that the sender no longer needs a feed, so that its suppliers check who else does.
 *
 * @param isFinal whether a viewer has left, as opposed to a forwarder that others have replaced
 */
public record Prune(long stream, boolean isFinal) implements Message {
  public static final MessageType<Prune> TYPE =
      new MessageType<>(
          66, reader -> new Prune(reader.readUnsigned(StreamId.BYTES), reader.readVarint(1) == 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(isFinal ? 1 : 0);
  }
}
