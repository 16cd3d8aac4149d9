package org.guardmesh.core.transport.message;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks {@code parent} to forward a talker for one lease.
 *
 * @param isLeaving whether the sender no longer needs the stream
 * @param fromSequence the oldest chunk that the sender lacks, or -1 if it has yet to start
 * @param recentIds the last hops of a join that follows link state, ending with the sender; empty
 *     for any other join
 */
public record Join(
    long stream, int parent, boolean isLeaving, int fromSequence, List<Integer> recentIds)
    implements Message {
  public static final int MAX_RECENT_COUNT = 6;

  public static final MessageType<Join> TYPE =
      new MessageType<>(
          51,
          reader ->
              new Join(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readU16(),
                  reader.readVarint(1) == 1,
                  reader.readVarint(Advert.MAX_SEQUENCE + 1) - 1,
                  decodeRecentIds(reader)));

  static List<Integer> decodeRecentIds(WireReader reader) {
    List<Integer> ids = new ArrayList<>(0);
    for (int count = reader.readVarint(MAX_RECENT_COUNT); count > 0; count--) {
      ids.add(reader.readU16());
    }
    return ids;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeU16(parent);
    writer.writeVarint(isLeaving ? 1 : 0);
    writer.writeVarint(fromSequence + 1L);
    writer.writeVarint(recentIds.size());
    recentIds.forEach(writer::writeU16);
  }
}
