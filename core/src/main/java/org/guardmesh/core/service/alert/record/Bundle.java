package org.guardmesh.core.service.alert.record;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Records that travel together: flooded by their sender, or pushed one hop after a repair. */
public record Bundle(List<AlertRecord> records) implements Message {
  public static final MessageType<Bundle> TYPE = new MessageType<>(32, Bundle::decode);

  /** Leaves room for the header of a flood or a {@code FetchReply}. */
  public static final int MAX_BYTES = Flooder.MAX_PAYLOAD_BYTES - 2;

  public static Bundle decode(WireReader reader) {
    List<AlertRecord> records = new ArrayList<>(1);
    while (reader.getRemaining() > 0) {
      records.add(AlertRecord.decode(reader));
    }
    return new Bundle(records);
  }

  /** Returns the encoded size in bytes. */
  public int getSize() {
    return records.stream().mapToInt(AlertRecord::getSize).sum();
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    records.forEach(record -> record.encode(writer));
  }
}
