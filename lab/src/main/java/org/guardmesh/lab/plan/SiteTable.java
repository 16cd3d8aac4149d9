package org.guardmesh.lab.plan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.Station;

/**
 * The candidate sites, by index, with their links, which are computed on demand. Not thread-safe.
 */
final class SiteTable {
  private final List<Site> sites;
  private final List<Station> stations;
  private final LinkFinder finder;
  private final Map<Station, int[]> sitesByRadio = new HashMap<>();
  private final Map<Integer, int[]> rosterLinksBySite = new HashMap<>();

  SiteTable(List<Site> sites, LinkBudget budget, double siteLinkDbm) {
    this.sites = sites;
    stations = sites.stream().map(site -> site.toStation(Station.Kind.REPEATER)).toList();
    finder = new LinkFinder(stations, budget, siteLinkDbm);
  }

  int getSize() {
    return sites.size();
  }

  Site getSite(int siteIndex) {
    return sites.get(siteIndex);
  }

  boolean hasSiteOf(Station radio) {
    return sites.stream().anyMatch(site -> site.toStation(radio.kind()).equals(radio));
  }

  /** Returns the sites in range of {@code radio}. Callers do not modify the array. */
  int[] findSites(Station radio) {
    return sitesByRadio.computeIfAbsent(radio, unused -> finder.findLinks(radio).toArray());
  }

  /** Returns the radios of {@code graph} in range of a site. */
  IntStream findRadios(int siteIndex, MeshGraph graph) {
    Station site = stations.get(siteIndex);
    int[] rosterLinks =
        rosterLinksBySite.computeIfAbsent(
            siteIndex, unused -> graph.findRosterLinks(site).toArray());
    return IntStream.concat(Arrays.stream(rosterLinks), graph.findAddedLinks(site));
  }
}
