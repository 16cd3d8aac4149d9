package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.Message;

/**
 * Repeats the newest suspensions in a few radio beacons after this node has learned of one.
 * Neighbors that lack it hold their alerts back, and cannot fetch it over a one-way link or, for
 * seconds, on a jammed channel.
 */
final class SuspensionRepeater implements LinkLayer.BeaconSource {
  private static final int BEACON_COUNT = 3;
  private static final int MAX_SUSPENSION_COUNT = 3;

  private final AssignmentTable table;

  /** The remaining beacons of each of the newest suspensions, by hash. */
  private final Map<Integer, Integer> remainingCounts = new HashMap<>();

  private List<Assignment> newest = List.of();
  private long versionSum;

  SuspensionRepeater(AssignmentTable table) {
    this.table = table;
    updateNewest(0);
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO) {
      return;
    }
    if (table.getSuspensionVersionSum() != versionSum) {
      updateNewest(BEACON_COUNT);
    }
    for (Assignment suspension : newest) {
      int remainingCount = remainingCounts.getOrDefault(suspension.getHash(), 0);
      if (remainingCount > 0) {
        remainingCounts.put(suspension.getHash(), remainingCount - 1);
        beacon.add(new AssignmentBatch(List.of(suspension)));
      }
    }
  }

  private void updateNewest(int beaconCount) {
    versionSum = table.getSuspensionVersionSum();
    newest =
        table.listSuspensions().stream().limit(MAX_SUSPENSION_COUNT).collect(Collectors.toList());
    List<Integer> hashes = newest.stream().map(Assignment::getHash).collect(Collectors.toList());
    remainingCounts.keySet().retainAll(hashes);
    hashes.forEach(hash -> remainingCounts.putIfAbsent(hash, beaconCount));
  }
}
