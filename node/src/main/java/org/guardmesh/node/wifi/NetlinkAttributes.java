package org.guardmesh.node.wifi;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A sequence of netlink attributes. A missing attribute reads as an empty one. */
final class NetlinkAttributes {
  /** The result of {@link #getNumber} for a missing attribute. */
  static final int MISSING = -1;

  private static final int HEADER_BYTES = 4;
  private static final int TYPE_MASK = 0x3fff;

  private final ByteBuffer bytes;

  NetlinkAttributes(ByteBuffer bytes) {
    this.bytes = bytes.order(ByteOrder.nativeOrder());
  }

  static int alignLength(int length) {
    return (length + 3) & ~3;
  }

  static void writeAttribute(ByteBuffer output, int type, byte[] value) {
    output.putShort((short) (HEADER_BYTES + value.length)).putShort((short) type).put(value);
    output.put(new byte[alignLength(value.length) - value.length]);
  }

  ByteBuffer getBytes(int type) {
    int offset = 0;
    while (offset + HEADER_BYTES <= bytes.limit()) {
      int length = bytes.getChar(offset);
      if ((bytes.getChar(offset + 2) & TYPE_MASK) == type) {
        return bytes.slice(offset + HEADER_BYTES, length - HEADER_BYTES).order(bytes.order());
      }
      offset += alignLength(length);
    }
    return ByteBuffer.allocate(0);
  }

  NetlinkAttributes getNested(int type) {
    return new NetlinkAttributes(getBytes(type));
  }

  /** Returns an unsigned attribute of any width, or {@link #MISSING}. */
  long getNumber(int type) {
    ByteBuffer value = getBytes(type);
    return switch (value.limit()) {
      case Byte.BYTES -> Byte.toUnsignedLong(value.get());
      case Short.BYTES -> value.getChar();
      case Integer.BYTES -> Integer.toUnsignedLong(value.getInt());
      case Long.BYTES -> value.getLong();
      default -> MISSING;
    };
  }
}
