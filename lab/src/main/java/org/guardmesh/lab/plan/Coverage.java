package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The islands of a graph, and the cut vertices between its guards and command. It is Hopcroft and
 * Tarjan's depth-first search, from a root that stands for command's LAN.
 */
final class Coverage {
  /** The {@link Gap#getCutVertex cut vertex} of an island. */
  static final int NONE = -1;

  /** An island, or the radios that the loss of one other radio would cut off from command. */
  final class Gap {
    private final int cutVertex;
    private final List<Integer> subtreeRoots = new ArrayList<>();
    private int guardCount;

    private Gap(int cutVertex) {
      this.cutVertex = cutVertex;
    }

    int getCutVertex() {
      return cutVertex;
    }

    int getGuardCount() {
      return guardCount;
    }

    IntStream streamMembers() {
      return subtreeRoots.stream().flatMapToInt(Coverage.this::streamSubtree);
    }

    /** Omits the branches without a guard, which a new link would connect in vain. */
    IntStream streamGuardBranches() {
      return subtreeRoots.stream()
          .filter(radio -> countGuards(radio) > 0)
          .flatMapToInt(Coverage.this::streamSubtree);
    }

    private void addSubtree(int radio) {
      subtreeRoots.add(radio);
      guardCount += countGuards(radio);
    }
  }

  private final MeshGraph graph;
  private final int root;
  private final int[] sinks;
  private final int[] preorder;
  private final int[] guardPrefixSums;

  // Each vertex's subtree is this range of the preorder.
  private final int[] startIndexes;
  private final int[] endIndexes;
  private final int[] lowpoints;
  private final int[] parents;
  private final int[] nextLinkIndexes;
  private final int[] regions;
  private final List<Gap> islands = new ArrayList<>();
  private final List<Gap> cuts = new ArrayList<>();
  private int visitedCount;

  Coverage(MeshGraph graph) {
    this.graph = graph;
    root = graph.getSize();
    sinks = graph.findSinks();
    preorder = new int[root + 1];
    guardPrefixSums = new int[root + 2];
    startIndexes = new int[root + 1];
    endIndexes = new int[root + 1];
    lowpoints = new int[root + 1];
    parents = new int[root + 1];
    nextLinkIndexes = new int[root + 1];
    regions = new int[root + 1];
    Arrays.fill(startIndexes, NONE);
    searchFrom(root);
    findCuts();
    for (int radio = 0; radio < root; radio++) {
      if (startIndexes[radio] == NONE) {
        searchFrom(radio);
        Gap island = new Gap(NONE);
        island.addSubtree(radio);
        islands.add(island);
      }
    }
    for (List<Gap> gaps : List.of(islands, cuts)) {
      gaps.removeIf(gap -> gap.guardCount == 0);
      gaps.sort(Comparator.comparingInt(gap -> -gap.guardCount));
    }
  }

  /** Returns the islands that have a guard, largest first. */
  List<Gap> getIslands() {
    return islands;
  }

  /** Returns one gap for each radio whose loss cuts a guard off, largest first. */
  List<Gap> getCuts() {
    return cuts;
  }

  int countIsolatedGuards() {
    return islands.stream().mapToInt(Gap::getGuardCount).sum();
  }

  /** Returns the number of pairs of a guard and a radio that all its paths to command cross. */
  long countDependencies() {
    return cuts.stream().mapToLong(Gap::getGuardCount).sum();
  }

  boolean isConnected(int radio) {
    return startIndexes[radio] < endIndexes[root];
  }

  /** Returns a label that radios share only if a new link to either would close the same gaps. */
  int getRegion(int radio) {
    return regions[radio];
  }

  private IntStream streamSubtree(int radio) {
    return Arrays.stream(preorder, startIndexes[radio], endIndexes[radio]);
  }

  private int countGuards(int subtreeRoot) {
    return guardPrefixSums[endIndexes[subtreeRoot]] - guardPrefixSums[startIndexes[subtreeRoot]];
  }

  /** Iterates, because a search can be as deep as the roster is long. */
  private void searchFrom(int origin) {
    int vertex = visitVertex(origin, NONE, origin);
    while (vertex != NONE) {
      int[] links = vertex == root ? sinks : graph.getLinks(vertex);
      if (nextLinkIndexes[vertex] < links.length) {
        int neighbor = links[nextLinkIndexes[vertex]++];
        if (startIndexes[neighbor] == NONE) {
          vertex = visitVertex(neighbor, vertex, origin);
        } else {
          lowpoints[vertex] = Math.min(lowpoints[vertex], startIndexes[neighbor]);
        }
      } else {
        endIndexes[vertex] = visitedCount;
        int parent = parents[vertex];
        if (parent != NONE) {
          lowpoints[parent] = Math.min(lowpoints[parent], lowpoints[vertex]);
        }
        vertex = parent;
      }
    }
  }

  private int visitVertex(int vertex, int parent, int region) {
    boolean isRadio = vertex != root;
    parents[vertex] = parent;
    regions[vertex] = region;
    startIndexes[vertex] = visitedCount;
    lowpoints[vertex] = isRadio && graph.getStation(vertex).isWired() ? 0 : visitedCount;
    guardPrefixSums[visitedCount + 1] =
        guardPrefixSums[visitedCount] + (isRadio && graph.isGuard(vertex) ? 1 : 0);
    preorder[visitedCount++] = vertex;
    return vertex;
  }

  private void findCuts() {
    Map<Integer, Gap> cutsByVertex = new TreeMap<>();
    for (int index = 1; index < visitedCount; index++) {
      int radio = preorder[index];
      int parent = parents[radio];
      boolean isCutOff = parent != root && lowpoints[radio] >= startIndexes[parent];
      regions[radio] = isCutOff ? radio : regions[parent];
      if (isCutOff) {
        cutsByVertex.computeIfAbsent(parent, Gap::new).addSubtree(radio);
      }
    }
    cutsByVertex.keySet().forEach(cutVertex -> regions[cutVertex] = ~cutVertex);
    cuts.addAll(cutsByVertex.values());
  }
}
