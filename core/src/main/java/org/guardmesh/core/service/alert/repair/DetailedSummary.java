package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A {@link Summary} that asks a bridging peer for records, not for an inventory.
 *
 * @param heardUs the timestamp of the addressee's newest datagram that has arrived
 */
record DetailedSummary(Summary summary, long heardUs) implements Message {
  static final MessageType<DetailedSummary> TYPE =
      new MessageType<>(
          43, reader -> new DetailedSummary(Summary.decode(reader), reader.readVarint()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    summary.encode(writer);
    writer.writeVarint(heardUs);
  }
}
