package org.guardmesh.core.airtime;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Tells the nodes around a late flow to stop every flow from {@code cutoff} on.
 *
 * @param remainingHopCount how many more times it is broadcast again
 */
public record OverloadNotice(long cutoff, int remainingHopCount) implements Message {
  /** A sender that is three hops away can still corrupt a frame. */
  static final int MAX_REMAINING_HOP_COUNT = 2;

  static final MessageType<OverloadNotice> TYPE =
      new MessageType<>(
          119,
          reader ->
              new OverloadNotice(
                  reader.readUnsigned(FlowRank.BYTES), reader.readVarint(MAX_REMAINING_HOP_COUNT)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(cutoff, FlowRank.BYTES);
    writer.writeVarint(remainingHopCount);
  }
}
