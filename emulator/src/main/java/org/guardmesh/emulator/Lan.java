package org.guardmesh.emulator;

import java.util.Map;
import java.util.TreeMap;

/** The switched network of screens and relays: 1 Gbps for each sender, 0.2 ms, no loss. */
final class Lan<P> {
  private static final double KBPS = 1_000_000;
  private static final long DELAY_US = 200;

  private final Scheduler scheduler;
  private final Reachability reachability;
  private final Receiver<P> receiver;
  private final Map<Integer, RateLimitedQueue> ports = new TreeMap<>();
  private final int[] members;
  private final Receptions receptions;

  Lan(Venue venue, Scheduler scheduler, Reachability reachability, Receiver<P> receiver) {
    this.scheduler = scheduler;
    this.reachability = reachability;
    this.receiver = receiver;
    for (int station = 0; station < venue.stations().size(); station++) {
      if (venue.stations().get(station).isWired()) {
        ports.put(station, new RateLimitedQueue(scheduler, KBPS, Double.POSITIVE_INFINITY));
      }
    }
    members = ports.keySet().stream().mapToInt(Integer::intValue).toArray();
    receptions = new Receptions(members.length);
  }

  int[] getMembers() {
    return members;
  }

  void send(int sender, int destination, P payload, int sizeBytes) {
    RateLimitedQueue port = ports.get(sender);
    if (port != null) {
      Runnable arrival = () -> deliver(sender, destination, payload);
      port.offer(sizeBytes, () -> scheduler.schedule(scheduler.getTimeUs() + DELAY_US, arrival));
    }
  }

  private void deliver(int sender, int destination, P payload) {
    receptions.clear();
    for (int member : members) {
      boolean isAddressed = destination == Network.BROADCAST || destination == member;
      if (isAddressed
          && member != sender
          && reachability.canDeliver(sender, member)
          && !reachability.isLanCut(sender, member)) {
        receptions.add(member, Receptions.NO_SIGNAL);
      }
    }
    receiver.onDelivery(LinkType.LAN, sender, payload, receptions);
  }
}
