package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The hops that a request has taken, which its reply retraces. No node keeps state for it. */
public record ReturnPath(List<Hop> hops) {
  public static final int MAX_LENGTH = 8;
  static final ReturnPath EMPTY = new ReturnPath(List.of());

  /** A device, and the medium on which its successor heard it. */
  record Hop(int deviceId, Medium medium) {}

  ReturnPath append(Neighbor sender) {
    List<Hop> longer = new ArrayList<>(hops);
    longer.add(new Hop(sender.getId(), sender.getMedium()));
    return new ReturnPath(longer);
  }

  Hop getLast() {
    return hops.get(hops.size() - 1);
  }

  ReturnPath removeLast() {
    return new ReturnPath(hops.subList(0, hops.size() - 1));
  }

  boolean contains(int deviceId) {
    for (Hop hop : hops) {
      if (hop.deviceId() == deviceId) {
        return true;
      }
    }
    return false;
  }

  void encode(WireWriter writer) {
    writer.writeVarint(hops.size());
    for (Hop hop : hops) {
      writer.writeU16(hop.deviceId());
      writer.writeU8(hop.medium().ordinal());
    }
  }

  static ReturnPath decode(WireReader reader) {
    Medium[] media = Medium.values();
    List<Hop> hops = new ArrayList<>();
    for (int remaining = reader.readVarint(MAX_LENGTH); remaining > 0; remaining--) {
      hops.add(new Hop(reader.readU16(), media[reader.readVarint(media.length - 1)]));
    }
    return new ReturnPath(hops);
  }
}
