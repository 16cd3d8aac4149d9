package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A batch of link-state records that a member passes to its neighbors.
 *
 * @param deviceCount how many devices the sender can locate, by which neighbors see that it lags
 */
record LinkStateUpdate(int deviceCount, List<Entry> entries) implements Message {
  static final MessageType<LinkStateUpdate> TYPE = new MessageType<>(18, LinkStateUpdate::decode);

  /** The unit of an entry's age, and of the database's clock. */
  static final long TICK_US = 125_000;

  static final int MAX_DISTANCE = 0x3f;

  private static final int MINOR_FLAG = 0x40;
  private static final int DOWNLINK_FLAG = 0x80;
  private static final int MAX_AGE_TICKS = 0x3fff;

  /**
   * A record with what its sender knows about it.
   *
   * @param distance the hops that the record took to the sender
   * @param isFromDownlink whether a relay passed it to a guard, which must not send it back
   * @param isMinor whether the routes of the version before still work, because nothing has moved
   */
  record Entry(
      LinkStateRecord record, int distance, boolean isFromDownlink, boolean isMinor, int ageTicks) {
    /** Returns the entry as its receiver holds it. */
    Entry advance(int hopCount, boolean isDownlink) {
      return new Entry(
          record,
          Math.min(MAX_DISTANCE, distance + hopCount),
          isFromDownlink || isDownlink,
          isMinor,
          ageTicks);
    }

    void encode(WireWriter writer) {
      writer.writeU8(distance | (isFromDownlink ? DOWNLINK_FLAG : 0) | (isMinor ? MINOR_FLAG : 0));
      writer.writeVarint(ageTicks);
      record.encode(writer);
    }

    private static Entry decode(WireReader reader) {
      int scope = reader.readU8();
      int ageTicks = reader.readVarint(MAX_AGE_TICKS);
      boolean isFromDownlink = (scope & DOWNLINK_FLAG) != 0;
      return new Entry(
          LinkStateRecord.decode(reader),
          scope & MAX_DISTANCE,
          isFromDownlink,
          (scope & MINOR_FLAG) != 0,
          ageTicks);
    }
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(deviceCount);
    for (Entry entry : entries) {
      entry.encode(writer);
    }
  }

  private static LinkStateUpdate decode(WireReader reader) {
    int deviceCount = reader.readU16();
    List<Entry> entries = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      entries.add(Entry.decode(reader));
    }
    return new LinkStateUpdate(deviceCount, entries);
  }
}
