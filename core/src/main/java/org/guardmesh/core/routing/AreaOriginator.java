package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node is a landmark, and builds its area's record.
 *
 * <p>A member becomes a landmark if no area has it, or a device that it advertises, for two
 * evaluations. A landmark adopts the devices near it that no area has. Each place where a LAN meets
 * the radio has one too, because the scope ends soon after a LAN hop.
 */
final class AreaOriginator {
  private static final int MAX_ADOPTION_HOPS = 5;
  private static final int MAX_AREA_HOPS = 8;
  private static final int MAX_PATH_HOPS = 2 * MAX_AREA_HOPS;

  /** A landmark withdraws if one with a lower ID is this near, and has room for both areas. */
  private static final int MAX_MERGE_HOPS = 2;

  /** A path is announced again if its cost has grown by this factor. */
  private static final int MAX_COST_RATIO = 2;

  /** All landmarks together flood at most five changes a second. */
  private static final long INTERVAL_PER_AREA_US = 200_000;

  private static final int SEQUENCE_MASK = 0xffff;

  private final NodeContext context;
  private final LinkLayer link;
  private final Backbone backbone;
  private final LinkStateDatabase database;
  private final AreaTable areas;
  private final RouteFinder routes;
  private long originatedUs = Timer.DISTANT_PAST_US;
  private boolean wasUncovered;

  AreaOriginator(
      NodeContext context,
      LinkLayer link,
      Backbone backbone,
      LinkStateDatabase database,
      AreaTable areas,
      RouteFinder routes) {
    this.context = context;
    this.link = link;
    this.backbone = backbone;
    this.database = database;
    this.areas = areas;
    this.routes = routes;
  }

  /** Returns a new version of this node's record, or null if none is due. */
  @Nullable AreaRecord pollRecord() {
    // After a restart, the neighbors return the record of the earlier boot.
    AreaRecord own = areas.findRecord(context.getDeviceId());
    boolean isLandmark = own != null && !own.isWithdrawal();
    if (!isLandmark && !backbone.isBackbone()) {
      wasUncovered = false;
      return null;
    }
    List<AreaRecord> others = areas.listCurrentRecords();
    others.removeIf(area -> area.isWithdrawal() || area.landmarkId() == context.getDeviceId());
    long elapsedUs = context.getNowUs() - originatedUs;
    if (elapsedUs < INTERVAL_PER_AREA_US * others.size() || !(isLandmark || isNeeded(others))) {
      return null;
    }
    // A random start keeps a version of this boot from equalling a different one of the last.
    int sequence =
        (own == null ? context.getRandom().nextInt() : own.sequence() + 1) & SEQUENCE_MASK;
    AreaRecord record;
    if (own != null && isLandmark && isRedundant(own, others)) {
      record = new AreaRecord(context.getDeviceId(), sequence, 0, List.of(), new int[0]);
    } else {
      record =
          new AreaRecord(
              context.getDeviceId(), sequence, 0, listPaths(others), selectDevices(own, others));
      if (own != null
          && isLandmark
          && elapsedUs < AreaTable.REFRESH_INTERVAL_US
          && !isWorthSending(own, record, others)) {
        return null;
      }
    }
    originatedUs = context.getNowUs();
    wasUncovered = false;
    return record;
  }

  private boolean isNeeded(List<AreaRecord> others) {
    LinkStateRecord record = database.findRecord(context.getDeviceId());
    IntStream selectorIds =
        record == null ? IntStream.empty() : Arrays.stream(record.selectorIds());
    boolean isUncovered =
        !isListed(others, context.getDeviceId())
            || selectorIds.anyMatch(id -> !isListed(others, id) && isWithin(id, 1));
    boolean isNeeded = isUncovered && (wasUncovered || !hasAdopterNearby(others));
    wasUncovered = isUncovered;
    return isNeeded || isLanAttachment();
  }

  /** Returns whether a landmark may adopt this node's devices at its next evaluation. */
  private boolean hasAdopterNearby(List<AreaRecord> others) {
    return others.stream()
        .anyMatch(
            area ->
                area.deviceIds().length < AreaRecord.MAX_DEVICES
                    && isWithin(area.landmarkId(), MAX_ADOPTION_HOPS));
  }

  /** Returns whether this node has the lowest ID of its LAN's radios that hear each other. */
  private boolean isLanAttachment() {
    return !link.getNeighbors(Medium.LAN).isEmpty()
        && !link.getNeighbors(Medium.RADIO).isEmpty()
        && link.getNeighbors(Medium.LAN).stream()
            .noneMatch(
                other ->
                    other.getId() < context.getDeviceId()
                        && link.findNeighbor(Medium.RADIO, other.getId()) != null);
  }

  private boolean isRedundant(AreaRecord own, List<AreaRecord> others) {
    return !isLanAttachment()
        && others.stream()
            .anyMatch(
                area ->
                    area.landmarkId() < own.landmarkId()
                        && area.deviceIds().length + own.deviceIds().length
                            <= AreaRecord.MAX_DEVICES
                        && isWithin(area.landmarkId(), MAX_MERGE_HOPS));
  }

  /** Of two nearby areas that have adopted one device, that of the lower landmark ID keeps it. */
  private int[] selectDevices(@Nullable AreaRecord own, List<AreaRecord> others) {
    List<AreaRecord> rivals = new ArrayList<>(others);
    rivals.removeIf(area -> area.landmarkId() > context.getDeviceId() && area.isInScope(database));
    IntStream keptIds =
        Arrays.stream(own == null ? new int[0] : own.deviceIds())
            .filter(id -> isWithin(id, MAX_AREA_HOPS) && !isListed(rivals, id));
    List<Route> candidates = new ArrayList<>();
    database
        .streamDeviceIds()
        .filter(id -> (own == null || !own.hasDevice(id)) && !isListed(others, id))
        .forEach(
            id -> {
              Route route = routes.findScopedRoute(id);
              if (route != null && route.hopCount() <= MAX_ADOPTION_HOPS) {
                candidates.add(route);
              }
            });
    candidates.sort(Comparator.comparingInt(Route::hopCount));
    return IntStream.concat(
            IntStream.concat(IntStream.of(context.getDeviceId()), keptIds),
            candidates.stream().mapToInt(Route::destination))
        .distinct()
        .limit(AreaRecord.MAX_DEVICES)
        .sorted()
        .toArray();
  }

  private List<AreaRecord.Path> listPaths(List<AreaRecord> others) {
    List<AreaRecord.Path> paths = new ArrayList<>();
    for (AreaRecord area : others) {
      Route route = routes.findScopedRoute(area.landmarkId());
      if (route != null
          && route.hopCount() <= MAX_PATH_HOPS
          && route.cost() < Neighbor.UNUSABLE_COST) {
        paths.add(new AreaRecord.Path(area.landmarkId(), route.cost(), route.hopCount()));
      }
    }
    paths.sort(Comparator.comparingInt(AreaRecord.Path::cost));
    return paths.stream().limit(AreaRecord.MAX_PATHS).collect(Collectors.toList());
  }

  /** A new path that the other end already has can wait, as can a device that another area has. */
  private boolean isWorthSending(AreaRecord old, AreaRecord candidate, List<AreaRecord> others) {
    return Arrays.stream(candidate.deviceIds()).anyMatch(id -> !old.hasDevice(id))
        || Arrays.stream(old.deviceIds())
            .anyMatch(id -> !candidate.hasDevice(id) && !isListed(others, id))
        || old.paths().stream().anyMatch(this::isBroken)
        || candidate.paths().stream()
            .filter(
                path ->
                    path.hopCount() <= 2 * MAX_ADOPTION_HOPS + 1
                        && !old.hasPathTo(path.landmarkId()))
            .map(path -> areas.findRecord(path.landmarkId()))
            .anyMatch(other -> other != null && !other.hasPathTo(old.landmarkId()));
  }

  private boolean isBroken(AreaRecord.Path path) {
    Route route = routes.findScopedRoute(path.landmarkId());
    return route == null
        || route.cost() > MAX_COST_RATIO * path.cost() + BackboneGraph.CONTRADICTION_COST / 2;
  }

  private boolean isWithin(int deviceId, int maxHopCount) {
    Route route = routes.findScopedRoute(deviceId);
    return route != null && route.hopCount() <= maxHopCount;
  }

  /** Returns whether an area has {@code deviceId}, other than a distant one that it has left. */
  private boolean isListed(List<AreaRecord> records, int deviceId) {
    for (AreaRecord record : records) {
      if (record.hasDevice(deviceId)
          && (record.isInScope(database) || record.isNewerEvidence(deviceId, database))) {
        return true;
      }
    }
    return false;
  }
}
