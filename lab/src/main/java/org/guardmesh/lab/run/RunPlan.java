package org.guardmesh.lab.run;

import java.util.List;
import java.util.Objects;
import org.guardmesh.lab.scenario.Scenario;

/**
 * What every host derives from its own command line.
 *
 * @param fingerprint equal on two hosts if they run the same scenario with the same division
 */
record RunPlan(Scenario scenario, Hosts hosts, List<ShardPlan> shards, int fingerprint) {
  static RunPlan create(Scenario scenario, Hosts hosts) {
    int fingerprint = Objects.hash(scenario.toString(), hosts.names(), hosts.isArbiterDedicated());
    return new RunPlan(scenario, hosts, ShardPlan.createPlans(scenario, hosts), fingerprint);
  }

  List<ShardPlan> listShards(int hostIndex) {
    return shards.stream().filter(shard -> shard.hostIndex() == hostIndex).toList();
  }

  List<ShardPlan> listLocalShards() {
    return listShards(hosts.localIndex());
  }

  int countLocalDevices() {
    return listLocalShards().stream().mapToInt(shard -> shard.devices().size()).sum();
  }

  String getHostName(ShardPlan shard) {
    return hosts.names().get(shard.hostIndex());
  }
}
