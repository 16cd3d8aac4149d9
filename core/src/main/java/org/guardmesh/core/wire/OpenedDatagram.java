package org.guardmesh.core.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated datagram. Each message is decoded on first use and then kept, so the receivers
 * that share this object in a simulator parse it once.
 */
public final class OpenedDatagram {
  private final byte[] key;
  private final int destinationId;

  private final long bootIdHigh;
  private final long bootIdLow;
  private final long timestampUs;
  private final int senderId;
  private final int sequence;
  private final byte[] plaintext;

  /** For each message: type code, body offset and body length. */
  private final int[] index;

  private final @Nullable Message[] messages;

  OpenedDatagram(
      byte[] key,
      int destinationId,
      long bootIdHigh,
      long bootIdLow,
      long timestampUs,
      byte[] plaintext) {
    this.key = key;
    this.destinationId = destinationId;

    this.bootIdHigh = bootIdHigh;
    this.bootIdLow = bootIdLow;
    this.timestampUs = timestampUs;
    this.plaintext = plaintext;
    WireReader reader = new WireReader(plaintext);
    senderId = reader.readU16();
    sequence = reader.readU16();
    if (senderId == DatagramCodec.ANY_DEVICE) {
      throw new MalformedException("sender ID is 0");
    }
    int[] entries = new int[18];
    int size = 0;
    while (reader.getRemaining() > 0) {
      if (size == entries.length) {
        entries = Arrays.copyOf(entries, 2 * size);
      }
      entries[size++] = reader.readU8();
      int length = reader.readVarint(Message.MAX_BODY_BYTES);
      entries[size++] = plaintext.length - reader.getRemaining();
      entries[size++] = reader.readSlice(length).getRemaining();
    }
    index = entries;
    messages = new Message[size / 3];
  }

  /** Returns a copy without the decoded messages, which are not thread-safe. */
  OpenedDatagram copyPlaintext(byte[] equalKey) {
    return new OpenedDatagram(
        equalKey, destinationId, bootIdHigh, bootIdLow, timestampUs, plaintext);
  }

  boolean isSealedFor(byte[] key, int destinationId) {
    return this.destinationId == destinationId && Arrays.equals(this.key, key);
  }

  /** Returns the key that opened the datagram. Callers do not modify it. */
  public byte[] getKey() {
    return key;
  }

  public long getBootIdHigh() {
    return bootIdHigh;
  }

  public long getBootIdLow() {
    return bootIdLow;
  }

  /** Returns the sender's clock when it sealed the datagram. */
  public long getTimestampUs() {
    return timestampUs;
  }

  public int getSenderId() {
    return senderId;
  }

  public int getSequence() {
    return sequence;
  }

  public int getMessageCount() {
    return messages.length;
  }

  public int getTypeCode(int messageIndex) {
    return index[3 * messageIndex];
  }

  /**
   * Returns a message whose code is that of {@code type}. Bytes after the fields that the decoder
   * reads are ignored, so a later release can append fields.
   *
   * @throws MalformedException if the body does not parse
   */
  @SuppressWarnings("unchecked") // A type code has one decoder.
  public <M extends Message> M getMessage(int messageIndex, MessageType<M> type) {
    Message message = messages[messageIndex];
    if (message == null) {
      WireReader body =
          new WireReader(plaintext, index[3 * messageIndex + 1], index[3 * messageIndex + 2]);
      message = type.decoder().decode(body);
      messages[messageIndex] = message;
    }
    return (M) message;
  }

  /** Returns a message if a receiver has decoded it already. */
  public @Nullable Message findDecoded(int messageIndex) {
    return messages[messageIndex];
  }

  /** Returns the first message of {@code type}, as {@link #getMessage} does, or null. */
  public <M extends Message> @Nullable M findMessage(MessageType<M> type) {
    for (int messageIndex = 0; messageIndex < messages.length; messageIndex++) {
      if (getTypeCode(messageIndex) == type.code()) {
        return getMessage(messageIndex, type);
      }
    }
    return null;
  }
}
