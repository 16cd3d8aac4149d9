package org.guardmesh.lab.timing;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.LinkDelivery;
import org.guardmesh.emulator.Station;
import org.guardmesh.lab.plan.LinkFinder;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;

/** Finds the routes between the devices' posts that have the fewest expected transmissions. */
final class RouteFinder {
  private static final double MIN_DELIVERY = 0.02;

  private record Link(int station, double transmissionCount) {}

  /** A station's cost from the source, and the station before it. */
  private record Entry(int station, double cost, int parent) {}

  private final List<Station> stations;
  private final Map<Integer, Integer> stationIndexes;
  private final int[] wiredRadios;
  private final LinkBudget budget;
  private final LinkDelivery delivery;
  private final double minPowerDbm;
  private final LinkFinder linkFinder;
  private final Map<Integer, List<Link>> linksByStation = new HashMap<>();

  /** The search from the latest source, which goes only as far as its viewers. */
  private final Map<Integer, Entry> tree = new HashMap<>();

  private final PriorityQueue<Entry> frontier =
      new PriorityQueue<>(Comparator.comparingDouble(Entry::cost).thenComparingInt(Entry::station));
  private int root = -1;

  RouteFinder(Scenario scenario, FieldParameters radio) {
    stations = scenario.devices().stream().map(Device::toStation).toList();
    stationIndexes = scenario.createStationIndexes();
    wiredRadios =
        IntStream.range(0, stations.size())
            .filter(index -> stations.get(index).isWired() && stations.get(index).hasRadio())
            .toArray();
    budget = new LinkBudget(radio, scenario.walls());
    delivery = new LinkDelivery(radio);
    minPowerDbm = delivery.findMeanPowerDbm(MIN_DELIVERY);
    linkFinder = new LinkFinder(stations, budget, minPowerDbm);
  }

  /**
   * Returns the route between two device IDs. One to a wired viewer ends at the best wired radio.
   */
  Optional<Route> findRoute(int sourceId, int viewerId) {
    Integer source = stationIndexes.get(sourceId);
    Integer viewer = stationIndexes.get(viewerId);
    if (source == null || viewer == null || source.equals(viewer)) {
      return Optional.empty();
    }
    boolean isWired = stations.get(viewer).isWired();
    return findNearest(source, isWired ? wiredRadios : new int[] {viewer})
        .map(end -> new Route(listHops(end), isWired));
  }

  private Optional<Entry> findNearest(int source, int[] targets) {
    if (source != root) {
      root = source;
      tree.clear();
      frontier.clear();
      frontier.add(new Entry(source, 0, source));
    }
    while (IntStream.of(targets).noneMatch(tree::containsKey) && !frontier.isEmpty()) {
      Entry entry = frontier.remove();
      if (tree.putIfAbsent(entry.station(), entry) == null) {
        for (Link link : linksByStation.computeIfAbsent(entry.station(), this::listLinks)) {
          if (!tree.containsKey(link.station())) {
            frontier.add(
                new Entry(
                    link.station(), entry.cost() + link.transmissionCount(), entry.station()));
          }
        }
      }
    }
    return IntStream.of(targets)
        .mapToObj(tree::get)
        .filter(Objects::nonNull)
        .min(Comparator.comparingDouble(Entry::cost));
  }

  private List<Route.Hop> listHops(Entry end) {
    Deque<Route.Hop> hops = new ArrayDeque<>();
    for (Entry entry = end; entry.station() != root; ) {
      Entry parent = Objects.requireNonNull(tree.get(entry.parent()));
      hops.addFirst(
          new Route.Hop(stations.get(parent.station()).post(), entry.cost() - parent.cost()));
      entry = parent;
    }
    return List.copyOf(hops);
  }

  private List<Link> listLinks(int sender) {
    Station radio = stations.get(sender);
    LinkBudget localBudget =
        budget.withWallsNear(radio.post(), budget.radio().computeMeanRangeM(minPowerDbm));
    return linkFinder
        .findLinks(radio)
        .filter(index -> index != sender && radio.hasRadio() && stations.get(index).hasRadio())
        .mapToObj(
            index ->
                new Link(
                    index,
                    1
                        / delivery.computeProbability(
                            localBudget.computeMeanPowerDbm(radio, stations.get(index)))))
        .filter(link -> link.transmissionCount() < 1 / MIN_DELIVERY)
        .toList();
  }
}
