package org.guardmesh.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads big-endian fields from a byte range, and throws {@link MalformedException} past its end.
 */
public final class WireReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public int getRemaining() {
    return limit - position;
  }

  public int readU8() {
    return bytes[advance(1)] & 0xff;
  }

  public int readU16() {
    return (int) readUnsigned(2);
  }

  public int readInt() {
    return (int) readUnsigned(4);
  }

  public long readLong() {
    return readUnsigned(8);
  }

  /** Reads an unsigned integer of {@code byteCount} bytes. */
  public long readUnsigned(int byteCount) {
    int start = advance(byteCount);
    long value = 0;
    for (int index = start; index < position; index++) {
      value = value << 8 | (bytes[index] & 0xff);
    }
    return value;
  }

  /** Reads an unsigned LEB128 integer of at most 63 bits. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = readU8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("varint exceeds 63 bits");
  }

  /** Reads a varint that must not exceed {@code max}. */
  public int readVarint(int max) {
    long value = readVarint();
    if (value > max) {
      throw new MalformedException("varint " + value + " exceeds " + max);
    }
    return (int) value;
  }

  public byte[] readBytes(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Reads a varint length of at most {@code maxBytes}, then that much UTF-8. */
  public String readString(int maxBytes) {
    int length = readVarint(maxBytes);
    return new String(bytes, advance(length), length, StandardCharsets.UTF_8);
  }

  /** Reads a string that will be encoded again, where invalid UTF-8 could exceed the limit. */
  public String readValidString(int maxBytes) {
    String text = readString(maxBytes);
    if (text.getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      throw new MalformedException("string is not valid UTF-8");
    }
    return text;
  }

  /** Consumes {@code length} bytes and returns a reader of them. */
  public WireReader readSlice(int length) {
    return new WireReader(bytes, advance(length), length);
  }

  private int advance(int length) {
    if (length < 0 || length > getRemaining()) {
      throw new MalformedException("field of " + length + " bytes, " + getRemaining() + " remain");
    }
    position += length;
    return position - length;
  }
}
