package org.guardmesh.lab.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.guardmesh.lab.scenario.Device;

/**
 * The sources that a wall shows, and those whose emergency channels it hears. Both follow one
 * order: pins, one emergency of each incident, further angles, and reports with a live camera.
 */
record WallSelection(List<Integer> tiles, List<Integer> channels) {
  static final WallSelection EMPTY = new WallSelection(List.of(), List.of());

  private static final int TILE_COUNT = 12;
  private static final int CHANNEL_COUNT = 16;

  /** However many feeds are pinned, this many tiles remain for emergencies. */
  private static final int RESERVED_TILE_COUNT = 4;

  private static final double INCIDENT_RADIUS_M = 50;

  /** Selects among the open {@code alerts}, which are in order of arrival. */
  static WallSelection select(
      List<LogEntry> alerts,
      Set<Integer> liveSources,
      List<Integer> pinnedSources,
      IntFunction<Device> devicesById) {
    List<Integer> senders =
        alerts.stream()
            .filter(LogEntry::isEmergency)
            .sorted(Comparator.comparingLong(LogEntry::createdAtMs).thenComparing(LogEntry::id))
            .map(LogEntry::sender)
            .distinct()
            .toList();
    List<List<Integer>> incidents = groupIncidents(senders, devicesById);
    Set<Integer> sources = new LinkedHashSet<>(pinnedSources);
    sources.addAll(
        interleaveLists(
            incidents.stream()
                .map(incident -> incident.stream().filter(liveSources::contains).toList())
                .toList()));
    sources.addAll(interleaveLists(incidents));
    List<Integer> channels =
        sources.stream().filter(senders::contains).limit(CHANNEL_COUNT).toList();
    int tileCount =
        Math.max(TILE_COUNT, Math.min(sources.size(), pinnedSources.size() + RESERVED_TILE_COUNT));
    List<LogEntry> newestFirst = new ArrayList<>(alerts);
    Collections.reverse(newestFirst);
    newestFirst.stream().map(LogEntry::sender).filter(liveSources::contains).forEach(sources::add);
    return new WallSelection(sources.stream().limit(tileCount).toList(), channels);
  }

  private static List<List<Integer>> groupIncidents(
      List<Integer> senders, IntFunction<Device> devicesById) {
    List<List<Integer>> incidents = new ArrayList<>();
    for (int sender : senders) {
      Device device = devicesById.apply(sender);
      incidents.stream()
          .filter(
              incident ->
                  device.estimateWalkM(devicesById.apply(incident.get(0))) <= INCIDENT_RADIUS_M)
          .findFirst()
          .ifPresentOrElse(
              incident -> incident.add(sender),
              () -> incidents.add(new ArrayList<>(List.of(sender))));
    }
    return incidents;
  }

  /** Returns the first item of each list, then the second of each, and so on. */
  private static List<Integer> interleaveLists(List<List<Integer>> lists) {
    List<Integer> items = new ArrayList<>();
    int maxSize = lists.stream().mapToInt(List::size).max().orElse(0);
    for (int index = 0; index < maxSize; index++) {
      for (List<Integer> list : lists) {
        if (index < list.size()) {
          items.add(list.get(index));
        }
      }
    }
    return items;
  }
}
