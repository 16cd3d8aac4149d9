package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.guardmesh.core.airtime.CongestionSignal.Cause;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * The choked cells through which a relay receives the feeds that the radio has refused. Guards in
 * one cell cannot see each other's flows, but the relay sees them all. While a queue stands, what
 * arrives is the capacity. See journal/design/cell-offload.md.
 */
public final class CellBottleneck {
  /** With a shorter standing queue, the cell can still be idle at times. */
  private static final long BUSY_QUEUE_US = 140_000;

  /** With a longer one, frames arrive close to their deadline, and parity after it. */
  private static final long MAX_QUEUE_US = 750_000;

  /** The limit while the cell may carry the alerts of a bridge. */
  private static final long MAX_BRIDGED_QUEUE_US = 400_000;

  /** A mean standing queue of this length within this time shows that the cell is nearly full. */
  private static final long SHORT_QUEUE_US = 35_000;

  private static final long SHORT_QUEUE_MEMORY_US = 2_000_000;

  /** A smaller excess over the capacity can be an error of its estimate. */
  private static final double TOLERATED_EXCESS_SHARE = 0.08;

  /** The time constant of the capacity, counting only the time in which a queue stands. */
  private static final double CAPACITY_TIME_CONSTANT_US = 2_000_000;

  /** Without a queue for this long, the capacity may have grown, and one more flow tests it. */
  private static final long CAPACITY_LIFETIME_US = 30_000_000;

  private static final long MAX_SAMPLE_SPACING_US = 300_000;

  /** This many flows start at once in a cell that has shown no limit, and that has no bridge. */
  private static final int INITIAL_FLOW_COUNT = 3;

  /** Media without another path keeps this multiple of its rate, so that the rate can grow. */
  private static final double OTHER_MEDIA_FACTOR = 2;

  private static final double OTHER_MEDIA_TIME_CONSTANT_US = 2_000_000;

  private final List<CellFlow> flows = new ArrayList<>(0);
  private final FlowController controller =
      new FlowController(
          new Bottleneck() {
            @Override
            public double getHeadroom(long rank) {
              return flows.stream().anyMatch(flow -> flow.getRank() == rank && fits(flow)) ? 1 : -1;
            }

            @Override
            public Collection<CellFlow> getFlows() {
              return flows;
            }

            @Override
            public double getTolerance(Flow flow) {
              return flow.equals(trialFlow) ? 0 : 1;
            }
          },
          Thresholds.CELL);

  /** In bytes a second, like all rates here. */
  private double capacity;

  private double meanThroughput;
  private double otherMediaRate;
  private long otherMediaUs;

  /** The last flow that started without a known capacity. It is the first to stop. */
  private @Nullable CellFlow trialFlow;

  private long sampledUs = Timer.DISTANT_PAST_US;
  private long sampledDurationUs;
  private long nearlyFullUs = Timer.DISTANT_PAST_US;
  private long updatedUs;
  private boolean isBlocked;
  private boolean hasBridge;

  /** Adds {@code flow} to those that ask for the cell, unless it is among them. */
  public void add(CellFlow flow) {
    if (!flows.contains(flow)) {
      flows.add(flow);
    }
  }

  /** Removes a flow whose source has stopped asking. A stopped flow keeps its backoff. */
  public void remove(CellFlow flow) {
    if (flows.remove(flow) && flow.isAdmitted()) {
      controller.release(flow);
    }
  }

  /** Records {@code byteCount} bytes of voice or video that a choked cell carries unasked. */
  public void onOtherMedia(int byteCount, long nowUs) {
    otherMediaRate = getOtherMediaRate(nowUs) + 1e6 * byteCount / OTHER_MEDIA_TIME_CONSTANT_US;
    otherMediaUs = nowUs;
  }

  /**
   * Stops the flows that the cell cannot carry, and admits those that it can, in rank order.
   *
   * @param hasOverdueAlerts whether alerts need all of the uplinks' capacity
   * @param hasBridge whether any guards depend on an uplink for their alerts
   */
  public void update(boolean hasOverdueAlerts, boolean hasBridge, long nowUs) {
    this.hasBridge = hasBridge;
    long elapsedUs = Math.max(1, Math.min(MAX_SAMPLE_SPACING_US, nowUs - updatedUs));
    updatedUs = nowUs;
    flows.sort(Comparator.comparingLong(Flow::getRank));
    long queueUs = flows.stream().mapToLong(flow -> flow.getStandingQueueUs(nowUs)).max().orElse(0);
    updateCapacity(queueUs, elapsedUs);
    long maxQueueUs = hasBridge ? MAX_BRIDGED_QUEUE_US : MAX_QUEUE_US;
    double excessRate = getExcessRate(capacity);
    isBlocked = hasOverdueAlerts || queueUs > maxQueueUs / 2;
    if (hasOverdueAlerts) {
      shed(Cause.OVERDUE_ALERTS, CongestionSignal.ALL, 0);
    } else if (queueUs > maxQueueUs || (queueUs > BUSY_QUEUE_US && excessRate > 0)) {
      // A flow that meets a much shorter queue is in another cell.
      shed(Cause.UPLINK_QUEUE, Math.max(1, excessRate), queueUs / 4);
    }
    for (CellFlow flow : flows) {
      if (!flow.isAdmitted()) {
        admitIfFitting(flow);
      }
    }
  }

  private void admitIfFitting(CellFlow flow) {
    double limit = getRateLimit();
    controller.requestAdmission(flow, updatedUs);
    if (flow.isAdmitted()) {
      flow.onAdmitted();
      trialFlow = limit == Double.POSITIVE_INFINITY ? flow : null;
      if (getExcessRate(limit) > 0) {
        shed(Cause.OVERLOAD, getExcessRate(limit), 0);
      }
    }
  }

  private void updateCapacity(long queueUs, long elapsedUs) {
    double meanQueueUs =
        flows.stream()
            .filter(CellFlow::isAdmitted)
            .mapToLong(flow -> flow.getStandingQueueUs(updatedUs))
            .average()
            .orElse(0);
    nearlyFullUs = meanQueueUs > SHORT_QUEUE_US ? updatedUs : nearlyFullUs;
    double throughput =
        flows.stream().mapToDouble(flow -> flow.getThroughput(updatedUs)).sum()
            + getOtherMediaRate(updatedUs);
    meanThroughput += elapsedUs / CAPACITY_TIME_CONSTANT_US * (throughput - meanThroughput);
    if (queueUs > BUSY_QUEUE_US) {
      sampledDurationUs = elapsedUs + (isCapacityKnown() ? sampledDurationUs : 0);
      double weight = elapsedUs / Math.min(CAPACITY_TIME_CONSTANT_US, (double) sampledDurationUs);
      capacity += weight * (throughput - capacity);
      sampledUs = updatedUs;
    } else if (isCapacityKnown()) {
      // A sample is too low if only one guard's keyframe caused its queue.
      capacity = Math.max(capacity, (1 + TOLERATED_EXCESS_SHARE) * meanThroughput);
    }
  }

  private boolean isCapacityKnown() {
    return updatedUs - sampledUs < CAPACITY_LIFETIME_US;
  }

  /** Without a known capacity, one more flow starts whenever the others have met no queue. */
  private double getRateLimit() {
    if (isCapacityKnown()) {
      return capacity;
    }
    int initialCount = hasBridge || capacity > 0 ? 1 : INITIAL_FLOW_COUNT;
    boolean hasRoom =
        flows.stream().filter(CellFlow::isAdmitted).count() < initialCount
            || (updatedUs - nearlyFullUs > SHORT_QUEUE_MEMORY_US
                && flows.stream()
                    .allMatch(flow -> !flow.isAdmitted() || flow.isMeasured(updatedUs)));
    return hasRoom
        ? Double.POSITIVE_INFINITY
        : (1 + TOLERATED_EXCESS_SHARE) * sumRates(flow -> true);
  }

  private boolean fits(CellFlow candidate) {
    return !isBlocked
        && sumRates(flow -> !flow.yieldsTo(candidate)) + candidate.getRate() <= getRateLimit();
  }

  private double getExcessRate(double limit) {
    return sumRates(flow -> true) - (1 + TOLERATED_EXCESS_SHARE) * limit;
  }

  /** Returns the rate of the other media, and of the admitted flows that meet {@code condition}. */
  private double sumRates(Predicate<CellFlow> condition) {
    return OTHER_MEDIA_FACTOR * getOtherMediaRate(updatedUs)
        + flows.stream()
            .filter(flow -> flow.isAdmitted() && condition.test(flow))
            .mapToDouble(CellFlow::getRate)
            .sum();
  }

  private double getOtherMediaRate(long nowUs) {
    return otherMediaRate * Math.exp((otherMediaUs - nowUs) / OTHER_MEDIA_TIME_CONSTANT_US);
  }

  private void shed(Cause cause, double excessRate, long minQueueUs) {
    for (CellFlow flow : flows) {
      boolean isQueued = flow.getLeastDelayUs(updatedUs) >= minQueueUs;
      flow.setLoad(flow.isAdmitted() && isQueued ? flow.getRate() : 0);
    }
    controller.onSignal(
        new CongestionSignal(cause, FlowRank.FIRST_VIDEO, excessRate, 0, 0), updatedUs);
  }
}
