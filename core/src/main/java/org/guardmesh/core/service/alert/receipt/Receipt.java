package org.guardmesh.core.service.alert.receipt;

import java.util.List;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** A device's signed statement that it has synced each of {@code heads} with its predecessors. */
public record Receipt(Signed signed, List<RecordId> heads) implements Message {
  public static final MessageType<Receipt> TYPE = new MessageType<>(38, Receipt::decode);
  static final String PURPOSE = "alert receipt";

  public static Receipt sign(Keyring keyring, List<RecordId> heads) {
    WireWriter payload = new WireWriter();
    RecordId.encodeAll(heads, payload);
    return new Receipt(keyring.sign(PURPOSE, payload.toByteArray()), heads);
  }

  static Receipt decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    return new Receipt(signed, RecordId.decodeAll(new WireReader(signed.getPayload())));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    signed.encode(writer);
  }
}
