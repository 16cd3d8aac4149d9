package org.guardmesh.node.rtp;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** An RTP packet (RFC 3550, section 5.1), without its contributing sources and extension. */
public record RtpPacket(
    int payloadType, boolean isMarked, int sequence, int timestamp, int ssrc, byte[] payload) {
  static final int VERSION_BITS = 0x80;

  /** Throws {@link MalformedException} unless {@code bytes} is an RTP packet with a payload. */
  public static RtpPacket decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int flags = reader.readU8();
    int markerAndType = reader.readU8();
    int sequence = reader.readU16();
    int timestamp = reader.readInt();
    int ssrc = reader.readInt();
    if ((flags & 0xc0) != VERSION_BITS) {
      throw new MalformedException("RTP version " + (flags >> 6) + " is not 2");
    }
    reader.readSlice(4 * (flags & 0x0f));
    if ((flags & 0x10) != 0) {
      reader.readSlice(4 * (reader.readInt() & 0xffff));
    }
    int paddingBytes = (flags & 0x20) != 0 ? bytes[bytes.length - 1] & 0xff : 0;
    byte[] payload = reader.readBytes(reader.getRemaining() - paddingBytes);
    return new RtpPacket(
        markerAndType & 0x7f, markerAndType > 0x7f, sequence, timestamp, ssrc, payload);
  }

  boolean isSameStream(RtpPacket other) {
    return ssrc == other.ssrc && payloadType == other.payloadType;
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeU8(VERSION_BITS);
    writer.writeU8(payloadType | (isMarked ? 0x80 : 0));
    writer.writeU16(sequence);
    writer.writeInt(timestamp);
    writer.writeInt(ssrc);
    writer.writeBytes(payload);
    return writer.toByteArray();
  }
}
