package org.guardmesh.core.service.alert.submit;

import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** The heads that a neighbor holds of the requester's own log. */
record HeadsReply(List<RecordId> heads) implements Message {
  static final MessageType<HeadsReply> TYPE =
      new MessageType<>(47, reader -> new HeadsReply(RecordId.decodeAll(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    RecordId.encodeAll(heads, writer);
  }
}
