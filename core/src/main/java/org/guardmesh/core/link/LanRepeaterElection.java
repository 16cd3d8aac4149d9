package org.guardmesh.core.link;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Decides which node repeats a sender's LAN broadcasts for a member whose link report omits that
 * sender. It is the lowest device that receives the sender and has a two-way link to the member.
 */
final class LanRepeaterElection {
  /** Longer than a handshake and the next link report take, so that a boot causes no repeats. */
  private static final long MIN_NEIGHBOR_AGE_US = 4_000_000;

  /** Two members first hear a third within this time of each other. */
  private static final long DISCOVERY_SPREAD_US = 1_000_000;

  private static final long CACHE_LIFETIME_US = 250_000;

  private final NodeContext context;
  private final NeighborTable table;
  private final Map<Neighbor, Boolean> resultsBySender = new HashMap<>();
  private long clearedUs = Timer.DISTANT_PAST_US;

  LanRepeaterElection(NodeContext context, NeighborTable table) {
    this.context = context;
    this.table = table;
  }

  boolean isRepeaterFor(Neighbor sender) {
    if (sender.getMedium() != Medium.LAN) {
      return false;
    }
    if (context.getNowUs() - clearedUs >= CACHE_LIFETIME_US) {
      clearedUs = context.getNowUs();
      resultsBySender.clear();
    }
    return resultsBySender.computeIfAbsent(sender, this::computeResult);
  }

  private boolean computeResult(Neighbor sender) {
    if (!isEstablished(sender)) {
      return false;
    }
    List<Neighbor> members = table.getNeighbors(Medium.LAN);
    for (Neighbor member : members) {
      if (member.getId() != sender.getId()
          && !receivesFrom(member, sender)
          && reportsTwoWayLink(member, context.getDeviceId())
          && member.getStableCost() != Neighbor.UNUSABLE_COST
          && members.stream().noneMatch(other -> isLowerRepeater(other, sender, member))) {
        return true;
      }
    }
    return false;
  }

  private boolean isLowerRepeater(Neighbor other, Neighbor sender, Neighbor member) {
    return other.getId() < context.getDeviceId()
        && receivesFrom(other, sender)
        && reportsTwoWayLink(member, other.getId())
        && !other.isLost()
        && !isStartingAfter(other, sender);
  }

  /** Returns whether {@code other} has known {@code sender} too briefly to repeat it yet. */
  private boolean isStartingAfter(Neighbor other, Neighbor sender) {
    return other.createdUs - sender.createdUs > DISCOVERY_SPREAD_US
        && context.getNowUs() - other.createdUs < MIN_NEIGHBOR_AGE_US + DISCOVERY_SPREAD_US;
  }

  private boolean isEstablished(Neighbor neighbor) {
    return context.getNowUs() - neighbor.createdUs >= MIN_NEIGHBOR_AGE_US && neighbor.isVerified();
  }

  /** All candidates read the member's one report, so they agree even while it boots. */
  private static boolean reportsTwoWayLink(Neighbor member, int deviceId) {
    return member.getCostTo(deviceId) == Neighbor.LAN_COST;
  }

  private static boolean receivesFrom(Neighbor receiver, Neighbor sender) {
    return receiver.report.indexOf(sender.getId()) >= 0;
  }
}
