package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A forwarder's routed report to a source that it has airtime only up to {@code level}, on the path
 * to command or else in the tree around the source.
 */
public record LimitReport(long stream, int level, boolean isTree) implements Message {
  public static final MessageType<LimitReport> TYPE =
      new MessageType<>(
          63,
          reader ->
              new LimitReport(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readVarint(FlowRank.MAX_LEVEL),
                  reader.readVarint(1) == 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(level);
    writer.writeVarint(isTree ? 1 : 0);
  }
}
