package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.modes.AEADBlockCipher;
import org.bouncycastle.crypto.modes.GCMBlockCipher;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One key of SFrame (RFC 9605), with the cipher suite AES_128_GCM_SHA256_128. */
public final class SframeKey {
  public static final int KEY_BYTES = 16;

  private static final int CIPHER_SUITE = 4;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /**
   * In each half of the header's first byte: the value follows, and the other bits give its size.
   */
  private static final int EXTENDED_FLAG = 8;

  /** The unencrypted start of a frame. */
  public record Header(long keyId, long counter) {
    /** Reads a header, or throws {@link MalformedException}. */
    public static Header decode(WireReader reader) {
      int configuration = reader.readU8();
      return new Header(
          readValue(configuration >> 4, reader), readValue(configuration & 0xf, reader));
    }

    private byte[] encode() {
      WireWriter writer = new WireWriter();
      writer.writeU8(0);
      int configuration = writeValue(keyId, writer) << 4 | writeValue(counter, writer);
      writer.getBuffer()[0] = (byte) configuration;
      return writer.toByteArray();
    }

    private static long readValue(int field, WireReader reader) {
      return field < EXTENDED_FLAG ? field : reader.readUnsigned(field - EXTENDED_FLAG + 1);
    }

    /** Returns the value's four bits of the first byte. */
    private static int writeValue(long value, WireWriter writer) {
      if (value >= 0 && value < EXTENDED_FLAG) {
        return (int) value;
      }
      int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
      writer.writeUnsigned(value, byteCount);
      return EXTENDED_FLAG + byteCount - 1;
    }
  }

  private final long keyId;
  private final KeyParameter key;
  private final byte[] salt;
  private final AEADBlockCipher cipher = GCMBlockCipher.newInstance(AESEngine.newInstance());

  public SframeKey(long keyId, byte[] baseKey) {
    this.keyId = keyId;
    this.key = new KeyParameter(deriveBytes(baseKey, "SFrame 1.0 Secret key ", keyId, KEY_BYTES));
    this.salt = deriveBytes(baseKey, "SFrame 1.0 Secret salt ", keyId, NONCE_BYTES);
  }

  /** Returns header, ciphertext and tag. The caller never uses one {@code counter} twice. */
  public byte[] encrypt(long counter, byte[] metadata, byte[] plaintext) {
    byte[] header = new Header(keyId, counter).encode();
    byte[] frame = Arrays.copyOf(header, header.length + plaintext.length + TAG_BYTES);
    initializeCipher(true, counter, header, metadata);
    int length = cipher.processBytes(plaintext, 0, plaintext.length, frame, header.length);
    try {
      cipher.doFinal(frame, header.length + length);
    } catch (InvalidCipherTextException impossible) {
      throw new IllegalStateException("encryption verifies no tag", impossible);
    }
    return frame;
  }

  /**
   * Reverses {@link #encrypt}.
   *
   * @throws MalformedException if the frame was not made with this key and {@code metadata}
   */
  public byte[] decrypt(byte[] metadata, byte[] frame) {
    WireReader reader = new WireReader(frame);
    long counter = Header.decode(reader).counter();
    int headerLength = frame.length - reader.getRemaining();
    initializeCipher(false, counter, Arrays.copyOf(frame, headerLength), metadata);
    byte[] plaintext = new byte[cipher.getOutputSize(reader.getRemaining())];
    try {
      int length = cipher.processBytes(frame, headerLength, reader.getRemaining(), plaintext, 0);
      cipher.doFinal(plaintext, length);
    } catch (InvalidCipherTextException invalid) {
      throw new MalformedException("frame " + counter + " of key " + keyId + " is not authentic");
    }
    return plaintext;
  }

  private void initializeCipher(
      boolean isEncrypting, long counter, byte[] header, byte[] metadata) {
    byte[] nonce = salt.clone();
    for (int index = 0; index < Long.BYTES; index++) {
      nonce[NONCE_BYTES - 1 - index] ^= (byte) (counter >>> (Byte.SIZE * index));
    }
    cipher.init(isEncrypting, new AEADParameters(key, Byte.SIZE * TAG_BYTES, nonce, header));
    cipher.processAADBytes(metadata, 0, metadata.length);
  }

  private static byte[] deriveBytes(byte[] baseKey, String label, long keyId, int length) {
    WireWriter info = new WireWriter();
    info.writeBytes(label.getBytes(StandardCharsets.US_ASCII));
    info.writeLong(keyId);
    info.writeU16(CIPHER_SUITE);
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(baseKey, new byte[0], info.toByteArray()));
    byte[] bytes = new byte[length];
    generator.generateBytes(bytes, 0, length);
    return bytes;
  }
}
