package org.guardmesh.node.rtp;

import java.nio.charset.StandardCharsets;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The few RTCP packets that the gateway uses (RFC 3550, 4585 and 5104). */
final class Rtcp {
  private static final int SENDER_REPORT = 200;
  private static final int RECEIVER_REPORT = 201;
  private static final int SOURCE_DESCRIPTION = 202;
  private static final int PAYLOAD_FEEDBACK = 206;
  private static final int PICTURE_LOSS = 1;
  private static final int FULL_INTRA_REQUEST = 4;
  private static final long NTP_TO_UNIX_S = 2_208_988_800L;

  /** A CNAME item of 9 bytes and its terminator, which fill three words. */
  private static final byte[] CNAME_ITEM = "\1\11guardmesh\0".getBytes(StandardCharsets.US_ASCII);

  /** The sender's wall clock and its RTP clock at one instant, and when the report arrived. */
  record SenderReport(int ssrc, long wallTimeUs, int timestamp, long arrivalUs) {}

  private Rtcp() {}

  /** Returns the sender report that starts a compound packet, if there is one. */
  static @Nullable SenderReport findSenderReport(byte[] bytes, long arrivalUs) {
    WireReader reader = new WireReader(bytes);
    if ((reader.readInt() >> 16 & 0xff) != SENDER_REPORT) {
      return null;
    }
    int ssrc = reader.readInt();
    long seconds = reader.readUnsigned(4);
    long fractionUs = (reader.readUnsigned(4) * 1_000_000) >> 32;
    // A sender without a wall clock reports 0 (RFC 3550, section 6.4.1).
    return seconds == 0 && fractionUs == 0
        ? null
        : new SenderReport(ssrc, seconds * 1_000_000 + fractionUs, reader.readInt(), arrivalUs);
  }

  /** Returns the SSRC of a compound packet's sender. */
  static int getSenderSsrc(byte[] bytes) {
    return (int) new WireReader(bytes).readLong();
  }

  /** Tells RTCP from RTP on a shared port (RFC 5761, section 4). */
  static boolean isRtcp(byte[] bytes) {
    return bytes.length > 1 && (bytes[1] & 0xe0) == 0xc0;
  }

  /** Returns a compound packet that asks the sender of {@code mediaSsrc} for a keyframe. */
  static byte[] encodePictureLoss(int ssrc, int mediaSsrc) {
    WireWriter writer = new WireWriter();
    writeHeader(writer, 0, RECEIVER_REPORT, 1, ssrc);
    writeDescription(writer, ssrc);
    writeHeader(writer, PICTURE_LOSS, PAYLOAD_FEEDBACK, 2, ssrc);
    writer.writeInt(mediaSsrc);
    return writer.toByteArray();
  }

  /** Returns a compound packet that maps {@code timestamp} to {@code wallTimeMs}. */
  static byte[] encodeSenderReport(
      int ssrc, long wallTimeMs, int timestamp, int packetCount, int byteCount) {
    WireWriter writer = new WireWriter();
    writeHeader(writer, 0, SENDER_REPORT, 6, ssrc);
    writer.writeUnsigned(wallTimeMs / 1000 + NTP_TO_UNIX_S, 4);
    writer.writeUnsigned(((wallTimeMs % 1000) << 32) / 1000, 4);
    writer.writeInt(timestamp);
    writer.writeInt(packetCount);
    writer.writeInt(byteCount);
    writeDescription(writer, ssrc);
    return writer.toByteArray();
  }

  /** Returns whether a compound packet has a picture loss indication or a full intra request. */
  static boolean hasKeyframeRequest(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    while (reader.getRemaining() > 0) {
      int format = reader.readU8() & 0x1f;
      int type = reader.readU8();
      reader.readSlice(4 * reader.readU16());
      if (type == PAYLOAD_FEEDBACK && (format == PICTURE_LOSS || format == FULL_INTRA_REQUEST)) {
        return true;
      }
    }
    return false;
  }

  private static void writeDescription(WireWriter writer, int ssrc) {
    writeHeader(writer, 1, SOURCE_DESCRIPTION, 1 + CNAME_ITEM.length / 4, ssrc);
    writer.writeBytes(CNAME_ITEM);
  }

  private static void writeHeader(WireWriter writer, int count, int type, int wordCount, int ssrc) {
    writer.writeU8(RtpPacket.VERSION_BITS | count);
    writer.writeU8(type);
    writer.writeU16(wordCount);
    writer.writeInt(ssrc);
  }
}
