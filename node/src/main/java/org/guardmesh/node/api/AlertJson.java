package org.guardmesh.node.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.incident.IncidentAction;
import org.jspecify.annotations.Nullable;

/** The API's representation of alerts and positions. */
final class AlertJson {
  static final List<String> DRAFT_FIELDS =
      List.of(
          "kind",
          "type",
          "emergency",
          "text",
          "subject",
          "photo",
          "position",
          "request_id",
          "author_staff_id",
          "staff_ids",
          "age_ms",
          "expires_at_ms");
  private static final List<String> POSITION_FIELDS =
      List.of("x_m", "y_m", "level", "source", "age_ms", "radius_m", "heard_by");

  private static final long MAX_COORDINATE_M = 1_000_000;

  private AlertJson() {}

  /** Reads a draft, whose position is on {@code defaultLevel} unless it names a level. */
  static AlertApi.Draft readDraft(Request request, int defaultLevel) throws ApiException {
    AlertApi.Kind kind =
        switch (request.getString("kind", "alert")) {
          case "alert" -> AlertApi.Kind.ALERT;
          case "order" -> AlertApi.Kind.ORDER;
          case "acknowledge" -> AlertApi.Kind.ACKNOWLEDGE;
          case "resolve" -> AlertApi.Kind.RESOLVE;
          case "incident" -> AlertApi.Kind.INCIDENT;
          default ->
              throw request.createValueError(
                  "kind", "alert, order, acknowledge, resolve or incident");
        };
    return new AlertApi.Draft(
        kind,
        request.getString("type", ""),
        request.getBoolean("emergency", false),
        request.getString("text", ""),
        request.getString("subject", ""),
        request.has("position") ? readPosition(request.getObject("position"), defaultLevel) : null,
        request.getLong("request_id", 1, Request.MAX_SAFE_INTEGER, 0),
        request.has("photo") ? OrderPhotoOperations.readPhotoId(request) : null);
  }

  private static AlertApi.ReportedPosition readPosition(Request request, int defaultLevel)
      throws ApiException {
    request.rejectFieldsOtherThan(POSITION_FIELDS);
    return readPosition(request, readPoint(request).withLevel(readLevel(request, defaultLevel)));
  }

  /** Returns {@code point} with the source, age and accuracy that {@code request} gives. */
  static AlertApi.ReportedPosition readPosition(Request request, Position point)
      throws ApiException {
    String source = request.getString("source", "client");
    if (!source.matches("[\\w.-]{1,32}")) {
      throw request.createValueError("source", "1 to 32 ASCII letters, digits or . _ -");
    }
    long radiusM = request.getLong("radius_m", 1, AlertApi.ReportedPosition.MAX_RADIUS_M, 0);
    return new AlertApi.ReportedPosition(
        point, source, readAgeMs(request), (int) radiusM, readHeardBy(request));
  }

  private static List<Integer> readHeardBy(Request request) throws ApiException {
    int maxCount = AlertApi.ReportedPosition.MAX_HEARD_BY_COUNT;
    Set<Integer> ids = request.has("heard_by") ? request.getDeviceIds("heard_by") : Set.of();
    if (ids.size() > maxCount) {
      throw request.createValueError("heard_by", "at most " + maxCount + " device IDs");
    }
    return ids.stream().sorted().toList();
  }

  static Position readPoint(Request request) throws ApiException {
    return new Position(
        request.getDouble("x_m", MAX_COORDINATE_M), request.getDouble("y_m", MAX_COORDINATE_M));
  }

  static int readLevel(Request request, int defaultLevel) throws ApiException {
    return (int) request.getLong("level", -Position.MAX_LEVEL, Position.MAX_LEVEL, defaultLevel);
  }

  static long readAgeMs(Request request) throws ApiException {
    return request.getLong("age_ms", 0, Integer.MAX_VALUE, 0);
  }

  static Map<String, @Nullable Object> formatPage(
      List<AlertApi.Entry> entries, String cursor, boolean isCurrent, Directory directory) {
    return Json.createObject(
        "alerts", formatEntries(entries, directory), "cursor", cursor, "current", isCurrent);
  }

  /**
   * Formats each entry only as it is written, so that a large page dies in the young generation.
   */
  static Iterable<Map<String, ?>> formatEntries(List<AlertApi.Entry> entries, Directory directory) {
    return () ->
        entries.stream().<Map<String, ?>>map(entry -> formatEntry(entry, directory)).iterator();
  }

  private static Map<String, ?> formatEntry(AlertApi.Entry entry, Directory directory) {
    Identity author =
        entry.author() != null ? entry.author() : directory.getIdentity(entry.sender());
    // A role is permanent, and outlasts a revocation. It is unknown only while the roster catches
    // up.
    Member sender = directory.getRoster().findMember(entry.sender());
    AlertApi.Draft content = entry.content();
    return Json.createObject(
        "cursor",
        entry.cursor().isEmpty() ? null : entry.cursor(),
        "id",
        entry.id(),
        "sender",
        entry.sender(),
        "sender_name",
        author.name(),
        "sender_zone",
        author.zone(),
        "sender_staff_id",
        author.staffId(),
        "sender_role",
        sender == null ? null : sender.role(),
        "guards",
        entry.confirmers().entrySet().stream()
            .map(guard -> RosterJson.formatHolder(guard.getKey(), guard.getValue()))
            .toList(),
        "created_at_ms",
        entry.createdAtMs(),
        "received_at_ms",
        entry.receivedAtMs(),
        "post",
        formatPoint(entry.post()),
        "late",
        entry.isLate(),
        "durable",
        entry.isDurable(),
        "kind",
        content.kind(),
        "type",
        IncidentAction.getSubmittedType(content),
        "emergency",
        content.isEmergency(),
        "text",
        content.text(),
        "subject",
        content.subject(),
        "photo",
        content.photo() == null ? null : content.photo().hex(),
        "position",
        formatPosition(content.position()),
        "request_id",
        content.requestId());
  }

  static Map<String, @Nullable Object> formatPoint(Position point) {
    Map<String, @Nullable Object> object = Json.createObject("x_m", point.xM(), "y_m", point.yM());
    if (point.level() != 0) {
      object.put("level", point.level());
    }
    return object;
  }

  static @Nullable Map<String, ?> formatPosition(AlertApi.@Nullable ReportedPosition position) {
    if (position == null) {
      return null;
    }
    Map<String, @Nullable Object> object = formatPoint(position.position());
    object.put("source", position.source());
    object.put("age_ms", position.ageMs());
    if (position.radiusM() > 0) {
      object.put("radius_m", position.radiusM());
    }
    if (!position.heardBy().isEmpty()) {
      object.put("heard_by", position.heardBy());
    }
    return object;
  }
}
