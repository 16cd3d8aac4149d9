package org.guardmesh.core.service.presence;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The slowly changing state of a device, for roll call.
 *
 * @param batteryPercent 0 to 100, or null if no client reports it
 * @param version the software release: ASCII, of which {@link #MAX_VERSION_BYTES} are sent
 * @param details null in a contact that release 0.4.0 stored
 */
public record DeviceHealth(
    @Nullable Integer batteryPercent, String version, Disk disk, @Nullable Details details) {
  static final int MAX_VERSION_BYTES = 16;
  static final int MAX_ENCODED_BYTES = 13 + MAX_VERSION_BYTES;

  private static final int MAX_PERCENT = 100;
  private static final int UNKNOWN_PERCENT = 0xff;

  /** The disk state shares a byte with the flags. */
  private static final int DISK_MASK = 3;

  private static final int DETAILS_FLAG = 4;
  private static final int FAULT_FLAG = 8;

  /** The state of the data directory's disk. */
  public enum Disk {
    OK,
    LOW,
    ERROR
  }

  /**
   * What the readiness check needs besides.
   *
   * @param pendingFootageMib the footage that awaits upload, rounded up
   * @param hasFault whether the device's own health check fails
   */
  public record Details(int rosterVersion, int pendingFootageMib, boolean hasFault) {}

  /** Returns whether the two differ at most in the values that change continuously. */
  boolean hasSameState(DeviceHealth other) {
    return getFlags() == other.getFlags()
        && (batteryPercent == null) == (other.batteryPercent == null)
        && (details == null
            || other.details == null
            || details.rosterVersion == other.details.rosterVersion);
  }

  private int getFlags() {
    return disk.ordinal()
        | (details == null ? 0 : DETAILS_FLAG | (details.hasFault ? FAULT_FLAG : 0));
  }

  void encode(WireWriter writer) {
    writer.writeU8(batteryPercent == null ? UNKNOWN_PERCENT : batteryPercent);
    writer.writeString(version.substring(0, Math.min(version.length(), MAX_VERSION_BYTES)));
    writer.writeU8(getFlags());
    if (details != null) {
      writer.writeVarint(details.rosterVersion);
      writer.writeVarint(details.pendingFootageMib);
    }
  }

  static DeviceHealth decode(WireReader reader) {
    int percent = reader.readU8();
    String version = reader.readValidString(MAX_VERSION_BYTES);
    int flags = reader.readU8();
    if ((flags & DISK_MASK) >= Disk.values().length) {
      throw new MalformedException("disk state " + (flags & DISK_MASK) + " is unknown");
    }
    Details details =
        (flags & DETAILS_FLAG) == 0
            ? null
            : new Details(
                reader.readVarint(Integer.MAX_VALUE),
                reader.readVarint(Integer.MAX_VALUE),
                (flags & FAULT_FLAG) != 0);
    return new DeviceHealth(
        percent > MAX_PERCENT ? null : percent, version, Disk.values()[flags & DISK_MASK], details);
  }
}
