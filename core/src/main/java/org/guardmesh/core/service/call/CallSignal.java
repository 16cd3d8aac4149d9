package org.guardmesh.core.service.call;

import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One end's state of a call, routed to the other end.
 *
 * @param isPageOpen whether the sender has a page open
 * @param recipientStaffId who the sender expects to hold the other device, or empty for nobody
 */
record CallSignal(long callId, Call.State state, boolean isPageOpen, String recipientStaffId)
    implements Message {
  static final MessageType<CallSignal> TYPE = new MessageType<>(123, CallSignal::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeLong(callId);
    writer.writeU8(state.ordinal());
    writer.writeU8(isPageOpen ? 1 : 0);
    writer.writeString(recipientStaffId);
  }

  private static CallSignal decode(WireReader reader) {
    Call.State[] states = Call.State.values();
    return new CallSignal(
        reader.readLong(),
        states[reader.readVarint(states.length - 1)],
        reader.readVarint(1) == 1,
        reader.readValidString(Person.MAX_STAFF_ID_BYTES));
  }
}
