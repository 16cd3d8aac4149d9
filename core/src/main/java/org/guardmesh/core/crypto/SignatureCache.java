package org.guardmesh.core.crypto;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers recent successful verifications. Simulated nodes share one roster and thus one cache,
 * so a flooded record is verified once instead of once for each transmission. Entries are
 * immutable, which makes the unsynchronized array safe.
 */
final class SignatureCache {
  private static final int SLOT_COUNT = 2048;

  private final @Nullable Verified[] slots = new Verified[SLOT_COUNT];

  @SuppressWarnings("ArrayRecordComponent") // Compared only by matches.
  private record Verified(Signed signed, String purpose, byte[] publicKey) {
    boolean matches(Signed other, String otherPurpose, byte[] otherPublicKey) {
      return signed.getSigner() == other.getSigner()
          && Arrays.equals(signed.getSignature(), other.getSignature())
          && Arrays.equals(signed.getPayload(), other.getPayload())
          && purpose.equals(otherPurpose)
          && Arrays.equals(publicKey, otherPublicKey);
    }
  }

  boolean verify(Signed signed, String purpose, byte[] publicKey) {
    byte[] signature = signed.getSignature();
    int index = (signature[0] << 8 | (signature[1] & 0xff)) & (SLOT_COUNT - 1);
    Verified cached = slots[index];
    if (cached != null && cached.matches(signed, purpose, publicKey)) {
      return true;
    }
    if (!signed.verify(purpose, publicKey)) {
      return false;
    }
    slots[index] = new Verified(signed, purpose, publicKey);
    return true;
  }
}
