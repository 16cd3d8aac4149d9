package org.guardmesh.core.routing.uplink;

import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Names, in a beacon, the best bridge that the sender knows.
 *
 * @param ageUs the time since the bridge itself announced it; rounded up on the wire, so that a
 *     copy which loops back never looks newer
 * @param hasMeshPath whether the bridge has a mesh path to a screen, and serves a relay that is not
 *     on its LAN
 * @param reachesMeshBridge whether the bridge is isolated, and its relay reaches a screen only
 *     through another bridge
 * @param access that of the bridge's relay, or {@code DIRECT} if no other guard could do better
 * @param relayId the relay that an additional bridge serves, or {@link #MAIN_BRIDGE}
 * @param needsReturn whether an additional bridge joins two LANs together with the main bridge,
 *     which must therefore return traffic too
 */
record BridgeAnnouncement(
    int bridgeId,
    PathGrade grade,
    int hopCount,
    long ageUs,
    boolean hasMeshPath,
    boolean reachesMeshBridge,
    ScreenAccess access,
    boolean needsReturn,
    int relayId,
    RelaySearchRequest searchRequest)
    implements Message {
  static final MessageType<BridgeAnnouncement> TYPE =
      new MessageType<>(75, BridgeAnnouncement::decode);

  /** The {@code relayId} of a component's main bridge. No device has this ID. */
  static final int MAIN_BRIDGE = 0;

  private static final long AGE_UNIT_US = 16_000;
  private static final int MESH_BRIDGE_FLAG = 128;
  private static final int ACCESS_SHIFT = 5;
  private static final List<ScreenAccess> ACCESS_VALUES = List.of(ScreenAccess.values());

  private static BridgeAnnouncement decode(WireReader reader) {
    int bridgeId = reader.readU16();
    PathGrade grade = PathGrade.decode(reader);
    int hopField = reader.readU8();
    int accessIndex = (hopField & ~MESH_BRIDGE_FLAG) >> ACCESS_SHIFT;
    int ageUnitCount = reader.readU8();
    int flags = reader.getRemaining() == 0 ? 0 : reader.readU8();
    return new BridgeAnnouncement(
        bridgeId,
        grade,
        hopField & ((1 << ACCESS_SHIFT) - 1),
        ageUnitCount * AGE_UNIT_US,
        (flags & 1) != 0,
        (hopField & MESH_BRIDGE_FLAG) != 0,
        ACCESS_VALUES.get(Math.min(accessIndex, ScreenAccess.NONE.ordinal())),
        (flags & 2) != 0,
        reader.getRemaining() == 0 ? MAIN_BRIDGE : reader.readVarint(0xffff),
        RelaySearchRequest.decode(reader));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(bridgeId);
    grade.encode(writer);
    writer.writeU8(
        hopCount | (reachesMeshBridge ? MESH_BRIDGE_FLAG : 0) | access.ordinal() << ACCESS_SHIFT);
    writer.writeU8((int) Math.min(0xff, ageUs / AGE_UNIT_US + 2));
    boolean hasExtension = relayId != MAIN_BRIDGE || !searchRequest.equals(RelaySearchRequest.NONE);
    if (hasMeshPath || hasExtension) {
      writer.writeU8((hasMeshPath ? 1 : 0) | (needsReturn ? 2 : 0));
    }
    if (hasExtension) {
      writer.writeVarint(relayId);
      searchRequest.encode(writer);
    }
  }
}
