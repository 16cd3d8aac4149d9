package org.guardmesh.core.transport;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** An advert without data: the answer to a join or a solicit. */
record Status(Advert advert) implements Message {
  static final MessageType<Status> TYPE =
      new MessageType<>(50, reader -> new Status(Advert.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    advert.encode(writer);
  }
}
