package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A recorder's statement that a clip is malformed, or does not match its frames' hashes. */
record ClipRejection(ClipId id) implements Message {
  static final MessageType<ClipRejection> TYPE =
      new MessageType<>(6, reader -> new ClipRejection(ClipId.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    id.encode(writer);
  }
}
