package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A request for records.
 *
 * @param round a number modulo 256 that the replies repeat
 * @param window the most replies that the requester accepts
 * @param isShared whether the replies are broadcast, for other neighbors to overhear
 */
record Fetch(int round, int window, boolean isShared, List<Range> ranges) implements Message {
  static final MessageType<Fetch> TYPE = new MessageType<>(36, Fetch::decode);
  static final int MAX_WINDOW = 16;
  static final int MAX_RANGE_LENGTH = 255;

  /** Consecutive records of one chain. */
  record Range(RecordId first, int length) {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(round);
    writer.writeVarint(window);
    writer.writeU8(isShared ? 1 : 0);
    for (Range range : ranges) {
      range.first().encode(writer);
      writer.writeU8(range.length());
    }
  }

  static Fetch decode(WireReader reader) {
    Fetch fetch =
        new Fetch(
            reader.readU8(),
            reader.readVarint(MAX_WINDOW),
            reader.readU8() != 0,
            new ArrayList<>());
    while (reader.getRemaining() > 0) {
      fetch.ranges.add(new Range(RecordId.decode(reader), reader.readU8()));
    }
    return fetch;
  }
}
