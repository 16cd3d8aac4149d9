package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks nearby devices for a {@link Receipt} of {@code head}.
 *
 * @param witnessCount how many devices along a random walk are to answer; a long walk branches. In
 *     a broadcast, more than 1 makes the request {@link #isOpen open}.
 * @param addresseeIds the neighbors that are to answer a broadcast request; empty in a unicast
 * @param records the record {@code head} if this is the first hop, in case the flood missed it
 */
record ReceiptRequest(
    RecordId head, int witnessCount, ReturnPath path, List<Integer> addresseeIds, Bundle records)
    implements Message {
  static final MessageType<ReceiptRequest> TYPE = new MessageType<>(39, ReceiptRequest::decode);

  static final int MAX_WITNESS_COUNT = 9;

  /** As many as fit in a datagram beside the largest record. */
  static final int MAX_ADDRESSEE_COUNT = 18;

  /** Returns whether every witness that receives this broadcast is to answer, addressee or not. */
  boolean isOpen() {
    return !addresseeIds.isEmpty() && witnessCount > 1;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    head.encode(writer);
    writer.writeVarint(witnessCount);
    path.encode(writer);
    writer.writeVarint(addresseeIds.size());
    addresseeIds.forEach(writer::writeU16);
    records.encode(writer);
  }

  private static ReceiptRequest decode(WireReader reader) {
    RecordId head = RecordId.decode(reader);
    int witnessCount = reader.readVarint(MAX_WITNESS_COUNT);
    ReturnPath path = ReturnPath.decode(reader);

    List<Integer> addresseeIds = new ArrayList<>(0);
    for (int remaining = reader.readVarint(MAX_ADDRESSEE_COUNT); remaining > 0; remaining--) {
      addresseeIds.add(reader.readU16());
    }
    return new ReceiptRequest(head, witnessCount, path, addresseeIds, Bundle.decode(reader));
  }
}
