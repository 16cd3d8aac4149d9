package org.guardmesh.core.airtime;

import org.guardmesh.core.platform.Timer;

/**
 * The share of time that one stream occupies around this node: all of its frames that the node
 * sends or overhears, repairs and requests included, at their nominal airtime.
 */
public final class FlowMeter {
  private static final long IDLE_TIMEOUT_US = 3_000_000;
  private static final double LATE_TIME_CONSTANT_US = 500_000;

  /** What a frame is for. */
  public enum Usage {
    /** Voice, base video or previews for guards. */
    TREE,
    /** The same on their way to command. */
    TRANSIT,
    ENHANCEMENT
  }

  private final Runnable terminationListener;
  private final double[] chargesUs = new double[Usage.values().length];
  private final double[] shares = new double[chargesUs.length];
  private long rank;
  private long chargedUs = Timer.DISTANT_PAST_US;
  private long terminatedUs = Timer.DISTANT_PAST_US;
  private double lateCount;

  /** The weight that the averages have gathered since the flow started, from 0 to 1. */
  private double totalWeight;

  private boolean isActive;
  private boolean isTerminated;
  private boolean isOwnDecision;

  /** Creates a meter; {@code terminationListener} runs when this node decides to stop the flow. */
  public FlowMeter(long rank, Runnable terminationListener) {
    this.rank = rank;
    this.terminationListener = terminationListener;
  }

  public long getRank() {
    return rank;
  }

  public void setRank(long rank) {
    this.rank = rank;
  }

  public double getShare(Usage usage) {
    return shares[usage.ordinal()];
  }

  /** Returns the share without enhancement. */
  public double getBaseShare() {
    return getShare(Usage.TREE) + getShare(Usage.TRANSIT);
  }

  /** Returns the base share that the flow takes, but that is too recent to show in the average. */
  double getUnmeasuredShare() {
    return totalWeight == 0 || isTerminated ? 0 : getBaseShare() * (1 / totalWeight - 1);
  }

  /** Records a chunk that has waited too long at this node. */
  public void onLateChunk(double weight) {
    lateCount += weight;
  }

  /** Returns the decaying count of late chunks. */
  double getLateCount() {
    return lateCount;
  }

  void clearLateCount() {
    lateCount = 0;
  }

  boolean isTerminated() {
    return isTerminated;
  }

  long getTerminatedUs() {
    return terminatedUs;
  }

  void terminate(boolean isOwnDecision, long nowUs) {
    isTerminated = true;
    this.isOwnDecision = isOwnDecision;
    terminatedUs = nowUs;
    if (isOwnDecision) {
      terminationListener.run();
    }
  }

  void resume() {
    isTerminated = false;
  }

  /** Adds a frame, and returns whether it starts a period of activity. */
  boolean charge(Usage usage, long airtimeUs, long nowUs) {
    boolean isStarting = !isActive;
    isActive = true;
    totalWeight = isStarting ? 0 : totalWeight;
    chargesUs[usage.ordinal()] += (double) airtimeUs;
    chargedUs = nowUs;
    return isStarting;
  }

  /**
   * Averages in the last {@code elapsedUs} with {@code weight}, and returns whether it is active.
   */
  boolean update(double elapsedUs, double weight, long nowUs) {
    for (int index = 0; index < shares.length; index++) {
      shares[index] += weight * (chargesUs[index] / elapsedUs - shares[index]);
      chargesUs[index] = 0;
    }
    totalWeight += weight * (1 - totalWeight);
    lateCount *= LATE_TIME_CONSTANT_US / (elapsedUs + LATE_TIME_CONSTANT_US);
    isActive = isTerminated || nowUs - chargedUs < IDLE_TIMEOUT_US;
    return isActive;
  }

  /** Returns whether the flow is stopped here only because a neighbor has announced that. */
  public boolean isTerminatedByNeighbor() {
    return isTerminated && !isOwnDecision;
  }
}
