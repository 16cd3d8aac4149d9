package org.guardmesh.core.service.alert.record;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Records that travel together: flooded by their sender, or pushed one hop after a repair.
 *
 * @param needsResolution whether the only record is resolved by one that did not fit beside it
 * @param needsMerge whether the only record follows a merge that did not fit beside it
 */
public record Bundle(List<AlertRecord> records, boolean needsResolution, boolean needsMerge)
    implements Message {
  public static final MessageType<Bundle> TYPE = new MessageType<>(32, Bundle::decode);

  /** Leaves room for the header of a flood or a {@code FetchReply}. */
  public static final int MAX_BYTES = Flooder.MAX_PAYLOAD_BYTES - 2;

  private static final int RESOLUTION_FLAG = 1;
  private static final int MERGE_FLAG = 2;

  public Bundle(List<AlertRecord> records) {
    this(records, false, false);
  }

  public static Bundle decode(WireReader reader) {
    List<AlertRecord> records = new ArrayList<>(1);
    while (reader.getRemaining() > 1) {
      int sender = reader.readU16();
      records.add(
          sender == RecordDelta.MARKER && !records.isEmpty()
              ? RecordDelta.decode(reader, records.get(records.size() - 1))
              : new AlertRecord(Signed.decode(sender, reader)));
    }
    int flags = reader.getRemaining() == 0 ? 0 : reader.readU8();
    if (flags != 0 && records.size() != 1) {
      throw new MalformedException("bundle has flags and " + records.size() + " records");
    }
    return new Bundle(records, (flags & RESOLUTION_FLAG) != 0, (flags & MERGE_FLAG) != 0);
  }

  public int computeEncodedSize() {
    WireWriter writer = new WireWriter();
    encode(writer);
    return writer.getSize();
  }

  /** Returns an upper bound on the encoded size in bytes, which counts every record whole. */
  public int getSize() {
    return records.stream().mapToInt(AlertRecord::getSize).sum()
        + (needsResolution || needsMerge ? 1 : 0);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    for (int index = 0; index < records.size(); index++) {
      if (index == 0) {
        records.get(0).encode(writer);
      } else {
        writer.writeBytes(RecordDelta.encode(records.get(index), records.get(index - 1)));
      }
    }
    if (needsResolution || needsMerge) {
      writer.writeU8((needsResolution ? RESOLUTION_FLAG : 0) | (needsMerge ? MERGE_FLAG : 0));
    }
  }
}
