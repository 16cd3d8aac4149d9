package org.guardmesh.lab.baseline;

import java.util.List;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** The part in which the baselines differ: who relays a flood, and how unicast is routed. */
interface Routing {
  /** Handles a control message that arrived from the neighbor {@code sender}. */
  void onControl(int sender, Medium medium, long address, Packet.Part part);

  /** Returns whether this node rebroadcasts a flooded message first heard from {@code sender}. */
  boolean isRelayFor(int sender);

  /** Handles the received power of a radio frame. */
  default void onSignal(int sender, int signalDbm) {}

  /** Handles an application message. */
  interface Receiver {
    void onMessage(int origin, Packet.Port port, byte[] body);
  }

  /** A protocol that carries video and voice only to the members of named groups. */
  interface Multicast extends Routing {
    void setReceiver(Receiver receiver);

    void addMembership(Predicate<String> isMemberOfGroup);

    /** Evaluates the memberships again. */
    void refreshMemberships();

    /** Makes this node a source of a group, before it has data. */
    void openStream(String groupName);

    void sendBurst(String groupName, Packet.Port port, List<byte[]> bodies);

    void closeStream(String groupName);
  }

  /** A protocol that has unicast routes. The others flood every message. */
  interface Unicast extends Routing {
    Neighborhood.@Nullable Link findNextHop(int destination);
  }
}
