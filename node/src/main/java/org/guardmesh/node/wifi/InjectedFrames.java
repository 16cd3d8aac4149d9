package org.guardmesh.node.wifi;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.jspecify.annotations.Nullable;

/**
 * The frames on a monitor interface: a radiotap header (radiotap.org), an 802.11 QoS data header,
 * an LLC/SNAP header and one datagram. Integers are little-endian.
 */
final class InjectedFrames {
  static final int RADIOTAP_LENGTH_OFFSET = 2;

  // Offsets in the 802.11 header.
  static final int RECEIVER_OFFSET = 4;
  static final int SENDER_OFFSET = 10;
  static final int BSSID_OFFSET = 16;
  private static final int SEQUENCE_OFFSET = 22;
  private static final int LLC_OFFSET = 26;
  static final int PAYLOAD_OFFSET = 34;

  static final int QOS_DATA_TYPE = 0x88;
  private static final int RETRY_FLAG = 0x08;
  private static final int QOS_NO_ACK = 0x20;
  private static final int FCS_BYTES = 4;

  /** The bytes AA AA 03 00 00 00 88 B5: SNAP with IEEE's first local experimental EtherType. */
  private static final long LLC_HEADER = 0xb588_0000_0003_aaaaL;

  // Bits of radiotap's presence mask, whose fields follow in this order.
  private static final int FLAGS_FIELD = 1;
  private static final int RATE_FIELD = 2;
  private static final int SIGNAL_FIELD = 5;
  private static final int TX_FLAGS_FIELD = 15;
  private static final int RETRIES_FIELD = 17;

  /** The sizes and alignments of the fields up to the signal strength. */
  private static final int[] FIELD_BYTES = {8, 1, 1, 4, 2, 1};

  private static final int[] FIELD_ALIGNMENTS = {8, 1, 1, 2, 2, 1};
  private static final int PRESENCE_OFFSET = 4;
  private static final int FLAG_HAS_FCS = 0x10;
  private static final int FLAG_BAD_FCS = 0x40;
  private static final int TX_FLAG_NO_ACK = 0x08;
  private static final int TX_RADIOTAP_BYTES = 13;
  private static final int UNICAST_RETRY_COUNT = 6;

  /** The length of the largest frame that {@link #writeFrame} writes. */
  static final int MAX_FRAME_BYTES = TX_RADIOTAP_BYTES + PAYLOAD_OFFSET + Host.MAX_DATAGRAM_BYTES;

  /**
   * A received frame.
   *
   * @param signalDbm the received power, or {@link Host#SIGNAL_UNAVAILABLE}
   * @param rateMbps the rate, or 0 if the driver reports none
   */
  record Frame(
      long sender,
      boolean isUnicast,
      boolean isRetry,
      int sequence,
      int signalDbm,
      int rateMbps,
      byte[] payload) {}

  private InjectedFrames() {}

  /** Writes a frame. Its traffic identifier selects the driver's queue, also for a broadcast. */
  static void writeFrame(
      ByteBuffer output,
      long sender,
      long receiver,
      AccessClass accessClass,
      int rateMbps,
      int sequence,
      byte[] payload) {
    boolean isBroadcast = receiver == RadioAddresses.BROADCAST;
    output.order(ByteOrder.LITTLE_ENDIAN);
    output.putShort((short) 0).putShort((short) TX_RADIOTAP_BYTES);
    output.putInt(1 << RATE_FIELD | 1 << TX_FLAGS_FIELD | 1 << RETRIES_FIELD);
    output.put((byte) (2 * rateMbps)).put((byte) 0);
    output.putShort((short) (isBroadcast ? TX_FLAG_NO_ACK : 0));
    output.put((byte) (isBroadcast ? 0 : UNICAST_RETRY_COUNT));

    output.putShort((short) QOS_DATA_TYPE).putShort((short) 0);
    RadioAddresses.writeMacAddress(output, receiver);
    RadioAddresses.writeMacAddress(output, sender);
    RadioAddresses.writeMacAddress(output, RadioAddresses.BSSID);
    output.putShort((short) (sequence << 4));
    output.putShort((short) (getTrafficIdentifier(accessClass) | (isBroadcast ? QOS_NO_ACK : 0)));
    output.putLong(LLC_HEADER).put(payload);
  }

  private static int getTrafficIdentifier(AccessClass accessClass) {
    return switch (accessClass) {
      case VO -> 6;
      case VI -> 5;
      case BE -> 0;
      case BK -> 1;
    };
  }

  /** Parses a frame that passed {@link FrameFilter}, or returns null if it is damaged. */
  static @Nullable Frame parseFrame(ByteBuffer input) {
    input.order(ByteOrder.LITTLE_ENDIAN);
    int header = input.getChar(RADIOTAP_LENGTH_OFFSET);
    if (header + PAYLOAD_OFFSET > input.limit()) {
      return null;
    }
    int flags = readRadiotapField(input, FLAGS_FIELD, 0);
    int payloadBytes =
        input.limit() - header - PAYLOAD_OFFSET - ((flags & FLAG_HAS_FCS) != 0 ? FCS_BYTES : 0);
    if ((flags & FLAG_BAD_FCS) != 0
        || payloadBytes < 0
        || payloadBytes > Host.MAX_DATAGRAM_BYTES
        || input.getLong(header + LLC_OFFSET) != LLC_HEADER) {
      return null;
    }
    byte[] payload = new byte[payloadBytes];
    input.get(header + PAYLOAD_OFFSET, payload);
    return new Frame(
        RadioAddresses.readMacAddress(input, header + SENDER_OFFSET),
        RadioAddresses.readMacAddress(input, header + RECEIVER_OFFSET) != RadioAddresses.BROADCAST,
        (input.get(header + 1) & RETRY_FLAG) != 0,
        input.getChar(header + SEQUENCE_OFFSET) >> 4,
        readRadiotapField(input, SIGNAL_FIELD, Host.SIGNAL_UNAVAILABLE),
        (readRadiotapField(input, RATE_FIELD, 0) & 0xff) / 2,
        payload);
  }

  /** Returns a signed one-byte field, or {@code defaultValue} if the header lacks it. */
  private static int readRadiotapField(ByteBuffer input, int field, int defaultValue) {
    int headerBytes = input.getChar(RADIOTAP_LENGTH_OFFSET);
    int presenceMask = input.getInt(PRESENCE_OFFSET);
    int offset = PRESENCE_OFFSET + Integer.BYTES;
    // The top bit of a presence mask announces a further mask, such as one for each antenna.
    while (offset < headerBytes && input.getInt(offset - Integer.BYTES) < 0) {
      offset += Integer.BYTES;
    }
    for (int previous = 0; previous < field; previous++) {
      if ((presenceMask & 1 << previous) != 0) {
        offset += Math.floorMod(-offset, FIELD_ALIGNMENTS[previous]) + FIELD_BYTES[previous];
      }
    }
    return (presenceMask & 1 << field) != 0 && offset < headerBytes
        ? input.get(offset)
        : defaultValue;
  }
}
