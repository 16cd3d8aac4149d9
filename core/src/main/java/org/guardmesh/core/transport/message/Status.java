package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * An advert without data: the answer to a join, a solicit or a symbol request.
 *
 * @param refusalUs for how much longer the stream has no airtime at the sender or upstream of it.
 *     Each node passes on only the remainder, so a refusal cannot circle after it has ended.
 */
public record Status(Advert advert, long refusalUs) implements Message {
  private static final long REFUSAL_UNIT_US = 8_000;
  public static final MessageType<Status> TYPE =
      new MessageType<>(
          50, reader -> new Status(Advert.decode(reader), reader.readU8() * REFUSAL_UNIT_US));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    advert.encode(writer);
    writer.writeU8((int) (refusalUs / REFUSAL_UNIT_US));
  }
}
