package org.guardmesh.core.service.incident;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;

/**
 * Groups emergencies by position and time. It reads nothing but their records, so every screen and
 * every export gets the same groups. journal/design/incidents.md has the measurements.
 */
final class EmergencyClusters {
  /** An emergency joins a cluster that has one within this distance, on the same level. */
  private static final double LINK_DISTANCE_M = 35;

  /** The longest diagonal of a cluster. Without it, one chain of links would circle a stadium. */
  private static final double MAX_EXTENT_M = 100;

  /** A cluster takes no emergency that is this much younger than its youngest. */
  private static final long MAX_INTERVAL_MS = 600_000;

  private record Bounds(double minX, double minY, double maxX, double maxY) {
    Bounds unite(Bounds other) {
      return new Bounds(
          Math.min(minX, other.minX),
          Math.min(minY, other.minY),
          Math.max(maxX, other.maxX),
          Math.max(maxY, other.maxY));
    }

    double getDiagonalM() {
      return StrictMath.sqrt((maxX - minX) * (maxX - minX) + (maxY - minY) * (maxY - minY));
    }
  }

  private static final class Cluster {
    final List<Entry> alerts = new ArrayList<>();
    final List<Position> positions = new ArrayList<>();
    final long latestMs;
    Bounds bounds;

    Cluster(Entry alert) {
      Position position = getPosition(alert);
      alerts.add(alert);
      positions.add(position);
      latestMs = alert.createdAtMs();
      bounds = new Bounds(position.xM(), position.yM(), position.xM(), position.yM());
    }

    /** A guard's repeated hold is linked at any distance. */
    boolean isLinkedTo(int sender, Position position) {
      for (int index = 0; index < alerts.size(); index++) {
        Position other = positions.get(index);
        if (alerts.get(index).sender() == sender
            || (other.level() == position.level()
                && other.getDistanceM(position) <= LINK_DISTANCE_M)) {
          return true;
        }
      }
      return false;
    }
  }

  private EmergencyClusters() {}

  /** Returns the clusters of {@code emergencies}, which are oldest first. */
  static List<List<Entry>> findClusters(List<Entry> emergencies) {
    List<List<Entry>> clusters = new ArrayList<>();
    List<Cluster> recentClusters = new ArrayList<>();
    for (Entry alert : emergencies) {
      Cluster joined = new Cluster(alert);
      Position position = joined.positions.get(0);
      List<Cluster> remaining = new ArrayList<>();
      for (Cluster cluster : recentClusters) {
        Bounds bounds = cluster.bounds.unite(joined.bounds);
        if (alert.createdAtMs() - cluster.latestMs > MAX_INTERVAL_MS) {
          clusters.add(cluster.alerts);
        } else if (bounds.getDiagonalM() <= MAX_EXTENT_M
            && cluster.isLinkedTo(alert.sender(), position)) {
          joined.alerts.addAll(cluster.alerts);
          joined.positions.addAll(cluster.positions);
          joined.bounds = bounds;
        } else {
          remaining.add(cluster);
        }
      }
      remaining.add(joined);
      recentClusters = remaining;
    }
    recentClusters.forEach(cluster -> clusters.add(cluster.alerts));
    return clusters;
  }

  /** Rounds to decimetres, half away from zero, as a recording does. */
  private static Position getPosition(Entry alert) {
    ReportedPosition reported = alert.content().position();
    Position position = reported == null ? alert.post() : reported.position();
    return new Position(roundM(position.xM()), roundM(position.yM()), position.level());
  }

  private static double roundM(double valueM) {
    long centimetres = Math.round(Math.abs(valueM) * 100);
    long decimetres = (centimetres + 5) / 10;
    return Math.copySign(decimetres / 10.0, valueM);
  }
}
