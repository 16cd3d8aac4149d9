package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.link.Neighbor;

/**
 * The link-state database at one instant, as an undirected graph whose vertices are origin indexes.
 *
 * <p>A link counts as two-way if either end advertises it: distant records differ in age, and a new
 * member's record arrives before those of its neighbors mention it.
 */
final class BackboneGraph {
  static final int NO_EDGE = 0;
  static final int NO_VERTEX = DeviceIndex.ABSENT;

  /** Added to a link that the newer record of its two ends omits, leaving it as a last resort. */
  static final int CONTRADICTION_COST = 16 * Neighbor.UNIT_COST;

  /** Records closer in age than this cannot be ordered. */
  private static final int CONTRADICTION_TICKS = (int) (250_000 / LinkStateUpdate.TICK_US);

  // An edge is an index into edges, which holds the next edge, the target and the cost.
  private static final int EDGE_INTS = 3;

  private static final int TYPICAL_EDGES_PER_VERTEX = 8;

  private final LinkStateDatabase database;
  private final int[] firstEdges;
  private int[] edges;
  private int lastEdge = NO_EDGE;

  BackboneGraph(LinkStateDatabase database) {
    this.database = database;
    firstEdges = new int[database.getOriginCount()];
    edges = new int[(1 + TYPICAL_EDGES_PER_VERTEX * firstEdges.length) * EDGE_INTS];
    for (int vertex = 0; vertex < firstEdges.length; vertex++) {
      LinkStateRecord record = database.findRecordAt(vertex);
      if (record != null) {
        addRecord(vertex, record);
      }
    }
  }

  int getVertexCount() {
    return firstEdges.length;
  }

  /** Returns the vertex of {@code deviceId}, or {@link #NO_VERTEX}. */
  int findVertex(int deviceId) {
    int originIndex = database.findOriginIndex(deviceId);
    return originIndex < firstEdges.length ? originIndex : NO_VERTEX;
  }

  int getFirstEdge(int vertex) {
    return firstEdges[vertex];
  }

  int getNextEdge(int edge) {
    return edges[edge];
  }

  int getTarget(int edge) {
    return edges[edge + 1];
  }

  int getCost(int edge) {
    return edges[edge + 2];
  }

  private void addRecord(int vertex, LinkStateRecord record) {
    int location = database.getLocation(record.origin());
    if (location != record.origin()) {
      // A former member would otherwise be a dead end.
      addLink(vertex, findVertex(location), LinkStateRecord.WITHDRAWAL_COST);
      if (record.isWithdrawal()) {
        // A withdrawal is never updated: with the new location it would form a false path.
        return;
      }
    }
    for (int index = 0; index < record.memberIds().length; index++) {
      int memberId = record.memberIds()[index];
      int cost = record.memberCosts()[index];
      int target = findVertex(memberId);
      LinkStateRecord other = target == NO_VERTEX ? null : database.findRecordAt(target);
      if (other == null) {
        // A new member, whose record is yet to come, is still beside its last advertiser.
        target = findVertex(database.getLocation(memberId));
        cost += LinkStateRecord.WITHDRAWAL_COST;
      } else if (database.getOriginationTicksAt(target) - database.getOriginationTicksAt(vertex)
              > CONTRADICTION_TICKS
          && other.memberIds().length < LinkStateRecord.MAX_MEMBERS
          && !other.hasMember(record.origin())) {
        cost =
            other.isWithdrawal() && database.isMinorAt(target)
                ? Math.max(cost, LinkStateRecord.WITHDRAWAL_COST)
                : cost + CONTRADICTION_COST;
      }
      addLink(vertex, target, cost);
    }
  }

  private void addLink(int vertex, int target, int cost) {
    if (target != NO_VERTEX) {
      addEdge(vertex, target, cost);
      addEdge(target, vertex, cost);
    }
  }

  private void addEdge(int from, int to, int cost) {
    lastEdge += EDGE_INTS;
    if (lastEdge == edges.length) {
      edges = Arrays.copyOf(edges, 2 * edges.length);
    }
    edges[lastEdge] = firstEdges[from];
    edges[lastEdge + 1] = to;
    edges[lastEdge + 2] = cost;
    firstEdges[from] = lastEdge;
  }
}
