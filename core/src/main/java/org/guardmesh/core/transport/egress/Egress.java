package org.guardmesh.core.transport.egress;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Where one transmission goes: to everyone on the radio or the LAN, or to one uplink {@code peer}.
 */
public record Egress(Medium medium, @Nullable Neighbor peer) {
  public static final Egress RADIO = new Egress(Medium.RADIO, null);
  public static final Egress LAN = new Egress(Medium.LAN, null);

  /** Returns the egress that reaches {@code neighbor}. */
  public static Egress toward(Neighbor neighbor) {
    return switch (neighbor.getMedium()) {
      case RADIO -> RADIO;
      case LAN -> LAN;
      case UPLINK -> new Egress(Medium.UPLINK, neighbor);
    };
  }

  public void send(LinkLayer link, TrafficClass trafficClass, Message message, long deadlineUs) {
    if (peer == null) {
      link.broadcast(medium, trafficClass, message, deadlineUs);
    } else {
      link.unicast(peer, trafficClass, message, deadlineUs);
    }
  }
}
