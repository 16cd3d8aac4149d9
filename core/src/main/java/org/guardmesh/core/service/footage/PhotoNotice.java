package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks the neighbors for a photo, or with {@code isHeld} answers that the sender has it. */
record PhotoNotice(PhotoId id, boolean isHeld) implements Message {
  static final MessageType<PhotoNotice> TYPE =
      new MessageType<>(
          106, reader -> new PhotoNotice(PhotoId.decode(reader), reader.readVarint(1) == 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    id.encode(writer);
    writer.writeU8(isHeld ? 1 : 0);
  }
}
