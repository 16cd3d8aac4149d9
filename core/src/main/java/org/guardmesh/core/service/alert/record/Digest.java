package org.guardmesh.core.service.alert.record;

import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * The state of a node's log, in each beacon.
 *
 * @param recentHeads the chains that grew last, so that a neighbor can fetch in one round trip
 */
public record Digest(long count, int hash, List<RecordId> recentHeads) implements Message {
  public static final MessageType<Digest> TYPE =
      new MessageType<>(
          33,
          reader -> new Digest(reader.readVarint(), reader.readInt(), RecordId.decodeAll(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(count);
    writer.writeInt(hash);
    RecordId.encodeAll(recentHeads, writer);
  }
}
