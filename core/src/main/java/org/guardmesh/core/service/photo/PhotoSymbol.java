package org.guardmesh.core.service.photo;

import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One coded symbol of a photo of {@code photoBytes}.
 *
 * @param remainingMs for how long the sender expects its burst to continue
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record PhotoSymbol(PhotoId photo, int photoBytes, int index, int remainingMs, byte[] data)
    implements Message {
  static final int MAX_DATA_BYTES = 1400;
  static final int MAX_REMAINING_MS = 2000;
  static final MessageType<PhotoSymbol> TYPE = new MessageType<>(109, PhotoSymbol::decode);

  /** Returns the number of distinct symbols from which a photo is recovered. */
  static int countSourceSymbols(int photoBytes) {
    return (photoBytes + MAX_DATA_BYTES - 1) / MAX_DATA_BYTES;
  }

  private static PhotoSymbol decode(WireReader reader) {
    PhotoId photo = PhotoId.decode(reader);
    int photoBytes = reader.readVarint(FootageService.MAX_PHOTO_BYTES);
    if (photoBytes == 0) {
      throw new MalformedException("photo has 0 bytes");
    }
    return new PhotoSymbol(
        photo,
        photoBytes,
        reader.readU8(),
        reader.readVarint(MAX_REMAINING_MS),
        reader.readBytes(ErasureCode.getSymbolBytes(photoBytes, countSourceSymbols(photoBytes))));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    photo.encode(writer);
    writer.writeVarint(photoBytes);
    writer.writeU8(index);
    writer.writeVarint(remainingMs);
    writer.writeBytes(data);
  }
}
