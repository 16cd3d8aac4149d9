package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A guard's request for a {@link ProbeReply}. It also keeps the cell's NAT mapping open.
 *
 * @param isBridge whether this link carries broadcasts
 * @param isCongested whether the round trip shows a queue, so that the relay slows down too
 * @param answeredSequence the probe whose reply has arrived last
 * @param isTestingPath whether video must pause, to show if a jump in the round trip is a queue
 * @param pathIndex how often the idle round trip has risen, modulo {@link #PATH_INDEX_COUNT}
 * @param siteId the site that a bridge reaches, if this relay hears no screen; otherwise 0
 */
record Probe(
    int sequence,
    boolean isBridge,
    boolean isCongested,
    CommandAccess access,
    boolean isTestingPath,
    int pathIndex,
    int roundTripMs,
    int answeredSequence,
    int siteId)
    implements Message {
  static final MessageType<Probe> TYPE = new MessageType<>(72, Probe::decode);
  static final int MAX_ROUND_TRIP_MS = 10_000;
  static final int PATH_INDEX_COUNT = 8;

  private static Probe decode(WireReader reader) {
    int sequence = reader.readU16();
    int flags = reader.readU8();
    return new Probe(
        sequence,
        (flags & 1) != 0,
        (flags & 2) != 0,
        CommandAccess.values()[flags >> 2 & 3],
        (flags & 16) != 0,
        flags >> 5,
        reader.readVarint(MAX_ROUND_TRIP_MS),
        reader.readU16(),
        reader.getRemaining() == 0 ? 0 : reader.readU16());
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(sequence);
    writer.writeU8(
        (isBridge ? 1 : 0)
            | (isCongested ? 2 : 0)
            | access.ordinal() << 2
            | (isTestingPath ? 16 : 0)
            | pathIndex << 5);
    writer.writeVarint(roundTripMs);
    writer.writeU16(answeredSequence);
    if (siteId != 0) {
      writer.writeU16(siteId);
    }
  }
}
