package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A relay's decision on an {@link OffloadRequest}.
 *
 * @param timeUs the relay's clock, which orders its decisions
 * @param parityPercent how many parity symbols the source adds to 100 parts
 */
public record OffloadGrant(long stream, long timeUs, boolean isAdmitted, int parityPercent)
    implements Message {
  public static final int MAX_PARITY_PERCENT = 200;
  public static final MessageType<OffloadGrant> TYPE =
      new MessageType<>(
          78,
          reader ->
              new OffloadGrant(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readVarint(),
                  reader.readVarint(1) == 1,
                  reader.readVarint(MAX_PARITY_PERCENT)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(timeUs);
    writer.writeVarint(isAdmitted ? 1 : 0);
    writer.writeVarint(parityPercent);
  }
}
