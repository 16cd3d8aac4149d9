package org.guardmesh.core.service.presence;

import org.guardmesh.core.routing.aggregation.BatchItem;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One device's statement that it is running, as one node holds it.
 *
 * @param createdUs the time of the statement on the holder's clock; in a {@link ReportBatch}, it is
 *     relative to the time of sending
 * @param position the device's position, with its age at {@code createdUs}; most reports omit it
 * @param health most reports omit it too
 */
record Report(
    int deviceId,
    long createdUs,
    int utilizationPercent,
    @Nullable PositionUpdate position,
    boolean isPageOpen,
    @Nullable DeviceHealth health)
    implements BatchItem<Report> {
  /** The age at which a report no longer shows that its device is in contact. */
  static final long MAX_AGE_US = 30_000_000;

  private static final long AGE_UNIT_US = 125_000;
  private static final int POSITION_FLAG = 0x80;
  private static final int HEALTH_FLAG = 0x40;
  private static final int PAGE_OPEN_FLAG = 0x20;

  /** The utilization shares a byte with the flags. */
  private static final int UTILIZATION_MASK = 0x1f;

  /** Stands for the utilization if that follows in the flag byte of a compact position. */
  private static final int COMPACT_MARKER = UTILIZATION_MASK;

  private static final int UTILIZATION_UNIT_PERCENT = 4;
  private static final int MAX_PERCENT = 100;

  @Override
  public Integer getKey() {
    return deviceId;
  }

  @Override
  public Report shiftClock(long offsetUs) {
    return new Report(
        deviceId, createdUs + offsetUs, utilizationPercent, position, isPageOpen, health);
  }

  /** Returns the newer of two reports of one device, completed with what only the other has. */
  @Override
  public Report merge(Report other) {
    Report newer = createdUs > other.createdUs ? this : other;
    Report older = createdUs > other.createdUs ? other : this;
    return new Report(
        newer.deviceId,
        newer.createdUs,
        newer.utilizationPercent,
        newer.position != null ? newer.position : older.getPositionAt(newer.createdUs),
        newer.isPageOpen,
        newer.health != null ? newer.health : older.health);
  }

  @Override
  public boolean isExpiredAt(long timeUs) {
    return timeUs - createdUs >= MAX_AGE_US;
  }

  boolean isUrgent() {
    return position != null && position.isUrgent();
  }

  @Nullable PositionUpdate getPositionAt(long timeUs) {
    return position == null ? null : position.addAge((timeUs - createdUs) / 1000);
  }

  @Override
  public int getMaxEncodedBytes() {
    return 5
        + (position == null ? 0 : 1 + position.countEncodedBytes())
        + (health == null ? 0 : DeviceHealth.MAX_ENCODED_BYTES);
  }

  /** Writes all but the device ID. */
  void encode(WireWriter writer) {
    int utilization =
        (utilizationPercent + UTILIZATION_UNIT_PERCENT / 2) / UTILIZATION_UNIT_PERCENT;
    int flags =
        (position == null ? 0 : POSITION_FLAG)
            | (health == null ? 0 : HEALTH_FLAG)
            | (isPageOpen ? PAGE_OPEN_FLAG : 0);
    writer.writeU8((int) ((AGE_UNIT_US / 2 - createdUs) / AGE_UNIT_US));
    if (position != null && position.isCompact()) {
      writer.writeU8(flags | COMPACT_MARKER);
      flags = position.getCompactFlags();
    }
    writer.writeU8(flags | utilization);
    if (health != null) {
      health.encode(writer);
    }
    if (position != null) {
      position.encode(writer);
    }
  }

  static Report decode(int deviceId, WireReader reader) {
    long createdUs = -reader.readU8() * AGE_UNIT_US;
    int flags = reader.readU8();
    boolean isCompact = (flags & UTILIZATION_MASK) == COMPACT_MARKER;
    int lastFlags = isCompact ? reader.readU8() : flags;
    int percent = Math.min(MAX_PERCENT, (lastFlags & UTILIZATION_MASK) * UTILIZATION_UNIT_PERCENT);
    DeviceHealth health = (flags & HEALTH_FLAG) == 0 ? null : DeviceHealth.decode(reader);
    PositionUpdate position = null;
    if ((flags & POSITION_FLAG) != 0) {
      position =
          isCompact
              ? PositionUpdate.decodeCompact(reader, lastFlags)
              : PositionUpdate.decodeExact(reader);
    }
    return new Report(
        deviceId, createdUs, percent, position, (flags & PAGE_OPEN_FLAG) != 0, health);
  }
}
