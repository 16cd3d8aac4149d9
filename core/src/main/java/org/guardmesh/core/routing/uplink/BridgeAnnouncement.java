package org.guardmesh.core.routing.uplink;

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
 * @param isCutOff whether the bridge is isolated, and its relay has no way to a screen
 */
record BridgeAnnouncement(
    int bridgeId,
    PathGrade grade,
    int hopCount,
    long ageUs,
    boolean hasMeshPath,
    boolean reachesMeshBridge,
    boolean isCutOff)
    implements Message {
  static final MessageType<BridgeAnnouncement> TYPE =
      new MessageType<>(75, BridgeAnnouncement::decode);

  private static final long AGE_UNIT_US = 16_000;
  private static final int MESH_BRIDGE_FLAG = 128;
  private static final int CUT_OFF_FLAG = 64;

  private static BridgeAnnouncement decode(WireReader reader) {
    int bridgeId = reader.readU16();
    PathGrade grade = PathGrade.decode(reader);
    int hopField = reader.readU8();
    return new BridgeAnnouncement(
        bridgeId,
        grade,
        hopField & ~(MESH_BRIDGE_FLAG | CUT_OFF_FLAG),
        reader.readU8() * AGE_UNIT_US,
        reader.getRemaining() > 0 && reader.readU8() != 0,
        (hopField & MESH_BRIDGE_FLAG) != 0,
        (hopField & CUT_OFF_FLAG) != 0);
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
        hopCount | (reachesMeshBridge ? MESH_BRIDGE_FLAG : 0) | (isCutOff ? CUT_OFF_FLAG : 0));
    writer.writeU8((int) Math.min(0xff, ageUs / AGE_UNIT_US + 2));
    if (hasMeshPath) {
      writer.writeU8(1);
    }
  }
}
