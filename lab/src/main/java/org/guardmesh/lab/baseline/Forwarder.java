package org.guardmesh.lab.baseline;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sends, floods and routes application messages with one {@link Routing}. */
final class Forwarder {
  private final Station station;
  private final Routing routing;
  private final Routing.Receiver receiver;
  private final int flow;
  private final Map<Integer, DuplicateWindow> windowsByFlow = new HashMap<>();
  private int nextSequence;

  /** Which of a flow's latest sequence numbers have been seen. */
  private static final class DuplicateWindow {
    private static final int SIZE = 512;

    private final BitSet seen = new BitSet();
    private int latest = -1;

    /** Records {@code sequence}, and returns whether it is new. */
    boolean add(int sequence) {
      while (latest < sequence) {
        seen.clear(++latest % SIZE);
      }
      if (latest - sequence >= SIZE || seen.get(sequence % SIZE)) {
        return false;
      }
      seen.set(sequence % SIZE);
      return true;
    }
  }

  Forwarder(Station station, Routing routing, Routing.Receiver receiver) {
    this.station = station;
    this.routing = routing;
    this.receiver = receiver;
    flow = station.deviceId << 16 | station.context.getRandom().nextInt(1 << 16);
    getMulticast().ifPresent(multicast -> multicast.setReceiver(receiver));
  }

  Optional<Routing.Multicast> getMulticast() {
    return routing instanceof Routing.Multicast multicast
        ? Optional.of(multicast)
        : Optional.empty();
  }

  /** Sends {@code bodies} to a group's members, or floods them if the routing has no groups. */
  void sendToGroup(String groupName, Packet.Port port, List<byte[]> bodies) {
    if (routing instanceof Routing.Multicast multicast) {
      multicast.sendBurst(groupName, port, bodies);
    } else {
      bodies.forEach(body -> send(Packet.Data.EVERYONE, port, body));
    }
  }

  boolean hasRoutes() {
    return routing instanceof Routing.Unicast;
  }

  /** Sends {@code body} to a device or to {@link Packet.Data#EVERYONE}. */
  void send(int destination, Packet.Port port, byte[] body) {
    int sequence = isFlooded(destination) ? nextSequence++ : 0;
    transmit(new Packet.Data(flow, sequence, destination, 0, port, body));
  }

  void onData(int sender, Packet.Data data) {
    boolean isFlooded = isFlooded(data.destination());
    if (isFlooded
        && (data.flow() == flow
            || !windowsByFlow
                .computeIfAbsent(data.flow(), unused -> new DuplicateWindow())
                .add(data.sequence()))) {
      return;
    }
    boolean isDestination = data.destination() == station.deviceId;
    if (isDestination || data.destination() == Packet.Data.EVERYONE) {
      receiver.onMessage(data.getOrigin(), data.port(), data.body());
    }
    if (data.hopCount() == Packet.Data.MAX_HOP_COUNT) {
      station.counters.increment(BaselineCounter.HOP_LIMIT);
    } else if (!isDestination && (!isFlooded || routing.isRelayFor(sender))) {
      transmit(data.addHop());
    }
  }

  private boolean isFlooded(int destination) {
    return destination == Packet.Data.EVERYONE || !hasRoutes();
  }

  private void transmit(Packet.Data data) {
    if (isFlooded(data.destination())) {
      station.broadcastData(data);
      return;
    }
    Neighborhood.Link link = ((Routing.Unicast) routing).findNextHop(data.destination());
    if (link == null) {
      station.counters.increment(BaselineCounter.NO_ROUTE);
    } else {
      station.unicast(link, data);
    }
  }
}
