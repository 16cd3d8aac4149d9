package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.PKCS5S2ParametersGenerator;
import org.bouncycastle.crypto.params.KeyParameter;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The key pair that a person's badge code or PIN derives. The roster holds only the public key, so
 * any device can check a code, and can prove to the others that it was entered there.
 */
public final class SignInKey {
  private static final String PURPOSE = "sign-in";

  /** PBKDF2 iterations: a few milliseconds, because a sign-in runs on the protocol's thread. */
  private static final int ITERATION_COUNT = 4096;

  private static final Pattern SEPARATORS = Pattern.compile("[\\s\\u00a0-]+");

  private final SigningKey key;

  /** A person's signature of a device ID, which shows that the device was given the code. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only by isOfSamePerson.
  public record Proof(byte[] publicKey, byte[] signature) {
    public boolean isOfSamePerson(Proof other) {
      return Arrays.equals(publicKey, other.publicKey);
    }

    boolean verify(int deviceId, SignatureCache signatures) {
      return signatures.verify(new Signed(deviceId, new byte[0], signature), PURPOSE, publicKey);
    }

    void encode(WireWriter writer) {
      writer.writeBytes(publicKey);
      writer.writeBytes(signature);
    }

    static Proof decode(WireReader reader) {
      return new Proof(
          reader.readBytes(SigningKey.KEY_BYTES), reader.readBytes(Signed.SIGNATURE_BYTES));
    }
  }

  /** Derives the key of {@code code} in the venue {@code venueId}. */
  public SignInKey(String code, String venueId) {
    PKCS5S2ParametersGenerator generator = new PKCS5S2ParametersGenerator(new SHA256Digest());
    generator.init(
        normalizeCode(code).getBytes(StandardCharsets.UTF_8),
        ("guardmesh sign-in " + venueId).getBytes(StandardCharsets.UTF_8),
        ITERATION_COUNT);
    int bitCount = Byte.SIZE * SigningKey.KEY_BYTES;
    key = new SigningKey(((KeyParameter) generator.generateDerivedParameters(bitCount)).getKey());
  }

  /** Removes what does not distinguish two codes: letter case, spaces and hyphens. */
  public static String normalizeCode(String code) {
    String composed = Normalizer.normalize(code, Normalizer.Form.NFKC);
    return SEPARATORS.matcher(composed).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /**
   * Returns the normalized {@code code} as a spreadsheet saves it: a number has no leading zeros.
   */
  public static String stripLeadingZeros(String code) {
    return normalizeCode(code).replaceFirst("^0+(?=[0-9]+$)", "");
  }

  public Proof createProof(int deviceId) {
    return new Proof(getPublicKey(), key.sign(PURPOSE, deviceId, new byte[0]).getSignature());
  }

  byte[] getPublicKey() {
    return key.getPublicKey();
  }
}
