package org.guardmesh.core.routing.gradient;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The LAN of screens from which a tick comes.
 *
 * @param id its lowest screen ID, or 0 if it has every enrolled screen. Each site has its own
 *     counter
 * @param missingRelayIds the enrolled relays without a two-way link to it, which are down or need a
 *     bridge
 */
record Site(int id, List<Integer> missingRelayIds) {
  /** The site that has every screen and relay. Its encoding is empty. */
  static final Site COMPLETE = new Site(0, List.of());

  static final int MAX_RELAY_COUNT = 16;

  static Site decode(WireReader reader) {
    if (reader.getRemaining() == 0) {
      return COMPLETE;
    }
    int id = reader.readU16();
    List<Integer> relayIds = new ArrayList<>();
    while (reader.getRemaining() > 0 && relayIds.size() < MAX_RELAY_COUNT) {
      relayIds.add(reader.readU16());
    }
    return new Site(id, relayIds);
  }

  void encode(WireWriter writer) {
    if (!equals(COMPLETE)) {
      writer.writeU16(id);
      missingRelayIds.forEach(writer::writeU16);
    }
  }
}
