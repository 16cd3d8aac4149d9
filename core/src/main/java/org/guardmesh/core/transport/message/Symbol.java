package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One coded symbol of a chunk. */
public final class Symbol implements Message {
  public static final MessageType<Symbol> TYPE = new MessageType<>(49, Symbol::decode);

  private final BurstHeader burst;
  private final int index;
  private final int remaining;
  private final int serial;
  private final byte[] payload;
  private byte @Nullable [] decodedChunk;

  public Symbol(BurstHeader burst, int index, int remaining, int serial, byte[] payload) {
    this.burst = burst;
    this.index = index;
    this.remaining = remaining;
    this.serial = serial;
    this.payload = payload;
  }

  private static Symbol decode(WireReader reader) {
    int bits = reader.readVarint(2 * ChunkHeader.MAX_BURST_COUNT - 1);
    BurstHeader burst = BurstHeader.decode(reader, (bits & 1) != 0);
    return new Symbol(
        burst,
        reader.readU8(),
        bits >> 1,
        reader.readU8(),
        reader.readBytes(burst.chunk().getSymbolBytes()));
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
    writer.writeVarint(remaining << 1 | (burst.custody() == null ? 0 : 1));
    burst.encode(writer);
    writer.writeU8(index);
    writer.writeU8(serial);
    writer.writeBytes(payload);
  }
}
