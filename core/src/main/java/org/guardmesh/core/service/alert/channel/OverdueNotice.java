package org.guardmesh.core.service.alert.channel;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks the radio neighbors to suspend {@code firstClass} and all later classes. */
record OverdueNotice(FlowClass firstClass) implements Message {
  static final MessageType<OverdueNotice> TYPE =
      new MessageType<>(
          44,
          reader ->
              new OverdueNotice(FlowClass.values()[reader.readVarint(FlowClass.BULK.ordinal())]));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(firstClass.ordinal());
  }
}
