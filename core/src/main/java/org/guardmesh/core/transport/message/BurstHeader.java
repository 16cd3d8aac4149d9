package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What all symbols of one transmission of a chunk share.
 *
 * @param senderCaptureUs a lower bound on the capture time, on the sender's clock
 * @param clockDepth see {@link SourceClock#getDepth}
 * @param label the talkgroup, so that a listener that missed the announcement still joins
 */
public record BurstHeader(
    Advert advert,
    ChunkHeader chunk,
    long senderCaptureUs,
    int clockDepth,
    @Nullable Custody custody,
    String label) {

  public static BurstHeader decode(WireReader reader, boolean hasCustody) {
    Advert advert = Advert.decode(reader);
    MediaProfile profile = StreamId.getProfile(advert.stream());
    return new BurstHeader(
        advert,
        ChunkHeader.decode(reader, profile),
        reader.readLong(),
        reader.readU8(),
        hasCustody ? Custody.decode(reader) : null,
        profile.hasLabelInSymbols() ? reader.readString(Announcement.MAX_LABEL_BYTES) : "");
  }

  public void encode(WireWriter writer) {
    advert.encode(writer);
    chunk.encode(writer);
    writer.writeLong(senderCaptureUs);
    writer.writeU8(clockDepth);

    if (custody != null) {
      custody.encode(writer);
    }
    if (StreamId.getProfile(advert.stream()).hasLabelInSymbols()) {
      writer.writeString(label);
    }
  }
}
