package org.guardmesh.gateway.patch;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** SRTP with the suite AES_CM_128_HMAC_SHA1_80 and a fixed master key (RFC 3711). */
final class Srtp {
  private static final int KEY_BYTES = 16;
  private static final int SALT_BYTES = 14;
  private static final int AUTHENTICATION_KEY_BYTES = 20;
  private static final int TAG_BYTES = 10;
  private static final int HEADER_BYTES = 12;
  private static final int SEQUENCE_OFFSET = 2;
  private static final int SSRC_OFFSET = 8;

  /**
   * No signaling gives the rollover counter of a stream that began before this process, so each
   * packet tries some values. The range covers a month of continuous speech.
   */
  private static final int ROLLOVER_RANGE = 2_048;

  private static final int ROLLOVER_GUESS_COUNT = 128;

  private final Cipher cipher;
  private final Mac mac;
  private final SecretKeySpec sessionKey;
  private final byte[] sessionSalt;
  private final Map<Integer, Long> lastIndexesBySsrc = new HashMap<>();
  private int nextRolloverGuess;

  /** {@code masterKey} has the key, and then the salt. */
  Srtp(byte[] masterKey) {
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
      mac = Mac.getInstance("HmacSHA1");
      sessionKey = new SecretKeySpec(deriveKey(masterKey, 0, KEY_BYTES), "AES");
      mac.init(new SecretKeySpec(deriveKey(masterKey, 1, AUTHENTICATION_KEY_BYTES), "HmacSHA1"));
      sessionSalt = deriveKey(masterKey, 2, SALT_BYTES);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks AES or HMAC-SHA1", exception);
    }
  }

  /** Returns the protected {@code packet}. {@code index} is its unwrapped sequence number. */
  byte[] protectPacket(byte[] packet, long index) {
    byte[] result = Arrays.copyOf(packet, packet.length + TAG_BYTES);
    applyKeystream(result, packet.length, index);
    System.arraycopy(computeTag(result, packet.length, index), 0, result, packet.length, TAG_BYTES);
    return result;
  }

  /**
   * Returns the RTP packet in {@code datagram}, or null if it does not follow the last of its SSRC.
   *
   * @throws MalformedException if it was not protected with this key
   */
  byte @Nullable [] unprotectPacket(byte[] datagram) {
    int length = datagram.length - TAG_BYTES;
    if (length < HEADER_BYTES) {
      throw new MalformedException("a datagram of " + datagram.length + " bytes is not SRTP");
    }
    int ssrc = ByteBuffer.wrap(datagram).getInt(SSRC_OFFSET);
    long lastIndex = lastIndexesBySsrc.getOrDefault(ssrc, -1L);
    long index = findIndex(datagram, length, lastIndex);
    if (index <= lastIndex) {
      return null;
    }
    lastIndexesBySsrc.put(ssrc, index);
    byte[] packet = Arrays.copyOf(datagram, length);
    applyKeystream(packet, length, index);
    return packet;
  }

  private long findIndex(byte[] datagram, int length, long lastIndex) {
    short sequence = ByteBuffer.wrap(datagram).getShort(SEQUENCE_OFFSET);
    byte[] tag = Arrays.copyOfRange(datagram, length, datagram.length);
    long index =
        lastIndex < 0 ? Short.toUnsignedInt(sequence) : lastIndex + (short) (sequence - lastIndex);
    for (int guess = 0; !MessageDigest.isEqual(tag, computeTag(datagram, length, index)); guess++) {
      if (guess == ROLLOVER_GUESS_COUNT) {
        throw new MalformedException("a packet is not SRTP with srtp_key");
      }
      index = ((long) nextRolloverGuess << Short.SIZE) | Short.toUnsignedInt(sequence);
      nextRolloverGuess = (nextRolloverGuess + 1) % ROLLOVER_RANGE;
    }
    return index;
  }

  private byte[] computeTag(byte[] packet, int length, long index) {
    mac.update(packet, 0, length);
    byte[] rolloverCount =
        ByteBuffer.allocate(Integer.BYTES).putInt((int) (index >> Short.SIZE)).array();
    return Arrays.copyOf(mac.doFinal(rolloverCount), TAG_BYTES);
  }

  /** Encrypts or decrypts the payload of the first {@code length} bytes of {@code packet}. */
  private void applyKeystream(byte[] packet, int length, long index) {
    ByteBuffer header = ByteBuffer.wrap(packet);
    int offset = HEADER_BYTES + 4 * (packet[0] & 0x0f);
    if ((packet[0] & 0x10) != 0 && offset + 4 <= length) {
      offset += 4 + 4 * Short.toUnsignedInt(header.getShort(offset + 2));
    }
    offset = Math.min(offset, length);
    ByteBuffer counter = ByteBuffer.wrap(Arrays.copyOf(sessionSalt, KEY_BYTES));
    counter.putInt(4, counter.getInt(4) ^ header.getInt(SSRC_OFFSET));
    counter.putLong(8, counter.getLong(8) ^ (index << Short.SIZE));
    try {
      cipher.init(Cipher.ENCRYPT_MODE, sessionKey, new IvParameterSpec(counter.array()));
      cipher.doFinal(packet, offset, length - offset, packet, offset);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES refused the session key", exception);
    }
  }

  private byte[] deriveKey(byte[] masterKey, int label, int byteCount)
      throws GeneralSecurityException {
    byte[] counter = Arrays.copyOfRange(masterKey, KEY_BYTES, 2 * KEY_BYTES);
    counter[7] ^= (byte) label;
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(masterKey, 0, KEY_BYTES, "AES"),
        new IvParameterSpec(counter));
    return cipher.doFinal(new byte[byteCount]);
  }
}
