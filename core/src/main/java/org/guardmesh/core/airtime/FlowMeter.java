package org.guardmesh.core.airtime;

import java.util.function.Consumer;
import org.guardmesh.core.platform.Timer;

/**
 * The share of time that one stream occupies around this node: all of its frames that the node
 * sends or overhears, repairs and requests included, at their nominal airtime.
 */
public final class FlowMeter extends Flow {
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

  private final Consumer<FlowMeter> shedListener;
  private final double[] chargesUs = new double[Usage.values().length];
  private final double[] shares = new double[chargesUs.length];

  private long chargedUs = Timer.DISTANT_PAST_US;

  private double lateCount;
  private long overdueUs = Timer.DISTANT_PAST_US;

  /** The weight that the averages have gathered since the flow started, from 0 to 1. */
  private double totalWeight;

  private boolean isActive;

  /** Creates a meter; {@code shedListener} runs when this node decides to stop the flow. */
  FlowMeter(long rank, Consumer<FlowMeter> shedListener) {
    super(rank);
    this.shedListener = shedListener;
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
    return totalWeight == 0 || state.isStopped() ? 0 : getBaseShare() * (1 / totalWeight - 1);
  }

  /** Records a chunk that has waited too long at this node. */
  public void onLateChunk(double weight) {
    lateCount += weight;
  }

  /** Returns the decaying count of late chunks. */
  double getLateCount() {
    return lateCount;
  }

  long getOverdueUs() {
    return overdueUs;
  }

  void setOverdueUs(long overdueUs) {
    this.overdueUs = overdueUs;
  }

  void clearLateCount() {
    lateCount = 0;
  }

  @Override
  void onShed() {
    shedListener.accept(this);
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
    isActive = state.isStopped() || nowUs - chargedUs < IDLE_TIMEOUT_US;
    return isActive;
  }
}
