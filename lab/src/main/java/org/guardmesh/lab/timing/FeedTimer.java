package org.guardmesh.lab.timing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.history.Timeline;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Works out where the time went between a feed's alert and its viewers' first frames. */
public final class FeedTimer {
  /** A history rounds its times by less than this. */
  private static final double TIME_TOLERANCE_MS = 0.01;

  private final Timeline timeline;
  private final JoinLimits limits;
  private final Map<Integer, List<JoinUsage>> usagesByDevice;

  /** {@code usages} is empty unless the nodes were real processes on Linux. */
  public FeedTimer(Scenario scenario, Timeline timeline, List<JoinUsage> usages) {
    this.timeline = timeline;
    limits = new JoinLimits(scenario, timeline);
    usagesByDevice = usages.stream().collect(Collectors.groupingBy(JoinUsage::device));
  }

  public JoinTime measureJoin(int source, FeedResult.Viewer viewer) {
    Optional<JoinLimits.Limit> limit =
        limits.findLimit(source, viewer.device(), viewer.watchMs(), viewer.joinMs());
    return new JoinTime(
        viewer.device(),
        viewer.isScreen(),
        viewer.watchMs(),
        viewer.joinMs(),
        limit.map(JoinLimits.Limit::timeMs).orElse(null),
        limit.map(JoinLimits.Limit::hopCount).orElse(null),
        timeline
            .findFirstFrame(viewer.device(), source, viewer.watchMs())
            .map(capture -> Math.max(capture.timeMs() - viewer.watchMs(), 0))
            .orElse(null),
        findUsage(source, viewer.device(), viewer.watchMs())
            .map(JoinUsage::runnableMs)
            .orElse(null));
  }

  /** Returns the phases that some device went through. */
  public List<Phase> listPhases(int source, List<JoinTime> joins) {
    List<Phase> phases = new ArrayList<>();
    Timeline.Alert alert = timeline.findIncidentAlert(source);
    if (alert != null) {
      phases.add(
          Phase.summarize(
              "alert_saved", DoubleStream.of(alert.getSavedDelayMs()), DoubleStream.empty()));
      if (!alert.getShowDelaysMs().isEmpty()) {
        DoubleStream delaysMs = alert.getShowDelaysMs().stream().mapToDouble(Double::doubleValue);
        phases.add(Phase.summarize("alert_shown", delaysMs, DoubleStream.empty()));
      }
    }
    for (boolean isScreen : new boolean[] {false, true}) {
      List<JoinTime> group = joins.stream().filter(join -> join.isScreen() == isScreen).toList();
      if (!group.isEmpty()) {
        phases.add(
            Phase.summarize(
                isScreen ? "screen_join" : "guard_join",
                group.stream().mapToDouble(JoinTime::joinMs),
                group.stream()
                    .map(JoinTime::limitMs)
                    .filter(Objects::nonNull)
                    .mapToDouble(Double::doubleValue)));
      }
    }
    return phases;
  }

  /** Returns the shares over the fastest 90% of {@code joins}, which must not be empty. */
  public @Nullable ThreadShares sumThreadShares(int source, List<JoinTime> joins) {
    double p90Ms =
        Phase.getPercentile(joins.stream().mapToDouble(JoinTime::joinMs).sorted().toArray(), 90);
    return ThreadShares.sumUsages(
        joins.stream()
            .filter(join -> join.joinMs() <= p90Ms)
            .flatMap(join -> findUsage(source, join.device(), join.watchMs()).stream())
            .toList());
  }

  private Optional<JoinUsage> findUsage(int source, int device, double watchMs) {
    return usagesByDevice.getOrDefault(device, List.of()).stream()
        .filter(
            usage ->
                usage.source() == source && Math.abs(usage.watchMs() - watchMs) < TIME_TOLERANCE_MS)
        .findFirst();
  }
}
