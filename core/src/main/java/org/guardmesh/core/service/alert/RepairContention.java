package org.guardmesh.core.service.alert;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.Medium;

/**
 * Estimates how many radio neighbors need repair at once, so that together they stay within a share
 * of the channel. Without it, their requests collide with the flood and cause more losses.
 *
 * <p>The measure is how often two successive digests differ. One node that catches up hears equal
 * digests and runs at full speed, whereas in a storm nearly all differ.
 */
final class RepairContention {
  private static final double GAIN = 1.0 / 16;

  /** The channel time that one repair round may claim, at {@link #NOMINAL_UTILIZATION}. */
  private static final long SLOT_US = 15_000;

  private static final double NOMINAL_UTILIZATION = 0.4;
  private static final long MAX_BACKOFF_US = 250_000;

  /** Raises the limit in a large neighborhood, which it keeps to about 250 requests a second. */
  private static final long MAX_BACKOFF_PER_NEIGHBOR_US = 8_000;

  /** From this backoff on, replies are broadcast, since other neighbors lack the same records. */
  private static final long SHARING_BACKOFF_US = 30_000;

  /** A crowded channel delivers only about ten digests a second. */
  private static final double CROWD_GAIN = 1.0 / 4;

  /** A crowded channel delivers some tens of frames a second, and most must carry records. */
  private static final long CROWD_SLOT_US = 150_000;

  private static final long MAX_CROWD_BACKOFF_US = 3_000_000;
  private static final double STORM_DISAGREEMENT = 0.5;

  /** Keeps a neighborhood's broadcast summaries to about 2% of the channel. */
  private static final long SUMMARY_SLOT_US = 15_000;

  private static final long MIN_SUMMARY_INTERVAL_US = 250_000;
  private static final long MAX_SUMMARY_INTERVAL_US = 1_000_000;

  private final LinkLayer link;
  private int previousHash;
  private double disagreement;

  RepairContention(LinkLayer link) {
    this.link = link;
  }

  void onRadioDigest(Digest digest) {
    boolean isCrowded = link.isCrowded();
    double gain = isCrowded ? CROWD_GAIN : GAIN;
    disagreement += gain * ((digest.hash() == previousHash ? 0 : 1) - disagreement);
    previousHash = digest.hash();
  }

  /** Returns the length of the interval over which this node spreads its next radio request. */
  long getBackoffUs() {
    int neighborCount = link.getNeighbors(Medium.RADIO).size();
    double contenders = disagreement * disagreement * neighborCount;
    if (link.isCrowded()) {
      return Math.min(MAX_CROWD_BACKOFF_US, (long) (CROWD_SLOT_US * contenders));
    }
    double load = link.getLoadMonitor().getUtilization() / NOMINAL_UTILIZATION;
    return Math.min(
        Math.max(MAX_BACKOFF_US, MAX_BACKOFF_PER_NEIGHBOR_US * neighborCount),
        (long) (SLOT_US * contenders * load * load));
  }

  /**
   * Returns whether most neighbors need repair on a {@link LinkLayer#isColliding colliding}
   * channel.
   */
  boolean isCrowdStorm() {
    return disagreement > STORM_DISAGREEMENT && link.isColliding();
  }

  /** Returns the mean time between the broadcast summaries of a node that lags. */
  long getSummaryIntervalUs() {
    LoadMonitor load = link.getLoadMonitor();
    double maxUs = MAX_SUMMARY_INTERVAL_US * load.getSlowdown();
    double intervalUs = SUMMARY_SLOT_US * disagreement * load.getContention();
    return (long) Math.max(MIN_SUMMARY_INTERVAL_US, Math.min(intervalUs, maxUs));
  }

  boolean isHigh() {
    return getBackoffUs() >= SHARING_BACKOFF_US;
  }
}
