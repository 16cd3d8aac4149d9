package org.guardmesh.lab.client;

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

  private final ClientContext context;
  private final Speaker speaker;
  private final IntFunction<Viewer> viewersBySource;
  private final OpenAlerts alerts = new OpenAlerts();
  private final Map<Integer, Long> lastLiveUsBySource = new HashMap<>();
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

  private void reset() {
    if (poller != null) {
      poller.cancel();
      poller = null;
    }
    lastLiveUsBySource.clear();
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
          new WallSelection.Cameras(camerasOn, lastLiveUsBySource.keySet(), pinnedSources);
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
