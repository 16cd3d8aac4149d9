package org.guardmesh.core.transport.message;

import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.coding.OverlapCode;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One coded symbol of a chunk. */
public final class Symbol implements Message {
  public static final MessageType<Symbol> TYPE = new MessageType<>(49, Symbol::decode);

  private static final int MAX_REMAINING_COUNT = ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT;

  private final BurstHeader burst;
  private final int index;
  private final int remaining;
  private final int serial;
  private final boolean isOverlapping;
  private final @Nullable Recoding recoding;
  private final byte[] payload;
  private byte @Nullable [] decodedChunk;

  public Symbol(BurstHeader burst, int index, int remaining, int serial, byte[] payload) {
    this(burst, index, remaining, serial, false, payload);
  }

  /** Creates a symbol that includes the previous chunk if it {@link #isOverlapping}. */
  public Symbol(
      BurstHeader burst,
      int index,
      int remaining,
      int serial,
      boolean isOverlapping,
      byte[] payload) {
    this(burst, index, remaining, serial, isOverlapping, null, payload);
  }

  /** Creates a recoded symbol of a keyframe. */
  public Symbol(BurstHeader burst, Recoding recoding, byte[] payload) {
    this(burst, 0, 0, 0, false, recoding, payload);
  }

  private Symbol(
      BurstHeader burst,
      int index,
      int remaining,
      int serial,
      boolean isOverlapping,
      @Nullable Recoding recoding,
      byte[] payload) {
    this.isOverlapping = isOverlapping;
    this.recoding = recoding;
    this.burst = burst;
    this.index = index;
    this.remaining = remaining;
    this.serial = serial;
    this.payload = payload;
  }

  private static Symbol decode(WireReader reader) {
    int bits = reader.readVarint(8 * MAX_REMAINING_COUNT + 7);
    BurstHeader burst = BurstHeader.decode(reader, (bits & 1) != 0);
    ChunkHeader chunk = burst.chunk();
    if ((bits & 2) == 0) {
      int index = reader.readU8();
      int serial = reader.readU8();
      boolean isOverlapping = (bits & 4) != 0;
      if (isOverlapping && (!chunk.canOverlap() || index < OverlapCode.MIN_INDEX)) {
        throw new MalformedException(
            "symbol " + index + " of chunk " + chunk.sequence() + " cannot overlap");
      }
      int size = chunk.getSymbolBytes();
      size += isOverlapping ? reader.readVarint(ChunkHeader.MAX_SYMBOL_BYTES - size) : 0;
      return new Symbol(burst, index, bits >> 3, serial, isOverlapping, reader.readBytes(size));
    }
    if (!chunk.isKeyframe()) {
      throw new MalformedException(
          "recoded symbol of chunk " + chunk.sequence() + " is of no keyframe");
    }
    return new Symbol(
        burst,
        Recoding.decode(reader, chunk.getSymbolCount()),
        reader.readBytes(chunk.getSymbolBytes()));
  }

  public BurstHeader getBurst() {
    return burst;
  }

  public int getIndex() {
    return index;
  }

  /** Returns how many more symbols follow in this burst. */
  public int getRemaining() {
    return remaining;
  }

  /** Returns how many symbols of the stream the sender has put on the radio, modulo 256. */
  public int getSerial() {
    return serial;
  }

  /** Returns whether the payload includes the previous chunk; see {@link OverlapCode}. */
  public boolean isOverlapping() {
    return isOverlapping;
  }

  public @Nullable Recoding getRecoding() {
    return recoding;
  }

  /** Returns the factor of each of the chunk's parts in the payload. */
  public byte[] getCoefficients() {
    return recoding != null
        ? recoding.coefficients()
        : ErasureCode.getCoefficients(burst.chunk().getSymbolCount(), index);
  }

  public byte[] getPayload() {
    return payload;
  }

  /** Returns the decoded chunk, once any receiver of this instance has computed it. */
  public byte @Nullable [] getDecodedChunk() {
    return decodedChunk;
  }

  public void setDecodedChunk(byte[] decodedChunk) {
    this.decodedChunk = decodedChunk;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(
        remaining << 3
            | (isOverlapping ? 4 : 0)
            | (recoding == null ? 0 : 2)
            | (burst.custody() == null ? 0 : 1));
    burst.encode(writer);
    if (recoding == null) {
      writer.writeU8(index);
      writer.writeU8(serial);
      if (isOverlapping) {
        writer.writeVarint(payload.length - burst.chunk().getSymbolBytes());
      }
    } else {
      recoding.encode(writer);
    }
    writer.writeBytes(payload);
  }
}
