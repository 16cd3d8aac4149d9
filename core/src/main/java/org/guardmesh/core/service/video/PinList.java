package org.guardmesh.core.service.video;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One screen's {@link PinTable}, with its signature. */
record PinList(PinTable table, Signed signed) implements Message {
  static final MessageType<PinList> TYPE = new MessageType<>(112, PinList::decode);
  private static final String PURPOSE = "pins";

  static PinList create(Keyring keyring, PinTable table) {
    return new PinList(table, keyring.sign(PURPOSE, table.encode()));
  }

  private static PinList decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    return new PinList(PinTable.decode(signed.getPayload()), signed);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    signed.encode(writer);
  }

  boolean isAuthentic(Keyring keyring) {
    return keyring.verifyCommand(PURPOSE, signed);
  }
}
