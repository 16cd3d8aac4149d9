package org.guardmesh.lab.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.guardmesh.lab.scenario.Disk;
import org.jspecify.annotations.Nullable;

/** A wall without an operator: it watches and hears what {@link WallSelection} selects. */
final class Wall {
  private static final double POLL_PERIOD_US = 500_000;
  private static final long CAMERA_GAP_US = 3_000_000;
  private static final long CAMERA_OFF_TIMEOUT_US = 30_000_000;

  private static final long FAILURE_TIMEOUT_US = 5_000_000;
  private static final long FAILURE_PENALTY_US = 60_000_000;

  private final ClientContext context;
  private final Speaker speaker;
  private final IntFunction<Viewer> viewersBySource;
  private final OpenAlerts alerts = new OpenAlerts();
  private final Map<Integer, Long> lastLiveUsBySource = new HashMap<>();
  private final Map<Integer, Long> blankSinceUsBySource = new HashMap<>();
  private final Map<Integer, Long> failedUsBySource = new HashMap<>();
  private Map<String, String> incidentIdsByAlertId = Map.of();
  private List<Integer> pinnedSources = List.of();
  private List<Integer> tiles = List.of();
  private ClientContext.@Nullable Ticker poller;

  Wall(ClientContext context, Speaker speaker, IntFunction<Viewer> viewersBySource) {
    this.context = context;
    this.speaker = speaker;
    this.viewersBySource = viewersBySource;
  }

  void open() {
    if (poller == null) {
      poller = context.startTicker(POLL_PERIOD_US, this::pollNode);
      update();
    }
  }

  void close() {
    applySelection(WallSelection.EMPTY);
    reset();
  }

  void onCrash(Disk disk) {
    reset();
    if (disk != Disk.KEEP) {
      alerts.clear();
    }
  }

  void onEntry(LogEntry entry) {
    if (alerts.applyEntry(entry)) {
      update();
    }
  }

  void onFeeds(List<Integer> liveSources, List<Integer> newPinnedSources) {
    long nowUs = context.clock.getTimeUs();
    liveSources.forEach(source -> lastLiveUsBySource.put(source, nowUs));
    lastLiveUsBySource.values().removeIf(liveUs -> nowUs - liveUs > CAMERA_OFF_TIMEOUT_US);
    pinnedSources = newPinnedSources;
    detectFailures(nowUs);
    update();
  }

  void onIncidents(Map<String, String> newIncidentIdsByAlertId) {
    incidentIdsByAlertId = newIncidentIdsByAlertId;
  }

  /** The reply with the feeds comes second, and applies both. */
  private void pollNode() {
    context.getSession().requestIncidents();
    context.getSession().requestFeeds();
  }

  private void detectFailures(long nowUs) {
    List<Integer> faultySources = tiles.stream().filter(this::isFaulty).toList();
    blankSinceUsBySource.keySet().retainAll(faultySources);
    for (int source : faultySources) {
      if (nowUs - blankSinceUsBySource.computeIfAbsent(source, unused -> nowUs)
          >= FAILURE_TIMEOUT_US) {
        failedUsBySource.put(source, nowUs);
      }
    }
    failedUsBySource.values().removeIf(failedUs -> nowUs - failedUs > FAILURE_PENALTY_US);
  }

  /** As in the page's tile-grid.js, lateness counts only while the incident has no picture. */
  private boolean isFaulty(int source) {
    Viewer.Picture picture = viewersBySource.apply(source).getPicture();
    if (picture != Viewer.Picture.LATE) {
      return picture == Viewer.Picture.FAULTY;
    }
    Set<String> incidentIds = listIncidentIds(source);
    return tiles.stream()
        .filter(tile -> viewersBySource.apply(tile).getPicture() == Viewer.Picture.SHOWN)
        .allMatch(tile -> Collections.disjoint(incidentIds, listIncidentIds(tile)));
  }

  private Set<String> listIncidentIds(int source) {
    return alerts.listAlerts().stream()
        .filter(alert -> alert.sender() == source && alert.isEmergency())
        .map(alert -> incidentIdsByAlertId.getOrDefault(alert.id(), alert.id()))
        .collect(Collectors.toSet());
  }

  private void reset() {
    if (poller != null) {
      poller.cancel();
      poller = null;
    }
    lastLiveUsBySource.clear();
    blankSinceUsBySource.clear();
    failedUsBySource.clear();
    pinnedSources = List.of();
    tiles = List.of();
  }

  private void update() {
    if (poller != null) {
      long nowUs = context.clock.getTimeUs();
      Set<Integer> camerasOn =
          lastLiveUsBySource.entrySet().stream()
              .filter(entry -> nowUs - entry.getValue() < CAMERA_GAP_US)
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet());
      WallSelection.Cameras cameras =
          new WallSelection.Cameras(
              camerasOn, lastLiveUsBySource.keySet(), failedUsBySource.keySet(), pinnedSources);
      applySelection(WallSelection.select(alerts.listAlerts(), incidentIdsByAlertId, cameras));
    }
  }

  private void applySelection(WallSelection selection) {
    for (int source : tiles) {
      if (!selection.tiles().contains(source)) {
        viewersBySource.apply(source).stop(Viewer.Requester.WALL);
      }
    }
    for (int source : selection.tiles()) {
      if (!tiles.contains(source)) {
        viewersBySource.apply(source).start(Viewer.Requester.WALL);
      }
    }
    tiles = selection.tiles();
    speaker.setEmergencySenders(selection.channels());
  }
}
