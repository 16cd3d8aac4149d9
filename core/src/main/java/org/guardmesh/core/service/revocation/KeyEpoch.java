package org.guardmesh.core.service.revocation;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** The epoch of the sender's roster. A receiver with a later one answers with its own. */
record KeyEpoch(int epoch) implements Message {
  static final MessageType<KeyEpoch> TYPE =
      new MessageType<>(83, reader -> new KeyEpoch(reader.readVarint(Integer.MAX_VALUE)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(epoch);
  }
}
