package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The injected faults that apply to every kind of link: power states and partitions. */
final class Reachability {
  private final PowerState[] states;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Partition> lanPartitions = new ArrayList<>();
  private int version;

  Reachability(int stationCount) {
    states = new PowerState[stationCount];
    Arrays.fill(states, PowerState.OFF);
  }

  /** Returns a number that changes with every fault, so that caches can be validated. */
  int getVersion() {
    return version;
  }

  PowerState getState(int station) {
    return states[station];
  }

  boolean isPowered(int station) {
    return states[station] != PowerState.OFF;
  }

  void setState(int station, PowerState state) {
    states[station] = state;
    version++;
  }

  void addPartition(Partition partition) {
    partitions.add(partition);
    version++;
  }

  void addLanPartition(Partition partition) {
    lanPartitions.add(partition);
  }

  void removePartition(Partition partition) {
    partitions.remove(partition);
    lanPartitions.remove(partition);
    version++;
  }

  boolean isCut(int sender, int receiver) {
    return isBlocked(partitions, sender, receiver);
  }

  /** Returns whether two wired stations are on LANs that have no link between them. */
  boolean isLanCut(int sender, int receiver) {
    return isBlocked(lanPartitions, sender, receiver);
  }

  private static boolean isBlocked(List<Partition> partitions, int sender, int receiver) {
    for (int i = 0; i < partitions.size(); i++) {
      if (partitions.get(i).isBlocking(sender, receiver)) {
        return true;
      }
    }
    return false;
  }

  boolean canDeliver(int sender, int receiver) {
    return isPowered(receiver) && !isCut(sender, receiver);
  }
}
