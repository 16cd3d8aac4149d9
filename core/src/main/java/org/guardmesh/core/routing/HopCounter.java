package org.guardmesh.core.routing;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** A breadth-first search of the link state from any device, not only from this one. */
final class HopCounter {
  private HopCounter() {}

  static Map<Integer, Integer> countHops(
      LinkStateDatabase database, int originId, BiPredicate<Integer, Integer> isLinkCounted) {
    Map<Integer, Integer> hopCounts = new HashMap<>();
    Queue<Integer> frontier = new ArrayDeque<>();
    hopCounts.put(originId, 0);
    frontier.add(originId);
    while (!frontier.isEmpty()) {
      int deviceId = frontier.remove();
      int nextCount = Objects.requireNonNull(hopCounts.get(deviceId)) + 1;
      for (int nextId : listAdjacentIds(database, deviceId)) {
        if (!hopCounts.containsKey(nextId) && isLinkCounted.test(deviceId, nextId)) {
          hopCounts.put(nextId, nextCount);
          frontier.add(nextId);
        }
      }
    }
    return hopCounts;
  }

  /** A device outside the backbone has one known link, to the member that advertises it. */
  private static int[] listAdjacentIds(LinkStateDatabase database, int deviceId) {
    int location = database.getLocation(deviceId);
    LinkStateRecord record = database.findRecord(deviceId);
    if (location != deviceId || record == null) {
      return location == 0 ? new int[0] : new int[] {location};
    }
    return IntStream.concat(
            Arrays.stream(record.memberIds()),
            Arrays.stream(record.selectorIds()).filter(id -> database.getLocation(id) == deviceId))
        .toArray();
  }
}
