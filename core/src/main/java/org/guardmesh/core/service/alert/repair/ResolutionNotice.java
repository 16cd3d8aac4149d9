package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Names recently resolved records, each by its {@link #computeHash}. */
record ResolutionNotice(List<Long> subjectHashes) implements Message {
  static final MessageType<ResolutionNotice> TYPE = new MessageType<>(29, ResolutionNotice::decode);

  static long computeHash(RecordId subject) {
    return subject.chain().computeSaltedHash(subject.sequence(), 0);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    subjectHashes.forEach(writer::writeLong);
  }

  private static ResolutionNotice decode(WireReader reader) {
    List<Long> subjectHashes = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      subjectHashes.add(reader.readLong());
    }
    return new ResolutionNotice(subjectHashes);
  }
}
