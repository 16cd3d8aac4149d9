package org.guardmesh.lab.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Station;
import org.guardmesh.lab.scenario.Device;

/** What the link budget predicts for one list of devices at their posts, without uplinks. */
public final class Survey {
  /** A radio is near its station limit from this share of it. */
  static final double NEAR_LIMIT_SHARE = 0.8;

  /**
   * A sender of this mean power gets a frame through about once a minute, at a peak of the field
   * profile's shadowing and fading, and so holds a station entry. Fitted to the emulator.
   */
  private static final double STATION_DBM = -95.5;

  /** A radio, and the guards whose every path to command crosses it. */
  record CutVertex(Device device, int guardCount, List<Device> listedGuards) {
    /** Keeps the report of a long chain from growing with the square of its length. */
    static final int MAX_LISTED_COUNT = 1000;
  }

  private final List<Device> devices;
  private final List<Device> radios;
  private final Map<Integer, Integer> indexesById = new HashMap<>();
  private final MeshGraph graph;
  private final HopCounts hops;
  private final int[] stationCounts;
  private final int maxStations;
  private final List<List<Device>> islands;
  private final List<CutVertex> cutVertices;
  private final BitSet dependentRadios = new BitSet();

  Survey(List<Device> devices, PlanOptions options) {
    this.devices = devices;
    radios = devices.stream().filter(Device::hasRadio).toList();
    radios.forEach(radio -> indexesById.put(radio.id(), indexesById.size()));
    List<Station> stations = radios.stream().map(Device::toStation).toList();
    graph = MeshGraph.create(stations, options.budget(), options.getSiteLinkDbm());
    hops = new HopCounts(graph, graph.findSinks());
    LinkFinder senders = new LinkFinder(stations, options.budget(), STATION_DBM);
    stationCounts =
        stations.parallelStream()
            .mapToInt(radio -> (int) senders.findLinks(radio).count() - 1)
            .toArray();
    maxStations = options.budget().radio().maxStations();
    Coverage coverage = new Coverage(graph);
    islands = coverage.getIslands().stream().map(island -> streamGuards(island).toList()).toList();
    cutVertices =
        coverage.getCuts().stream()
            .map(
                cut ->
                    new CutVertex(
                        radios.get(cut.getCutVertex()),
                        cut.getGuardCount(),
                        streamGuards(cut).limit(CutVertex.MAX_LISTED_COUNT).toList()))
            .toList();
    coverage.getCuts().forEach(cut -> cut.streamMembers().forEach(dependentRadios::set));
  }

  public List<Device> getDevices() {
    return devices;
  }

  /** Returns the devices that have a radio, in the order of {@link #getGraph}. */
  List<Device> getRadios() {
    return radios;
  }

  MeshGraph getGraph() {
    return graph;
  }

  /** Returns the guards of each group that has no radio path to command, largest first. */
  List<List<Device>> getIslands() {
    return islands;
  }

  int countIsolatedGuards() {
    return islands.stream().mapToInt(List::size).sum();
  }

  /** Returns the cut vertices, the one with the most guards behind it first. */
  List<CutVertex> getCutVertices() {
    return cutVertices;
  }

  boolean isBehindCutVertex(Device radio) {
    return dependentRadios.get(getIndex(radio));
  }

  List<Device> listGuardsWithoutRadio() {
    return devices.stream()
        .filter(device -> device.role() == Role.GUARD && !device.hasRadio())
        .toList();
  }

  /** Returns the radio hops to command's LAN, or {@link HopCounts#UNREACHABLE}. */
  int getHopCount(Device radio) {
    return hops.getHopCount(getIndex(radio));
  }

  /** Returns the hop count of each connected guard, ascending. */
  int[] listGuardHopCounts() {
    return Arrays.stream(hops.getReachable())
        .filter(graph::isGuard)
        .map(hops::getHopCount)
        .toArray();
  }

  double getMeanHopCount() {
    return Arrays.stream(listGuardHopCounts()).average().orElse(0);
  }

  /** Returns the hop count that {@code share} of the connected guards do not exceed. */
  int getHopQuantile(double share) {
    int[] hopCounts = listGuardHopCounts();
    return hopCounts.length == 0 ? 0 : hopCounts[(int) Math.ceil(share * hopCounts.length) - 1];
  }

  /** Returns {@link CommandLoad#peakLoad}. */
  double getPeakLoad() {
    return CommandLoad.estimate(graph).peakLoad();
  }

  /** Returns the estimated number of senders that a radio hears within a minute. */
  int getStationCount(Device radio) {
    return stationCounts[getIndex(radio)];
  }

  boolean isNearStationLimit(Device radio) {
    return getStationCount(radio) >= NEAR_LIMIT_SHARE * maxStations;
  }

  boolean isOverStationLimit(Device radio) {
    return getStationCount(radio) > maxStations;
  }

  /** Returns the radios that are near or over the station limit, the fullest first. */
  List<Device> listRadiosNearStationLimit() {
    return radios.stream()
        .filter(this::isNearStationLimit)
        .sorted(Comparator.comparingInt(radio -> -getStationCount(radio)))
        .toList();
  }

  private int getIndex(Device radio) {
    return Objects.requireNonNull(indexesById.get(radio.id()));
  }

  private Stream<Device> streamGuards(Coverage.Gap gap) {
    return gap.streamMembers().filter(graph::isGuard).sorted().mapToObj(radios::get);
  }
}
