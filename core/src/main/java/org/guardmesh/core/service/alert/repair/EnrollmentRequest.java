package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks a neighbor for the venue update that enrolls {@code deviceId}. */
record EnrollmentRequest(int deviceId) implements Message {
  static final MessageType<EnrollmentRequest> TYPE =
      new MessageType<>(85, reader -> new EnrollmentRequest(reader.readU16()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(deviceId);
  }
}
