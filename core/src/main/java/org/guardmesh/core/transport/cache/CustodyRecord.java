package org.guardmesh.core.transport.cache;

import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Custody;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in taking one chunk to command.
 *
 * <p>Costs in the gradient fluctuate, so each handover fixes a strictly lower cost, and a custodian
 * releases the chunk only for a lower cost than its own. The chunk therefore cannot loop, and
 * always has a custodian.
 */
public final class CustodyRecord {
  private enum Phase {
    /** Others have custody; this node only overhears them. */
    OBSERVING,
    /** Named as a candidate, and waiting for its slot or for missing symbols. */
    OFFERED,
    /** Responsible until a node closer to command claims the chunk. */
    HOLDING,
    DONE
  }

  private static final int UNKNOWN_COST = Integer.MAX_VALUE;

  private Phase phase = Phase.OBSERVING;
  private CommandPath path = CommandPath.MESH;
  private int cost = UNKNOWN_COST;
  private @Nullable Neighbor offerer;
  private int slotIndex;
  private long slotUs;
  private int laterSlotCount;
  private long slotsEndUs;
  private List<Neighbor> candidates = List.of();
  private int attemptCount;
  private int waitCount;
  private int visitCount;
  private int unansweredCount;
  private long timeoutUs;

  public CommandPath getPath() {
    return path;
  }

  /** Returns the lowest cost on its path at which the chunk is known to have had a custodian. */
  public int getCost() {
    return cost;
  }

  public boolean isOffered() {
    return phase == Phase.OFFERED;
  }

  /** Returns whether the latest custodian that this node knows of is another node. */
  public boolean isClaimed() {
    return phase == Phase.OBSERVING;
  }

  public boolean isHolding() {
    return phase == Phase.HOLDING;
  }

  /** Returns whether this node neither awaits a claim nor owes one. */
  public boolean isSettled() {
    return phase != Phase.HOLDING && offerer == null;
  }

  /** Returns the neighbor whose offer this node has yet to answer, if any. */
  public @Nullable Neighbor getOfferer() {
    return offerer;
  }

  public int getSlotIndex() {
    return slotIndex;
  }

  public long getSlotUs() {
    return slotUs;
  }

  /** Returns when the last candidate's slot ends. */
  public long getSlotsEndUs() {
    return slotsEndUs;
  }

  public List<Neighbor> getCandidates() {
    return candidates;
  }

  public boolean isOfferedOn(Egress egress) {
    return !candidates.isEmpty() && Egress.toward(candidates.get(0)).equals(egress);
  }

  /** Returns how often this node has taken custody of the chunk. */
  public int getVisitCount() {
    return visitCount;
  }

  public int getAttemptCount() {
    return attemptCount;
  }

  /**
   * Returns how often this node has kept the chunk without an offer, since it last took custody.
   */
  public int getWaitCount() {
    return waitCount;
  }

  /**
   * Counts an offer that has timed out, and returns how many have since a candidate was last heard.
   */
  public int countTimeout() {
    return ++unansweredCount;
  }

  public void onCandidateHeard() {
    unansweredCount = 0;
  }

  public long getTimeoutUs() {
    return timeoutUs;
  }

  public void setTimeoutUs(long timeoutUs) {
    this.timeoutUs = timeoutUs;
  }

  /** Offers a chunk to its own source. */
  public void offerLocally(CommandPath firstPath) {
    path = firstPath;
    phase = Phase.OFFERED;
  }

  /** Returns whether {@code statement} is about a path that the chunk has left. */
  public boolean supersedes(Custody statement) {
    return statement.path() != path
        && cost != UNKNOWN_COST
        && !statement.path().isFallbackFor(path);
  }

  /**
   * Applies a neighbor's statement.
   *
   * @param index this node's position among the candidates, or -1
   * @param startUs when the first candidate's slot starts
   */
  public void merge(
      Neighbor sender, Custody statement, int index, long startUs, long slotLengthUs) {
    // A chunk whose path has failed starts again on the next, even through earlier custodians.
    if (statement.path() != path || statement.cost() < cost) {
      path = statement.path();
      cost = statement.cost();
      phase = Phase.OBSERVING;
      offerer = null;
    }
    if (index >= 0) {
      offerer = sender;
      slotIndex = index;
      laterSlotCount = statement.candidates().length - index;
      slotUs = startUs + index * slotLengthUs;
      slotsEndUs = startUs + statement.candidates().length * slotLengthUs;
      phase = phase == Phase.OBSERVING && statement.cost() == cost ? Phase.OFFERED : phase;
    } else if (sender.equals(offerer) || statement.candidates().length == 0) {
      // The offer has been withdrawn, or another candidate has answered it.
      offerer = null;
      phase = phase == Phase.OFFERED ? Phase.OBSERVING : phase;
    }
  }

  /** Answers an offer that does not name this node at {@code timeUs}, unless another node does. */
  public void addUnlistedOffer(Neighbor sender, Custody offer, long timeUs) {
    offerer = sender;
    slotIndex = offer.candidates().length;
    laterSlotCount = 0;
    slotUs = timeUs;
    slotsEndUs = timeUs;
    phase = phase == Phase.OBSERVING && !isPast(offer) ? Phase.OFFERED : phase;
  }

  /** Returns whether the chunk is known to have a custodian beyond the sender of {@code offer}. */
  public boolean isPast(Custody offer) {
    return supersedes(offer) || (offer.path() == path && cost < offer.cost());
  }

  /**
   * Ends the pending offer, and returns whether this node has taken custody. An earlier slot yields
   * a lower cost, so of two claims that cross, the earlier candidate's wins.
   */
  public boolean answerOffer(boolean isCommand) {
    offerer = null;
    if (phase != Phase.OFFERED) {
      return false;
    }
    phase = Phase.DONE;
    attemptCount = 0;
    waitCount = 0;
    visitCount++;
    unansweredCount = 0;
    cost = isCommand ? 0 : Math.max(1, cost - 1 - laterSlotCount);
    return true;
  }

  /** Lowers the chunk's cost to this custodian's own, once no competing claim is expected. */
  public void commit(int ownCost) {
    cost = Math.max(1, Math.min(cost, ownCost));
  }

  /** Keeps the chunk without offering it until {@code timeUs}. */
  public void holdUntil(long timeUs) {
    phase = Phase.HOLDING;
    candidates = List.of();
    timeoutUs = timeUs;
  }

  public void switchPath(CommandPath fallback, int ownCost) {
    path = fallback;
    cost = ownCost;
    visitCount = Math.min(visitCount, 1);
    attemptCount = 0;
    unansweredCount = 0;
  }

  public void hold(List<Neighbor> newCandidates) {
    phase = Phase.HOLDING;
    candidates = newCandidates;
    if (newCandidates.isEmpty()) {
      waitCount++;
    } else {
      attemptCount++;
    }
    timeoutUs = Timer.NEVER;
  }

  public void abandon() {
    phase = Phase.DONE;
  }
}
