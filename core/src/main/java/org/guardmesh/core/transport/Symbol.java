package org.guardmesh.core.transport;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One coded symbol of a chunk. */
final class Symbol implements Message {
  static final MessageType<Symbol> TYPE = new MessageType<>(49, Symbol::decode);

  final Advert advert;
  final ChunkHeader header;

  /** A lower bound on the capture time, on the sender's clock. */
  final long senderCaptureUs;

  /** See {@link SourceClock#getDepth}. */
  final int clockDepth;

  final int index;

  /** How many more symbols follow in this burst. */
  final int remaining;

  final @Nullable Custody custody;

  /**
   * The talkgroup, so that a listener that missed the announcement still joins; empty for video.
   */
  final String label;

  final byte[] payload;

  /** The decoded chunk, once any receiver of this instance has computed it. */
  byte @Nullable [] decodedChunk;

  Symbol(
      Advert advert,
      ChunkHeader header,
      long senderCaptureUs,
      int clockDepth,
      int index,
      int remaining,
      @Nullable Custody custody,
      String label,
      byte[] payload) {
    this.advert = advert;
    this.header = header;
    this.senderCaptureUs = senderCaptureUs;
    this.clockDepth = clockDepth;
    this.index = index;
    this.remaining = remaining;
    this.custody = custody;
    this.label = label;
    this.payload = payload;
  }

  private static Symbol decode(WireReader reader) {
    Advert advert = Advert.decode(reader);
    ChunkHeader header = ChunkHeader.decode(reader);
    long senderCaptureUs = reader.readLong();
    int clockDepth = reader.readU8();
    int index = reader.readU8();
    int bits = reader.readVarint(2 * ChunkHeader.MAX_BURST_COUNT - 1);
    Custody custody = (bits & 1) != 0 ? Custody.decode(reader) : null;
    String label = "";
    if (StreamId.isVoice(advert.stream())) {
      label = reader.readString(Announcement.MAX_LABEL_BYTES);
      if (header.layer() != 0 || header.length() > Stream.MAX_VOICE_CHUNK_BYTES) {
        throw new MalformedException(
            "voice chunk has layer " + header.layer() + ", length " + header.length());
      }
    }
    return new Symbol(
        advert,
        header,
        senderCaptureUs,
        clockDepth,
        index,
        bits >> 1,
        custody,
        label,
        reader.readBytes(header.getSymbolBytes()));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    advert.encode(writer);
    header.encode(writer);
    writer.writeLong(senderCaptureUs);
    writer.writeU8(clockDepth);
    writer.writeU8(index);
    writer.writeVarint(remaining << 1 | (custody == null ? 0 : 1));
    if (custody != null) {
      custody.encode(writer);
    }
    if (StreamId.isVoice(advert.stream())) {
      writer.writeString(label);
    }
    writer.writeBytes(payload);
  }
}
