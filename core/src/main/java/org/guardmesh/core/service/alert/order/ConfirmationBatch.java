package org.guardmesh.core.service.alert.order;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Confirmations on one hop towards command. */
record ConfirmationBatch(int receiverId, int sequence, List<OrderConfirmation> items)
    implements Batch<OrderConfirmation> {
  static final MessageType<ConfirmationBatch> TYPE =
      new MessageType<>(42, ConfirmationBatch::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(receiverId);
    writer.writeU8(sequence);
    items.forEach(item -> item.encode(writer));
  }

  private static ConfirmationBatch decode(WireReader reader) {
    int receiverId = reader.readU16();
    int sequence = reader.readU8();
    List<OrderConfirmation> items = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      items.add(OrderConfirmation.decode(reader));
    }
    return new ConfirmationBatch(receiverId, sequence, items);
  }
}
