package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Says in a beacon that the sender keeps an uplink measured for its neighborhood. */
record ProberAnnouncement(PathGrade grade) implements Message {
  static final MessageType<ProberAnnouncement> TYPE =
      new MessageType<>(74, reader -> new ProberAnnouncement(PathGrade.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    grade.encode(writer);
  }
}
