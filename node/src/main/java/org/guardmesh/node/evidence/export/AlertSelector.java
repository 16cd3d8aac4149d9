package org.guardmesh.node.evidence.export;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** Dates the alerts of a recording, and finds those and the period that a selection covers. */
final class AlertSelector {
  /** An incident starts this long before its alert, and ends this long after its resolution. */
  static final long MARGIN_MS = 30_000;

  /** The longest incident of a routine alert or an order, which often stay unresolved. */
  static final long MAX_ROUTINE_DURATION_MS = 600_000;

  /** A sender's time that is earlier than this is taken for a step of its clock. */
  private static final long MAX_DELIVERY_DELAY_MS = 86_400_000;

  /** The same for a log that a recorder reads for the first time. Retention counts running time. */
  private static final long MAX_RETAINED_AGE_MS = 365 * MAX_DELIVERY_DELAY_MS;

  /** The longest delay that leaves no outage: roll call's 32 s, and the delivery after a return. */
  static final long MAX_UNNOTICED_DELAY_MS = 40_000;

  /** A corrected time that is this much later than the arrival shows that the clock stepped. */
  private static final long CLOCK_TOLERANCE_MS = 5000;

  /** A clock's error hardly ever equals an alert's delay to within this time. */
  static final long PROMPT_DELIVERY_MS = 1000;

  /** An alert with the bounds of its creation, and its arrival, in recording time. */
  record DatedAlert(RecordedAlert alert, long earliestMs, long latestMs, long receivedMs) {
    boolean isPrecise() {
      return latestMs - earliestMs <= PROMPT_DELIVERY_MS;
    }
  }

  private final RecordingIndex index;
  private final List<DatedAlert> alerts;
  private final RecordedIncidents incidents;

  AlertSelector(RecordingIndex index) {
    this.index = index;
    incidents = new RecordedIncidents(index);
    alerts = index.alertsById.values().stream().map(this::dateAlert).toList();
  }

  List<DatedAlert> getAlerts() {
    return alerts;
  }

  RecordedIncidents getIncidents() {
    return incidents;
  }

  private DatedAlert dateAlert(RecordedAlert alert) {
    DatedAlert estimate = estimateDate(alert);
    BootClocks.Bounds bounds = findBounds(estimate);
    if (bounds == null || estimate.isPrecise()) {
      return estimate;
    }
    long latestMs = Math.min(estimate.latestMs, bounds.latestMs());
    long earliestMs = Math.min(estimate.earliestMs, latestMs - MAX_UNNOTICED_DELAY_MS);
    return new DatedAlert(
        alert,
        Math.min(latestMs, Math.max(earliestMs, bounds.earliestMs())),
        latestMs,
        estimate.receivedMs);
  }

  private BootClocks.@Nullable Bounds findBounds(DatedAlert dated) {
    return index
        .getUploads(dated.alert.sender())
        .bootClocks
        .findBounds(dated.alert, dated.receivedMs);
  }

  /** Unless the sender's clock was measured on both sides, the earliest plausible time counts. */
  private DatedAlert estimateDate(RecordedAlert alert) {
    long receivedMs = Objects.requireNonNull(index.arrivalsMs.get(alert.id()));
    // Nothing bounds the age of what waited for a new recorder, or for its sender's first contact.
    boolean isAgeUnbounded =
        receivedMs <= index.getStartMs() + MAX_UNNOTICED_DELAY_MS
            || index.contacts.isNearFirstContact(alert.sender(), receivedMs);
    long oldestMs = receivedMs - (isAgeUnbounded ? MAX_RETAINED_AGE_MS : MAX_DELIVERY_DELAY_MS);
    ClockErrors clockErrors = index.getUploads(alert.sender()).clockErrors;
    List<Long> estimatesMs =
        clockErrors.listErrorsMs(receivedMs).stream()
            .map(errorMs -> alert.createdAtMs() + errorMs)
            .filter(createdMs -> isPlausible(createdMs, oldestMs, receivedMs))
            .toList();
    for (long createdMs : estimatesMs) {
      if (clockErrors.isSteady(
          createdMs - alert.createdAtMs(), createdMs, receivedMs - CLOCK_TOLERANCE_MS)) {
        long exactMs = Math.min(createdMs, receivedMs);
        return new DatedAlert(alert, exactMs, exactMs, receivedMs);
      }
    }
    long uncorrectedMs = getUncorrectedMs(alert, receivedMs);
    for (long createdMs : Stream.concat(estimatesMs.stream(), Stream.of(uncorrectedMs)).toList()) {
      if (Math.abs(receivedMs - createdMs) <= PROMPT_DELIVERY_MS) {
        return new DatedAlert(alert, Math.min(receivedMs, createdMs), receivedMs, receivedMs);
      }
    }
    long observedMs =
        Objects.requireNonNullElse(index.history.findOutageStartMs(receivedMs), receivedMs);
    long earliestMs =
        Stream.concat(
                estimatesMs.stream(),
                Stream.of(
                    estimatesMs.isEmpty() && isPlausible(uncorrectedMs, oldestMs, receivedMs)
                        ? uncorrectedMs
                        : null,
                    index.contacts.isNearFirstContact(alert.sender(), receivedMs)
                        ? index.getStartMs()
                        : null,
                    index.contacts.findOutageStartMs(alert.sender(), receivedMs)))
            .filter(Objects::nonNull)
            .reduce(observedMs - MAX_UNNOTICED_DELAY_MS, Math::min);
    return new DatedAlert(alert, earliestMs, receivedMs, receivedMs);
  }

  /** Returns the recording time of the alert's creation if its sender's clock was right. */
  static long getUncorrectedMs(RecordedAlert alert, long receivedMs) {
    return receivedMs + alert.createdAtMs() - alert.receivedAtMs();
  }

  private static boolean isPlausible(long createdMs, long oldestMs, long receivedMs) {
    return createdMs > oldestMs && createdMs < receivedMs + CLOCK_TOLERANCE_MS;
  }

  /** Returns {@code selection} with the period and the sender of its alert, if it names one. */
  ExportSelection resolveIncident(ExportSelection selection) {
    if (selection.alertId() == null) {
      return selection;
    }
    RecordedAlert alert =
        index.alertsById.get(selection.alertId().strip().toLowerCase(Locale.ROOT));
    if (alert == null) {
      throw new InputException(
          "the recording has no alert with the ID '"
              + selection.alertId()
              + "'; 'guardmesh incident list' prints the IDs");
    }
    DatedAlert incident = dateAlert(alert);
    long fromMs = incident.earliestMs - MARGIN_MS;
    Long resolvedMs = findResolutionMs(alert);
    long toMs = findResolution(alert.id()).map(this::addMargin).orElse(Long.MAX_VALUE);
    if (!alert.isEmergency()) {
      toMs = Math.min(toMs, incident.latestMs + MAX_ROUTINE_DURATION_MS);
    }
    // The margins must not reach into another emergency of the same guard.
    for (DatedAlert other : alerts) {
      if (other.alert.isEmergencyAlert()
          && !other.alert.equals(alert)
          && (other.alert.sender() == alert.sender()
              || (other.isPrecise() && hasSameAuthor(alert, other.alert)))) {
        Long otherResolvedMs = findResolutionMs(other.alert);
        if (otherResolvedMs != null && otherResolvedMs < incident.earliestMs) {
          fromMs = Math.max(fromMs, (otherResolvedMs + incident.earliestMs) / 2);
        } else if (resolvedMs != null && other.latestMs > resolvedMs) {
          toMs = Math.min(toMs, (resolvedMs + other.latestMs) / 2);
        } else if (resolvedMs == null
            && !hasAnotherAuthor(alert, other.alert)
            && isLater(other, incident)) {
          toMs = Math.min(toMs, other.latestMs);
        }
      }
    }
    Set<Integer> devices = new HashSet<>(selection.devices());
    devices.add(alert.sender());
    return new ExportSelection(
        selection.fromMs() == Long.MIN_VALUE ? fromMs : selection.fromMs(),
        selection.toMs() == Long.MAX_VALUE ? toMs : selection.toMs(),
        devices,
        alert.id());
  }

  /**
   * Returns the time of the next emergency on the device of {@code alert}, which has the same
   * camera and channel, or {@link Long#MAX_VALUE} if there is none or {@code alert} is resolved.
   */
  long findNextDeviceEmergencyMs(RecordedAlert alert) {
    if (findResolutionMs(alert) != null) {
      return Long.MAX_VALUE;
    }
    DatedAlert incident = dateAlert(alert);
    return alerts.stream()
        .filter(other -> other.alert.sender() == alert.sender() && other.alert.isEmergencyAlert())
        .filter(other -> isLater(other, incident))
        .mapToLong(DatedAlert::latestMs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private static boolean isLater(DatedAlert other, DatedAlert incident) {
    return other.latestMs > incident.latestMs && other.receivedMs >= incident.receivedMs;
  }

  private static boolean hasSameAuthor(RecordedAlert alert, RecordedAlert other) {
    String staffId = MediaFilter.getStaffId(alert.author());
    return !staffId.isEmpty() && staffId.equals(MediaFilter.getStaffId(other.author()));
  }

  /** Returns whether {@code alert} has a signed-in author who did not raise {@code other}. */
  private static boolean hasAnotherAuthor(RecordedAlert alert, RecordedAlert other) {
    return !MediaFilter.getStaffId(alert.author()).isEmpty() && !hasSameAuthor(alert, other);
  }

  /** The resolver's restart can be days after the resolution, and so has no margin of its own. */
  private long addMargin(DatedAlert resolution) {
    BootClocks.Bounds bounds = findBounds(resolution);
    long resolvedMs =
        bounds == null || bounds.latestMs() > resolution.latestMs
            ? resolution.latestMs
            : Math.max(resolution.earliestMs, bounds.plausibleLatestMs());
    return Math.max(resolution.latestMs, Math.min(resolvedMs, resolution.latestMs) + MARGIN_MS);
  }

  /** See {@link DelayedResolution#estimateEndMs}. */
  long estimateEndMs(RecordedAlert alert) {
    return findResolution(alert.id())
        .map(resolution -> DelayedResolution.estimateEndMs(index, dateAlert(alert), resolution))
        .orElse(Long.MAX_VALUE);
  }

  private @Nullable Long findResolutionMs(RecordedAlert alert) {
    return findResolution(alert.id()).map(DatedAlert::latestMs).orElse(null);
  }

  private Optional<DatedAlert> findResolution(@Nullable String alertId) {
    return alerts.stream()
        .filter(
            other -> other.alert.kind().equals("resolve") && other.alert.subject().equals(alertId))
        .min(Comparator.comparingLong(DatedAlert::latestMs));
  }

  /** Returns the resolver of {@code alertId} if a report of its clock could date the resolution. */
  Optional<Integer> findUnmeasuredResolver(@Nullable String alertId) {
    return findResolution(alertId)
        .filter(resolution -> !resolution.isPrecise())
        .map(resolution -> resolution.alert.sender());
  }

  /**
   * Returns the selected alerts and orders, their incident's dispatches, changes and answers, and
   * every record that refers to one of these.
   */
  List<DatedAlert> selectAlerts(ExportSelection selection, List<RecordedAlert> members) {
    Set<String> memberIds = members.stream().map(RecordedAlert::id).collect(Collectors.toSet());
    Set<String> responseIds =
        Set.copyOf(
            selection.alertId() == null
                ? List.of()
                : incidents.listResponseIds(selection.alertId()));
    Set<String> ids =
        alerts.stream()
            .filter(
                dated ->
                    isSelected(dated, selection)
                        || memberIds.contains(dated.alert.id())
                        || (responseIds.contains(dated.alert.id())
                            && (selection.isWholeIncident()
                                || memberIds.contains(dated.alert.type())
                                || selection.overlaps(dated.earliestMs, dated.receivedMs))))
            .map(dated -> dated.alert.id())
            .collect(Collectors.toSet());
    return alerts.stream()
        .filter(dated -> ids.contains(dated.alert.id()) || ids.contains(dated.alert.subject()))
        .toList();
  }

  /** The sender's own time counts too, because a partition can delay an alert without a trace. */
  private static boolean isSelected(DatedAlert dated, ExportSelection selection) {
    RecordedAlert alert = dated.alert;
    if (selection.alertId() != null) {
      return alert.id().equals(selection.alertId());
    }
    long uncorrectedMs = getUncorrectedMs(alert, dated.receivedMs);
    return selection.includesDevice(alert.sender())
        && (selection.overlaps(dated.earliestMs, dated.receivedMs)
            || selection.overlaps(uncorrectedMs, uncorrectedMs));
  }

  Timeline.Row createRow(DatedAlert dated) {
    RecordedAlert alert = dated.alert;
    String detail =
        Stream.of(
                alert.isEmergency() ? "emergency" : "",
                alert.kind().equals("incident")
                    ? alert.type().replaceFirst("/.*", "")
                    : alert.type(),
                alert.subject(),
                alert.text(),
                "sender's clock " + Timeline.formatTime(alert.createdAtMs()))
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(" | "));
    return new Timeline.Row(
        dated.earliestMs,
        dated.receivedMs,
        alert.kind(),
        alert.sender(),
        index.findAuthor(alert),
        alert.id(),
        detail,
        "",
        alert.position());
  }
}
