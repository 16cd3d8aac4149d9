package org.guardmesh.core.service.alert.channel;

import java.util.BitSet;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.record.Digest;

/**
 * Estimates how many radio neighbors request or send repairs at once, so that together they stay
 * within a share of the channel. Without it, their frames collide and cause more losses.
 *
 * <p>The main measure is how often two successive digests differ. One node that catches up hears
 * equal digests and runs at full speed, whereas in a storm nearly all differ. The constants are
 * from journal/design/alert-repair.md and journal/design/alert-gossip.md.
 */
public final class RepairContention {
  /** The highest access class has only four backoff slots, which is too few for more contenders. */
  static final int MAX_UNCONGESTED_NEIGHBOR_COUNT = 11;

  private static final double GAIN = 1.0 / 16;

  /** A crowded channel delivers only about ten digests a second. */
  private static final double CROWD_GAIN = 1.0 / 4;

  /** The channel time that one repair round may claim, at {@link #NOMINAL_UTILIZATION}. */
  private static final long SLOT_US = 15_000;

  private static final double NOMINAL_UTILIZATION = 0.4;
  private static final long MAX_BACKOFF_US = 250_000;

  /** Raises the limit in a large neighborhood, which it keeps to about 250 requests a second. */
  private static final long MAX_BACKOFF_PER_NEIGHBOR_US = 8_000;

  /** From this backoff on, replies are broadcast, since other neighbors lack the same records. */
  private static final long SHARING_BACKOFF_US = 30_000;

  /** Leaves a congested channel to broadcast records, with about 20 fetches a nominal second. */
  private static final long CONGESTED_SLOT_US = 100_000;

  /** Bridges the samples in which a colliding channel reads as free. */
  private static final long CONGESTION_HOLD_US = 1_000_000;

  private static final double STORM_DISAGREEMENT = 0.5;
  private static final double LONE_LAGGARD_SHARE = 0.1;

  /** Keeps a neighborhood's separate filters to about 2% of the channel. */
  private static final long FILTER_SLOT_US = 15_000;

  private static final long MIN_FILTER_INTERVAL_US = 250_000;
  private static final long MAX_FILTER_INTERVAL_US = 1_000_000;

  /** With one full datagram in each turn, holders fill about half of the channel. */
  private static final long TURN_SLOT_US = 2_500;

  /** A large room has more contenders than it can count, so the slot grows up to this count. */
  private static final double LARGE_ROOM_HOLDER_COUNT = 150;

  private static final double LARGE_ROOM_SLOT_GROWTH = 1.5;

  /** A node that is ahead of all its neighbors has the rarest records, and takes more turns. */
  private static final double LEADER_TURN_FACTOR = 0.25;

  private static final long MAX_TURN_INTERVAL_US = 10_000_000;

  /** The least slowdown that can make most neighbors silent. */
  private static final double SILENT_SLOWDOWN = 4;

  /** Two beacon intervals with their jitter. */
  private static final double MAX_SILENT_INTERVALS = 2.2;

  private final SilenceDetector silence = new SilenceDetector();
  private final NodeContext context;
  private final LinkLayer link;
  private int previousHash;
  private long congestedUntilUs = Long.MIN_VALUE;

  /** The share of digests that differ from the one heard before. */
  private double disagreement;

  /** The share of digests that equal this node's own. */
  private double agreement;

  /** The share of digests with at least as many records as this node's own. */
  private double aheadShare;

  RepairContention(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    link.addBeaconSource((medium, beacon) -> sampleSilence(medium));
  }

  public void onRadioDigest(Digest digest, Digest own) {
    boolean isEqual = digest.count() == own.count() && digest.hash() == own.hash();
    double gain = isCrowded() ? CROWD_GAIN : GAIN;
    disagreement += gain * ((digest.hash() == previousHash ? 0 : 1) - disagreement);
    agreement += gain * ((isEqual ? 1 : 0) - agreement);
    aheadShare += gain * ((digest.count() >= own.count() ? 1 : 0) - aheadShare);
    previousHash = digest.hash();
    if (isColliding()) {
      congestedUntilUs = context.getNowUs() + CONGESTION_HOLD_US;
    }
  }

  /** Returns whether floods and unicasts would mostly collide, so that gossip replaces them. */
  boolean isCongested() {
    return context.getNowUs() < congestedUntilUs
        || isColliding()
        || (link.getLoadMonitor().isSaturated()
            && getNeighborCount() > MAX_UNCONGESTED_NEIGHBOR_COUNT);
  }

  /** Returns the length of the interval over which this node spreads its next radio request. */
  public long getBackoffUs() {
    LoadMonitor load = link.getLoadMonitor();
    if (isCongested()) {
      return (long) (CONGESTED_SLOT_US * getLaggardShare() * getContenderCount() * getSlowdown());
    }
    double contenders = disagreement * disagreement * getNeighborCount();
    double loadFactor = load.getUtilization() / NOMINAL_UTILIZATION;
    return Math.min(
        Math.max(MAX_BACKOFF_US, MAX_BACKOFF_PER_NEIGHBOR_US * getNeighborCount()),
        (long) (SLOT_US * contenders * loadFactor * loadFactor));
  }

  public boolean isHigh() {
    return getBackoffUs() >= SHARING_BACKOFF_US;
  }

  /**
   * Returns whether most neighbors need repair on a {@link LinkLayer#isColliding colliding}
   * channel.
   */
  public boolean isCrowdStorm() {
    return disagreement > STORM_DISAGREEMENT && isColliding();
  }

  /** Returns whether the neighbors all have the same records, and more than this node. */
  public boolean isLoneLaggard() {
    return getLaggardShare() < LONE_LAGGARD_SHARE && aheadShare > 1 - LONE_LAGGARD_SHARE;
  }

  /** Returns the mean time between the separate filters of a node that lags. */
  public long getFilterIntervalUs() {
    double share = isColliding() ? getLaggardShare() : disagreement;
    double maxUs = MAX_FILTER_INTERVAL_US * getSlowdown();
    return (long)
        Math.max(
            MIN_FILTER_INTERVAL_US,
            Math.min(FILTER_SLOT_US * share * getContenderCount() * getSlowdown(), maxUs));
  }

  /** Returns how many neighbors at least have records to broadcast: all, if all logs differ. */
  public double getMinHolderCount() {
    return disagreement * getContenderCount();
  }

  /** Returns the longest wait for a turn to broadcast among about {@code assumedCount} holders. */
  public long getTurnIntervalUs(int assumedCount) {
    double holderCount = Math.max(Math.max(1, assumedCount), getMinHolderCount());
    double slotUs =
        TURN_SLOT_US
            * (1 + LARGE_ROOM_SLOT_GROWTH * Math.min(1, holderCount / LARGE_ROOM_HOLDER_COUNT))
            * (LEADER_TURN_FACTOR + 2 * (1 - LEADER_TURN_FACTOR) * aheadShare);
    return (long) Math.min(MAX_TURN_INTERVAL_US, slotUs * holderCount * getSlowdown());
  }

  /** Returns the share of neighbors that lag too, if this node does. */
  private double getLaggardShare() {
    return Math.max(agreement, disagreement);
  }

  /** Returns {@link SilenceDetector#isSilent}. */
  boolean isSilent() {
    return silence.isSilent(context.getNowUs());
  }

  boolean isCrowded() {
    return link.isCrowded() || isSilent();
  }

  boolean isColliding() {
    return link.isColliding() || isSilent();
  }

  double getSlowdown() {
    return Math.max(link.getLoadMonitor().getSlowdown(), isSilent() ? SILENT_SLOWDOWN : 1);
  }

  int getContenderCount() {
    return Math.max(
        link.getLoadMonitor().getContenderCount(), silence.getMinNeighborCount(context.getNowUs()));
  }

  int getNeighborCount() {
    return Math.max(
        link.getNeighbors(Medium.RADIO).size(), silence.getMinNeighborCount(context.getNowUs()));
  }

  private void sampleSilence(Medium medium) {
    if (medium != Medium.RADIO) {
      return;
    }
    if (context.getHost().getRadioBusyUs() != Host.UNAVAILABLE && link.getLoadMonitor().isQuiet()) {
      // The driver would measure a jam, so the silent neighbors have left.
      silence.reset();
      return;
    }
    long nowUs = context.getNowUs();
    // A restarted device has an entry for each recent boot.
    BitSet listedIds = new BitSet();
    BitSet heardIds = new BitSet();
    for (Neighbor neighbor : link.getNeighbors(medium)) {
      long silenceUs = nowUs - neighbor.getLastHeardUs();
      listedIds.set(neighbor.getId());
      if (silenceUs < MAX_SILENT_INTERVALS * neighbor.getBeaconIntervalUs()) {
        heardIds.set(neighbor.getId());
      }
    }
    silence.addSample(listedIds.cardinality(), heardIds.cardinality(), nowUs);
  }
}
