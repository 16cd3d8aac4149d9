package org.guardmesh.core.service.alert.order;

import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A guard's confirmation, routed to a screen. The signed payload is {@code order} and {@code
 * author}.
 */
record OrderConfirmation(Signed signed, RecordId order, Identity author) implements Message {
  static final MessageType<OrderConfirmation> TYPE =
      new MessageType<>(42, OrderConfirmation::decode);
  static final String PURPOSE = "order confirmation";

  static OrderConfirmation sign(Keyring keyring, RecordId order, Identity author) {
    WireWriter payload = new WireWriter();
    order.encode(payload);
    author.encode(payload);
    return new OrderConfirmation(keyring.sign(PURPOSE, payload.toByteArray()), order, author);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    signed.encode(writer);
  }

  private static OrderConfirmation decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    WireReader payload = new WireReader(signed.getPayload());
    return new OrderConfirmation(signed, RecordId.decode(payload), Identity.decode(payload));
  }
}
