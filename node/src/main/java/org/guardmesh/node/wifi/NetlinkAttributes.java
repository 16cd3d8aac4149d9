package org.guardmesh.node.wifi;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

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
    int offset = findOffset(type);
    return offset == MISSING ? ByteBuffer.allocate(0) : getValueAt(offset);
  }

  boolean hasFlag(int type) {
    return findOffset(type) != MISSING;
  }

  /** Returns the elements of an array, in which each attribute's type is its index. */
  List<NetlinkAttributes> listElements() {
    List<NetlinkAttributes> elements = new ArrayList<>();
    for (int offset = 0; hasAttributeAt(offset); offset = getNextOffset(offset)) {
      elements.add(new NetlinkAttributes(getValueAt(offset)));
    }
    return elements;
  }

  private int findOffset(int type) {
    for (int offset = 0; hasAttributeAt(offset); offset = getNextOffset(offset)) {
      if ((bytes.getChar(offset + 2) & TYPE_MASK) == type) {
        return offset;
      }
    }
    return MISSING;
  }

  private boolean hasAttributeAt(int offset) {
    return offset + HEADER_BYTES <= bytes.limit();
  }

  private int getNextOffset(int offset) {
    return offset + alignLength(bytes.getChar(offset));
  }

  private ByteBuffer getValueAt(int offset) {
    return bytes
        .slice(offset + HEADER_BYTES, bytes.getChar(offset) - HEADER_BYTES)
        .order(bytes.order());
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
