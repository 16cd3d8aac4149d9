package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.guardmesh.gateway.headset.OpenRecords.Item;
import org.jspecify.annotations.Nullable;

/** What the node has last reported, and which parts of it concern the holder. */
final class Situation {
  static final long OPEN_MICROPHONE_MS = 10_000;

  /** A mix of more open microphones than this is unintelligible. */
  private static final int MAX_NEARBY_CHANNEL_COUNT = 3;

  private static final Set<String> OPEN_CALL_STATES = Set.of("calling", "ringing", "connected");

  /** The ranks of {@link #rankIncident}. */
  private enum Involvement {
    IN_TROUBLE,
    ANSWERED,
    SENT,
    REPORTED,
    NONE
  }

  private final OpenRecords records = new OpenRecords();
  private final Map<String, JsonNode> talkgroupsByName = new HashMap<>();
  private Holder holder = new Holder(MissingNode.getInstance());
  private List<String> ownTalkgroups = List.of();
  private JsonNode incidents = MissingNode.getInstance();

  static String getEmergencyChannel(int deviceId) {
    return "emergency-" + deviceId;
  }

  OpenRecords getRecords() {
    return records;
  }

  Holder getHolder() {
    return holder;
  }

  void setStatus(JsonNode status) {
    holder = new Holder(status);
  }

  /** Applies the result of {@code get_roster}. */
  void setRoster(JsonNode roster) {
    talkgroupsByName.clear();
    roster
        .path("talkgroups")
        .forEach(group -> talkgroupsByName.put(group.path("name").asText(), group));
    for (JsonNode device : roster.path("devices")) {
      if (device.path("id").asInt() == holder.getDeviceId()) {
        ownTalkgroups = device.path("talkgroups").valueStream().map(JsonNode::asText).toList();
      }
    }
  }

  /** Applies the result of {@code get_incidents}. */
  void setIncidents(JsonNode result) {
    incidents = result.path("incidents");
  }

  List<String> getOwnTalkgroups() {
    return ownTalkgroups;
  }

  boolean isPrivate(String talkgroup) {
    JsonNode group = talkgroupsByName.get(talkgroup);
    return group != null && group.path("private").asBoolean();
  }

  /** Returns whether {@code talkgroup} is in the roster, and the holder may hear it. */
  boolean isAudible(String talkgroup) {
    JsonNode group = talkgroupsByName.get(talkgroup);
    return group != null && (group.path("may_listen").asBoolean() || !isPrivate(talkgroup));
  }

  /** Returns the open or last private call, or a node without fields. */
  JsonNode getCall() {
    return holder.status().path("private_call");
  }

  boolean isCallOpen() {
    return OPEN_CALL_STATES.contains(getCall().path("state").asText());
  }

  boolean isCallRinging() {
    return getCall().path("state").asText().equals("ringing");
  }

  /** Returns whether {@code item} is an emergency of this device, or of its holder on another. */
  boolean isOwnEmergency(Item item) {
    return !item.isOrder() && (holder.isSender(item.entry()) || holder.isAuthor(item.entry()));
  }

  /** Returns the open emergencies that the holder has raised on this device. */
  List<Item> listRaisedEmergencies() {
    return records.listItems(
        item -> !item.isOrder() && holder.isSender(item.entry()) && holder.isAuthor(item.entry()));
  }

  List<Item> listNearbyEmergencies() {
    return records.listItems(
        item -> !item.isOrder() && !isOwnEmergency(item) && holder.isNearby(item.entry()));
  }

  List<Item> listOwnOrders() {
    return records.listItems(
        item -> item.isOrder() && holder.isAddressed(item.entry(), ownTalkgroups));
  }

  /** Returns whether the holder's last answer to {@code item} is that they go or have arrived. */
  boolean isAnswered(Item item) {
    boolean isAnswered = false;
    for (JsonNode answer : item.listResponses("incident")) {
      if (holder.isAuthor(answer)) {
        isAnswered = !answer.path("type").asText().equals("cannot_go");
      }
    }
    return isAnswered;
  }

  /** Returns the emergency channels that the holder hears: own, answered and three nearby. */
  List<String> listEmergencyChannels() {
    Set<String> followedIds = new HashSet<>();
    for (Item item : records.listItems(this::isAnswered)) {
      followedIds.add(item.isOrder() ? item.entry().path("type").asText() : item.getId());
    }
    List<JsonNode> alerts = selectNearbyAlerts();
    records
        .listItems(item -> isOwnEmergency(item) || followedIds.contains(item.getId()))
        .forEach(item -> alerts.add(item.entry()));
    return alerts.stream().map(alert -> getEmergencyChannel(alert.path("sender").asInt())).toList();
  }

  /** A new emergency replaces the oldest, unless that one's microphone is still open. */
  private List<JsonNode> selectNearbyAlerts() {
    List<JsonNode> audible = new ArrayList<>();
    for (Item item : listNearbyEmergencies()) {
      JsonNode alert = item.entry();
      audible.removeIf(other -> other.path("sender").equals(alert.path("sender")));
      if (audible.size() == MAX_NEARBY_CHANNEL_COUNT
          && Math.abs(
                  alert.path("created_at_ms").asLong()
                      - audible.get(0).path("created_at_ms").asLong())
              >= OPEN_MICROPHONE_MS) {
        audible.remove(0);
      }
      if (audible.size() < MAX_NEARBY_CHANNEL_COUNT) {
        audible.add(alert);
      }
    }
    return audible;
  }

  /** Returns the responders' talkgroup of the holder's most important incident, if it has one. */
  Transmitter.@Nullable Target findIncidentTarget() {
    return incidents
        .valueStream()
        .filter(incident -> !listActiveResponders(incident).isEmpty())
        .filter(incident -> rankIncident(incident) != Involvement.NONE)
        // The list has the oldest first, and the newest of one rank counts.
        .reduce(
            (older, newer) ->
                rankIncident(older).compareTo(rankIncident(newer)) < 0 ? older : newer)
        .map(
            incident ->
                new Transmitter.Target(
                    incident.path("talkgroup").asText(),
                    hasEmergency(incident, item -> true),
                    false))
        .orElse(null);
  }

  private Involvement rankIncident(JsonNode incident) {
    List<String> statuses =
        listActiveResponders(incident).stream()
            .filter(holder::isGuard)
            .map(responder -> responder.path("status").asText())
            .toList();
    if (hasEmergency(incident, this::isOwnEmergency)) {
      return Involvement.IN_TROUBLE;
    } else if (!statuses.isEmpty()) {
      return statuses.contains("sent") ? Involvement.SENT : Involvement.ANSWERED;
    }
    String prefix = holder.getDeviceId() + "-";
    return incident.path("alerts").valueStream().anyMatch(id -> id.asText().startsWith(prefix))
        ? Involvement.REPORTED
        : Involvement.NONE;
  }

  private boolean hasEmergency(JsonNode incident, Predicate<Item> filter) {
    List<String> ids = incident.path("alerts").valueStream().map(JsonNode::asText).toList();
    return !records.listItems(item -> filter.test(item) && ids.contains(item.getId())).isEmpty();
  }

  private static List<JsonNode> listActiveResponders(JsonNode incident) {
    return incident
        .path("responders")
        .valueStream()
        .filter(responder -> responder.path("active").asBoolean())
        .filter(responder -> !responder.path("status").asText().equals("cannot_go"))
        .toList();
  }
}
