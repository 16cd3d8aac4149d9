package org.guardmesh.core.service.photo;

import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** States that the sender has a photo and has checked its hash. */
record PhotoOffer(PhotoId photo) implements Message {
  static final MessageType<PhotoOffer> TYPE =
      new MessageType<>(107, reader -> new PhotoOffer(PhotoId.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    photo.encode(writer);
  }
}
