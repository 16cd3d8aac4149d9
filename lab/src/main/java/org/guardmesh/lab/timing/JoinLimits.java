package org.guardmesh.lab.timing;

import java.util.List;
import java.util.Optional;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.lab.history.HistoryEvent.VideoCapture;
import org.guardmesh.lab.history.Timeline;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The least time in which a keyframe can reach each viewer on the field profile.
 * docs/reference/scenarios.md has the formula.
 */
final class JoinLimits {
  private static final int SYMBOL_BYTES = 1344;

  /** 528 us of airtime, AIFS and the mean backoff. */
  private static final double SYMBOL_SLOT_MS = 0.63;

  private static final double REQUEST_SLOT_MS = 0.2;

  /** From a keyframe request to the first capture that can serve it. */
  private static final double CAMERA_DELAY_MS = 60;

  /** The least that a restarted node waits for its keys. */
  private static final double KEY_CHECK_MS = 150;

  /** A request within this time after the camera's start is served by its first keyframe. */
  private static final double START_WINDOW_MS = 501;

  private static final double RESTART_WINDOW_MS = 500;

  record Limit(double timeMs, int hopCount) {}

  private final Timeline timeline;
  private final @Nullable RouteFinder routes;

  JoinLimits(Scenario scenario, Timeline timeline) {
    this.timeline = timeline;
    routes =
        scenario.radio() instanceof FieldParameters radio ? new RouteFinder(scenario, radio) : null;
  }

  /** Returns nothing on the ideal profile, or without a radio route between the posts. */
  Optional<Limit> findLimit(int source, int viewer, double watchMs, double joinMs) {
    double startMs =
        timeline.listPublishTimesMs(source).stream()
            .filter(timeMs -> timeMs <= watchMs)
            .reduce(Double.NEGATIVE_INFINITY, Math::max);
    List<VideoCapture> captures =
        timeline.listCaptures(source).stream().dropWhile(each -> each.timeMs() < startMs).toList();
    if (routes == null || captures.isEmpty()) {
      return Optional.empty();
    }
    return routes
        .findRoute(source, viewer)
        .map(
            route ->
                new Limit(
                    watchMs - captures.get(0).timeMs() <= START_WINDOW_MS
                        ? computeTransferMs(route, captures.get(0))
                        : computeLateJoinMs(route, captures, viewer, watchMs, joinMs),
                    route.hops().size()));
  }

  private double computeLateJoinMs(
      Route route, List<VideoCapture> captures, int viewer, double watchMs, double joinMs) {
    VideoCapture keyframe =
        captures.stream()
            .filter(each -> each.ref() == null && each.timeMs() <= watchMs + joinMs)
            .reduce(captures.get(0), (earlier, later) -> later);
    double readyMs = watchMs + route.computeTransferMs(REQUEST_SLOT_MS, 1) + CAMERA_DELAY_MS;
    VideoCapture nextCapture =
        captures.stream()
            .filter(each -> each.timeMs() >= readyMs)
            .findFirst()
            .orElse(captures.get(captures.size() - 1));
    boolean hasRestarted =
        timeline
            .streamRestartTimesMs(viewer)
            .anyMatch(restartMs -> restartMs <= watchMs && watchMs - restartMs < RESTART_WINDOW_MS);
    return Math.max(
        Math.max(nextCapture.timeMs() - watchMs, 0) + computeTransferMs(route, keyframe),
        hasRestarted ? KEY_CHECK_MS : 0);
  }

  private static double computeTransferMs(Route route, VideoCapture keyframe) {
    return route.computeTransferMs(
        SYMBOL_SLOT_MS, (keyframe.bytes() + SYMBOL_BYTES - 1) / SYMBOL_BYTES);
  }
}
