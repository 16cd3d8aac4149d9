package org.guardmesh.core.service.incident;

import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Alerts that command handles together. It has no state of its own that could hide one: it is open
 * while any of them is, and each is acknowledged by itself.
 *
 * @param alerts oldest first; never empty
 * @param openIds of the alerts and dispatches that are not resolved
 * @param unacknowledgedIds of the open emergencies that no screen has acknowledged
 * @param share the record that shares it, until one ends that
 * @param notes including each outcome that was recorded before a further alert joined
 * @param changes every record of the kind {@code INCIDENT} that applies to it
 */
public record Incident(
    List<Entry> alerts,
    Set<String> openIds,
    Set<String> unacknowledgedIds,
    @Nullable Entry owner,
    @Nullable Entry outcome,
    @Nullable Entry share,
    List<Entry> notes,
    List<Entry> dispatches,
    List<Responder> responders,
    List<Entry> changes) {

  /**
   * A guard who was sent, or has answered.
   *
   * @param holder null if nobody was signed in on a device that has not answered
   * @param answer null until the guard answers their latest dispatch
   * @param isActive whether the dispatch or alert that the guard follows is open, and they have no
   *     later open emergency of their own
   */
  public record Responder(
      int deviceId, @Nullable Identity holder, @Nullable IncidentAction answer, boolean isActive) {}

  /** Returns the ID of the oldest alert, which changes if an older one arrives or is merged. */
  public String getId() {
    return alerts.get(0).id();
  }

  /** Returns the talkgroup of its responders, its guards and command. It follows {@link #getId}. */
  public String getTalkgroup() {
    return Talkgroups.getIncidentName(getId());
  }

  public boolean isOpen() {
    return alerts.stream().anyMatch(alert -> openIds.contains(alert.id()));
  }
}
