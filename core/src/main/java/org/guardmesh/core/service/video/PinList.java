package org.guardmesh.core.service.video;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A part of one screen's {@link PinTable} and its reading of command's clock, with its signature.
 *
 * @param needsReading whether the screen has had no other screen's time since its boot
 */
record PinList(long commandTimeMs, boolean needsReading, PinTable table, Signed signed)
    implements Message {
  static final MessageType<PinList> TYPE = new MessageType<>(112, PinList::decode);
  private static final String PURPOSE = "pins";

  static PinList create(Keyring keyring, long commandTimeMs, boolean needsReading, PinTable table) {
    WireWriter writer = new WireWriter();
    writer.writeVarint(commandTimeMs);
    writer.writeVarint(needsReading ? 1 : 0);
    writer.writeBytes(table.encode());
    return new PinList(
        commandTimeMs, needsReading, table, keyring.sign(PURPOSE, writer.toByteArray()));
  }

  private static PinList decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    WireReader payload = new WireReader(signed.getPayload());
    return new PinList(
        payload.readVarint(),
        payload.readVarint(1) == 1,
        PinTable.decode(payload.readBytes(payload.getRemaining())),
        signed);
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
