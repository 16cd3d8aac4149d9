package org.guardmesh.lab.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;

/**
 * A group of devices with one distributor and one connection to the coordinator. A host's devices
 * are near each other, so that few other hosts need their frames.
 */
record ShardPlan(int index, int hostIndex, List<Device> devices) {
  /** The load that one distributor thread serves with a lag well under a millisecond. */
  private static final int MAX_SHARD_WEIGHT = 30;

  private static final int MAX_DEVICE_WEIGHT = 3;

  /** Divides a scenario's devices. Every host computes the same result. */
  static List<ShardPlan> createPlans(Scenario scenario, Hosts hosts) {
    int hostCount = hosts.names().size() - hosts.getFirstNodeHostIndex();
    Map<Integer, Integer> weights = computeWeights(scenario);
    int shardsPerHost =
        (sumWeights(scenario.devices(), weights) - 1) / (hostCount * MAX_SHARD_WEIGHT) + 1;
    List<ShardPlan> plans = new ArrayList<>();
    int hostIndex = hosts.getFirstNodeHostIndex();
    for (List<Device> hostDevices : bisect(scenario.devices(), weights, hostCount)) {
      for (List<Device> shardDevices : bisect(hostDevices, weights, shardsPerHost)) {
        plans.add(new ShardPlan(plans.size(), hostIndex, shardDevices));
      }
      hostIndex++;
    }
    return plans;
  }

  /** Splits recursively across the longer side of the bounding box, into groups of equal weight. */
  private static List<List<Device>> bisect(
      List<Device> devices, Map<Integer, Integer> weights, int groupCount) {
    if (groupCount == 1) {
      return List.of(devices);
    }
    ToDoubleFunction<Device> axis =
        getExtentM(devices, Device::xM) >= getExtentM(devices, Device::yM)
            ? Device::xM
            : Device::yM;
    List<Device> sorted = devices.stream().sorted(Comparator.comparingDouble(axis)).toList();
    int remainingWeight = sumWeights(devices, weights) * (groupCount / 2) / groupCount;
    int splitIndex = 0;
    while (remainingWeight > 0) {
      remainingWeight -= Objects.requireNonNull(weights.get(sorted.get(splitIndex++).id()));
    }
    List<List<Device>> groups =
        new ArrayList<>(bisect(sorted.subList(0, splitIndex), weights, groupCount / 2));
    groups.addAll(
        bisect(sorted.subList(splitIndex, sorted.size()), weights, groupCount - groupCount / 2));
    return groups;
  }

  private static double getExtentM(List<Device> devices, ToDoubleFunction<Device> axis) {
    DoubleSummaryStatistics range = devices.stream().mapToDouble(axis).summaryStatistics();
    return range.getMax() - range.getMin();
  }

  private static int sumWeights(List<Device> devices, Map<Integer, Integer> weights) {
    return devices.stream().map(Device::id).mapToInt(weights::get).sum();
  }

  /**
   * Estimates each device's CPU use: 1, and 1 more for each feed that it watches, up to a limit.
   */
  private static Map<Integer, Integer> computeWeights(Scenario scenario) {
    Map<Integer, Integer> weights = new HashMap<>();
    scenario.devices().forEach(device -> weights.put(device.id(), 1));
    for (Action action : scenario.events()) {
      if (action instanceof Action.Watch watch) {
        watch
            .devices()
            .forEach(
                id ->
                    weights.merge(
                        id, 1, (weight, added) -> Math.min(weight + added, MAX_DEVICE_WEIGHT)));
      } else if (action instanceof Action.Wall wall) {
        wall.devices().forEach(id -> weights.put(id, MAX_DEVICE_WEIGHT));
      }
    }
    return weights;
  }
}
