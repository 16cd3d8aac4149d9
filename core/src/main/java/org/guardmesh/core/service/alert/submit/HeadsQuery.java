package org.guardmesh.core.service.alert.submit;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks a neighbor for a {@link HeadsReply}. */
record HeadsQuery() implements Message {
  static final MessageType<HeadsQuery> TYPE = new MessageType<>(46, reader -> new HeadsQuery());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {}
}
