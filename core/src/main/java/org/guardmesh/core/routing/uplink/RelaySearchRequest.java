package org.guardmesh.core.routing.uplink;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A bridge's request that its members search for relays; see {@link AdditionalBridges}.
 *
 * @param relayIds the relays that the bridge reaches neither directly nor over a LAN
 * @param reachedAddresses the addresses that answer the bridge, which the members do not probe
 * @param hasSpareCapacity whether the bridge's cell can carry frequent probes of all members
 */
record RelaySearchRequest(
    List<Integer> relayIds, List<Long> reachedAddresses, boolean hasSpareCapacity) {
  static final RelaySearchRequest NONE = new RelaySearchRequest(List.of(), List.of(), false);

  static RelaySearchRequest decode(WireReader reader) {
    if (reader.getRemaining() == 0) {
      return NONE;
    }
    boolean hasSpareCapacity = reader.readU8() != 0;
    List<Integer> relayIds = new ArrayList<>();
    for (int count = reader.readVarint(ProbeReply.MAX_RELAY_COUNT); count > 0; count--) {
      relayIds.add(reader.readU16());
    }
    return new RelaySearchRequest(
        relayIds, ProberAnnouncement.decodeAddresses(reader), hasSpareCapacity);
  }

  void encode(WireWriter writer) {
    if (!equals(NONE)) {
      writer.writeU8(hasSpareCapacity ? 1 : 0);
      writer.writeVarint(relayIds.size());
      relayIds.forEach(writer::writeU16);
      reachedAddresses.forEach(writer::writeLong);
    }
  }
}
