package org.guardmesh.core.service.photo;

import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks {@code supplierId} for symbols, or with {@link #ANY_HOLDER} any holder for an offer. */
record PhotoRequest(PhotoId photo, int supplierId, int symbolCount) implements Message {
  static final int ANY_HOLDER = 0;
  static final int MAX_SYMBOL_COUNT = 64;
  static final MessageType<PhotoRequest> TYPE =
      new MessageType<>(
          108,
          reader ->
              new PhotoRequest(
                  PhotoId.decode(reader), reader.readU16(), reader.readVarint(MAX_SYMBOL_COUNT)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    photo.encode(writer);
    writer.writeU16(supplierId);
    writer.writeVarint(symbolCount);
  }
}
