package org.guardmesh.node.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.incident.Incident;
import org.guardmesh.core.service.incident.IncidentAction;
import org.jspecify.annotations.Nullable;

/** The API's representation of incidents. */
public final class IncidentJson {
  private IncidentJson() {}

  /** Formats every open incident and the {@code closedLimit} newest closed ones, oldest first. */
  public static Map<String, ?> formatList(
      List<Incident> incidents, int closedLimit, boolean isCurrent) {
    List<Map<String, ?>> objects = new ArrayList<>();
    int closedCount = 0;
    for (int index = incidents.size() - 1; index >= 0; index--) {
      Incident incident = incidents.get(index);
      if (incident.isOpen() || closedCount++ < closedLimit) {
        objects.add(formatIncident(incident));
      }
    }
    Collections.reverse(objects);
    return Json.createObject("incidents", objects, "current", isCurrent);
  }

  private static Map<String, ?> formatIncident(Incident incident) {
    return Json.createObject(
        "id", incident.getId(),
        "open", incident.isOpen(),
        "talkgroup", incident.getTalkgroup(),
        "alerts", incident.alerts().stream().map(Entry::id).toList(),
        "open_alerts",
            incident.alerts().stream()
                .filter(alert -> incident.openIds().contains(alert.id()))
                .map(IncidentJson::formatAlert)
                .toList(),
        "unacknowledged", List.copyOf(incident.unacknowledgedIds()),
        "owner", formatChange(incident.owner()),
        "outcome", formatChange(incident.outcome()),
        "share", formatChange(incident.isOpen() ? incident.share() : null),
        "notes", incident.notes().stream().map(IncidentJson::formatChange).toList(),
        "dispatches", incident.dispatches().stream().map(Entry::id).toList(),
        "responders", incident.responders().stream().map(IncidentJson::formatResponder).toList());
  }

  private static Map<String, ?> formatAlert(Entry alert) {
    return Json.createObject(
        "id", alert.id(),
        "sender", alert.sender(),
        "emergency", alert.content().isEmergency(),
        "post", AlertJson.formatPoint(alert.post()),
        "position", AlertJson.formatPosition(alert.content().position()));
  }

  private static @Nullable Map<String, ?> formatChange(@Nullable Entry change) {
    if (change == null) {
      return null;
    }
    Identity author = change.author();
    return Json.createObject(
        "id", change.id(),
        "sender", change.sender(),
        "sender_name", author == null ? "" : author.name(),
        "created_at_ms", change.createdAtMs(),
        "text", change.content().text());
  }

  private static Map<String, ?> formatResponder(Incident.Responder responder) {
    Identity holder = responder.holder();
    IncidentAction answer = responder.answer();
    return Json.createObject(
        "id", responder.deviceId(),
        "name", holder == null ? "" : holder.name(),
        "staff_id", holder == null ? "" : holder.staffId(),
        "status", answer == null ? "sent" : answer.getLabel(),
        "active", responder.isActive());
  }
}
