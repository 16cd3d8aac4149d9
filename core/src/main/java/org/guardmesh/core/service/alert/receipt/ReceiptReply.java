package org.guardmesh.core.service.alert.receipt;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A receipt on its way back to the requester, which it has reached when {@code path} is empty. */
record ReceiptReply(ReturnPath path, Receipt receipt) implements Message {
  static final MessageType<ReceiptReply> TYPE =
      new MessageType<>(
          40, reader -> new ReceiptReply(ReturnPath.decode(reader), Receipt.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    path.encode(writer);
    receipt.encode(writer);
  }
}
