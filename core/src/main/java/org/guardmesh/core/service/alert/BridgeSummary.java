package org.guardmesh.core.service.alert;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A {@link Summary} in a bridge's beacon content. It asks for records, not for an inventory. */
record BridgeSummary(Summary summary) implements Message {
  static final MessageType<BridgeSummary> TYPE =
      new MessageType<>(43, reader -> new BridgeSummary(Summary.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    summary.encode(writer);
  }
}
