package org.guardmesh.lab.plan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.Station;
import org.guardmesh.node.input.InputException;

/** An immutable graph of radios and their links: the roster's radios first, then the added ones. */
final class MeshGraph {
  private static final int MAX_LINK_COUNT = 5_000_000;

  private final Station[] stations;
  private final int[][] links;
  private final int rosterRadioCount;

  /** Finds an added radio's links, which must have the planning margin. */
  private final LinkFinder siteLinks;

  private MeshGraph(Station[] stations, int[][] links, int rosterRadioCount, LinkFinder siteLinks) {
    this.stations = stations;
    this.links = links;
    this.rosterRadioCount = rosterRadioCount;
    this.siteLinks = siteLinks;
  }

  static MeshGraph create(List<Station> radios, LinkBudget budget, double siteLinkDbm) {
    LinkFinder finder = new LinkFinder(radios, budget, FieldParameters.LINK_DBM);
    List<IntStream.Builder> builders =
        Stream.generate(IntStream::builder).limit(radios.size()).toList();
    int linkCount = 0;
    for (int index = 0; index < radios.size(); index++) {
      // Each pair is judged once, because a path that grazes a wall can differ by direction.
      for (int other : finder.findLinks(radios.get(index)).toArray()) {
        if (other > index) {
          builders.get(index).add(other);
          builders.get(other).add(index);
          linkCount++;
        }
      }
      if (linkCount > MAX_LINK_COUNT) {
        throw new InputException(
            "more than "
                + MAX_LINK_COUNT
                + " pairs of radios are in range of each other; check that x_m and y_m are the posts, in metres");
      }
    }
    return new MeshGraph(
        radios.toArray(Station[]::new),
        builders.stream().map(builder -> builder.build().toArray()).toArray(int[][]::new),
        radios.size(),
        new LinkFinder(radios, budget, siteLinkDbm));
  }

  MeshGraph withRadios(List<Station> radios) {
    int size = stations.length + radios.size();
    Station[] newStations = Arrays.copyOf(stations, size);
    int[][] newLinks = Arrays.copyOf(links, size);
    for (int index = stations.length; index < size; index++) {
      Station radio = radios.get(index - stations.length);
      newStations[index] = radio;
      newLinks[index] =
          IntStream.concat(siteLinks.findLinks(radio), findAddedLinks(radio, newStations, index))
              .toArray();
      for (int other : newLinks[index]) {
        newLinks[other] = Arrays.copyOf(newLinks[other], newLinks[other].length + 1);
        newLinks[other][newLinks[other].length - 1] = index;
      }
    }
    return new MeshGraph(newStations, newLinks, rosterRadioCount, siteLinks);
  }

  /** Returns the roster's radios that a radio at {@code site} would link to. */
  IntStream findRosterLinks(Station site) {
    return siteLinks.findLinks(site);
  }

  /** Returns the added radios that a radio at {@code site} would link to. */
  IntStream findAddedLinks(Station site) {
    return findAddedLinks(site, stations, stations.length);
  }

  private IntStream findAddedLinks(Station site, Station[] radios, int endIndex) {
    return IntStream.range(rosterRadioCount, endIndex)
        .filter(index -> siteLinks.isLinked(site, radios[index]));
  }

  List<Station> getAddedRadios() {
    return Arrays.asList(stations).subList(rosterRadioCount, stations.length);
  }

  int getSize() {
    return stations.length;
  }

  Station getStation(int index) {
    return stations[index];
  }

  /** Returns a radio's neighbors. Callers do not modify the array. */
  int[] getLinks(int index) {
    return links[index];
  }

  boolean isGuard(int index) {
    return stations[index].kind() == Station.Kind.GUARD;
  }

  /** Returns the radios on command's LAN. */
  int[] findSinks() {
    return IntStream.range(0, stations.length).filter(index -> stations[index].isWired()).toArray();
  }
}
