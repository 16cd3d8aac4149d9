package org.guardmesh.gateway.tak;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Position;
import org.guardmesh.node.config.GeoReference;
import org.jspecify.annotations.Nullable;

/**
 * Turns shared incidents into markers. It takes no name and no text that a user wrote.
 *
 * @param roster the result of {@code get_roster}
 * @param contacts the list of {@code get_contacts}
 * @param feeds the list of {@code get_feeds}
 */
record MarkerBuilder(
    GeoReference origin,
    @Nullable URI videoUrl,
    JsonNode roster,
    JsonNode contacts,
    JsonNode feeds) {
  private static final long MINUTE_MS = 60_000;

  /** Returns the markers by their ID. */
  Map<String, Marker> buildMarkers(List<JsonNode> incidents) {
    Map<String, Marker> markers = new LinkedHashMap<>();
    for (JsonNode incident : incidents) {
      Marker marker = buildIncident(incident);
      markers.put(marker.uid(), marker);
      for (JsonNode responder : incident.path("responders")) {
        if (responder.path("active").asBoolean()
            && !responder.path("status").asText().equals("cannot_go")) {
          findDevice(responder)
              .map(device -> buildResponder(marker, responder, device))
              .ifPresent(built -> markers.put(built.uid(), built));
        }
      }
    }
    return markers;
  }

  private Marker buildIncident(JsonNode incident) {
    String id = incident.path("id").asText();
    JsonNode alert = incident.path("open_alerts").path(0);
    String callsign = "Incident " + id.replaceFirst("-.*-", "-");
    return createMarker(
        "guardmesh-" + id,
        Marker.Kind.INCIDENT,
        callsign,
        alert.path("position"),
        alert.path("post"),
        "Shared by the venue.",
        findVideoUrl(incident));
  }

  private @Nullable URI findVideoUrl(JsonNode incident) {
    if (videoUrl == null || !roster.path("may_watch").asBoolean()) {
      return null;
    }
    for (JsonNode alert : incident.path("open_alerts")) {
      if (findItem(feeds, feed -> feed.path("source").equals(alert.path("sender"))).isPresent()) {
        return URI.create(videoUrl + "/device/" + alert.path("sender").asInt());
      }
    }
    return null;
  }

  /** A responder is a person, so a device's next holder is not shared. */
  private Optional<JsonNode> findDevice(JsonNode responder) {
    boolean isSignedIn = !responder.path("staff_id").asText().isEmpty();
    return findItem(
        roster.path("devices"),
        device ->
            device.path("staff_id").equals(responder.path("staff_id"))
                && (isSignedIn || device.path("id").equals(responder.path("id"))));
  }

  private Marker buildResponder(Marker incident, JsonNode responder, JsonNode device) {
    int id = device.path("id").asInt();
    JsonNode contact =
        findItem(contacts, item -> item.path("id").asInt() == id).orElse(contacts.path("missing"));
    long ageMinutes = contact.at("/position/age_ms").asLong() / MINUTE_MS;
    String remarks =
        incident.callsign()
            + ": "
            + responder.path("status").asText().replace('_', ' ')
            + "."
            + (contact.path("in_contact").asBoolean() ? "" : " Out of contact.")
            + (ageMinutes > 0 ? " The position is " + ageMinutes + " min old." : "");
    return createMarker(
        incident.uid() + "-" + id,
        Marker.Kind.RESPONDER,
        "Responder " + id,
        contact.path("position"),
        device.path("post"),
        remarks,
        null);
  }

  private Marker createMarker(
      String uid,
      Marker.Kind kind,
      String callsign,
      JsonNode position,
      JsonNode post,
      String remarks,
      @Nullable URI url) {
    JsonNode point = position.isObject() ? position : post;
    int level = point.path("level").asInt();
    return new Marker(
        uid,
        kind,
        callsign,
        origin.unproject(new Position(point.path("x_m").asDouble(), point.path("y_m").asDouble())),
        position.hasNonNull("radius_m") ? position.path("radius_m").asDouble() : null,
        remarks
            + (position.isObject() ? "" : " The position is the guard's assigned post.")
            + (level == 0 ? "" : " Level " + level + "."),
        url);
  }

  private static Optional<JsonNode> findItem(JsonNode list, Predicate<JsonNode> condition) {
    return list.valueStream().filter(condition).findFirst();
  }
}
