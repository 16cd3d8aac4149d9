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
 */
record Report(
    int deviceId,
    long createdUs,
    int utilizationPercent,
    AlertApi.@Nullable ReportedPosition position) {
  /** The age at which a report no longer shows that its device is in contact. */
  static final long MAX_AGE_US = 30_000_000;

  static final int MAX_SOURCE_BYTES = 16;

  private static final long AGE_UNIT_US = 125_000;
  private static final int POSITION_FLAG = 0x80;
  private static final int MAX_PERCENT = 100;

  /** Returns the report on a clock that reads {@code offsetUs} more. */
  Report shiftClock(long offsetUs) {
    return new Report(deviceId, createdUs + offsetUs, utilizationPercent, position);
  }

  /** Returns the newer of two reports of one device, with the other's position if it has none. */
  static Report merge(Report first, Report second) {
    Report newer = first.createdUs > second.createdUs ? first : second;
    Report older = first.createdUs > second.createdUs ? second : first;
    return newer.position != null || older.position == null
        ? newer
        : new Report(
            newer.deviceId,
            newer.createdUs,
            newer.utilizationPercent,
            older.getPositionAt(newer.createdUs));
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
    return position == null ? 5 : 5 + 14 + MAX_SOURCE_BYTES;
  }

  /** Writes all but the device ID. */
  void encode(WireWriter writer) {
    writer.writeU8((int) ((AGE_UNIT_US / 2 - createdUs) / AGE_UNIT_US));
    writer.writeU8(utilizationPercent | (position == null ? 0 : POSITION_FLAG));
    if (position != null) {
      writer.writeInt(Float.floatToIntBits((float) position.position().xM()));
      writer.writeInt(Float.floatToIntBits((float) position.position().yM()));
      writer.writeVarint(Math.min(Integer.MAX_VALUE, position.ageMs() / 1000));
      writer.writeString(position.source());
    }
  }

  static Report decode(int deviceId, WireReader reader) {
    long createdUs = -reader.readU8() * AGE_UNIT_US;
    int flags = reader.readU8();
    int percent = Math.min(MAX_PERCENT, flags & ~POSITION_FLAG);
    if ((flags & POSITION_FLAG) == 0) {
      return new Report(deviceId, createdUs, percent, null);
    }
    Position point = new Position(readCoordinate(reader), readCoordinate(reader));
    long ageMs = 1000L * reader.readVarint(Integer.MAX_VALUE);
    String source = reader.readString(MAX_SOURCE_BYTES);
    if (source.indexOf('\ufffd') >= 0) {
      throw new MalformedException("position source is not UTF-8");
    }
    return new Report(
        deviceId, createdUs, percent, new AlertApi.ReportedPosition(point, source, ageMs));
  }

  private static float readCoordinate(WireReader reader) {
    float coordinate = Float.intBitsToFloat(reader.readInt());
    if (!Float.isFinite(coordinate)) {
      throw new MalformedException("coordinate " + coordinate + " is not finite");
    }
    return coordinate;
  }
}
