package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * What the whole network knows of one <em>area</em>: the devices around a <em>landmark</em>, and
 * its paths to other landmarks. A record without devices withdraws the area.
 *
 * @param sequence a 16-bit serial number
 * @param ageS the time since its origination, when it is sent
 * @param deviceIds ascending
 */
record AreaRecord(int landmarkId, int sequence, int ageS, List<Path> paths, int[] deviceIds)
    implements Message {
  static final MessageType<AreaRecord> TYPE = new MessageType<>(124, AreaRecord::decode);

  // Together these keep a record within one flood.
  static final int MAX_PATHS = 32;
  static final int MAX_DEVICES = 400;

  /** The shortest path from the record's landmark to another. */
  record Path(int landmarkId, int cost, int hopCount) {}

  boolean isWithdrawal() {
    return deviceIds.length == 0;
  }

  boolean hasDevice(int deviceId) {
    return Arrays.binarySearch(deviceIds, deviceId) >= 0;
  }

  boolean isInScope(LinkStateDatabase database) {
    return database.getLocation(landmarkId) != 0;
  }

  /** Returns whether this record has {@code deviceId}, and no newer link-state record does. */
  boolean isNewerEvidence(int deviceId, LinkStateDatabase database) {
    return hasDevice(deviceId) && !database.isListedWithin(deviceId, ageS * 1_000_000L);
  }

  boolean hasPathTo(int otherLandmarkId) {
    return paths.stream().anyMatch(path -> path.landmarkId() == otherLandmarkId);
  }

  AreaRecord withAge(int newAgeS) {
    return new AreaRecord(landmarkId, sequence, newAgeS, paths, deviceIds);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(landmarkId);
    writer.writeU16(sequence);
    writer.writeU8(ageS);
    writer.writeVarint(paths.size());
    for (Path path : paths) {
      writer.writeU16(path.landmarkId());
      writer.writeVarint(path.cost());
      writer.writeU8(path.hopCount());
    }
    IdList.write(writer, deviceIds);
  }

  private static AreaRecord decode(WireReader reader) {
    int landmarkId = reader.readU16();
    if (landmarkId == 0) {
      throw new MalformedException("landmark ID is 0");
    }
    int sequence = reader.readU16();
    int ageS = reader.readU8();
    List<Path> paths = new ArrayList<>();
    for (int count = reader.readVarint(MAX_PATHS); count > 0; count--) {
      paths.add(
          new Path(reader.readU16(), reader.readVarint(Neighbor.UNUSABLE_COST), reader.readU8()));
    }
    return new AreaRecord(landmarkId, sequence, ageS, paths, IdList.read(reader, MAX_DEVICES));
  }
}
