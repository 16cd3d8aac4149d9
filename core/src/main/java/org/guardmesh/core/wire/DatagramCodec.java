package org.guardmesh.core.wire;

import java.util.Arrays;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.modes.XChaCha20Poly1305;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** Encrypts and authenticates datagrams in the format of docs/reference/wire-format.md. */
public final class DatagramCodec {
  /** The destination of a datagram that every receiver may open. */
  public static final int ANY_DEVICE = 0;

  /** The exclusive limit of a timestamp, which has 48 bits. */
  public static final long TIMESTAMP_LIMIT_US = 1L << 48;

  /** The bytes of a datagram that are not messages. */
  public static final int OVERHEAD_BYTES = 44;

  /** Set in the first byte of a routine beacon, which a receiver need not wake up for. */
  public static final int DEFERRABLE_FLAG = 0x04;

  private static final int VERSION = 5;
  private static final int ADDRESSED_FLAG = 0x08;
  private static final int EPOCH_OFFSET = 1;
  private static final int NONCE_OFFSET = 2;
  private static final int TIMESTAMP_BYTES = 6;
  private static final int HEADER_BYTES = 24;
  private static final int NONCE_BYTES = 24;
  private static final int TAG_BYTES = 16;

  private final int deviceId;
  private final byte[] bootId;
  private final XChaCha20Poly1305 cipher = new XChaCha20Poly1305();
  private final WireWriter prefix = new WireWriter();
  private long lastTimestampUs = -1;

  public DatagramCodec(int deviceId, byte[] bootId) {
    this.deviceId = deviceId;
    this.bootId = bootId;
  }

  /**
   * Appends a message with its type and length to {@code writer}.
   *
   * @throws IllegalArgumentException if the body exceeds {@link Message#MAX_BODY_BYTES}
   */
  public static void writeMessage(WireWriter writer, Message message) {
    writer.writeU8(message.getType().code());
    int lengthOffset = writer.getSize();
    writer.writeU8(0);
    message.encode(writer);
    int length = writer.getSize() - lengthOffset - 1;
    if (length > Message.MAX_BODY_BYTES) {
      throw new IllegalArgumentException(
          "message type " + message.getType().code() + " has " + length + " bytes, over the limit");
    }
    if (length < 0x80) {
      writer.getBuffer()[lengthOffset] = (byte) length;
      return;
    }
    writer.writeU8(0);
    byte[] buffer = writer.getBuffer();
    System.arraycopy(buffer, lengthOffset + 1, buffer, lengthOffset + 2, length);
    buffer[lengthOffset] = (byte) (length | 0x80);
    buffer[lengthOffset + 1] = (byte) (length >>> 7);
  }

  /** Returns the unauthenticated key epoch, or -1 if the length or version is not supported. */
  public static int peekEpoch(byte[] datagram) {
    if (datagram.length < OVERHEAD_BYTES
        || datagram.length > Host.MAX_DATAGRAM_BYTES
        || (datagram[0] & 0xff) >>> 4 != VERSION) {
      return -1;
    }
    return datagram[EPOCH_OFFSET] & 0xff;
  }

  /**
   * Returns the unauthenticated first half of the boot ID of a datagram that passed {@link
   * #peekEpoch}.
   */
  public static long peekBootIdHigh(byte[] datagram) {
    return new WireReader(datagram, NONCE_OFFSET, Long.BYTES).readLong();
  }

  /**
   * Returns the timestamp of the last datagram sealed. Timestamps strictly increase, which makes
   * nonces unique, so a burst within one microsecond runs ahead of the clock.
   */
  public long getLastTimestampUs() {
    return lastTimestampUs;
  }

  /** Returns a datagram that holds {@code messages}, as written by {@link #writeMessage}. */
  public byte[] seal(
      Medium medium,
      int destinationId,
      int sequence,
      int epoch,
      byte[] key,
      long nowUs,
      WireWriter messages) {
    return seal(medium, destinationId, sequence, epoch, key, nowUs, messages, false);
  }

  /** Does the same, and sets {@link #DEFERRABLE_FLAG} if {@code isDeferrable}. */
  public byte[] seal(
      Medium medium,
      int destinationId,
      int sequence,
      int epoch,
      byte[] key,
      long nowUs,
      WireWriter messages,
      boolean isDeferrable) {
    lastTimestampUs = Math.max(nowUs, lastTimestampUs + 1);
    if (lastTimestampUs >= TIMESTAMP_LIMIT_US) {
      throw new IllegalStateException("host clock " + nowUs + " us exceeds 48 bits");
    }
    prefix.truncate(0);
    prefix.writeU8(
        VERSION << 4
            | (destinationId == ANY_DEVICE ? 0 : ADDRESSED_FLAG)
            | (isDeferrable ? DEFERRABLE_FLAG : 0)
            | medium.ordinal());
    prefix.writeU8(epoch);
    prefix.writeBytes(bootId);
    prefix.writeUnsigned(lastTimestampUs, TIMESTAMP_BYTES);
    prefix.writeU16(deviceId);
    prefix.writeU16(sequence);

    byte[] datagram = new byte[OVERHEAD_BYTES + messages.getSize()];
    System.arraycopy(prefix.getBuffer(), 0, datagram, 0, HEADER_BYTES);
    initializeCipher(true, key, datagram, destinationId);
    int end = HEADER_BYTES;
    end += cipher.processBytes(prefix.getBuffer(), end, prefix.getSize() - end, datagram, end);
    end += cipher.processBytes(messages.getBuffer(), 0, messages.getSize(), datagram, end);
    try {
      cipher.doFinal(datagram, end);
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException("encryption verifies no tag", e);
    }
    return datagram;
  }

  /**
   * Decrypts a datagram that passed {@link #peekEpoch}, or reuses the result of an earlier receiver
   * that holds the same key.
   *
   * @return null if the datagram was not sealed with {@code key} for this medium and device
   * @throws MalformedException if an authentic datagram has a truncated message
   */
  public @Nullable OpenedDatagram open(Medium medium, Datagram datagram, byte[] key) {
    byte[] bytes = datagram.getBytes();
    if ((bytes[0] & (DEFERRABLE_FLAG - 1)) != medium.ordinal()) {
      return null;
    }
    int destinationId = (bytes[0] & ADDRESSED_FLAG) == 0 ? ANY_DEVICE : deviceId;
    if (datagram.getDecoded() instanceof OpenedDatagram cached
        && cached.isSealedFor(key, destinationId)) {
      return cached;
    }
    if (datagram.getDecodedByOtherThread() instanceof OpenedDatagram shared
        && shared.isSealedFor(key, destinationId)) {
      OpenedDatagram copy = shared.copyPlaintext(key);
      datagram.setDecoded(copy);
      return copy;
    }
    byte[] plaintext = new byte[bytes.length - HEADER_BYTES - TAG_BYTES];
    initializeCipher(false, key, bytes, destinationId);
    try {
      int end = cipher.processBytes(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES, plaintext, 0);
      cipher.doFinal(plaintext, end);
    } catch (InvalidCipherTextException e) {
      return null;
    }
    WireReader header = new WireReader(bytes, NONCE_OFFSET, HEADER_BYTES - NONCE_OFFSET);
    OpenedDatagram opened =
        new OpenedDatagram(
            key,
            destinationId,
            header.readLong(),
            header.readLong(),
            header.readUnsigned(TIMESTAMP_BYTES),
            plaintext);
    datagram.setDecoded(opened);
    return opened;
  }

  /** The nonce ends with the destination, which binds a unicast to its receiver in no bytes. */
  private void initializeCipher(boolean encrypt, byte[] key, byte[] datagram, int destinationId) {
    byte[] nonce = Arrays.copyOfRange(datagram, NONCE_OFFSET, NONCE_OFFSET + NONCE_BYTES);
    nonce[NONCE_BYTES - 2] = (byte) (destinationId >>> 8);
    nonce[NONCE_BYTES - 1] = (byte) destinationId;
    cipher.init(encrypt, new ParametersWithIV(new KeyParameter(key), nonce));
    cipher.processAADBytes(datagram, 0, NONCE_OFFSET);
  }
}
