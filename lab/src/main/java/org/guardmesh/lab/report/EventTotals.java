package org.guardmesh.lab.report;

import static org.guardmesh.lab.report.Figures.formatDuration;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.MissingFootage;
import org.guardmesh.node.evidence.export.EventSummary.Outage;
import org.guardmesh.node.evidence.export.EventSummary.WaitKind;
import org.jspecify.annotations.Nullable;

/** The few lines that sum up an event, on its page and on the terminal. */
final class EventTotals {
  /** {@code style} is the line's class in {@code report.css}. */
  record Total(String title, String text, String style) {}

  private EventTotals() {}

  static List<Total> listTotals(EventSummary summary) {
    int emergencyCount = listEmergencies(summary).size();
    long[] picturesMs = listEmergencyTimesMs(summary, Incident::pictureAfterMs);
    long[] acknowledgementsMs = listEmergencyTimesMs(summary, EventTotals::findAcknowledgedMs);
    long[] freezesMs = listWaitsMs(summary, WaitKind.FREEZE);
    long[] joinsMs = listWaitsMs(summary, WaitKind.JOIN);
    long[] outagesMs =
        summary.outages().stream()
            .filter(outage -> outage.isStartKnown() && outage.isEndKnown())
            .mapToLong(outage -> outage.endMs() - outage.startMs())
            .sorted()
            .toArray();
    long absentCount =
        summary.outages().stream().filter(outage -> isOpenAtEnd(summary, outage)).count();
    long pendingCount = countDevices(summary, true);
    long lostCount = countDevices(summary, false);
    long[] gapsMs =
        summary.recorderGaps().stream()
            .mapToLong(gap -> gap.endMs() - gap.startMs())
            .sorted()
            .toArray();
    return List.of(
        createTotal(
            "Incidents",
            "",
            "emergencies: %,d; other alerts: %,d",
            emergencyCount,
            summary.incidents().size() - emergencyCount),
        createTotal(
            "Emergencies with a live picture",
            picturesMs.length < emergencyCount ? "warning" : "good",
            "%,d of %,d%s",
            picturesMs.length,
            emergencyCount,
            formatSpread(picturesMs)
                + formatBoundCount(
                    summary,
                    incident ->
                        incident.pictureAfterMs() == null ? null : incident.raisedUncertaintyMs())),
        createTotal(
            "Emergencies acknowledged",
            acknowledgementsMs.length < emergencyCount ? "bad" : "good",
            "%,d of %,d%s",
            acknowledgementsMs.length,
            emergencyCount,
            formatSpread(acknowledgementsMs)
                + formatBoundCount(
                    summary,
                    incident ->
                        incident.acknowledgement() == null
                            ? null
                            : incident.acknowledgement().uncertaintyMs())),
        createTotal(
            "Live video",
            freezesMs.length + joinsMs.length > 0 ? "warning" : "good",
            "%s; freezes: %,d%s; slow or refused starts: %,d%s",
            formatDuration(summary.liveVideoMs()),
            freezesMs.length,
            formatSpread(freezesMs),
            joinsMs.length,
            formatSpread(joinsMs)),
        createTotal(
            "Out of contact",
            outagesMs.length + absentCount > 0 ? "warning" : "good",
            "outages that ended: %,d%s; devices missing at the end: %,d",
            outagesMs.length,
            formatSpread(outagesMs),
            absentCount),
        createTotal(
            "Missing footage",
            lostCount > 0 ? "bad" : pendingCount > 0 ? "warning" : "good",
            "devices that may have more to upload: %,d; devices that lost some: %,d",
            pendingCount,
            lostCount),
        createTotal(
            "Recorder",
            gapsMs.length > 0 ? "bad" : "good",
            "gaps: %,d%s",
            gapsMs.length,
            formatSpread(gapsMs)));
  }

  private static Total createTotal(String title, String style, String format, Object... values) {
    return new Total(title, String.format(Locale.ROOT, format, values), style);
  }

  private static boolean isOpenAtEnd(EventSummary summary, Outage outage) {
    return !outage.isEndKnown() && outage.endMs() >= summary.toMs();
  }

  static List<Incident> listEmergencies(EventSummary summary) {
    return summary.incidents().stream().filter(Incident::isEmergency).toList();
  }

  static @Nullable Long findAcknowledgedMs(Incident incident) {
    return incident.acknowledgement() == null ? null : incident.acknowledgement().afterMs();
  }

  /** Returns the times that {@code mapper} finds, in ascending order. */
  static long[] listEmergencyTimesMs(
      EventSummary summary, Function<Incident, @Nullable Long> mapper) {
    return listEmergencies(summary).stream()
        .map(mapper)
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue)
        .sorted()
        .toArray();
  }

  private static long[] listWaitsMs(EventSummary summary, WaitKind kind) {
    return summary.videoWaits().stream()
        .filter(wait -> wait.kind() == kind)
        .mapToLong(wait -> wait.endMs() - wait.startMs())
        .sorted()
        .toArray();
  }

  private static long countDevices(EventSummary summary, boolean isPending) {
    return summary.missingFootage().stream()
        .filter(footage -> footage.isPending() == isPending)
        .map(MissingFootage::device)
        .map(EventSummary.Device::id)
        .distinct()
        .count();
  }

  private static String formatSpread(long[] sortedMs) {
    if (sortedMs.length < 2) {
      return sortedMs.length == 0 ? "" : " (" + formatDuration(sortedMs[0]) + ")";
    }
    return " (median %s, longest %s)"
        .formatted(
            formatDuration(sortedMs[(sortedMs.length - 1) / 2]),
            formatDuration(sortedMs[sortedMs.length - 1]));
  }

  private static String formatBoundCount(
      EventSummary summary, Function<Incident, @Nullable Long> uncertaintyMs) {
    long count =
        Arrays.stream(listEmergencyTimesMs(summary, uncertaintyMs))
            .filter(timeMs -> timeMs > EventPage.MAX_UNCERTAINTY_MS)
            .count();
    return count == 0 ? "" : "; times that are upper bounds: " + count;
  }
}
