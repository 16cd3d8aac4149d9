package org.guardmesh.core.airtime;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A node's own admission cutoff. Its beacons carry one while any rank does not fit. */
record AdmissionAdvert(long cutoff) implements Message {
  static final MessageType<AdmissionAdvert> TYPE =
      new MessageType<>(61, reader -> new AdmissionAdvert(reader.readUnsigned(FlowRank.BYTES)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(cutoff, FlowRank.BYTES);
  }
}
