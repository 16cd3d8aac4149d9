package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Where one transmission goes: to everyone on the radio or the LAN, or to one uplink {@code peer}.
 */
record Outlet(Medium medium, @Nullable Neighbor peer) {
  static final Outlet RADIO = new Outlet(Medium.RADIO, null);
  static final Outlet LAN = new Outlet(Medium.LAN, null);

  /** Returns the outlet that reaches {@code neighbor}. */
  static Outlet toward(Neighbor neighbor) {
    return switch (neighbor.getMedium()) {
      case RADIO -> RADIO;
      case LAN -> LAN;
      case UPLINK -> new Outlet(Medium.UPLINK, neighbor);
    };
  }

  void send(LinkLayer link, TrafficClass trafficClass, Message message, long deadlineUs) {
    if (peer == null) {
      link.broadcast(medium, trafficClass, message, deadlineUs);
    } else {
      link.unicast(peer, trafficClass, message, deadlineUs);
    }
  }
}
