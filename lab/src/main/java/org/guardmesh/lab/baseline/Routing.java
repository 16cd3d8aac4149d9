package org.guardmesh.lab.baseline;

import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** The part in which the baselines differ: who relays a flood, and how unicast is routed. */
interface Routing {
  /** Handles a control message that arrived from the neighbor {@code sender}. */
  void onControl(int sender, Medium medium, long address, Packet.Part part);

  /** Returns whether this node rebroadcasts a flooded message first heard from {@code sender}. */
  boolean isRelayFor(int sender);

  /** A protocol that has unicast routes. The others flood every message. */
  interface Unicast extends Routing {
    Neighborhood.@Nullable Link findNextHop(int destination);
  }
}
