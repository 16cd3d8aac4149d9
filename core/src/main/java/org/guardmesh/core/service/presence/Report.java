package org.guardmesh.core.service.presence;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One device's statement that it is running, as one node holds it.
 *
 * @param createdUs the time of the statement on the holder's clock; in a {@link ReportBatch}, it is
 *     relative to the time of sending
 * @param position the client's position, with its age at {@code createdUs}; most reports omit it
 * @param health most reports omit it too
 */
record Report(
    int deviceId,
    long createdUs,
    int utilizationPercent,
    AlertApi.@Nullable ReportedPosition position,
    boolean isPageOpen,
    @Nullable DeviceHealth health) {
  /** The age at which a report no longer shows that its device is in contact. */
  static final long MAX_AGE_US = 30_000_000;

  static final int MAX_SOURCE_BYTES = 16;

  private static final long AGE_UNIT_US = 125_000;
  private static final int POSITION_FLAG = 0x80;
  private static final int HEALTH_FLAG = 0x40;
  private static final int PAGE_OPEN_FLAG = 0x20;

  /** The utilization shares a byte with the flags. */
  private static final int UTILIZATION_MASK = 0x1f;

  private static final int UTILIZATION_UNIT_PERCENT = 4;
  private static final int MAX_PERCENT = 100;

  /** A position's level is above its age in seconds, in one varint. */
  private static final int LEVEL_SHIFT = 31;

  /** The age's milliseconds are above the level, where the files of earlier releases have 0. */
  private static final int MILLISECONDS_SHIFT = LEVEL_SHIFT + Short.SIZE;

  /** Returns the report on a clock that reads {@code offsetUs} more. */
  Report shiftClock(long offsetUs) {
    return new Report(
        deviceId, createdUs + offsetUs, utilizationPercent, position, isPageOpen, health);
  }

  /** Returns the newer of two reports of one device, completed with what only the other has. */
  static Report merge(Report first, Report second) {
    Report newer = first.createdUs > second.createdUs ? first : second;
    Report older = first.createdUs > second.createdUs ? second : first;
    return new Report(
        newer.deviceId,
        newer.createdUs,
        newer.utilizationPercent,
        newer.position != null ? newer.position : older.getPositionAt(newer.createdUs),
        newer.isPageOpen,
        newer.health != null ? newer.health : older.health);
  }

  boolean isExpiredAt(long timeUs) {
    return timeUs - createdUs >= MAX_AGE_US;
  }

  AlertApi.@Nullable ReportedPosition getPositionAt(long timeUs) {
    if (position == null) {
      return null;
    }
    long ageMs = position.ageMs() + (timeUs - createdUs) / 1000;
    return new AlertApi.ReportedPosition(position.position(), position.source(), ageMs);
  }

  /** Returns an upper bound on the bytes that the report adds to a batch. */
  int getMaxEncodedBytes() {
    return 5
        + (position == null ? 0 : 18 + MAX_SOURCE_BYTES)
        + (health == null ? 0 : DeviceHealth.MAX_ENCODED_BYTES);
  }

  /** Writes all but the device ID. */
  void encode(WireWriter writer) {
    writer.writeU8((int) ((AGE_UNIT_US / 2 - createdUs) / AGE_UNIT_US));
    writer.writeU8(
        (utilizationPercent + UTILIZATION_UNIT_PERCENT / 2) / UTILIZATION_UNIT_PERCENT
            | (position == null ? 0 : POSITION_FLAG)
            | (health == null ? 0 : HEALTH_FLAG)
            | (isPageOpen ? PAGE_OPEN_FLAG : 0));
    if (health != null) {
      health.encode(writer);
    }
    if (position != null) {
      writer.writeInt(Float.floatToIntBits((float) position.position().xM()));
      writer.writeInt(Float.floatToIntBits((float) position.position().yM()));
      writer.writeVarint(
          (position.ageMs() % 1000) << MILLISECONDS_SHIFT
              | (position.position().level() & 0xffffL) << LEVEL_SHIFT
              | Math.min(Integer.MAX_VALUE, position.ageMs() / 1000));
      writer.writeString(position.source());
    }
  }

  static Report decode(int deviceId, WireReader reader) {
    long createdUs = -reader.readU8() * AGE_UNIT_US;
    int flags = reader.readU8();
    int percent = Math.min(MAX_PERCENT, (flags & UTILIZATION_MASK) * UTILIZATION_UNIT_PERCENT);
    DeviceHealth health = (flags & HEALTH_FLAG) == 0 ? null : DeviceHealth.decode(reader);
    AlertApi.ReportedPosition position = (flags & POSITION_FLAG) == 0 ? null : readPosition(reader);
    return new Report(
        deviceId, createdUs, percent, position, (flags & PAGE_OPEN_FLAG) != 0, health);
  }

  private static AlertApi.ReportedPosition readPosition(WireReader reader) {
    Position point = new Position(readCoordinate(reader), readCoordinate(reader));
    long levelAndAge = reader.readVarint();
    long ageMs =
        1000 * (levelAndAge & Integer.MAX_VALUE) + (levelAndAge >>> MILLISECONDS_SHIFT) % 1000;
    return new AlertApi.ReportedPosition(
        point.withLevel((short) (levelAndAge >>> LEVEL_SHIFT)),
        reader.readValidString(MAX_SOURCE_BYTES),
        ageMs);
  }

  private static float readCoordinate(WireReader reader) {
    float coordinate = Float.intBitsToFloat(reader.readInt());
    if (!Float.isFinite(coordinate)) {
      throw new MalformedException("coordinate " + coordinate + " is not finite");
    }
    return coordinate;
  }
}
