package org.guardmesh.core.crypto;

import java.math.BigInteger;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/** An Ed25519 key pair. */
final class SigningKey {
  static final int KEY_BYTES = Ed25519.SECRET_KEY_SIZE;

  private static final BigInteger FIELD_PRIME =
      BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));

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

  /**
   * Returns the X25519 secret of this key and another Ed25519 key. Both are mapped to Curve25519,
   * with u = (1 + y) / (1 - y) as in RFC 7748, so the roster needs no second key for each device.
   */
  byte[] computeSharedSecret(byte[] peerPublicKey) {
    SHA512Digest digest = new SHA512Digest();
    digest.update(secretKey, 0, secretKey.length);
    byte[] scalar = new byte[digest.getDigestSize()];
    digest.doFinal(scalar, 0);

    BigInteger y = new BigInteger(1, Arrays.reverse(peerPublicKey)).clearBit(255);
    BigInteger inverse = BigInteger.ONE.subtract(y).modInverse(FIELD_PRIME);
    BigInteger u = BigInteger.ONE.add(y).multiply(inverse).mod(FIELD_PRIME);
    byte[] point = Arrays.reverse(BigIntegers.asUnsignedByteArray(X25519.POINT_SIZE, u));

    byte[] sharedSecret = new byte[X25519.POINT_SIZE];
    X25519.scalarMult(scalar, 0, point, 0, sharedSecret, 0);
    return sharedSecret;
  }
}
