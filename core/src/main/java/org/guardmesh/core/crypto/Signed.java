package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A payload with its signer's Ed25519ctx signature. The context holds a purpose string, so that a
 * signature made for one kind of message is invalid for every other kind.
 */
public final class Signed {
  public static final int SIGNATURE_BYTES = Ed25519.SIGNATURE_SIZE;

  private final int signer;
  private final byte[] payload;
  private final byte[] signature;

  public Signed(int signer, byte[] payload, byte[] signature) {
    this.signer = signer;
    this.payload = payload;
    this.signature = signature;
  }

  /** Returns the claimed signer's device ID, or 0 for the venue authority. */
  public int getSigner() {
    return signer;
  }

  /** Returns the payload. Callers do not modify the array. */
  public byte[] getPayload() {
    return payload;
  }

  /** Returns the signature. Callers do not modify the array. */
  public byte[] getSignature() {
    return signature;
  }

  /** Writes the signer, the payload with its length, and the signature. */
  public void encode(WireWriter writer) {
    writer.writeU16(signer);
    writer.writeVarint(payload.length);
    writer.writeBytes(payload);
    writer.writeBytes(signature);
  }

  /** Reads what {@link #encode} wrote, without verifying it. */
  public static Signed decode(WireReader reader) {
    return decode(reader.readU16(), reader);
  }

  /** Reads the same after its {@code signer}. */
  public static Signed decode(int signer, WireReader reader) {
    byte[] payload = reader.readBytes(reader.readVarint(reader.getRemaining()));
    return new Signed(signer, payload, reader.readBytes(SIGNATURE_BYTES));
  }

  boolean verify(String purpose, byte[] publicKey) {
    byte[] context = createContext(purpose, signer);
    return Ed25519.verify(signature, 0, publicKey, 0, context, payload, 0, payload.length);
  }

  static byte[] createContext(String purpose, int signer) {
    return ("guardmesh " + purpose + " " + signer).getBytes(StandardCharsets.UTF_8);
  }
}
