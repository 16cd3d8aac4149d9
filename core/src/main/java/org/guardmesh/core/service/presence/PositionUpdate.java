package org.guardmesh.core.service.presence;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.location.PointCodec;
import org.guardmesh.core.service.location.Velocity;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The position in a {@link Report}. One with a radius is rounded to a compact form, and one without
 * has the exact form, which the stored roll call of every release uses.
 *
 * @param isUrgent whether a screen misplaces the device without it, so that its report waits for no
 *     beacon
 */
record PositionUpdate(ReportedPosition position, Velocity velocity, boolean isUrgent) {
  static final int MAX_SOURCE_BYTES = 16;

  // The flags of the compact form, in bits that a report's utilization leaves free.
  private static final int URGENT_FLAG = 0x20;
  private static final int VELOCITY_FLAG = 0x40;

  /** A level and a source follow. Without it, they are 0 and the mesh. */
  private static final int DETAILS_FLAG = 0x80;

  private static final double SPEED_UNIT_MPS = 0.1;
  private static final int AGE_UNIT_MS = 100;

  /** The exact form has the level above the age in seconds, in one varint. */
  private static final int LEVEL_SHIFT = 31;

  /** The age's milliseconds are above the level, where the files of earlier releases have 0. */
  private static final int MILLISECONDS_SHIFT = LEVEL_SHIFT + Short.SIZE;

  PositionUpdate(ReportedPosition position) {
    this(position, Velocity.ZERO, false);
  }

  PositionUpdate addAge(long elapsedMs) {
    return new PositionUpdate(position.addAge(elapsedMs), velocity, isUrgent);
  }

  boolean isCompact() {
    return position.radiusM() > 0;
  }

  int getCompactFlags() {
    return (isUrgent ? URGENT_FLAG : 0)
        | (velocity.equals(Velocity.ZERO) ? 0 : VELOCITY_FLAG)
        | (position.position().level() != 0 || !position.isFromMesh() ? DETAILS_FLAG : 0);
  }

  int countEncodedBytes() {
    WireWriter writer = new WireWriter();
    encode(writer);
    return writer.getSize();
  }

  void encode(WireWriter writer) {
    if (isCompact()) {
      encodeCompact(writer);
      return;
    }
    writer.writeInt(Float.floatToIntBits((float) position.position().xM()));
    writer.writeInt(Float.floatToIntBits((float) position.position().yM()));
    writer.writeVarint(
        (position.ageMs() % 1000) << MILLISECONDS_SHIFT
            | (position.position().level() & 0xffffL) << LEVEL_SHIFT
            | Math.min(Integer.MAX_VALUE, position.ageMs() / 1000));
    writer.writeString(position.source());
  }

  static PositionUpdate decodeExact(WireReader reader) {
    Position point = new Position(readCoordinate(reader), readCoordinate(reader));
    long levelAndAge = reader.readVarint();
    long ageMs =
        1000 * (levelAndAge & Integer.MAX_VALUE) + (levelAndAge >>> MILLISECONDS_SHIFT) % 1000;
    return new PositionUpdate(
        new ReportedPosition(
            point.withLevel((short) (levelAndAge >>> LEVEL_SHIFT)),
            reader.readValidString(MAX_SOURCE_BYTES),
            ageMs));
  }

  static PositionUpdate decodeCompact(WireReader reader, int flags) {
    boolean hasDetails = (flags & DETAILS_FLAG) != 0;
    ReportedPosition position =
        new ReportedPosition(
            PointCodec.readPoint(reader, hasDetails),
            hasDetails ? reader.readValidString(MAX_SOURCE_BYTES) : ReportedPosition.MESH_SOURCE,
            (long) AGE_UNIT_MS * reader.readVarint(Integer.MAX_VALUE),
            1 + reader.readVarint(ReportedPosition.MAX_RADIUS_M - 1),
            IdList.readList(reader, ReportedPosition.MAX_HEARD_BY_COUNT));
    Velocity velocity =
        (flags & VELOCITY_FLAG) == 0
            ? Velocity.ZERO
            : new Velocity(
                SPEED_UNIT_MPS * PointCodec.readSigned(reader),
                SPEED_UNIT_MPS * PointCodec.readSigned(reader));
    return new PositionUpdate(position, velocity, (flags & URGENT_FLAG) != 0);
  }

  private void encodeCompact(WireWriter writer) {
    int flags = getCompactFlags();
    PointCodec.writePoint(writer, position.position(), (flags & DETAILS_FLAG) != 0);
    if ((flags & DETAILS_FLAG) != 0) {
      writer.writeString(position.source());
    }
    writer.writeVarint(
        Math.min(Integer.MAX_VALUE, (position.ageMs() + AGE_UNIT_MS - 1) / AGE_UNIT_MS));
    writer.writeVarint(position.radiusM() - 1L);
    IdList.writeList(writer, position.heardBy());
    if ((flags & VELOCITY_FLAG) != 0) {
      PointCodec.writeSigned(writer, velocity.xMps() / SPEED_UNIT_MPS);
      PointCodec.writeSigned(writer, velocity.yMps() / SPEED_UNIT_MPS);
    }
  }

  private static float readCoordinate(WireReader reader) {
    float coordinate = Float.intBitsToFloat(reader.readInt());
    if (!Float.isFinite(coordinate)) {
      throw new MalformedException("coordinate " + coordinate + " is not finite");
    }
    return coordinate;
  }
}
