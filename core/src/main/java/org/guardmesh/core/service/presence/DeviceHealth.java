package org.guardmesh.core.service.presence;

import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The slowly changing state of a device, for roll call.
 *
 * @param batteryPercent 0 to 100, or null if no client reports it
 * @param version the software release: ASCII, of which {@link #MAX_VERSION_BYTES} are sent
 */
public record DeviceHealth(@Nullable Integer batteryPercent, String version, Disk disk) {
  static final int MAX_VERSION_BYTES = 16;
  static final int MAX_ENCODED_BYTES = 3 + MAX_VERSION_BYTES;

  private static final int MAX_PERCENT = 100;
  private static final int UNKNOWN_PERCENT = 0xff;

  /** The state of the data directory's disk. */
  public enum Disk {
    OK,
    LOW,
    ERROR
  }

  void encode(WireWriter writer) {
    writer.writeU8(batteryPercent == null ? UNKNOWN_PERCENT : batteryPercent);
    writer.writeString(version.substring(0, Math.min(version.length(), MAX_VERSION_BYTES)));
    writer.writeU8(disk.ordinal());
  }

  static DeviceHealth decode(WireReader reader) {
    int percent = reader.readU8();
    return new DeviceHealth(
        percent > MAX_PERCENT ? null : percent,
        reader.readValidString(MAX_VERSION_BYTES),
        Disk.values()[reader.readVarint(Disk.values().length - 1)]);
  }
}
