package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryEvent.StaffReply;
import org.guardmesh.lab.history.HistoryEvent.StaffView;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** The staff requests and each device's views. It checks what a suspended device shows. */
final class StaffLog {
  /** The longest time that a guard holds alerts back while it fetches a suspension. */
  static final double MAX_ALERT_HOLD_MS = 2000;

  /** How long events that were already queued for the client can follow a suspension. */
  private static final double TRAILING_MS = 100;

  /** A request that a running device got. */
  static final class Request {
    final Action.Staff action;
    final int device;
    final double timeMs;
    double replyMs = Double.POSITIVE_INFINITY;
    String outcome = "";

    Request(Action.Staff action, int device, double timeMs) {
      this.action = action;
      this.device = device;
      this.timeMs = timeMs;
    }

    boolean isDurable() {
      return outcome.equals(StaffReply.DURABLE);
    }

    boolean isRefused() {
      return !outcome.isEmpty() && !isDurable() && !outcome.equals(StaffReply.NOT_DURABLE);
    }
  }

  private final List<Action> actions;
  private final Findings findings;
  private final boolean hasSuspensions;
  private final Map<Pair, Request> requestsByKey = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private final Map<Integer, List<StaffView>> viewsByDevice = new TreeMap<>();
  private final List<HistoryEvent.Crash> crashes = new ArrayList<>();
  private final Set<Integer> reinstatedIds = new HashSet<>();

  /** The devices that each alert's sender knew to be suspended when it sent the alert. */
  private final Map<String, List<Integer>> excludedIdsByAlert = new HashMap<>();

  private final Map<Integer, List<HistoryEvent.AlertShow>> leaksByDevice = new TreeMap<>();
  private double firstSuspensionMs = Double.POSITIVE_INFINITY;

  StaffLog(Scenario scenario, Findings findings) {
    this.actions = scenario.events();
    this.findings = findings;
    this.hasSuspensions = actions.stream().anyMatch(Action.SetSuspended.class::isInstance);
  }

  void recordEvent(HistoryEvent event) {
    if (event instanceof StaffView view) {
      viewsByDevice.computeIfAbsent(view.device(), unused -> new ArrayList<>()).add(view);
    } else if (event instanceof HistoryEvent.StaffRequest request) {
      onRequest(request);
    } else if (event instanceof StaffReply reply) {
      Request request = requestsByKey.get(new Pair(reply.device(), reply.index()));
      if (request != null) {
        request.replyMs = reply.timeMs();
        request.outcome = reply.outcome();
      }
    } else if (event instanceof HistoryEvent.Crash crash) {
      crashes.add(crash);
    } else if (hasSuspensions) {
      checkDelivery(event);
    }
  }

  private void onRequest(HistoryEvent.StaffRequest event) {
    int index = event.index();
    if (index < 0
        || index >= actions.size()
        || !(actions.get(index) instanceof Action.Staff action)) {
      findings.addViolation(
          Promise.WORKLOAD, "the scenario has no staff request at index %d", index);
      return;
    }
    Request request = new Request(action, event.device(), event.timeMs());
    requests.add(request);
    requestsByKey.put(new Pair(event.device(), index), request);
    if (action instanceof Action.SetSuspended suspension) {
      firstSuspensionMs = Math.min(firstSuspensionMs, event.timeMs());
      if (!suspension.suspended()) {
        reinstatedIds.add(suspension.guard());
      }
    }
  }

  private void checkDelivery(HistoryEvent event) {
    int device = event.device();
    if (event instanceof HistoryEvent.AlertSend send) {
      StaffView view = findView(device, send.timeMs());
      excludedIdsByAlert.put(send.key(), view == null ? List.of() : view.suspended());
    } else if (event instanceof HistoryEvent.AlertShow show
        && excludedIdsByAlert.getOrDefault(show.key(), List.of()).contains(device)
        && !reinstatedIds.contains(device)
        && !isSuspendedAt(device, show.timeMs())) {
      leaksByDevice.computeIfAbsent(device, unused -> new ArrayList<>()).add(show);
    } else if ((event instanceof HistoryEvent.AlertShow
            || event instanceof HistoryEvent.VoicePlay
            || event instanceof HistoryEvent.SelectedVoicePlay
            || event instanceof HistoryEvent.VideoShow
            || event instanceof HistoryEvent.PreviewShow)
        && isSuspendedAt(device, event.timeMs())
        && isSuspendedAt(device, event.timeMs() - TRAILING_MS)) {
      findings.addViolation(
          Promise.SUSPENSION_LEAK, "device %d is suspended during %s", device, event);
    }
  }

  /** Returns the requests in time order. */
  List<Request> getRequests() {
    return requests;
  }

  /** Returns, for each device, the alerts shown whose senders knew of its suspension. */
  Collection<List<HistoryEvent.AlertShow>> getLeaks() {
    return leaksByDevice.values();
  }

  List<HistoryEvent.Crash> getCrashes() {
    return crashes;
  }

  Set<Integer> getViewerIds() {
    return viewsByDevice.keySet();
  }

  List<StaffView> getViews(int device) {
    return viewsByDevice.getOrDefault(device, List.of());
  }

  /** Returns the last view that {@code device} reported by {@code timeMs}. */
  @Nullable StaffView findView(int device, double timeMs) {
    List<StaffView> views = getViews(device);
    for (int index = views.size() - 1; index >= 0; index--) {
      if (views.get(index).timeMs() <= timeMs) {
        return views.get(index);
      }
    }
    return null;
  }

  /** Returns the time of the first suspension request, or infinity. */
  double getFirstSuspensionMs() {
    return firstSuspensionMs;
  }

  /**
   * Returns whether {@code device} was in {@code talkgroup} at some time in a period. Its current
   * zone replaces the one that it had at first.
   */
  boolean wasMember(Roster roster, int device, String talkgroup, double startMs, double endMs) {
    List<StaffView> views = getViews(device);
    StaffView viewAtStart = findView(device, startMs - TRAILING_MS);
    Predicate<StaffView> hasZone = view -> talkgroup.equals(view.zones().get(device));
    boolean isFirstZone = !views.isEmpty() && hasZone.test(views.get(0));
    if (!isFirstZone && roster.getMembers(talkgroup).contains(device)) {
      return true;
    }
    double firstMs = viewAtStart == null ? Double.NEGATIVE_INFINITY : viewAtStart.timeMs();
    return views.stream()
        .filter(view -> view.timeMs() >= firstMs && view.timeMs() <= endMs)
        .anyMatch(hasZone);
  }

  /** Returns whether {@code device} knew itself to be suspended at some time in a period. */
  boolean wasSuspended(int device, double startMs, double endMs) {
    return isSuspendedAt(device, startMs)
        || getViews(device).stream()
            .anyMatch(
                view ->
                    view.timeMs() > startMs
                        && view.timeMs() <= endMs
                        && view.suspended().contains(device));
  }

  /** Returns the parts of {@code spans} in which {@code device} did not know itself suspended. */
  Spans selectUnsuspended(Spans spans, int device) {
    Spans.Builder unsuspended = new Spans.Builder();
    double startMs = Double.NEGATIVE_INFINITY;
    for (StaffView view : getViews(device)) {
      if (view.suspended().contains(device)) {
        unsuspended.add(Math.min(startMs, view.timeMs()), view.timeMs());
        startMs = Double.MAX_VALUE;
      } else {
        startMs = Math.min(startMs, view.timeMs());
      }
    }
    unsuspended.add(startMs, Double.MAX_VALUE);
    return spans.intersect(unsuspended.build());
  }

  private boolean isSuspendedAt(int device, double timeMs) {
    StaffView view = findView(device, timeMs);
    return view != null && view.suspended().contains(device);
  }
}
