package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.emulator.Station;

/**
 * Finds the next radios to add against islands and cut vertices. A step is one wired radio or a
 * whole chain of repeaters, because the first repeater of a chain gains nothing by itself.
 */
final class GapSearch {
  /** A step considers this many gaps, the largest for which a proposal exists. */
  private static final int MAX_GAP_COUNT = 16;

  /** Bounds a step's searches, of which each cut vertex needs its own. */
  private static final int MAX_CUT_COUNT = 256;

  private static final int MAX_PROPOSALS_PER_GAP = 16;

  /** Makes a post worth a detour of a few metres, compared with a generated site. */
  private static final double GENERATED_SITE_COST = 25;

  /**
   * Radios in order, the last at {@code siteIndex}.
   *
   * @param cost for repeaters, the sum of the squared link lengths, which favors even spacing
   */
  private record Proposal(List<Station> radios, int siteIndex, double cost) {}

  private record Outcome(
      Proposal proposal, double connectedPerRadio, double dependenciesRemovedPerRadio) {}

  private final MeshGraph graph;
  private final SiteTable sites;
  private final Coverage coverage;
  private final List<Coverage.Gap> cuts;
  private final BitSet connected = new BitSet();

  GapSearch(MeshGraph graph, SiteTable sites) {
    this.graph = graph;
    this.sites = sites;
    coverage = new Coverage(graph);
    cuts = coverage.getCuts().stream().limit(MAX_CUT_COUNT).toList();
    IntStream.range(0, graph.getSize()).filter(coverage::isConnected).forEach(connected::set);
  }

  /** Returns up to {@code maxCount} repeaters, or none if so few cannot improve the graph. */
  List<Station> findRepeaters(int maxCount) {
    List<Proposal> proposals = findChainsToIslands(maxCount);
    return selectBest(
        proposals.isEmpty()
            ? collectProposals(cuts, cut -> findBypasses(cut, maxCount))
            : proposals);
  }

  /** Returns one wired radio, or none if it cannot improve the graph. */
  List<Station> findWiredRadio() {
    List<Proposal> proposals = collectProposals(coverage.getIslands(), this::findWiredSites);
    return selectBest(
        proposals.isEmpty() ? collectProposals(cuts, this::findWiredSites) : proposals);
  }

  private List<Station> selectBest(List<Proposal> proposals) {
    return proposals.parallelStream()
        .map(this::evaluateProposal)
        .filter(
            outcome -> outcome.connectedPerRadio() > 0 || outcome.dependenciesRemovedPerRadio() > 0)
        .max(
            Comparator.comparingDouble(Outcome::connectedPerRadio)
                .thenComparingDouble(Outcome::dependenciesRemovedPerRadio)
                .thenComparingDouble(outcome -> -outcome.proposal().cost()))
        .map(outcome -> outcome.proposal().radios())
        .orElse(List.of());
  }

  private Outcome evaluateProposal(Proposal proposal) {
    Coverage result = new Coverage(graph.withRadios(proposal.radios()));
    double radioCount = proposal.radios().size();
    return new Outcome(
        proposal,
        (coverage.countIsolatedGuards() - result.countIsolatedGuards()) / radioCount,
        (double) (coverage.countDependencies() - result.countDependencies()) / radioCount);
  }

  /** Of a gap's proposals that end in range of the same regions, keeps the cheapest. */
  private List<Proposal> collectProposals(
      List<Coverage.Gap> gaps, Function<Coverage.Gap, List<Proposal>> proposer) {
    List<Proposal> selected = new ArrayList<>();
    for (List<Proposal> proposals :
        gaps.stream().map(proposer).filter(list -> !list.isEmpty()).limit(MAX_GAP_COUNT).toList()) {
      Set<Set<Integer>> regionSets = new HashSet<>();
      proposals.stream()
          .sorted(Comparator.comparingDouble(Proposal::cost))
          .filter(
              proposal ->
                  regionSets.add(
                      findRadios(proposal)
                          .mapToObj(coverage::getRegion)
                          .collect(Collectors.toSet())))
          .limit(MAX_PROPOSALS_PER_GAP)
          .forEach(selected::add);
    }
    return selected;
  }

  /** Prefers the sites with the most links. */
  private List<Proposal> findWiredSites(Coverage.Gap gap) {
    return gap.streamGuardBranches()
        .flatMap(radio -> Arrays.stream(sites.findSites(graph.getStation(radio))))
        .distinct()
        .filter(index -> sites.getSite(index).hasLan() && sites.getSite(index).isVacant(graph))
        .mapToObj(
            index -> {
              Site site = sites.getSite(index);
              return new Proposal(
                  List.of(site.toStation(Station.Kind.WIRED_RADIO)),
                  index,
                  getSiteCost(site) - (double) sites.findRadios(index, graph).count());
            })
        .toList();
  }

  /** One search from the connected radios finds the shortest chains to every island. */
  private List<Proposal> findChainsToIslands(int maxCount) {
    Function<Coverage.Gap, Integer> getRegion =
        island -> coverage.getRegion(island.streamMembers().findFirst().orElseThrow());
    Set<Integer> unreached =
        coverage.getIslands().stream()
            .map(getRegion)
            .collect(Collectors.toCollection(HashSet::new));
    Map<Integer, List<Proposal>> chainsByRegion = new HashMap<>();
    ChainSearch search = new ChainSearch(connected);
    for (int length = 1; length <= maxCount && !unreached.isEmpty(); length++) {
      for (Proposal chain : search.extendChains()) {
        findRadios(chain)
            .filter(radio -> unreached.contains(coverage.getRegion(radio)))
            .forEach(
                radio ->
                    chainsByRegion
                        .computeIfAbsent(coverage.getRegion(radio), unused -> new ArrayList<>())
                        .add(endChain(chain, radio)));
      }
      unreached.removeAll(chainsByRegion.keySet());
    }
    return collectProposals(
        coverage.getIslands(),
        island -> chainsByRegion.getOrDefault(getRegion.apply(island), List.of()));
  }

  /** Returns the shortest chains from behind a cut vertex to a radio that does not depend on it. */
  private List<Proposal> findBypasses(Coverage.Gap cut, int maxCount) {
    BitSet origins = new BitSet();
    cut.streamGuardBranches().forEach(origins::set);
    BitSet targets = (BitSet) connected.clone();
    cut.streamMembers().forEach(targets::clear);
    targets.clear(cut.getCutVertex());
    // A search takes time in proportion to its origins.
    return origins.cardinality() <= targets.cardinality()
        ? findShortestChains(origins, targets, maxCount)
        : findShortestChains(targets, origins, maxCount);
  }

  private List<Proposal> findShortestChains(BitSet origins, BitSet targets, int maxCount) {
    List<Proposal> chains = new ArrayList<>();
    ChainSearch search = new ChainSearch(origins);
    for (int length = 1; length <= maxCount && chains.isEmpty(); length++) {
      for (Proposal chain : search.extendChains()) {
        findRadios(chain).filter(targets::get).forEach(radio -> chains.add(endChain(chain, radio)));
      }
    }
    return chains;
  }

  private IntStream findRadios(Proposal proposal) {
    return sites.findRadios(proposal.siteIndex(), graph);
  }

  private Proposal endChain(Proposal chain, int radio) {
    double linkCost =
        LinkFinder.getSquaredDistance(
            sites.getSite(chain.siteIndex()).position(), graph.getStation(radio).post());
    return new Proposal(chain.radios(), chain.siteIndex(), chain.cost() + linkCost);
  }

  private static double getSiteCost(Site site) {
    return site.access() == Site.Access.KNOWN ? 0 : GENERATED_SITE_COST;
  }

  /**
   * A breadth-first search over the sites, which keeps the cheapest of each site's shortest chains.
   */
  private final class ChainSearch {
    private final BitSet origins;
    private final BitSet reachedSites = new BitSet();
    private Map<Integer, Proposal> chainsBySite = new LinkedHashMap<>();

    ChainSearch(BitSet origins) {
      this.origins = origins;
    }

    /** Returns the chains that have one repeater more than those of the previous call. */
    Collection<Proposal> extendChains() {
      Collection<Proposal> previous = chainsBySite.values();
      chainsBySite = new LinkedHashMap<>();
      if (reachedSites.isEmpty()) {
        origins.stream().forEach(radio -> extendChain(List.of(), graph.getStation(radio), 0));
      }
      for (Proposal chain : previous) {
        extendChain(chain.radios(), chain.radios().get(chain.radios().size() - 1), chain.cost());
      }
      chainsBySite.keySet().forEach(reachedSites::set);
      chainsBySite.keySet().removeIf(index -> !sites.getSite(index).isVacant(graph));
      return chainsBySite.values();
    }

    private void extendChain(List<Station> repeaters, Station last, double chainCost) {
      for (int index : sites.findSites(last)) {
        if (reachedSites.get(index)) {
          continue;
        }
        Site site = sites.getSite(index);
        double cost =
            chainCost
                + getSiteCost(site)
                + LinkFinder.getSquaredDistance(last.post(), site.position());
        Proposal best = chainsBySite.get(index);
        if (best == null || cost < best.cost()) {
          List<Station> extended = new ArrayList<>(repeaters);
          extended.add(site.toStation(Station.Kind.REPEATER));
          chainsBySite.put(index, new Proposal(extended, index, cost));
        }
      }
    }
  }
}
