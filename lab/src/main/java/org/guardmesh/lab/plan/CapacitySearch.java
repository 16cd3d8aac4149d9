package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.emulator.Station;
import org.jspecify.annotations.Nullable;

/**
 * Places wired radios so as to minimize {@link CommandLoad#contention}: greedily, and then by
 * moving each in turn to its best site, as in the interchange heuristic for the k-median problem.
 */
final class CapacitySearch {
  /** Each placement tries this many sites across the venue, and descends from the best. */
  private static final int SAMPLE_SIZE = 200;

  private static final int INTERCHANGE_PASS_COUNT = 2;

  /** A radio that lowers the contention by less than this share is not suggested. */
  private static final double MIN_GAIN = 0.001;

  private record Placement(Station radio, double contention) {}

  private final SiteTable sites;
  private final int[] sample;

  CapacitySearch(SiteTable sites) {
    this.sites = sites;
    int[] eligible = IntStream.range(0, sites.getSize()).filter(this::isEligible).toArray();
    int sampleSize = Math.min(eligible.length, SAMPLE_SIZE);
    // A fixed stride could follow one column of a roster that lists a regular grid.
    sample =
        new SplittableRandom(1)
            .ints(0, Math.max(eligible.length, 1))
            .distinct()
            .limit(sampleSize)
            .map(index -> eligible[index])
            .toArray();
  }

  /** Returns up to {@code maxCount} wired radios to add to {@code graph}. */
  List<Station> findWiredRadios(MeshGraph graph, int maxCount) {
    List<Station> radios = new ArrayList<>();
    while (radios.size() < maxCount) {
      MeshGraph current = graph.withRadios(radios);
      Placement placement = findPlacement(current, listRadios(sample, current));
      if (placement == null
          || placement.contention()
              >= (1 - MIN_GAIN) * CommandLoad.estimate(current).contention()) {
        break;
      }
      radios.add(placement.radio());
    }
    for (int step = 0; step < INTERCHANGE_PASS_COUNT * radios.size() && radios.size() > 1; step++) {
      Station moved = radios.remove(0);
      MeshGraph others = graph.withRadios(radios);
      Placement nearby = descendFrom(others, evaluateRadio(others, moved));
      Placement distant = findPlacement(others, listRadios(sample, others));
      radios.add(
          (distant != null && distant.contention() < nearby.contention() ? distant : nearby)
              .radio());
    }
    return radios;
  }

  private @Nullable Placement findPlacement(MeshGraph graph, List<Station> radios) {
    return selectBest(graph, radios).map(start -> descendFrom(graph, start)).orElse(null);
  }

  private Placement descendFrom(MeshGraph graph, Placement start) {
    return selectBest(graph, listRadios(sites.findSites(start.radio()), graph))
        .filter(next -> next.contention() < start.contention())
        .map(next -> descendFrom(graph, next))
        .orElse(start);
  }

  private static Optional<Placement> selectBest(MeshGraph graph, List<Station> radios) {
    return radios.parallelStream()
        .map(radio -> evaluateRadio(graph, radio))
        .min(Comparator.comparingDouble(Placement::contention));
  }

  private static Placement evaluateRadio(MeshGraph graph, Station radio) {
    return new Placement(
        radio, CommandLoad.estimate(graph.withRadios(List.of(radio))).contention());
  }

  private List<Station> listRadios(int[] siteIndexes, MeshGraph graph) {
    return Arrays.stream(siteIndexes)
        .filter(this::isEligible)
        .mapToObj(sites::getSite)
        .filter(site -> site.isVacant(graph))
        .limit(SAMPLE_SIZE)
        .map(site -> site.toStation(Station.Kind.WIRED_RADIO))
        .toList();
  }

  private boolean isEligible(int siteIndex) {
    return sites.getSite(siteIndex).hasLan()
        && sites.getSite(siteIndex).access() == Site.Access.KNOWN;
  }
}
