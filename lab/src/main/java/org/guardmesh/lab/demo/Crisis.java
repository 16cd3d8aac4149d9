package org.guardmesh.lab.demo;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.node.input.InputException;

/** The demo's mass emergency: its actions, and a report of what the recording screen got. */
final class Crisis implements HistorySink {
  private static final double DURATION_S = 30;
  private static final double SPREAD_S = 3;
  private static final double JAM_SHARE = 0.3;
  private static final double JAM_RADIUS_M = 1_000;
  private static final int MAX_EMERGENCY_COUNT = 50;

  private final DeviceIds guardIds;
  private final int screenId;
  private final PrintWriter out;
  private final Map<String, Double> sendTimesMsByKey = new HashMap<>();
  private final Map<String, Double> delaysMsByKey = new HashMap<>();
  private final Set<Integer> videoSources = new HashSet<>();
  private final Set<Integer> pictureSources = new HashSet<>();
  private final Set<Integer> voiceSources = new HashSet<>();
  private boolean isRunning;
  private double startMs;

  Crisis(DemoVenue venue, PrintWriter out) {
    List<Device> guards = venue.listScriptedGuards();
    guardIds =
        DemoVenue.getIds(
            guards.subList(Math.max(guards.size() - MAX_EMERGENCY_COUNT, 0), guards.size()));
    screenId = venue.getRecorder().id();
    this.out = out;
  }

  /** Returns the actions of a crisis at {@code timeS}, whose report is printed at its end. */
  synchronized List<Action> start(double timeS) {
    if (isRunning) {
      throw new InputException("A crisis is running; wait for its report.");
    }
    isRunning = true;
    startMs = 1_000 * timeS;
    sendTimesMsByKey.clear();
    delaysMsByKey.clear();
    List.of(videoSources, pictureSources, voiceSources).forEach(Set::clear);
    out.printf(
        Locale.ROOT,
        "A crisis for %.0f s: a jam takes %.0f%% of the airtime, and guards press the emergency button (guards: %d). Watch a command wall.%n",
        DURATION_S,
        100 * JAM_SHARE,
        guardIds.ids().size());
    return List.of(
        new Action.Jam(timeS, 0, 0, JAM_RADIUS_M, JAM_SHARE, DURATION_S),
        new Action.Wall(timeS, DeviceIds.of(screenId), DURATION_S),
        new Action.Emergency(timeS, guardIds, DURATION_S, SPREAD_S, 1));
  }

  @Override
  public synchronized void accept(HistoryEvent event) {
    if (!isRunning || event.timeMs() < startMs) {
      return;
    }
    if (event.timeMs() >= startMs + 1_000 * DURATION_S) {
      isRunning = false;
      printReport();
    } else if (event instanceof HistoryEvent.AlertSend send) {
      sendTimesMsByKey.put(send.key(), send.timeMs());
    } else if (event instanceof HistoryEvent.AlertShow show && show.device() == screenId) {
      Double sendMs = sendTimesMsByKey.get(show.key());
      if (sendMs != null) {
        delaysMsByKey.putIfAbsent(show.key(), show.timeMs() - sendMs);
      }
    } else if (event instanceof HistoryEvent.VideoShow show && show.device() == screenId) {
      videoSources.add(show.source());
      pictureSources.add(show.source());
    } else if (event instanceof HistoryEvent.PreviewShow show && show.device() == screenId) {
      pictureSources.add(show.source());
    } else if (event instanceof HistoryEvent.SelectedVoicePlay play && play.device() == screenId) {
      voiceSources.add(play.source());
    }
  }

  private void printReport() {
    out.printf(
        "The crisis is over. Command got %d of %d emergencies%s.%n",
        delaysMsByKey.size(),
        sendTimesMsByKey.size(),
        delaysMsByKey.values().stream()
            .max(Double::compare)
            .map(delayMs -> ", the slowest in " + Math.round(delayMs) + " ms")
            .orElse(""));
    long videoCount = countGuards(videoSources);
    out.printf(
        "At some time it had video of %d of those guards, only stills of %d, and the speech of %d.%n",
        videoCount, countGuards(pictureSources) - videoCount, countGuards(voiceSources));
  }

  private long countGuards(Set<Integer> sources) {
    return guardIds.ids().stream().filter(sources::contains).count();
  }
}
