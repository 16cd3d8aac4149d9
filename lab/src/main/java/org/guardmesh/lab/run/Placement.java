package org.guardmesh.lab.run;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;

/** Maps between device IDs and the model's stations, and from a station to its shard and host. */
final class Placement {
  static final int NO_STATION = -1;

  private final int[] deviceIds;
  private final int[] stationsById = new int[DeviceIds.MAX_ID + 1];
  private final int[] shardIndexes;
  private final int[] hostIndexes;

  Placement(RunPlan plan) {
    deviceIds = plan.scenario().devices().stream().mapToInt(Device::id).toArray();
    Arrays.fill(stationsById, NO_STATION);
    plan.scenario().createStationIndexes().forEach((id, station) -> stationsById[id] = station);
    shardIndexes = new int[deviceIds.length];
    hostIndexes = new int[deviceIds.length];
    for (ShardPlan shard : plan.shards()) {
      for (Device device : shard.devices()) {
        shardIndexes[getStation(device.id())] = shard.index();
        hostIndexes[getStation(device.id())] = shard.hostIndex();
      }
    }
  }

  int getStationCount() {
    return deviceIds.length;
  }

  /** Returns a device's station, or {@link #NO_STATION} if the scenario has no such device. */
  int getStation(int deviceId) {
    return stationsById[deviceId];
  }

  int getDeviceId(int station) {
    return deviceIds[station];
  }

  int getShardIndex(int station) {
    return shardIndexes[station];
  }

  int getHostIndex(int station) {
    return hostIndexes[station];
  }

  int[] listStations(int hostIndex) {
    return IntStream.range(0, deviceIds.length).filter(i -> hostIndexes[i] == hostIndex).toArray();
  }
}
