package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Identifies a clip: a few seconds of one device's footage, which is stored and uploaded as a unit.
 *
 * @param index counts from 0 in each boot; a skipped value means that footage was dropped
 */
public record ClipId(long bootId, int index) {
  /** Returns a clip's {@code bootId} for the first eight bytes of a boot's ID. */
  public static long truncateBootId(long bootId) {
    return bootId >>> Byte.SIZE;
  }

  private static final int MAX_INDEX = 999_999_999;

  void encode(WireWriter writer) {
    writer.writeLong(bootId);
    writer.writeVarint(index);
  }

  static ClipId decode(WireReader reader) {
    return new ClipId(reader.readLong(), reader.readVarint(MAX_INDEX));
  }
}
