package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A custody statement without data. With a next hop it passes on a chunk that the next hop has
 * probably overheard; with or without one it acknowledges the previous custodian.
 */
public record Handoff(long stream, int layer, int sequence, Custody custody) implements Message {
  public static final MessageType<Handoff> TYPE =
      new MessageType<>(
          54,
          reader ->
              new Handoff(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readVarint(FlowRank.MAX_LAYER),
                  reader.readVarint(Advert.MAX_SEQUENCE - 1),
                  Custody.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(layer);
    writer.writeVarint(sequence);
    custody.encode(writer);
  }
}
