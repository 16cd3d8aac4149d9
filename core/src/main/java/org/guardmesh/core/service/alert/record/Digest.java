package org.guardmesh.core.service.alert.record;

import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * The state of a node's log, in each beacon.
 *
 * @param bookkeepingCount how many of the unexpired records are {@link AlertRecord#isBookkeeping}
 * @param recentHeads the chains that grew last, so that a neighbor can fetch in one round trip
 */
public record Digest(long count, int hash, long bookkeepingCount, List<RecordId> recentHeads)
    implements Message {
  public static final MessageType<Digest> TYPE =
      new MessageType<>(
          33,
          reader ->
              new Digest(
                  reader.readVarint(),
                  reader.readInt(),
                  reader.readVarint(),
                  RecordId.decodeAll(reader)));

  public Digest(long count, int hash, List<RecordId> recentHeads) {
    this(count, hash, 0, recentHeads);
  }

  /**
   * Returns how many more records this log has than {@code other}, apart from bookkeeping. The
   * totals bound it, since only one of the two logs may have expired its bookkeeping.
   */
  public long getAlertLead(Digest other) {
    return count - other.count - Math.max(0, bookkeepingCount - other.bookkeepingCount);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(count);
    writer.writeInt(hash);
    writer.writeVarint(bookkeepingCount);
    RecordId.encodeAll(recentHeads, writer);
  }
}
