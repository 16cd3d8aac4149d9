package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.guardmesh.lab.check.StaffLog.Request;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryEvent.StaffView;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.FileKind;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Checks that assignments last and spread. Wall clocks decide between requests that different
 * devices make about one subject, so only the agreement on their outcome is checked.
 */
final class AssignmentCheck {
  private static final double CONVERGENCE_MS = 12_000;

  /** A node has synced what it has known for this long, or has recorded that it could not. */
  private static final double SYNC_MS = 500;

  private final List<Action> actions;
  private final StaffLog log;
  private final Connectivity connectivity;
  private final Findings findings;
  private final List<Request> accepted;

  AssignmentCheck(Scenario scenario, StaffLog log, Connectivity connectivity, Findings findings) {
    this.actions = scenario.events();
    this.log = log;
    this.connectivity = connectivity;
    this.findings = findings;
    this.accepted = log.getRequests().stream().filter(request -> !request.isRefused()).toList();
  }

  void checkAssignments() {
    for (Request request : accepted) {
      if (request.action instanceof Action.MoveGuards move) {
        move.guards().forEach(guard -> checkMove(request, guard, move.zone()));
      } else if (request.action instanceof Action.SetSuspended suspension) {
        checkSuspension(request, suspension);
      } else {
        checkHolder(request);
      }
    }
    log.getViewerIds().forEach(this::checkKnownSuspensions);
    log.getLeaks().forEach(this::reportLeak);
    checkConvergence();
  }

  private void reportLeak(List<HistoryEvent.AlertShow> shows) {
    HistoryEvent.AlertShow show = shows.get(0);
    findings.addViolation(
        Promise.SUSPENSION_LEAK,
        "device %d shows %s at %.0f ms, whose sender knew of its suspension",
        show.device(),
        show.key(),
        show.timeMs());
  }

  /** Even after a failed write or a flipped bit, the previous holder must not return. */
  private void checkHolder(Request request) {
    int device = request.device;
    String staffId = request.action instanceof Action.SignIn signIn ? signIn.staffId() : "";
    double nextMs = findNextMs(request, other -> other.device == device && isHolderChange(other));
    boolean mayEnd = !request.isDurable() || hasCorruption(device) || countSignIns(staffId) > 1;
    checkViews(
        request,
        nextMs,
        view -> {
          String holder = view.holders().getOrDefault(device, "");
          return holder.equals(staffId) || (holder.isEmpty() && mayEnd);
        });
    if (countSignIns(staffId) == 1
        && Double.isInfinite(findDiskLossMs(device, Double.NEGATIVE_INFINITY))) {
      log.getViewerIds().stream()
          .filter(viewer -> viewer != device)
          .forEach(viewer -> checkKnownHolder(request, staffId, nextMs, viewer));
    }
  }

  /** A handheld that has lost a sign-in must not end it on {@code viewer}, which has run since. */
  private void checkKnownHolder(Request request, String staffId, double nextMs, int viewer) {
    StaffView previous = null;
    for (StaffView view : log.getViews(viewer)) {
      if (previous != null
          && view.timeMs() < nextMs
          && staffId.equals(previous.holders().get(request.device))
          && !staffId.equals(view.holders().get(request.device))
          && !hasCrashed(viewer, previous.timeMs(), view.timeMs())) {
        findings.addViolation(Promise.ASSIGNMENT_UNDONE, "%s is ended in %s", request.action, view);
      }
      previous = view;
    }
  }

  private boolean hasCrashed(int device, double startMs, double endMs) {
    return log.getCrashes().stream()
        .anyMatch(
            crash ->
                crash.device() == device && startMs <= crash.timeMs() && crash.timeMs() <= endMs);
  }

  private void checkSuspension(Request request, Action.SetSuspended suspension) {
    int guard = suspension.guard();
    Predicate<Request> isRival =
        other -> other.action instanceof Action.SetSuspended rival && rival.guard() == guard;
    if (request.isDurable() && !hasRivalDevice(request, isRival)) {
      checkViews(
          request,
          findNextMs(request, isRival),
          view -> view.suspended().contains(guard) == suspension.suspended());
    }
  }

  /** A move lasts while its holder stays. With a second sign-in, clocks decide whether it does. */
  private void checkMove(Request request, int guard, String zone) {
    StaffView before = log.findView(request.device, request.timeMs);
    String holder = before == null ? "" : before.holders().getOrDefault(guard, "");
    Predicate<Request> isRival =
        other ->
            other.action instanceof Action.MoveGuards rival && rival.guards().ids().contains(guard);
    boolean isUnambiguous =
        holder.isEmpty()
            ? accepted.stream().noneMatch(other -> other.device == guard && isHolderChange(other))
            : countSignIns(holder) == 1;
    if (request.isDurable()
        && isUnambiguous
        && !hasCorruption(request.device)
        && !hasRivalDevice(request, isRival)) {
      checkViews(
          request,
          findNextMs(request, isRival),
          view ->
              !holder.equals(view.holders().getOrDefault(guard, ""))
                  || zone.equals(view.zones().get(guard)));
    }
  }

  /**
   * Checks the requesting device's views from the reply until {@code nextMs} or the loss of its
   * disk. A device that has lost its disk before can be overruled by its own earlier assignment.
   */
  private void checkViews(Request request, double nextMs, Predicate<StaffView> isExpected) {
    double endMs = Math.min(nextMs, findDiskLossMs(request.device, Double.NEGATIVE_INFINITY));
    StaffView atReply = log.findView(request.device, request.replyMs);
    for (StaffView view : log.getViews(request.device)) {
      if (request.replyMs < endMs
          && (view.timeMs() > request.replyMs || view.equals(atReply))
          && view.timeMs() < endMs
          && !isExpected.test(view)) {
        findings.addViolation(
            Promise.ASSIGNMENT_UNDONE,
            "%s (%s) is contradicted by %s",
            request.action,
            request.outcome,
            view);
        return;
      }
    }
  }

  /** Only the loss of its disk makes a device forget a suspension. */
  private void checkKnownSuspensions(int device) {
    Map<Integer, Double> learnedMsByGuard = new HashMap<>();
    for (StaffView view : log.getViews(device)) {
      learnedMsByGuard.forEach(
          (guard, learnedMs) -> {
            if (!view.suspended().contains(guard)
                && connectivity.getRunning(device).covers(learnedMs, learnedMs + SYNC_MS)
                && findDiskLossMs(device, learnedMs) > view.timeMs()
                && !isReinstated(guard)) {
              findings.addViolation(
                  Promise.ASSIGNMENT_UNDONE,
                  "device %d forgets the suspension of %d at %.0f ms",
                  device,
                  guard,
                  view.timeMs());
            }
          });
      learnedMsByGuard.keySet().retainAll(view.suspended());
      view.suspended().forEach(guard -> learnedMsByGuard.putIfAbsent(guard, view.timeMs()));
    }
  }

  /** Compares each device with the first that was connected to it for the end of the history. */
  private void checkConvergence() {
    double endMs = connectivity.getEndMs();
    double startMs = endMs - CONVERGENCE_MS;
    List<StaffView> references = new ArrayList<>();
    for (int device : log.getViewerIds()) {
      StaffView view = Objects.requireNonNull(log.findView(device, Double.MAX_VALUE));
      StaffView reference =
          references.stream()
              .filter(
                  other -> connectivity.getConnected(device, other.device()).covers(startMs, endMs))
              .findFirst()
              .orElse(null);
      if (reference == null) {
        references.add(view);
      } else if (isDivergent(view, reference, startMs)) {
        findings.addViolation(Promise.ASSIGNMENT_DIVERGED, "%s differs from %s", view, reference);
      }
    }
  }

  /** A view that has changed since {@code startMs} can hold news that is still spreading. */
  private static boolean isDivergent(StaffView first, StaffView second, double startMs) {
    return Math.max(first.timeMs(), second.timeMs()) <= startMs
        && !(first.holders().equals(second.holders())
            && first.zones().equals(second.zones())
            && first.suspended().equals(second.suspended()));
  }

  private double findNextMs(Request request, Predicate<Request> isRival) {
    return accepted.stream()
        .skip(accepted.indexOf(request) + 1L)
        .filter(isRival)
        .mapToDouble(other -> other.timeMs)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private boolean hasRivalDevice(Request request, Predicate<Request> isRival) {
    return accepted.stream()
        .anyMatch(other -> other.device != request.device && isRival.test(other));
  }

  private double findDiskLossMs(int device, double afterMs) {
    return log.getCrashes().stream()
        .filter(
            crash ->
                crash.device() == device && crash.disk() != Disk.KEEP && crash.timeMs() >= afterMs)
        .mapToDouble(HistoryEvent.Crash::timeMs)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private boolean hasCorruption(int device) {
    return actions.stream()
        .anyMatch(
            action ->
                action instanceof Action.FlipBit flip
                    && flip.files() == FileKind.ASSIGNMENTS
                    && flip.devices().ids().contains(device));
  }

  private long countSignIns(String staffId) {
    return accepted.stream()
        .filter(
            request ->
                request.action instanceof Action.SignIn signIn && signIn.staffId().equals(staffId))
        .count();
  }

  private boolean isReinstated(int guard) {
    return accepted.stream()
        .anyMatch(
            request ->
                request.action instanceof Action.SetSuspended change
                    && change.guard() == guard
                    && !change.suspended());
  }

  private static boolean isHolderChange(Request request) {
    return request.action instanceof Action.SignIn || request.action instanceof Action.SignOut;
  }
}
