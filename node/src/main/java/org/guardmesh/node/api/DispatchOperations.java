package org.guardmesh.node.api;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.presence.NearestGuards;
import org.guardmesh.node.config.FloorPlan;
import org.guardmesh.node.config.GeoReference;
import org.guardmesh.node.config.MapSettings;

/** The operations on positions: this device's own, the guards near an incident, the floor plan. */
final class DispatchOperations {
  static final List<String> POSITION_FIELDS =
      List.of(
          "x_m",
          "y_m",
          "level",
          "latitude",
          "longitude",
          "source",
          "age_ms",
          "radius_m",
          "heard_by");
  static final List<String> NEAREST_FIELDS =
      List.of("device", "x_m", "y_m", "level", "age_ms", "limit");

  private static final int DEFAULT_GUARD_COUNT = 10;
  private static final int MAX_GUARD_COUNT = 100;

  /** A fix that is further from the origin means a wrong {@code map_origin}, or another venue. */
  private static final double MAX_FIX_DISTANCE_M = 50_000;

  private final MeshNode mesh;
  private final MapSettings settings;

  DispatchOperations(MeshNode mesh, MapSettings settings) {
    this.mesh = mesh;
    this.settings = settings;
  }

  void setPosition(Request request) throws ApiException, RefusedException {
    boolean isFix = request.has("latitude") || request.has("longitude");
    Position point = isFix ? projectFix(request) : AlertJson.readPoint(request);
    int level = AlertJson.readLevel(request, getPostLevel(mesh, mesh.getContext().getDeviceId()));
    mesh.getPresence().setPosition(AlertJson.readPosition(request, point.withLevel(level)));
  }

  /** Returns the level that applies to a device's position if the client gives none. */
  static int getPostLevel(MeshNode mesh, int deviceId) {
    Member member = mesh.getKeyring().getRoster().findMember(deviceId);
    return member == null ? 0 : member.post().level();
  }

  Map<String, ?> describeMap() {
    FloorPlan plan = settings.floorPlan();
    return Json.createObject(
        "has_origin",
        settings.geoReference() != null,
        "bearing_deg",
        settings.geoReference() == null ? null : settings.geoReference().bearingDeg(),
        "floor_plan",
        plan == null
            ? null
            : Json.createObject(
                "bottom_left", AlertJson.formatPoint(plan.bottomLeft()),
                "top_right", AlertJson.formatPoint(plan.topRight())));
  }

  Map<String, ?> readFloorPlan() throws RefusedException {
    FloorPlan plan = settings.floorPlan();
    try {
      return Json.createObject("image", plan == null ? null : plan.readImage());
    } catch (IOException failure) {
      throw new RefusedException("unavailable", "cannot read floor_plan: " + failure.getMessage());
    }
  }

  Map<String, ?> findNearestGuards(Request request) throws ApiException, RefusedException {
    int deviceId = request.getDeviceId("device");
    int level = AlertJson.readLevel(request, getPostLevel(mesh, deviceId));
    Position point =
        request.has("x_m") || request.has("y_m")
            ? AlertJson.readPoint(request).withLevel(level)
            : null;
    long limit = request.getLong("limit", 1, MAX_GUARD_COUNT, DEFAULT_GUARD_COUNT);
    NearestGuards finder =
        new NearestGuards(
            mesh.getContext(),
            mesh.getKeyring().getDirectory(),
            mesh.getRouting(),
            mesh.getPresence());
    return Json.createObject(
        "guards",
        finder.rankGuards(deviceId, point, AlertJson.readAgeMs(request)).stream()
            .limit(limit)
            .map(DispatchOperations::formatCandidate)
            .toList());
  }

  private Position projectFix(Request request) throws ApiException, RefusedException {
    request.rejectFieldsOtherThan(
        List.of("latitude", "longitude", "level", "source", "age_ms", "radius_m"));
    GeoReference reference = settings.geoReference();
    if (reference == null) {
      throw new RefusedException(
          "unavailable", "latitude and longitude need map_origin in this node's configuration");
    }
    Position point =
        reference.project(request.getDouble("latitude", 90), request.getDouble("longitude", 180));
    if (point.getDistanceM(new Position(0, 0)) > MAX_FIX_DISTANCE_M) {
      throw new RefusedException(
          "invalid", "latitude and longitude are over 50 km from map_origin");
    }
    return point;
  }

  private static Map<String, ?> formatCandidate(NearestGuards.Candidate candidate) {
    return Json.createObject(
        "id",
        candidate.deviceId(),
        "basis",
        candidate.basis(),
        "distance_m",
        candidate.distanceM(),
        "level_difference",
        candidate.levelDifference(),
        "hop_count",
        candidate.hopCount(),
        "radius_m",
        candidate.radiusM() == 0 ? null : candidate.radiusM());
  }
}
