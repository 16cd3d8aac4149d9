package org.guardmesh.core.service.alert.receipt;

import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks a screen for a {@link Receipt} of {@code head}. Both are routed end to end. */
public record DeliveryQuery(RecordId head) implements Message {
  public static final MessageType<DeliveryQuery> TYPE =
      new MessageType<>(41, reader -> new DeliveryQuery(RecordId.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    head.encode(writer);
  }
}
