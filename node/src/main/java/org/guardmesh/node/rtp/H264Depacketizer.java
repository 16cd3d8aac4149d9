package org.guardmesh.node.rtp;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.codec.H264Units;

/**
 * H.264 over RTP in single-unit or non-interleaved mode (RFC 6184). Every keyframe gets the latest
 * parameter sets, because a viewer can start at any of them.
 */
final class H264Depacketizer implements Depacketizer {
  static final int FRAGMENT = 28;
  static final int FIRST_FRAGMENT_BIT = 0x80;
  static final int LAST_FRAGMENT_BIT = 0x40;

  private static final int DELIMITER = 9;
  private static final int AGGREGATE = 24;

  private final Set<byte[]> storedSets =
      new TreeSet<>(
          Comparator.comparingInt(H264Units::getType)
              .thenComparingInt(H264Units::getParameterSetId));

  H264Depacketizer(List<byte[]> parameterSets) {
    storeParameterSets(parameterSets);
  }

  @Override
  public boolean hasSlices() {
    return true;
  }

  @Override
  public Picture joinPicture(List<byte[]> payloads) {
    List<byte[]> units = new ArrayList<>();
    WireWriter fragmented = new WireWriter();
    for (byte[] payload : payloads) {
      WireReader reader = new WireReader(payload);
      int header = reader.readU8();
      int type = header & 0x1f;
      if (type == FRAGMENT) {
        addFragment(header, reader, fragmented, units);
      } else if (type == AGGREGATE) {
        while (reader.getRemaining() > 0) {
          units.add(reader.readBytes(reader.readU16()));
        }
      } else if (type < AGGREGATE) {
        units.add(payload);
      } else {
        throw new MalformedException("H.264 packet type " + type + " needs interleaved mode");
      }
    }
    if (fragmented.getSize() > 0 || units.stream().anyMatch(unit -> unit.length == 0)) {
      throw new MalformedException("an H.264 unit is empty or lacks its last fragment");
    }
    storeParameterSets(units);
    boolean isKeyframe = H264Units.isRandomAccessPoint(units);
    if (isKeyframe) {
      units.removeIf(H264Depacketizer::isParameterSet);
      units.addAll(H264Units.getType(units.get(0)) == DELIMITER ? 1 : 0, storedSets);
    }
    return new Picture(isKeyframe, 0, H264Units.joinUnits(units));
  }

  private static void addFragment(
      int header, WireReader reader, WireWriter unit, List<byte[]> units) {
    int flags = reader.readU8();
    boolean isFirst = (flags & FIRST_FRAGMENT_BIT) != 0;
    if (isFirst != (unit.getSize() == 0)) {
      throw new MalformedException("an H.264 unit needs exactly one first fragment");
    }
    if (isFirst) {
      unit.writeU8((header & 0xe0) | (flags & 0x1f));
    }
    unit.writeBytes(reader.readBytes(reader.getRemaining()));
    if ((flags & LAST_FRAGMENT_BIT) != 0) {
      units.add(unit.toByteArray());
      unit.truncate(0);
    }
  }

  private void storeParameterSets(List<byte[]> units) {
    for (byte[] unit : units) {
      if (isParameterSet(unit)) {
        storedSets.remove(unit);
        storedSets.add(unit);
      }
    }
  }

  private static boolean isParameterSet(byte[] unit) {
    int type = H264Units.getType(unit);
    return type == H264Units.SEQUENCE_PARAMETERS || type == H264Units.PICTURE_PARAMETERS;
  }
}
