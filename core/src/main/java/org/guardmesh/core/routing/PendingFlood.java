package org.guardmesh.core.routing;

import java.util.List;
import java.util.function.Predicate;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;

/** A flood that this node may still send on the radio, with the evidence of who has it. */
final class PendingFlood {
  private static final int MAX_SENDERS = 12;
  private static final int MAX_TRANSMISSIONS = 4;

  /** The limit while a member that no other link leads to has not been heard forwarding. */
  private static final int MAX_PASSAGE_TRANSMISSIONS = 7;

  private static final int MIN_COPIES = 2;

  /** The chance of a neighbor having missed every copy that this node accepts. */
  private static final double MAX_MISS_PROBABILITY = 0.05;

  private static final double CLEAN_LINK_LOSS = 0.1;
  private static final double LOSS_PER_COST_DOUBLING = 0.08;

  /** Collisions grow with the receiver's load. The cap keeps backups from feeding an overload. */
  private static final double MAX_COLLISION_LOSS = 0.3;

  /** A body's shadow outlasts a flood, so a sender's second copy is worth less than its first. */
  private static final double REPEAT_LOSS = 0.4;

  final long key;

  /** The copy to send, with the cost of the best copy heard before the first transmission. */
  Flood flood;

  long deadlineUs;

  /** Whether the next deadline transmits unconditionally, as a member's first one does. */
  boolean isForwardDue;

  int transmissionCount;

  private final Neighbor[] senders = new Neighbor[MAX_SENDERS];
  private int senderCount;
  private int copyCount;

  PendingFlood(Flood flood) {
    this.key = flood.getKey();
    this.flood = flood;
  }

  void addCopy(Neighbor sender, Flood copy, int linkCost) {
    copyCount++;
    if (sender.getMedium() == Medium.RADIO && senderCount < MAX_SENDERS && !hasSender(sender)) {
      senders[senderCount++] = sender;
    }
    if (transmissionCount == 0
        && copy.cost() + linkCost < flood.cost()
        && copy.remainingHops() > 0) {
      flood = (flood.isRelayed() ? copy.toRelayed() : copy).advance(linkCost);
    }
  }

  int getCopyCount() {
    return copyCount;
  }

  /** Returns whether the copies heard so far leave a reason to transmit. */
  boolean isBackupNeeded(List<Neighbor> dependents, Predicate<Neighbor> isPassage) {
    if (transmissionCount > 0
        && transmissionCount < MAX_PASSAGE_TRANSMISSIONS
        && senderCount < MAX_SENDERS
        && dependents.stream().anyMatch(other -> isPassage.test(other) && !hasSender(other))) {
      return true;
    }
    if (transmissionCount >= MAX_TRANSMISSIONS) {
      return false;
    }
    // This test needs no topology, so it also holds while the backbone is stale or absent.
    if (copyCount == 0 || copyCount + transmissionCount < MIN_COPIES) {
      return true;
    }
    for (int index = 0; index < dependents.size(); index++) {
      Neighbor dependent = dependents.get(index);
      if (!dependent.isRemoved() && !isProbablyReached(dependent)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasSender(Neighbor neighbor) {
    for (int index = 0; index < senderCount; index++) {
      if (senders[index] == neighbor) {
        return true;
      }
    }
    return false;
  }

  private boolean isProbablyReached(Neighbor dependent) {
    // Senders past the limit are not recorded. They reach any device that is inside the crowd.
    if (hasSender(dependent)
        || (senderCount == MAX_SENDERS && dependent.getNeighborIds().length > MAX_SENDERS)) {
      return true;
    }
    double missProbability = 1;
    if (transmissionCount > 0) {
      missProbability =
          estimateLoss(dependent.getStableCost(), dependent)
              * Math.pow(REPEAT_LOSS, transmissionCount - 1);
    }
    for (int index = 0; index < senderCount && missProbability > MAX_MISS_PROBABILITY; index++) {
      missProbability *= estimateLoss(senders[index].getCostTo(dependent.getId()), dependent);
    }
    return missProbability <= MAX_MISS_PROBABILITY;
  }

  /** Estimates the loss of one broadcast to {@code receiver} over a link of {@code cost}. */
  private static double estimateLoss(int cost, Neighbor receiver) {
    int doublingCount =
        Integer.numberOfLeadingZeros(Neighbor.UNIT_COST) - Integer.numberOfLeadingZeros(cost);
    double loss =
        CLEAN_LINK_LOSS
            + LOSS_PER_COST_DOUBLING * doublingCount
            + Math.min(MAX_COLLISION_LOSS, receiver.getUtilization());
    return cost == Neighbor.UNUSABLE_COST ? 1 : Math.min(1, loss);
  }
}
