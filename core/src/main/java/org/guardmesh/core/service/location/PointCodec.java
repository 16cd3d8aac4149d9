package org.guardmesh.core.service.location;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Encodes an estimated point in four bytes, in a venue of up to 2 km around the origin. */
public final class PointCodec {
  private static final double UNIT_M = 0.25;

  /** Keeps a coordinate's varint within 31 bits. */
  private static final int MAX_UNIT_COUNT = (1 << 30) - 1;

  private PointCodec() {}

  static double roundCoordinate(double coordinateM) {
    return UNIT_M * Math.round(coordinateM / UNIT_M);
  }

  /** Writes each coordinate as a zigzag varint, and the level only if {@code hasLevel}. */
  public static void writePoint(WireWriter writer, Position point, boolean hasLevel) {
    writeSigned(writer, point.xM() / UNIT_M);
    writeSigned(writer, point.yM() / UNIT_M);
    if (hasLevel) {
      writeSigned(writer, point.level());
    }
  }

  public static Position readPoint(WireReader reader, boolean hasLevel) {
    return new Position(
        UNIT_M * readSigned(reader),
        UNIT_M * readSigned(reader),
        hasLevel ? (short) readSigned(reader) : 0);
  }

  /** Writes {@code value}, rounded to an integer, as a zigzag varint. */
  public static void writeSigned(WireWriter writer, double value) {
    long rounded = Math.max(-MAX_UNIT_COUNT, Math.min(MAX_UNIT_COUNT, Math.round(value)));
    writer.writeVarint(rounded << 1 ^ rounded >> 63);
  }

  public static int readSigned(WireReader reader) {
    int encoded = reader.readVarint(Integer.MAX_VALUE);
    return encoded >>> 1 ^ -(encoded & 1);
  }
}
