package org.guardmesh.core.transport;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** The beacon entry of a node that is behind a {@link Bottleneck}. */
record Congestion() implements Message {
  static final MessageType<Congestion> TYPE = new MessageType<>(61, reader -> new Congestion());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {}
}
