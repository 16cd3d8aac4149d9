package org.guardmesh.core.service.alert.repair;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Estimates for each record how many neighbors lack it. A request raises the estimate, and each
 * broadcast of the record lowers it.
 */
final class DemandTable {
  private static final int MAX_RECORD_COUNT = RecordFilter.MAX_ENTRY_COUNT;

  /** The share of the requesters that miss another holder's broadcast. */
  private static final double MISS_SHARE = 0.25;

  private static final double MIN_DEMAND = 0.4;

  private static final class Demand {
    double count;
    long requestedUs;
    double weight;
    double rank;
  }

  private final Map<RecordId, Demand> demands = new LinkedHashMap<>();

  boolean isEmpty() {
    return demands.isEmpty();
  }

  /** Counts a request for {@code id}; {@code weight} multiplies the rank of its record. */
  void add(RecordId id, double weight, long nowUs) {
    if (demands.size() < MAX_RECORD_COUNT || demands.containsKey(id)) {
      Demand demand = demands.computeIfAbsent(id, unused -> new Demand());
      demand.count++;
      demand.weight = weight;
      demand.requestedUs = nowUs;
    }
  }

  /** Notes another holder's broadcast of {@code id}, and returns whether it was in demand. */
  boolean onOverheard(RecordId id) {
    Demand demand = demands.get(id);
    if (demand == null) {
      return false;
    }
    demand.count *= MISS_SHARE;
    if (demand.count < MIN_DEMAND) {
      demands.remove(id);
    }
    return true;
  }

  void remove(RecordId id) {
    demands.remove(id);
  }

  void removeRequestedBefore(long timeUs) {
    demands.values().removeIf(demand -> demand.requestedUs < timeUs);
  }

  /**
   * Returns up to {@code count} records, roughly by weight and demand. The order of the chains is
   * partly random, so that holders who cannot hear each other send different ones. A chain's
   * records are adjacent and ascending, which makes a bundle of them a third smaller.
   */
  List<RecordId> selectRecords(int count, SplittableRandom random) {
    Map<ChainId, Double> factors = new HashMap<>();
    demands.forEach(
        (id, demand) ->
            demand.rank =
                -Math.sqrt(demand.count)
                    * demand.weight
                    * factors.computeIfAbsent(id.chain(), unused -> 1 + random.nextDouble()));
    Map<ChainId, List<RecordId>> idsByChain =
        demands.entrySet().stream()
            .sorted(Comparator.comparingDouble(entry -> entry.getValue().rank))
            .limit(count)
            .map(Map.Entry::getKey)
            .collect(
                Collectors.groupingBy(RecordId::chain, LinkedHashMap::new, Collectors.toList()));
    return idsByChain.values().stream()
        .flatMap(ids -> ids.stream().sorted(Comparator.comparingInt(RecordId::sequence)))
        .collect(Collectors.toList());
  }
}
