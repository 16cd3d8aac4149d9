package org.guardmesh.lab.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.timing.JoinUsage;

/** Reads the times of a node's event loop at each request for video, and at its first frame. */
final class JoinProfiler {
  private record Viewing(int device, int source) {}

  private record Start(double timeMs, ThreadTimes times) {}

  private final IntFunction<Optional<ThreadTimes>> timesReader;
  private final Map<Viewing, Start> starts = new HashMap<>();
  private final List<JoinUsage> usages = new ArrayList<>();

  /** {@code timesReader} takes a device ID. */
  JoinProfiler(IntFunction<Optional<ThreadTimes>> timesReader) {
    this.timesReader = timesReader;
  }

  void recordEvent(HistoryEvent event) {
    if (event instanceof HistoryEvent.Watch watch) {
      timesReader
          .apply(watch.device())
          .ifPresent(
              times ->
                  starts.put(
                      new Viewing(watch.device(), watch.source()),
                      new Start(watch.timeMs(), times)));
    } else if (event instanceof HistoryEvent.VideoShow show) {
      Start start = starts.remove(new Viewing(show.device(), show.source()));
      if (start != null) {
        timesReader.apply(show.device()).ifPresent(end -> addUsage(show, start, end));
      }
    }
  }

  List<JoinUsage> getUsages() {
    return usages;
  }

  private void addUsage(HistoryEvent.VideoShow show, Start start, ThreadTimes end) {
    usages.add(
        new JoinUsage(
            show.device(),
            show.source(),
            start.timeMs(),
            show.timeMs() - start.timeMs(),
            (end.runningNs() - start.times().runningNs()) / 1e6,
            (end.runnableNs() - start.times().runnableNs()) / 1e6,
            end.userTicks() - start.times().userTicks(),
            end.kernelTicks() - start.times().kernelTicks()));
  }
}
