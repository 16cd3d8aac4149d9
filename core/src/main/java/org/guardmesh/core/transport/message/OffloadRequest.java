package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A source's request to send a stream that the radio has refused over its choked uplink. It goes
 * with each probe, and renews the {@link OffloadGrant}.
 *
 * @param bytesPerSecond the stream's rate without parity and headers
 */
public record OffloadRequest(long stream, long rank, int bytesPerSecond) implements Message {
  public static final int MAX_BYTES_PER_SECOND = 10_000_000;
  public static final MessageType<OffloadRequest> TYPE =
      new MessageType<>(
          77,
          reader ->
              new OffloadRequest(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readUnsigned(FlowRank.BYTES),
                  reader.readVarint(MAX_BYTES_PER_SECOND)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeUnsigned(rank, FlowRank.BYTES);

    writer.writeVarint(bytesPerSecond);
  }
}
