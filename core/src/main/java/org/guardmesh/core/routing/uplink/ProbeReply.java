package org.guardmesh.core.routing.uplink;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A relay's answer to a {@link Probe}, which says whether the relay hears a screen.
 *
 * @param hasMeshBridge whether one of the relay's bridges has a mesh path to a screen
 * @param hasJoiningBridge whether one of them has {@link CommandAccess#JOINING_RELAYS}
 * @param hasDependents whether one of them has {@link CommandAccess#NONE}, or the relay has a LAN
 *     neighbor
 * @param requestsLinkState whether the relay has chosen this guard, of its joining bridges, to
 *     return link state
 * @param joinsSites whether the relay hears no screen, and its bridges reach different sites
 * @param siteId the lowest screen that the relay hears, or 0 if it hears all or none
 * @param missingRelayIds the other enrolled relays without a two-way LAN link to this one
 */
record ProbeReply(
    int sequence,
    boolean reachesCommand,
    boolean hasMeshBridge,
    boolean hasJoiningBridge,
    boolean hasDependents,
    boolean requestsLinkState,
    boolean joinsSites,
    boolean holdsVideo,
    int siteId,
    List<Integer> missingRelayIds)
    implements Message {
  /**
   * How long both ends send no video after a reply with {@code holdsVideo}, as alerts are overdue.
   */
  static final long VIDEO_HOLD_US = 1_500_000;

  static final int MAX_RELAY_COUNT = 16;

  static final MessageType<ProbeReply> TYPE = new MessageType<>(73, ProbeReply::decode);

  private static ProbeReply decode(WireReader reader) {
    int sequence = reader.readU16();
    int flags = reader.readU8();
    return new ProbeReply(
        sequence,
        (flags & 1) != 0,
        (flags & 2) != 0,
        (flags & 4) != 0,
        (flags & 8) != 0,
        (flags & 16) != 0,
        (flags & 32) != 0,
        reader.readU8() != 0,
        reader.getRemaining() == 0 ? 0 : reader.readU16(),
        decodeRelayIds(reader));
  }

  private static List<Integer> decodeRelayIds(WireReader reader) {
    List<Integer> relayIds = new ArrayList<>();
    while (reader.getRemaining() > 0 && relayIds.size() < MAX_RELAY_COUNT) {
      relayIds.add(reader.readU16());
    }
    return relayIds;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(sequence);
    writer.writeU8(
        (reachesCommand ? 1 : 0)
            | (hasMeshBridge ? 2 : 0)
            | (hasJoiningBridge ? 4 : 0)
            | (hasDependents ? 8 : 0)
            | (requestsLinkState ? 16 : 0)
            | (joinsSites ? 32 : 0));
    writer.writeU8(holdsVideo ? 1 : 0);
    if (siteId != 0 || !missingRelayIds.isEmpty()) {
      writer.writeU16(siteId);
      missingRelayIds.forEach(writer::writeU16);
    }
  }
}
