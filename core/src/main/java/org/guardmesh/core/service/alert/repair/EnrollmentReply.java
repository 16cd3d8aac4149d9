package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Answers an {@link EnrollmentRequest}. The receiver does not apply {@code update}. */
record EnrollmentReply(VenueUpdate update) implements Message {
  static final MessageType<EnrollmentReply> TYPE =
      new MessageType<>(86, reader -> new EnrollmentReply(VenueUpdate.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    update.encode(writer);
  }
}
