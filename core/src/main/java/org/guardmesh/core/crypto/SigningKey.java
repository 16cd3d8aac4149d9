package org.guardmesh.core.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 key pair. */
final class SigningKey {
  static final int KEY_BYTES = Ed25519.SECRET_KEY_SIZE;

  private final byte[] secretKey;
  private final byte[] publicKey;

  SigningKey(byte[] secretKey) {
    this.secretKey = secretKey;
    this.publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(secretKey, 0, publicKey, 0);
  }

  byte[] getPublicKey() {
    return publicKey;
  }

  Signed sign(String purpose, int signer, byte[] payload) {
    byte[] signature = new byte[Signed.SIGNATURE_BYTES];
    byte[] context = Signed.createContext(purpose, signer);
    Ed25519.sign(secretKey, 0, publicKey, 0, context, payload, 0, payload.length, signature, 0);
    return new Signed(signer, payload, signature);
  }
}
