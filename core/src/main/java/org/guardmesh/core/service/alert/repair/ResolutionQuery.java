package org.guardmesh.core.service.alert.repair;

import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Requests the resolutions of records that are open in the sender's log. Bundles answer it. */
record ResolutionQuery(List<RecordId> subjects) implements Message {
  static final MessageType<ResolutionQuery> TYPE =
      new MessageType<>(31, reader -> new ResolutionQuery(RecordId.decodeAll(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    RecordId.encodeAll(subjects, writer);
  }
}
