package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * The device and the person who holds it, as {@code get_status} describes them. It decides which
 * records concern them, by the rules of the handheld page.
 */
record Holder(JsonNode status) {
  private static final double NEARBY_M = 75;
  private static final double LEVEL_LENGTH_M = 25;
  private static final long MAX_POSITION_AGE_MS = 120_000;

  int getDeviceId() {
    return status.path("id").asInt();
  }

  String getStaffId() {
    return status.path("staff_id").asText();
  }

  String getZone() {
    return status.path("zone").asText();
  }

  boolean isSuspended() {
    return status.path("suspended").asBoolean();
  }

  boolean isIsolated() {
    return status.path("neighbor_count").asInt() == 0
        && !status.path("command_reachable").asBoolean();
  }

  /** Returns whether {@code guard}, which has {@code id} and {@code staff_id}, is the holder. */
  boolean isGuard(JsonNode guard) {
    return isPerson(guard.path("id").asInt(), guard.path("staff_id").asText());
  }

  boolean isAuthor(JsonNode entry) {
    return isPerson(entry.path("sender").asInt(), entry.path("sender_staff_id").asText());
  }

  boolean isSender(JsonNode entry) {
    return entry.path("sender").asInt() == getDeviceId();
  }

  /** Returns whether {@code order} addresses the holder, who is a member of {@code talkgroups}. */
  boolean isAddressed(JsonNode order, List<String> talkgroups) {
    String subject = order.path("subject").asText();
    if (!subject.startsWith("@")) {
      return subject.equals("all") || talkgroups.contains(subject);
    }
    JsonNode guards = order.path("guards");
    return guards
            .valueStream()
            .anyMatch(guard -> guard.path("staff_id").asText().equals(getStaffId()))
        || (List.of(subject.substring(1).split(",", -1)).contains(String.valueOf(getDeviceId()))
            && guards.valueStream().noneMatch(guard -> guard.path("id").asInt() == getDeviceId()));
  }

  /** Returns whether {@code alert} is in the holder's zone, or can be within a walk of 75 m. */
  boolean isNearby(JsonNode alert) {
    JsonNode origin = getPoint(status);
    JsonNode target = getPoint(alert);
    double radiusM = Math.hypot(origin.path("radius_m").asInt(), target.path("radius_m").asInt());
    double walkM =
        Math.hypot(
                origin.path("x_m").asDouble() - target.path("x_m").asDouble(),
                origin.path("y_m").asDouble() - target.path("y_m").asDouble())
            - Math.min(radiusM, NEARBY_M)
            + Math.abs(origin.path("level").asInt() - target.path("level").asInt())
                * LEVEL_LENGTH_M;
    return alert.path("sender_zone").asText().equals(getZone()) || walkM <= NEARBY_M;
  }

  private boolean isPerson(int deviceId, String staffId) {
    return staffId.isEmpty() ? deviceId == getDeviceId() : staffId.equals(getStaffId());
  }

  /** Returns the {@code position} of {@code owner} unless that is stale, or else its post. */
  private static JsonNode getPoint(JsonNode owner) {
    boolean isFresh = owner.at("/position/age_ms").asLong(Long.MAX_VALUE) <= MAX_POSITION_AGE_MS;
    return owner.path(isFresh ? "position" : "post");
  }
}
