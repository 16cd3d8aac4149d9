package org.guardmesh.core.routing.uplink;

import java.util.List;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** How well an uplink works, from best to worst. Elections compare it. */
enum PathGrade {
  /** Good enough for live media. */
  FAST,
  /** Choked, yet reliable enough for alerts. */
  SLOW,
  /** It answers, with heavy loss or seconds of queue. */
  POOR,
  DOWN;

  private static final List<PathGrade> VALUES = List.of(values());

  static PathGrade decode(WireReader reader) {
    return VALUES.get(reader.readVarint(DOWN.ordinal()));
  }

  void encode(WireWriter writer) {
    writer.writeVarint(ordinal());
  }

  /** Returns an election rank, where the lowest wins. */
  int getRank(int deviceId) {
    return ordinal() << 16 | deviceId;
  }
}
