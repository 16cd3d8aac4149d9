package org.guardmesh.core.service.video;

import java.util.Arrays;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The feeds that command has pinned. The list with the higher version, then signer, replaces the
 * other, so any screen can change it.
 */
record PinList(long version, int[] sources, Signed signed) implements Message {
  static final MessageType<PinList> TYPE = new MessageType<>(112, PinList::decode);
  static final int MAX_COUNT = 16;
  private static final String PURPOSE = "pins";

  static PinList create(Keyring keyring, long version, int[] sources) {
    WireWriter writer = new WireWriter();
    writer.writeVarint(version);
    IdList.write(writer, sources);
    return new PinList(version, sources, keyring.sign(PURPOSE, writer.toByteArray()));
  }

  private static PinList decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    WireReader payload = new WireReader(signed.getPayload());
    PinList list = new PinList(payload.readVarint(), IdList.read(payload, MAX_COUNT), signed);
    if (payload.getRemaining() > 0) {
      throw new MalformedException("pin list has " + payload.getRemaining() + " trailing bytes");
    }
    return list;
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

  boolean contains(int source) {
    return Arrays.binarySearch(sources, source) >= 0;
  }

  boolean supersedes(PinList other) {
    return version > other.version
        || (version == other.version && signed.getSigner() > other.signed.getSigner());
  }
}
