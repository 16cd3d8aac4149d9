package org.guardmesh.core.service.incident;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Derives incidents from records of the alert log. The result depends on the set of records and not
 * on their order of arrival, so screens converge when their logs do.
 */
public final class IncidentTable {
  /** The type of an alert that opens an incident by hand. */
  public static final String OPENING_TYPE = "incident";

  private static final Comparator<Entry> BY_CREATION =
      Comparator.comparingLong(Entry::createdAtMs).thenComparing(Entry::id);

  /** An incident while the changes are applied. */
  private static final class Group {
    final List<Entry> alerts = new ArrayList<>();
    final List<Entry> changes = new ArrayList<>();
    final List<Entry> dispatches = new ArrayList<>();
  }

  private final Map<String, Entry> alertsById = new HashMap<>();
  private final Map<String, Entry> dispatchesById = new HashMap<>();
  private final Map<String, Entry> changesById = new HashMap<>();

  /** The records that a change or a dispatch names. A routine alert among them is an incident. */
  private final Set<String> namedIds = new HashSet<>();

  private final Set<String> acknowledgedIds = new HashSet<>();
  private final Set<String> resolvedIds = new HashSet<>();
  private @Nullable List<Incident> cachedIncidents;

  /** Adds a record of any kind. Adding one again changes nothing. */
  public void addEntry(Entry entry) {
    Draft content = entry.content();
    boolean isNew =
        switch (content.kind()) {
          case ALERT -> alertsById.putIfAbsent(entry.id(), entry) == null;
          case ORDER ->
              !listNamedIds(content).isEmpty()
                  && dispatchesById.putIfAbsent(entry.id(), entry) == null;
          case INCIDENT ->
              findAction(entry) != null && changesById.putIfAbsent(entry.id(), entry) == null;
          case ACKNOWLEDGE -> acknowledgedIds.add(content.subject());
          case RESOLVE -> resolvedIds.add(content.subject());
          default -> false;
        };
    if (isNew) {
      namedIds.addAll(listNamedIds(content));
      cachedIncidents = null;
    }
  }

  /** Returns whether an alert belongs to an incident, as far as the added records show. */
  boolean isMember(Entry alert) {
    return alert.content().isEmergency()
        || alert.content().type().equals(OPENING_TYPE)
        || namedIds.contains(alert.id());
  }

  boolean contains(String id) {
    return alertsById.containsKey(id) || dispatchesById.containsKey(id);
  }

  /** Returns the IDs that a change or a dispatch refers to. A dispatch has its alert's as type. */
  static List<String> listNamedIds(Draft content) {
    if (content.kind() == Kind.ORDER) {
      return RecordId.parse(content.type()) == null ? List.of() : List.of(content.type());
    } else if (content.kind() != Kind.INCIDENT) {
      return List.of();
    }
    return IncidentAction.getSubmittedType(content).equals(IncidentAction.MERGE.getLabel())
        ? List.of(content.subject(), content.text())
        : List.of(content.subject());
  }

  static @Nullable IncidentAction findAction(Entry change) {
    return IncidentAction.findByLabel(IncidentAction.getSubmittedType(change.content()));
  }

  /** Returns every incident, oldest first. */
  public List<Incident> listIncidents() {
    if (cachedIncidents == null) {
      cachedIncidents = computeIncidents();
    }
    return cachedIncidents;
  }

  /** Returns the number of alerts in the incident of {@code alertId}, or 1 if it has none yet. */
  int countIncidentAlerts(String alertId) {
    return listIncidents().stream()
        .filter(
            incident -> incident.alerts().stream().anyMatch(alert -> alert.id().equals(alertId)))
        .mapToInt(incident -> incident.alerts().size())
        .findFirst()
        .orElse(1);
  }

  private List<Incident> computeIncidents() {
    Map<String, Group> groupsByAlertId = createGroups();
    List<Entry> changes = new ArrayList<>(changesById.values());
    Map<String, Long> revisionsById = new HashMap<>();
    changes.forEach(
        change -> revisionsById.put(change.id(), IncidentAction.parseRevision(change.content())));
    Comparator<Entry> byRevision =
        Comparator.<Entry>comparingLong(change -> revisionsById.getOrDefault(change.id(), 0L))
            .thenComparing(BY_CREATION);
    changes.sort(byRevision);
    List<Entry> answers = new ArrayList<>();
    for (Entry change : changes) {
      IncidentAction action = findAction(change);
      if (action != null && action.isAnswer()) {
        answers.add(change);
      } else {
        applyChange(change, groupsByAlertId);
      }
    }
    // A dispatch and an answer concern one guard's alert, and so follow it through a split.
    for (Entry dispatch : dispatchesById.values()) {
      Group group = groupsByAlertId.get(dispatch.content().type());
      if (group != null) {
        group.dispatches.add(dispatch);
      }
    }
    for (Entry answer : answers) {
      Entry dispatch = dispatchesById.get(answer.content().subject());
      Group group =
          groupsByAlertId.get(
              dispatch == null ? answer.content().subject() : dispatch.content().type());
      if (group != null) {
        group.changes.add(answer);
      }
    }
    Map<String, Long> emergencyTimesMsByKey =
        Responders.indexEmergencyTimesMs(
            alertsById.values().stream()
                .filter(alert -> alert.content().isEmergency() && !resolvedIds.contains(alert.id()))
                .collect(Collectors.toList()));
    List<Incident> incidents = new ArrayList<>();
    for (Group group : new HashSet<>(groupsByAlertId.values())) {
      group.alerts.sort(BY_CREATION);
      group.dispatches.sort(BY_CREATION);
      group.changes.sort(byRevision);
      incidents.add(createIncident(group, emergencyTimesMsByKey));
    }
    incidents.sort(Comparator.comparing(incident -> incident.alerts().get(0), BY_CREATION));
    return incidents;
  }

  private Map<String, Group> createGroups() {
    Map<String, Group> groupsByAlertId = new HashMap<>();
    List<Entry> emergencies = new ArrayList<>();
    for (Entry alert : alertsById.values()) {
      if (alert.content().isEmergency()) {
        emergencies.add(alert);
      } else if (isMember(alert)) {
        assignAlerts(List.of(alert), new Group(), groupsByAlertId);
      }
    }
    emergencies.sort(BY_CREATION);
    for (List<Entry> cluster : EmergencyClusters.findClusters(emergencies)) {
      assignAlerts(cluster, new Group(), groupsByAlertId);
    }
    return groupsByAlertId;
  }

  private static void assignAlerts(
      List<Entry> alerts, Group group, Map<String, Group> groupsByAlertId) {
    group.alerts.addAll(alerts);
    alerts.forEach(alert -> groupsByAlertId.put(alert.id(), group));
  }

  /** A change whose alerts have not arrived takes effect when they do. */
  private void applyChange(Entry change, Map<String, Group> groupsByAlertId) {
    Group group = groupsByAlertId.get(change.content().subject());
    Entry subject = alertsById.get(change.content().subject());
    if (group == null || subject == null) {
      return;
    }
    group.changes.add(change);
    IncidentAction action = findAction(change);
    if (action == IncidentAction.MERGE) {
      Group other = groupsByAlertId.get(change.content().text());
      if (other != null && other != group) {
        assignAlerts(other.alerts, group, groupsByAlertId);
        group.changes.addAll(other.changes);
      }
    } else if (action == IncidentAction.SPLIT) {
      List<Entry> moved =
          group.alerts.stream()
              .filter(alert -> isMovedWith(alert, subject))
              .collect(Collectors.toList());
      if (moved.size() < group.alerts.size()) {
        group.alerts.removeIf(alert -> isMovedWith(alert, subject));
        assignAlerts(moved, new Group(), groupsByAlertId);
      }
    }
  }

  /** A guard's repeated holds stay together, including those after the split. */
  private static boolean isMovedWith(Entry alert, Entry subject) {
    return alert.id().equals(subject.id())
        || (alert.sender() == subject.sender()
            && alert.content().isEmergency()
            && subject.content().isEmergency());
  }

  private Incident createIncident(Group group, Map<String, Long> emergencyTimesMsByKey) {
    Set<String> openIds = new LinkedHashSet<>();
    Set<String> unacknowledgedIds = new LinkedHashSet<>();
    group.alerts.forEach(alert -> openIds.add(alert.id()));
    group.dispatches.forEach(dispatch -> openIds.add(dispatch.id()));
    openIds.removeIf(resolvedIds::contains);
    for (Entry alert : group.alerts) {
      if (alert.content().isEmergency()
          && openIds.contains(alert.id())
          && !acknowledgedIds.contains(alert.id())) {
        unacknowledgedIds.add(alert.id());
      }
    }
    Entry owner = null;
    Entry outcome = null;
    Entry share = null;
    List<Entry> notes = new ArrayList<>();
    List<Entry> answers = new ArrayList<>();
    for (Entry change : group.changes) {
      IncidentAction action = findAction(change);
      if (action == IncidentAction.OWN || action == IncidentAction.RELEASE) {
        owner = action == IncidentAction.OWN ? change : null;
      } else if (action == IncidentAction.SHARE || action == IncidentAction.UNSHARE) {
        share = action == IncidentAction.SHARE ? change : null;
      } else if (action == IncidentAction.OUTCOME
          && IncidentAction.parseAlertCount(change.content()) >= group.alerts.size()) {
        outcome = change;
      } else if (action == IncidentAction.NOTE || action == IncidentAction.OUTCOME) {
        notes.add(change);
      } else if (action != null && action.isAnswer()) {
        answers.add(change);
      }
    }
    return new Incident(
        group.alerts,
        openIds,
        unacknowledgedIds,
        owner,
        outcome,
        share,
        notes,
        group.dispatches,
        Responders.listResponders(group.dispatches, answers, openIds, emergencyTimesMsByKey),
        group.changes);
  }
}
