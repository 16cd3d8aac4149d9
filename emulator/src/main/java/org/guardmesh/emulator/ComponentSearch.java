package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One search for the connected components of the running stations, by union-find.
 *
 * <p>A few sampled links of each station already join nearly all of the largest component, so only
 * the stations outside it need all their links examined (as in the Afforest algorithm).
 */
final class ComponentSearch {
  private static final int SAMPLED_LINK_COUNT = 3;

  private final Venue venue;
  private final Reachability reachability;
  private final Topology topology;
  private final Uplinks<?> uplinks;
  private final int[] wiredStations;
  private final int[] usableRelays;
  private final int[] runningStations;

  /** A station's parent in the union-find forest, or minus the size of the set for a root. */
  private final int[] parents;

  ComponentSearch(
      Venue venue, Reachability reachability, Topology topology, Lan<?> lan, Uplinks<?> uplinks) {
    this.venue = venue;
    this.reachability = reachability;
    this.topology = topology;
    this.uplinks = uplinks;
    wiredStations = lan.getMembers();
    usableRelays = uplinks.findUsableRelays();
    parents = new int[venue.stations().size()];
    Arrays.fill(parents, -1);
    runningStations = IntStream.range(0, parents.length).filter(this::isRunning).toArray();
  }

  List<List<Integer>> findMinorComponents() {
    if (runningStations.length == 0) {
      return List.of();
    }
    for (int station : runningStations) {
      int[] candidates = topology.getCandidates(station);
      for (int sample = 0; sample < SAMPLED_LINK_COUNT && sample < candidates.length; sample++) {
        joinByRadio(
            station,
            candidates[
                (station + sample * candidates.length / SAMPLED_LINK_COUNT) % candidates.length]);
      }
    }
    int largest = findLargestRoot();
    for (int station : runningStations) {
      if (findRoot(station) != findRoot(largest)) {
        joinAllLinks(station);
      }
    }
    largest = findLargestRoot();
    Map<Integer, List<Integer>> membersByRoot = new LinkedHashMap<>();
    for (int station : runningStations) {
      if (findRoot(station) != largest) {
        membersByRoot.computeIfAbsent(findRoot(station), root -> new ArrayList<>()).add(station);
      }
    }
    return List.copyOf(membersByRoot.values());
  }

  /** Of two sets of equal size, returns the root of the one with the lowest station. */
  private int findLargestRoot() {
    int largest = findRoot(runningStations[0]);
    for (int station : runningStations) {
      int root = findRoot(station);
      largest = parents[root] < parents[largest] ? root : largest;
    }
    return largest;
  }

  private void joinAllLinks(int station) {
    for (int other : topology.getCandidates(station)) {
      joinByRadio(station, other);
    }
    if (venue.stations().get(station).isWired()) {
      for (int other : wiredStations) {
        if (!reachability.isLanCut(station, other)) {
          join(station, other);
        }
      }
    } else if (uplinks.hasUsableCell(station)) {
      for (int relay : usableRelays) {
        join(station, relay);
      }
    }
    if (Arrays.binarySearch(usableRelays, station) >= 0) {
      for (int guard : runningStations) {
        if (findRoot(guard) != findRoot(station) && uplinks.hasUsableCell(guard)) {
          join(station, guard);
        }
      }
    }
  }

  private void joinByRadio(int station, int other) {
    if (findRoot(station) != findRoot(other) && topology.isTwoWay(station, other)) {
      join(station, other);
    }
  }

  private void join(int station, int other) {
    int first = findRoot(station);
    int second = findRoot(other);
    if (first != second
        && isRunning(other)
        && !reachability.isCut(station, other)
        && !reachability.isCut(other, station)) {
      int larger = parents[first] <= parents[second] ? first : second;
      int smaller = first + second - larger;
      parents[larger] += parents[smaller];
      parents[smaller] = larger;
    }
  }

  private int findRoot(int station) {
    int parent = parents[station];
    if (parent < 0) {
      return station;
    }
    parents[station] = findRoot(parent);
    return parents[station];
  }

  private boolean isRunning(int station) {
    return reachability.getState(station) == PowerState.RUNNING;
  }
}
