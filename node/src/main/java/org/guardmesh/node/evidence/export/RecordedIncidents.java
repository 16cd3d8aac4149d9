package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.incident.Incident;
import org.guardmesh.core.service.incident.IncidentAction;
import org.guardmesh.core.service.incident.IncidentTable;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.evidence.export.AlertSelector.DatedAlert;
import org.guardmesh.node.evidence.export.EventSummary.IncidentEvent;
import org.guardmesh.node.evidence.export.EventSummary.IncidentGroup;
import org.jspecify.annotations.Nullable;

/** The incidents of a recording, grouped by the same code as on the wall. */
final class RecordedIncidents {
  private final RecordingIndex index;
  private final List<Incident> incidents;

  RecordedIncidents(RecordingIndex index) {
    this.index = index;
    IncidentTable table = new IncidentTable();
    index.alertsById.values().stream()
        .map(RecordedAlert::toEntry)
        .filter(Objects::nonNull)
        .forEach(table::addEntry);
    incidents = table.listIncidents();
  }

  /** Returns the alerts of the incident of {@code alert}, or only that if it has none. */
  List<RecordedAlert> listMembers(RecordedAlert alert) {
    Incident incident = findIncident(alert.id());
    return incident == null
        ? List.of(alert)
        : incident.alerts().stream()
            .map(member -> Objects.requireNonNull(index.alertsById.get(member.id())))
            .toList();
  }

  /** Returns each name that the talkgroup of the incident of {@code alertId} can have had. */
  List<String> listTalkgroups(String alertId) {
    Incident incident = findIncident(alertId);
    return incident == null
        ? List.of()
        : incident.alerts().stream().map(alert -> Talkgroups.getIncidentName(alert.id())).toList();
  }

  /** Returns the IDs of the dispatches, changes and answers of the incident of {@code alertId}. */
  List<String> listResponseIds(String alertId) {
    Incident incident = findIncident(alertId);
    return incident == null ? List.of() : streamResponses(incident).map(Entry::id).toList();
  }

  private @Nullable Incident findIncident(String alertId) {
    return incidents.stream()
        .filter(
            incident -> incident.alerts().stream().anyMatch(alert -> alert.id().equals(alertId)))
        .findFirst()
        .orElse(null);
  }

  private static Stream<Entry> streamResponses(Incident incident) {
    return Stream.concat(incident.dispatches().stream(), incident.changes().stream());
  }

  /** Summarizes the incidents that have an alert in {@code period}. */
  List<IncidentGroup> summarizeIncidents(
      List<DatedAlert> records, ExportSelection period, long wallOffsetMs) {
    Map<String, DatedAlert> recordsById = new HashMap<>();
    records.forEach(dated -> recordsById.put(dated.alert().id(), dated));
    List<IncidentGroup> groups = new ArrayList<>();
    for (Incident incident : incidents) {
      List<DatedAlert> alerts =
          incident.alerts().stream().map(alert -> recordsById.get(alert.id())).toList();
      if (alerts.stream().noneMatch(dated -> IncidentAnalysis.isRaisedIn(period, dated))) {
        continue;
      }
      List<IncidentEvent> events =
          streamResponses(incident)
              .map(
                  entry ->
                      createEvent(
                          entry, Objects.requireNonNull(recordsById.get(entry.id())), wallOffsetMs))
              .sorted(Comparator.comparingLong(IncidentEvent::timeMs))
              .toList();
      groups.add(
          new IncidentGroup(
              incident.alerts().stream().map(Entry::id).toList(),
              IncidentAnalysis.getAuthor(index, alerts.get(0)),
              alerts.get(0).alert().position(),
              alerts.stream().mapToLong(DatedAlert::earliestMs).min().orElseThrow() + wallOffsetMs,
              incident.isOpen(),
              getOwnerName(incident.owner()),
              incident.outcome() == null ? null : incident.outcome().content().text(),
              events));
    }
    groups.sort(Comparator.comparingLong(IncidentGroup::raisedMs));
    return groups;
  }

  private IncidentEvent createEvent(Entry entry, DatedAlert dated, long wallOffsetMs) {
    boolean isDispatch = dated.alert().kind().equals("order");
    return new IncidentEvent(
        dated.latestMs() + wallOffsetMs,
        isDispatch ? "dispatch" : IncidentAction.getSubmittedType(entry.content()),
        IncidentAnalysis.getAuthor(index, dated),
        (isDispatch ? entry.content().subject() + " " : "") + entry.content().text());
  }

  private static @Nullable String getOwnerName(@Nullable Entry owner) {
    if (owner == null) {
      return null;
    }
    Identity author = owner.author();
    return owner.content().text().isEmpty() && author != null
        ? author.name()
        : owner.content().text();
  }
}
