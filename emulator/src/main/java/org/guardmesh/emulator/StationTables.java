package org.guardmesh.emulator;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Drops the radio frames of senders for which a receiver's station table has no free entry. */
final class StationTables<P> implements Receiver<P> {
  private static final long ENTRY_TIMEOUT_US = 60_000_000;

  private final int capacity;
  private final Scheduler clock;
  private final Receiver<P> receiver;

  /** For each receiver, when it last heard each sender, the oldest first. */
  private final Map<Integer, Map<Integer, Long>> tables = new HashMap<>();

  StationTables(int capacity, Scheduler clock, Receiver<P> receiver) {
    this.capacity = capacity;
    this.clock = clock;
    this.receiver = receiver;
  }

  @Override
  public void onDelivery(LinkType linkType, int sender, P payload, Receptions receptions) {
    if (capacity < Network.MAX_STATIONS) {
      receptions.retainIf((station, signalDbm) -> admitSender(station, sender));
    }
    receiver.onDelivery(linkType, sender, payload, receptions);
  }

  void clearTable(int station) {
    tables.remove(station);
  }

  private boolean admitSender(int station, int sender) {
    Map<Integer, Long> table = tables.computeIfAbsent(station, unused -> new LinkedHashMap<>());
    table.remove(sender);
    Iterator<Long> heardTimesUs = table.values().iterator();
    while (heardTimesUs.hasNext() && heardTimesUs.next() + ENTRY_TIMEOUT_US <= clock.getTimeUs()) {
      heardTimesUs.remove();
    }
    if (table.size() == capacity) {
      return false;
    }
    table.put(sender, clock.getTimeUs());
    return true;
  }
}
