package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks {@code parent} to forward layers 0 to {@code layer} for one lease.
 *
 * @param layer {@link #LEAVE} if the sender no longer needs the stream
 * @param fromSequence the oldest base chunk that the sender lacks, or -1 if it needs a keyframe
 * @param recentIds the last hops of a join that follows link state, ending with the sender; empty
 *     for any other join
 */
record Join(long stream, int parent, int layer, int fromSequence, List<Integer> recentIds)
    implements Message {
  static final int MAX_RECENT_COUNT = 6;
  static final int LEAVE = -1;
  static final MessageType<Join> TYPE =
      new MessageType<>(
          51,
          reader ->
              new Join(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readU16(),
                  reader.readVarint(FlowRank.MAX_LAYER + 1) - 1,
                  reader.readVarint(Advert.MAX_SEQUENCE + 1) - 1,
                  decodeRecentIds(reader)));

  private static List<Integer> decodeRecentIds(WireReader reader) {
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
    writer.writeVarint(layer + 1L);
    writer.writeVarint(fromSequence + 1L);
    writer.writeVarint(recentIds.size());
    recentIds.forEach(writer::writeU16);
  }
}
