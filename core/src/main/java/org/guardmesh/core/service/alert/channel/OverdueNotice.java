package org.guardmesh.core.service.alert.channel;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks the radio neighbors to suspend video, and voice too if {@code stopsVoice}. */
record OverdueNotice(boolean stopsVoice) implements Message {
  static final MessageType<OverdueNotice> TYPE =
      new MessageType<>(44, reader -> new OverdueNotice(reader.readU8() != 0));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(stopsVoice ? 1 : 0);
  }
}
