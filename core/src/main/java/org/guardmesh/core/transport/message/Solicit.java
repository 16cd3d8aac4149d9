package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks any neighbor that holds base chunk {@code sequence} to answer with a {@link Status}.
 *
 * @param isOpenEnded whether any later chunk also qualifies
 * @param isLastResort whether neighbors with poor links are to answer too
 */
public record Solicit(long stream, int sequence, boolean isOpenEnded, boolean isLastResort)
    implements Message {
  public static final MessageType<Solicit> TYPE =
      new MessageType<>(
          53,
          reader -> {
            long stream = reader.readUnsigned(StreamId.BYTES);
            int sequence = reader.readVarint(Advert.MAX_SEQUENCE);
            int flags = reader.readU8();
            return new Solicit(stream, sequence, (flags & 1) != 0, (flags & 2) != 0);
          });

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(sequence);
    writer.writeU8((isOpenEnded ? 1 : 0) | (isLastResort ? 2 : 0));
  }

  public boolean isAnsweredBy(Advert advert) {
    return isOpenEnded ? advert.newestSequence() >= sequence : advert.holds(sequence);
  }
}
