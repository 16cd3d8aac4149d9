package org.guardmesh.core.service.privacy;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks a source for a {@link KeyGrant}. */
record KeyRequest(KeyName name) implements Message {
  static final MessageType<KeyRequest> TYPE =
      new MessageType<>(100, reader -> new KeyRequest(KeyName.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    name.encode(writer);
  }
}
