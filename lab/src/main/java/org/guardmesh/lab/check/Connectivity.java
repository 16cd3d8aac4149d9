package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When each device ran, and in which component. Queries are valid after {@link #finish}.
 *
 * <p>Most devices have the same timeline, so equal timelines are one object and the connected time
 * of a pair is computed once for each pair of timelines.
 */
final class Connectivity {
  private static final int LARGEST_COMPONENT = 0;
  private static final int STOPPED = -1;

  private final Map<Integer, List<Change>> changesByDevice = new HashMap<>();
  private final Set<Integer> stoppedDevices = new HashSet<>();
  private final Map<List<Change>, Timeline> timelineByChanges = new HashMap<>();
  private final Map<Integer, Timeline> timelineByDevice = new HashMap<>();
  private Map<Integer, Integer> componentByDevice = Map.of();
  private double endMs;

  private record Change(double timeMs, int component) {}

  /** The time that a device spent running in each component. */
  static final class Timeline {
    private final Map<Integer, Spans> spansByComponent = new HashMap<>();
    private final Map<Timeline, Spans> connectedSpans = new HashMap<>();

    Spans getConnected(Timeline other) {
      return connectedSpans.computeIfAbsent(other, this::computeConnected);
    }

    Spans getRunning() {
      return getConnected(this);
    }

    Spans getInLargestComponent() {
      return spansByComponent.getOrDefault(LARGEST_COMPONENT, Spans.EMPTY);
    }

    private Spans computeConnected(Timeline other) {
      return spansByComponent.entrySet().stream()
          .map(
              entry ->
                  entry
                      .getValue()
                      .intersect(other.spansByComponent.getOrDefault(entry.getKey(), Spans.EMPTY)))
          .reduce(Spans.EMPTY, Spans::union);
    }
  }

  void setRunning(int device, boolean isRunning, double timeMs) {
    if (isRunning) {
      stoppedDevices.remove(device);
    } else {
      stoppedDevices.add(device);
    }
    recordChange(device, timeMs);
  }

  /** Replaces the components other than the largest. Each is named by its lowest device ID. */
  void setComponents(List<List<Integer>> groups, double timeMs) {
    Set<Integer> affectedDevices = new HashSet<>(componentByDevice.keySet());
    componentByDevice = new HashMap<>();
    for (List<Integer> group : groups) {
      int component = group.stream().min(Integer::compare).orElse(LARGEST_COMPONENT);
      group.forEach(device -> componentByDevice.put(device, component));
      affectedDevices.addAll(group);
    }
    affectedDevices.forEach(device -> recordChange(device, timeMs));
  }

  private void recordChange(int device, double timeMs) {
    int component =
        stoppedDevices.contains(device)
            ? STOPPED
            : componentByDevice.getOrDefault(device, LARGEST_COMPONENT);
    List<Change> changes = getChanges(device);
    if (changes.get(changes.size() - 1).component() != component) {
      changes.add(new Change(Math.max(timeMs, 0), component));
    }
  }

  private List<Change> getChanges(int device) {
    return changesByDevice.computeIfAbsent(
        device, unused -> new ArrayList<>(List.of(new Change(0, LARGEST_COMPONENT))));
  }

  void finish(double historyEndMs) {
    endMs = historyEndMs;
  }

  double getEndMs() {
    return endMs;
  }

  Timeline getTimeline(int device) {
    return timelineByDevice.computeIfAbsent(
        device, unused -> timelineByChanges.computeIfAbsent(getChanges(device), this::toTimeline));
  }

  Spans getRunning(int device) {
    return getTimeline(device).getRunning();
  }

  /** Returns the time in which both devices run in one component. */
  Spans getConnected(int first, int second) {
    return getTimeline(first).getConnected(getTimeline(second));
  }

  /** Returns the components that contain one of {@code devices} running at {@code timeMs}. */
  Set<Integer> findComponents(Collection<Integer> devices, double timeMs) {
    Set<Integer> components = new HashSet<>();
    for (int device : devices) {
      int component = LARGEST_COMPONENT;
      for (Change change : getChanges(device)) {
        component = change.timeMs() <= timeMs ? change.component() : component;
      }
      components.add(component);
    }
    components.remove(STOPPED);
    return components;
  }

  private Timeline toTimeline(List<Change> changes) {
    Timeline timeline = new Timeline();
    double untilMs = endMs;
    for (int index = changes.size() - 1; index >= 0; index--) {
      Change change = changes.get(index);
      if (change.component() != STOPPED) {
        timeline.spansByComponent.merge(
            change.component(), Spans.of(change.timeMs(), untilMs), Spans::union);
      }
      untilMs = change.timeMs();
    }
    return timeline;
  }
}
