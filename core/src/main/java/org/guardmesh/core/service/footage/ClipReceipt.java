package org.guardmesh.core.service.footage;

import java.util.Arrays;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A recorder's signed statement that it has synced every frame in a clip's manifest. */
record ClipReceipt(ClipId id, Signed signed) implements Message {
  static final MessageType<ClipReceipt> TYPE =
      new MessageType<>(2, reader -> new ClipReceipt(ClipId.decode(reader), Signed.decode(reader)));

  private static final String PURPOSE = "footage receipt";

  static ClipReceipt sign(Keyring keyring, ClipManifest manifest) {
    return new ClipReceipt(manifest.id(), keyring.sign(PURPOSE, hashManifest(manifest)));
  }

  static byte[] hashManifest(ClipManifest manifest) {
    return Hashes.createSha256().digest(manifest.encode());
  }

  boolean isValidFor(StoredClip clip, Keyring keyring) {
    return Arrays.equals(signed.getPayload(), clip.manifestHash)
        && keyring.verifyCommand(PURPOSE, signed);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    id.encode(writer);
    signed.encode(writer);
  }
}
