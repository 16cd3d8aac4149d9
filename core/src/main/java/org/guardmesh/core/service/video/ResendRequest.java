package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Command's routed request for base chunks that have not arrived.
 *
 * @param mask bit i stands for chunk {@code firstSequence + i}
 */
record ResendRequest(int firstSequence, int mask) implements Message {
  static final int MAX_COUNT = 7;
  static final MessageType<ResendRequest> TYPE =
      new MessageType<>(
          67,
          reader ->
              new ResendRequest(
                  reader.readVarint(Integer.MAX_VALUE - MAX_COUNT),
                  reader.readVarint((1 << MAX_COUNT) - 1)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(firstSequence);
    writer.writeVarint(mask);
  }
}
