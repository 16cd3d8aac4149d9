package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.gateway.headset.OpenRecords.Item;
import org.guardmesh.gateway.headset.Transmitter.Target;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the talk key sends. The page's last choice outlasts the page and this process, so
 * that speech for a private talkgroup goes there or nowhere.
 */
final class TalkChoice {
  private static final String FILE_NAME = "choice";
  private static final Pattern INCIDENT_TALKGROUP =
      Pattern.compile("incident-\\d+-[\\da-f]{4}-\\d+");

  private final Situation situation;
  private final StateDirectory state;

  /** The chosen talkgroup, or "" to follow the zone. */
  private String talkgroup;

  private boolean isPrivate;
  private String staffId;
  private boolean isIncidentChosen;
  private String lastZone = "";
  private Map<String, ?> storedChoice;

  /** The holder's emergencies that were open when they chose another talkgroup. */
  private List<String> deselectedKeys = List.of();

  /** Whether the holder was in a call at the last update, and has not pressed since its end. */
  private boolean isInCall;

  TalkChoice(Situation situation, StateDirectory state) {
    this.situation = situation;
    this.state = state;
    Map<String, JsonNode> files = state.readFiles(FILE_NAME);
    JsonNode stored = files.getOrDefault(FILE_NAME, MissingNode.getInstance());
    // A damaged file may have held a private destination, so the first press is refused too.
    isInCall = stored.path("in_call").asBoolean(!files.isEmpty());
    talkgroup = stored.path("talkgroup").asText();
    isPrivate = stored.path("private").asBoolean();
    staffId = stored.path("staff_id").asText();
    storedChoice = formatChoice();
  }

  static boolean isIncidentTalkgroup(String name) {
    return INCIDENT_TALKGROUP.matcher(name).matches();
  }

  /** Returns the ID of the last person who was signed in, or "". */
  String getLastStaffId() {
    return staffId;
  }

  /** Returns the talkgroup that the key uses outside emergencies, incidents and calls. */
  String getTalkgroup() {
    return talkgroup.isEmpty() ? situation.getHolder().getZone() : talkgroup;
  }

  Target getEmergencyTarget() {
    return new Target(
        Situation.getEmergencyChannel(situation.getHolder().getDeviceId()), true, true);
  }

  /** Applies a {@code headset_update} event. */
  void onPageUpdate(JsonNode update) {
    String name = update.path("talkgroup").asText();
    if (name.equals(getEmergencyTarget().talkgroup())) {
      deselectedKeys = List.of();
      return;
    }
    deselectedKeys = situation.listRaisedEmergencies().stream().map(Item::getKey).toList();
    isIncidentChosen = isIncidentTalkgroup(name);
    if (!isIncidentChosen) {
      talkgroup = name;
      isPrivate = update.path("private").asBoolean();
    }
  }

  /** Follows the situation, which must have a status and a roster. */
  void updateChoice() {
    Holder holder = situation.getHolder();
    if (!holder.getStaffId().isEmpty() && !holder.getStaffId().equals(staffId)) {
      isInCall &= staffId.isEmpty();
      staffId = holder.getStaffId();
      talkgroup = lastZone = "";
      isPrivate = isIncidentChosen = false;
    }
    // A zone that becomes private is no longer the zone, and that is no move.
    String current = talkgroup.isEmpty() ? lastZone : talkgroup;
    if (situation.isPrivate(current)) {
      talkgroup = current;
      isPrivate = true;
    }
    lastZone = holder.getZone();
    isInCall |= situation.isCallOpen() && !situation.isCallRinging();
    if (!formatChoice().equals(storedChoice)) {
      storedChoice = formatChoice();
      state.writeFile(FILE_NAME, storedChoice);
    }
  }

  /** Returns where a new press sends, or null if it must not. */
  @Nullable Target takeTarget() {
    boolean hasEmergency =
        situation.listRaisedEmergencies().stream()
            .anyMatch(item -> !deselectedKeys.contains(item.getKey()));
    if (situation.isCallOpen() && !(hasEmergency && situation.isCallRinging())) {
      isInCall = true;
      return getCallTarget();
    }
    boolean hasCallEnded = isInCall;
    isInCall = false;
    if (hasEmergency) {
      return getEmergencyTarget();
    }
    if (hasCallEnded) {
      // The holder may have missed the end, and would say private things to a talkgroup.
      return null;
    }
    Target incident = isIncidentChosen ? situation.findIncidentTarget() : null;
    if (incident != null) {
      return incident;
    }
    boolean isLost =
        !talkgroup.isEmpty() && !talkgroup.equals("all") && !situation.isAudible(talkgroup);
    boolean hasBecomePublic = isPrivate && !situation.isPrivate(talkgroup);
    return isLost || hasBecomePublic ? null : new Target(getTalkgroup(), false, false);
  }

  /** Returns the target of the open or last call. */
  Target getCallTarget() {
    return new Target("call-" + situation.getCall().at("/peer/id").asInt(), false, false);
  }

  private Map<String, ?> formatChoice() {
    return Map.of(
        "talkgroup", talkgroup, "private", isPrivate, "staff_id", staffId, "in_call", isInCall);
  }
}
