package org.guardmesh.lab.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sources that a wall shows, and those whose emergency channels it hears. This is the rule of
 * the page's tile-selection.js, for an operator who acknowledges, opens and closes nothing. Both
 * are tested against the page's wall-selection-cases.jsonl.
 */
record WallSelection(List<Integer> tiles, List<Integer> channels) {
  static final WallSelection EMPTY = new WallSelection(List.of(), List.of());

  private static final int TILE_COUNT = 12;
  private static final int CHANNEL_COUNT = 16;

  /** However many feeds are pinned, this many tiles remain for emergencies. */
  private static final int RESERVED_TILE_COUNT = 4;

  private static final long OPEN_MICROPHONE_MS = 10_000;
  private static final Comparator<LogEntry> BY_CREATION =
      Comparator.comparingLong(LogEntry::createdAtMs).thenComparing(LogEntry::id);

  /**
   * What a wall knows of the cameras.
   *
   * @param recent those that are on, or went off so recently that their tiles stay
   * @param failed those whose tiles have lately been without a picture for seconds
   */
  record Cameras(Set<Integer> on, Set<Integer> recent, Set<Integer> failed, List<Integer> pinned) {}

  /**
   * Selects among the open {@code alerts}, which are in order of arrival. An emergency that {@code
   * incidentIdsByAlertId} lacks is an incident by itself.
   */
  static WallSelection select(
      List<LogEntry> alerts, Map<String, String> incidentIdsByAlertId, Cameras cameras) {
    List<LogEntry> emergencies =
        alerts.stream().filter(LogEntry::isEmergency).sorted(BY_CREATION).toList();
    Collection<List<LogEntry>> incidents =
        emergencies.stream()
            .collect(
                Collectors.groupingBy(
                    alert -> incidentIdsByAlertId.getOrDefault(alert.id(), alert.id()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    List<LogEntry> reports =
        reverseList(alerts.stream().filter(each -> !each.isEmergency()).toList());
    List<Integer> tiles = selectTiles(incidents, emergencies, reports, cameras);
    return new WallSelection(tiles, selectChannels(incidents, emergencies, tiles, cameras.on()));
  }

  private static List<Integer> selectTiles(
      Collection<List<LogEntry>> incidents,
      List<LogEntry> emergencies,
      List<LogEntry> reports,
      Cameras cameras) {
    List<List<Integer>> rankings =
        incidents.stream().map(incident -> rankCameras(incident, cameras)).toList();
    Set<Integer> sources = new LinkedHashSet<>(cameras.pinned());
    for (int rank = 0; rank < TILE_COUNT; rank++) {
      for (List<Integer> ranking : rankings) {
        if (rank < ranking.size()) {
          sources.add(ranking.get(rank));
        }
      }
    }
    sources.addAll(listSenders(reports, cameras.on()::contains));
    Set<Integer> urgentSources = new HashSet<>(cameras.pinned());
    for (List<LogEntry> incident : incidents) {
      List<Integer> ranking = rankCameras(incident, cameras);
      int firstSource = ranking.isEmpty() ? incident.get(0).sender() : ranking.get(0);
      urgentSources.add(firstSource);
      sources.add(firstSource);
    }
    sources.addAll(listSenders(emergencies, cameras.recent()::contains));
    sources.addAll(listSenders(reports, cameras.recent()::contains));
    int urgentCount = Math.min(urgentSources.size(), cameras.pinned().size() + RESERVED_TILE_COUNT);
    return sources.stream().limit(Math.max(TILE_COUNT, urgentCount)).toList();
  }

  /** The oldest working camera is first, so that it rarely changes. The speaker's follows. */
  private static List<Integer> rankCameras(List<LogEntry> incident, Cameras cameras) {
    List<LogEntry> filming =
        incident.stream().filter(alert -> cameras.on().contains(alert.sender())).toList();
    List<LogEntry> working =
        filming.stream().filter(alert -> !cameras.failed().contains(alert.sender())).toList();
    List<LogEntry> preferred =
        working.isEmpty() ? List.of() : List.of(working.get(0), findSpeaker(working));
    return Stream.of(preferred, working, filming)
        .flatMap(List::stream)
        .map(LogEntry::sender)
        .distinct()
        .toList();
  }

  /** Returns the guards on the tiles, one of each other incident, and those without a camera. */
  private static List<Integer> selectChannels(
      Collection<List<LogEntry>> incidents,
      List<LogEntry> emergencies,
      List<Integer> tiles,
      Set<Integer> camerasOn) {
    Set<Integer> sources = new LinkedHashSet<>(tiles.stream().filter(camerasOn::contains).toList());
    incidents.stream()
        .filter(incident -> listSenders(incident, tiles::contains).isEmpty())
        .map(WallSelection::findSpeaker)
        .sorted(BY_CREATION.reversed())
        .forEach(speaker -> sources.add(speaker.sender()));
    sources.addAll(tiles);
    sources.addAll(listSenders(reverseList(emergencies), sender -> !camerasOn.contains(sender)));
    sources.retainAll(listSenders(emergencies, sender -> true));
    return sources.stream().limit(CHANNEL_COUNT).toList();
  }

  /** An alert takes over once the previous speaker's open microphone has closed. */
  private static LogEntry findSpeaker(List<LogEntry> oldestFirst) {
    LogEntry speaker = oldestFirst.get(0);
    for (LogEntry alert : oldestFirst) {
      if (alert.createdAtMs() - speaker.createdAtMs() >= OPEN_MICROPHONE_MS) {
        speaker = alert;
      }
    }
    return speaker;
  }

  private static List<Integer> listSenders(List<LogEntry> alerts, Predicate<Integer> filter) {
    return alerts.stream().map(LogEntry::sender).filter(filter).toList();
  }

  private static List<LogEntry> reverseList(List<LogEntry> alerts) {
    List<LogEntry> reversed = new ArrayList<>(alerts);
    Collections.reverse(reversed);
    return reversed;
  }
}
