package org.guardmesh.node.net;

import java.nio.ByteBuffer;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Medium;

/**
 * The encapsulation between a node and the emulator. In both directions, a UDP datagram holds one
 * or more records: u8 medium, u8 access class, i8 signal strength in dBm, i32 microseconds since
 * the arrival, u16 peer ID, u16 length, payload.
 */
public final class EmulatorRecords {
  public static final int HEADER_BYTES = 11;
  public static final int MAX_BATCH_BYTES = 60_000;

  /** The peer ID of a broadcast. */
  public static final int BROADCAST_PEER = 0;

  private static final Medium[] MEDIA = Medium.values();
  private static final AccessClass[] ACCESS_CLASSES = AccessClass.values();

  /**
   * Handles one record. {@code peerId} is the destination from a node, and the sender towards it.
   */
  public interface Handler {
    void onRecord(
        Medium medium,
        AccessClass accessClass,
        int signalDbm,
        int ageUs,
        int peerId,
        byte[] payload);
  }

  private EmulatorRecords() {}

  /** Appends a record to {@code batch}, or returns false if it does not fit. */
  public static boolean append(
      ByteBuffer batch,
      Medium medium,
      AccessClass accessClass,
      int signalDbm,
      int ageUs,
      int peerId,
      byte[] payload) {
    if (batch.remaining() < HEADER_BYTES + payload.length) {
      return false;
    }
    batch
        .put((byte) medium.ordinal())
        .put((byte) accessClass.ordinal())
        .put((byte) signalDbm)
        .putInt(ageUs)
        .putShort((short) peerId)
        .putShort((short) payload.length)
        .put(payload);
    return true;
  }

  /**
   * Passes each record of {@code batch} to {@code handler}, and returns false at a malformed one.
   */
  public static boolean readAll(ByteBuffer batch, Handler handler) {
    while (batch.remaining() >= HEADER_BYTES) {
      int mediumIndex = Byte.toUnsignedInt(batch.get());
      int classIndex = Byte.toUnsignedInt(batch.get());
      int signalDbm = batch.get();
      int ageUs = batch.getInt();
      int peerId = Short.toUnsignedInt(batch.getShort());
      int length = Short.toUnsignedInt(batch.getShort());
      if (mediumIndex >= MEDIA.length
          || classIndex >= ACCESS_CLASSES.length
          || length > batch.remaining()) {
        return false;
      }
      byte[] payload = new byte[length];
      batch.get(payload);
      handler.onRecord(
          MEDIA[mediumIndex], ACCESS_CLASSES[classIndex], signalDbm, ageUs, peerId, payload);
    }
    return !batch.hasRemaining();
  }
}
