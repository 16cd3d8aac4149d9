package org.guardmesh.node.evidence.export;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** Dates the alerts of a recording, and finds those and the period that a selection covers. */
final class AlertSelector {
  /** An incident starts this long before its alert, and ends this long after its resolution. */
  private static final long MARGIN_MS = 30_000;

  /** The longest incident of a routine alert or an order, which often stay unresolved. */
  static final long MAX_ROUTINE_DURATION_MS = 600_000;

  /** A sender's time that is earlier than this is taken for a step of its clock. */
  private static final long MAX_DELIVERY_DELAY_MS = 86_400_000;

  /** A clock's error is trusted for this long, because a restart or a time server can step it. */
  private static final long CLOCK_ERROR_LIFETIME_MS = 600_000;

  /** A corrected time that is this much later than the arrival shows that the clock stepped. */
  private static final long CLOCK_TOLERANCE_MS = 5000;

  /** A clock's error hardly ever equals an alert's delay to within this time. */
  private static final long PROMPT_DELIVERY_MS = 1000;

  /** An alert with the bounds of its creation on the recorder's wall clock. */
  record DatedAlert(RecordedAlert alert, long earliestMs, long latestMs) {}

  private final RecordingIndex index;
  private final List<DatedAlert> alerts;

  AlertSelector(RecordingIndex index) {
    this.index = index;
    alerts = index.alertsById.values().stream().map(this::dateAlert).toList();
  }

  List<DatedAlert> getAlerts() {
    return alerts;
  }

  /** Without a recent measurement of the sender's clock, the earliest plausible time counts. */
  private DatedAlert dateAlert(RecordedAlert alert) {
    long receivedMs = alert.receivedAtMs();
    Long correctedMs = findCorrectedTimeMs(alert, CLOCK_ERROR_LIFETIME_MS);
    if (correctedMs != null) {
      long createdMs = Math.min(receivedMs, correctedMs);
      return new DatedAlert(alert, createdMs, createdMs);
    }
    Long distantMs = findCorrectedTimeMs(alert, Long.MAX_VALUE);
    long estimateMs = distantMs != null ? distantMs : alert.createdAtMs();
    if (Math.abs(receivedMs - estimateMs) <= PROMPT_DELIVERY_MS) {
      return new DatedAlert(alert, Math.min(receivedMs, estimateMs), receivedMs);
    }
    long earliestMs =
        Stream.of(
                distantMs,
                isPlausible(alert.createdAtMs(), alert) ? alert.createdAtMs() : null,
                index.history.findOutageStartMs(receivedMs),
                index.contacts.findOutageStartMs(alert.sender(), receivedMs))
            .filter(Objects::nonNull)
            .reduce(receivedMs, Math::min);
    return new DatedAlert(alert, earliestMs, receivedMs);
  }

  private @Nullable Long findCorrectedTimeMs(RecordedAlert alert, long maxDistanceMs) {
    Long errorMs =
        index.getUploads(alert.sender()).findClockErrorMs(alert.receivedAtMs(), maxDistanceMs);
    return errorMs != null && isPlausible(alert.createdAtMs() + errorMs, alert)
        ? alert.createdAtMs() + errorMs
        : null;
  }

  private static boolean isPlausible(long createdMs, RecordedAlert alert) {
    return createdMs > alert.receivedAtMs() - MAX_DELIVERY_DELAY_MS
        && createdMs < alert.receivedAtMs() + CLOCK_TOLERANCE_MS;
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
    long toMs = resolvedMs == null ? Long.MAX_VALUE : resolvedMs + MARGIN_MS;
    if (!alert.isEmergency()) {
      toMs = Math.min(toMs, incident.latestMs + MAX_ROUTINE_DURATION_MS);
    }
    // The margins must not reach into another emergency of the same guard.
    for (DatedAlert other : alerts) {
      if (other.alert.sender() == alert.sender() && other.alert.isEmergency()) {
        Long otherResolvedMs = findResolutionMs(other.alert);
        if (otherResolvedMs != null && otherResolvedMs < incident.earliestMs) {
          fromMs = Math.max(fromMs, (otherResolvedMs + incident.earliestMs) / 2);
        } else if (resolvedMs != null && other.earliestMs > resolvedMs) {
          toMs = Math.min(toMs, (resolvedMs + other.earliestMs) / 2);
        } else if (resolvedMs == null && other.earliestMs > incident.latestMs) {
          toMs = Math.min(toMs, other.earliestMs);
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

  private @Nullable Long findResolutionMs(RecordedAlert alert) {
    return alerts.stream()
        .filter(
            other ->
                other.alert.kind().equals("resolve") && other.alert.subject().equals(alert.id()))
        .map(DatedAlert::latestMs)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  /** Returns the selected alerts and orders, and every record that refers to one of them. */
  List<DatedAlert> selectAlerts(ExportSelection selection) {
    Set<String> ids =
        alerts.stream()
            .filter(dated -> isSelected(dated, selection))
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
    return selection.includesDevice(alert.sender())
        && (selection.overlaps(dated.earliestMs, alert.receivedAtMs())
            || selection.overlaps(alert.createdAtMs(), alert.createdAtMs()));
  }

  Timeline.Row createRow(DatedAlert dated) {
    RecordedAlert alert = dated.alert;
    String detail =
        Stream.of(
                alert.isEmergency() ? "emergency" : "",
                alert.type(),
                alert.subject(),
                alert.text(),
                "sender's clock " + Timeline.formatTime(alert.createdAtMs()))
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(" | "));
    return new Timeline.Row(
        dated.earliestMs,
        alert.receivedAtMs(),
        alert.kind(),
        alert.sender(),
        index.findAuthor(alert),
        alert.id(),
        detail,
        "",
        alert.position());
  }
}
