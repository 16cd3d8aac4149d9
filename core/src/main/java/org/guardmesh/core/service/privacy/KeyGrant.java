package org.guardmesh.core.service.privacy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.Wrapper;
import org.bouncycastle.crypto.engines.AESWrapEngine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.SframeKey;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A media key, wrapped (RFC 3394) for each recipient with a key that only it and the source have.
 */
record KeyGrant(KeyName name, Map<Integer, byte[]> wrappedKeysByRecipient) implements Message {
  static final MessageType<KeyGrant> TYPE = new MessageType<>(101, KeyGrant::decode);

  /** Fills one datagram. */
  static final int MAX_RECIPIENT_COUNT = 50;

  private static final int WRAPPED_KEY_BYTES = SframeKey.KEY_BYTES + 8;

  static KeyGrant create(Keyring keyring, KeyName name, byte[] key, List<Integer> recipientIds) {
    Map<Integer, byte[]> wrappedKeys = new LinkedHashMap<>();
    for (int recipientId : recipientIds) {
      Wrapper wrapper = createWrapper(true, keyring, name, recipientId);
      if (wrapper != null) {
        wrappedKeys.put(recipientId, wrapper.wrap(key, 0, key.length));
      }
    }
    return new KeyGrant(name, wrappedKeys);
  }

  /** Returns the key, or null unless the source wrapped it for the device {@code recipientId}. */
  byte @Nullable [] unwrapKey(Keyring keyring, int recipientId) {
    byte[] wrappedKey = wrappedKeysByRecipient.get(recipientId);
    Wrapper wrapper = createWrapper(false, keyring, name, name.source());
    if (wrappedKey == null || wrapper == null) {
      return null;
    }
    try {
      return wrapper.unwrap(wrappedKey, 0, wrappedKey.length);
    } catch (InvalidCipherTextException invalid) {
      return null;
    }
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    name.encode(writer);
    wrappedKeysByRecipient.forEach(
        (recipientId, wrappedKey) -> {
          writer.writeU16(recipientId);
          writer.writeBytes(wrappedKey);
        });
  }

  private static KeyGrant decode(WireReader reader) {
    KeyName name = KeyName.decode(reader);
    Map<Integer, byte[]> wrappedKeys = new LinkedHashMap<>();
    while (reader.getRemaining() > 0) {
      wrappedKeys.put(reader.readU16(), reader.readBytes(WRAPPED_KEY_BYTES));
    }
    return new KeyGrant(name, wrappedKeys);
  }

  private static @Nullable Wrapper createWrapper(
      boolean isWrapping, Keyring keyring, KeyName name, int peerId) {
    String purpose = "media key " + name.source() + " " + name.keyId() + " " + name.label();
    byte[] pairKey = keyring.derivePairKey(peerId, purpose);
    if (pairKey == null) {
      return null;
    }
    Wrapper wrapper = new AESWrapEngine();
    wrapper.init(isWrapping, new KeyParameter(pairKey));
    return wrapper;
  }
}
