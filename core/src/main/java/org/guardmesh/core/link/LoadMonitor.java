package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.OpenedDatagram;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how full the radio channel is, here and at the neighbors.
 *
 * <p>Mesh airtime is counted from the frames sent and heard, plus what neighbors report having sent
 * beyond that (unicasts and lost frames). Total busy time comes from the driver or, without that
 * signal, from how long the neighbors' beacons wait for the channel.
 */
public final class LoadMonitor {
  private static final long SAMPLE_INTERVAL_US = 50_000;
  private static final double TIME_CONSTANT_US = 110_000;

  /** Each report moves the mean this much, and so does each sample of this node's own. */
  private static final double REPORT_GAIN = 0.12;

  /** If foreign traffic leaves less than this, each hop takes several attempts. */
  private static final double SATURATED_SHARE = 0.3;

  /** The slow average falls below this about a second after heavy foreign traffic starts. */
  private static final double JAMMED_SLOW_SHARE = 0.5;

  /** The collisions of the mesh's own traffic do not keep the slow average below this. */
  private static final double SEVERE_SLOW_SHARE = 0.25;

  private static final double SLOW_TIME_CONSTANT_US = 1_000_000;

  /** From about this many contenders on, most frames collide in the gaps of foreign traffic. */
  private static final int CROWD_NEIGHBOR_COUNT = 12;

  /**
   * With fewer contenders for each whole channel, losses come from hidden terminals and pass
   * without help.
   */
  private static final int MIN_COLLAPSE_CONTENTION = 80;

  private static final double QUIET_SHARE = 0.1;

  /**
   * Backoff and in-order delivery on a slow host widen the spacing of frames by up to this factor.
   */
  private static final double IDLE_SLOWDOWN = 1.1;

  private final Host host;
  private final CollisionMeter collisions = new CollisionMeter();
  private final DispersionMeter dispersion = new DispersionMeter();
  private final DriverWindow driverWindow = new DriverWindow();
  private final BootCrowdEstimator bootCrowd;

  /** Null while the radio reports its busy time. */
  private @Nullable ForeignLoadEstimator estimator;

  private long sampledUs;
  private long sampledBusyUs;

  private long totalSentUs;
  private long sampledSentUs;

  private long heardUs;
  private long totalHeardUs;
  private double slowdown = 1;
  private double unheardShare;

  private double ownShare;
  private double heardShare;
  private double busyShare;
  private double slowAvailableShare = 1;

  private double meanReport;
  private int minCrowdCount;
  private int contenderCount;

  public LoadMonitor(Host host) {
    this.host = host;
    sampledUs = host.getTimeUs();
    bootCrowd = new BootCrowdEstimator(sampledUs);
    sampledBusyUs = host.getRadioBusyUs();
  }

  /** Returns the share of time that the channel is busy here, foreign traffic included. */
  public double getBusyShare() {
    sampleIfDue();
    return busyShare;
  }

  /** Returns the share of time that mesh frames occupy here. */
  public double getMeshShare() {
    sampleIfDue();
    return Math.min(busyShare, ownShare + heardShare);
  }

  /** Returns the share of time that this node transmits. */
  public double getOwnShare() {
    return Math.min(getMeshShare(), ownShare);
  }

  /** Returns mesh airtime over the airtime that foreign traffic leaves, 0 to 1. */
  public double getUtilization() {
    return Math.min(getBusyShare(), getMeshShare() * slowdown);
  }

  /**
   * Returns how many times longer frames take than nominally, for a low rate or foreign traffic.
   */
  public double getSlowdown() {
    sampleIfDue();
    return slowdown;
  }

  /** Returns the nominal airtime of all frames that this node has sent or heard since boot. */
  public long getTotalObservedUs() {
    return totalSentUs + totalHeardUs;
  }

  /** Returns the share of time that foreign traffic leaves to the mesh; at least 0.02. */
  public double getAvailableShare() {
    return Math.max(0.02, getMeshShare() + 1 - getBusyShare());
  }

  /** Returns whether foreign traffic leaves so little that early retries only add collisions. */
  public boolean isSaturated() {
    return getAvailableShare() < SATURATED_SHARE;
  }

  /**
   * Returns whether the channel has been saturated for about a second. The collisions of a burst of
   * the mesh's own traffic also read as saturation, but end sooner.
   */
  public boolean isJammed() {
    return isSaturated() && slowAvailableShare < JAMMED_SLOW_SHARE;
  }

  /** Returns whether a heavy jam has lasted for about two seconds. */
  public boolean isSeverelyJammed() {
    return isSaturated() && slowAvailableShare < SEVERE_SLOW_SHARE;
  }

  /**
   * Returns whether {@code neighborCount} devices on a jammed channel are so many that each
   * optional frame costs more deliveries than it adds. Utilization cannot show this, because
   * collided frames look like foreign traffic.
   */
  public boolean isCrowded(int neighborCount) {
    return neighborCount >= CROWD_NEIGHBOR_COUNT && isJammed();
  }

  /** Returns whether so many devices contend that most frames have collided in the last second. */
  public boolean isCollapsed() {
    return collisions.isCollapsed(host.getTimeUs())
        && contenderCount >= CROWD_NEIGHBOR_COUNT
        && contenderCount / slowAvailableShare > MIN_COLLAPSE_CONTENTION;
  }

  DriverWindow getDriverWindow() {
    return driverWindow;
  }

  BootCrowdEstimator getBootCrowd() {
    return bootCrowd;
  }

  /** Estimates how many devices share the channel with this node. */
  public int getContenderCount() {
    return contenderCount;
  }

  /** Returns the contenders, including those of a new crowd whose links are not yet measured. */
  public int getCrowdCount() {
    return Math.max(contenderCount, minCrowdCount);
  }

  void setMinCrowdCount(int count) {
    minCrowdCount = count;
  }

  /** Returns how many contenders would leave this node as small a share of a nominal channel. */
  public double getContention() {
    return contenderCount * getSlowdown();
  }

  /**
   * Sets the contenders to the geometric mean of the two counts. Beside a crowd, most listed
   * devices are too distant to matter.
   */
  void setNeighborCounts(int usableCount, int listedCount) {
    contenderCount = (int) Math.sqrt((1.0 + usableCount) * listedCount);
  }

  /**
   * Records a frame on a good link that follows {@code gapCount} missing ones in {@code silenceUs}.
   */
  void onSequenceGap(int gapCount, long silenceUs, long nowUs) {
    collisions.onFrame(gapCount, silenceUs, slowdown, nowUs);
  }

  /**
   * Returns the utilization to allocate by. Without a busy time, one node's estimate is off by
   * about 0.15, so it is the mean of the neighbors' estimates.
   */
  public double getSharedUtilization() {
    double own = getUtilization();
    return estimator == null ? own : meanReport;
  }

  /** Returns whether the channel was last seen so idle that few frames wait for it. */
  public boolean isQuiet() {
    return busyShare < QUIET_SHARE;
  }

  /** Returns this node's time on air since boot. */
  public long getTotalSentUs() {
    return totalSentUs;
  }

  void onSent(int airtimeUs, long nowUs) {
    totalSentUs += airtimeUs;
    if (estimator != null) {
      estimator.onFrame(airtimeUs, nowUs + airtimeUs);
    }
  }

  /** Sets the airtime share that the neighbors report beyond the frames that arrived here. */
  public void setUnheardShare(double share) {
    unheardShare = share;
  }

  public void addUnheardShare(double change) {
    unheardShare += change;
  }

  /** Counts the airtime of a frame that arrived. */
  public void onHeard(OpenedDatagram datagram, int airtimeUs, long nowUs) {
    totalHeardUs += airtimeUs;
    dispersion.onFrame(
        datagram.getSenderId(),
        datagram.getSequence(),
        datagram.getTimestampUs(),
        airtimeUs,
        nowUs);
    heardUs += airtimeUs;
    if (estimator != null) {
      estimator.onFrame(airtimeUs, nowUs);
    }
  }

  /** Records that the host runs the node, whose earliest timer is set for {@code deadlineUs}. */
  public void onPoll(long deadlineUs, long nowUs) {
    if (estimator != null) {
      estimator.onPoll(deadlineUs, nowUs);
    }
  }

  /** Records a neighbor's reported utilization, and how long its beacon waited for the channel. */
  public void onBeacon(double utilization, long accessDelayUs, long nowUs) {
    meanReport += REPORT_GAIN * (utilization - meanReport);
    if (estimator != null) {
      estimator.onBeacon(accessDelayUs, nowUs);
    }
  }

  /** About half of the mesh frames that were lost here have widened the spacing too. */
  private double toBusyShare(double meshShare, double measuredSlowdown) {
    double lostShare = Math.max(0, Math.min(meshShare, unheardShare));
    return Math.min(1, meshShare + Math.max(0, 1 - 1 / measuredSlowdown - lostShare / 2));
  }

  private void sampleIfDue() {
    long nowUs = host.getTimeUs();
    double elapsedUs = (double) (nowUs - sampledUs);
    if (elapsedUs < SAMPLE_INTERVAL_US) {
      return;
    }
    double weight = elapsedUs / (elapsedUs + TIME_CONSTANT_US);
    ownShare += weight * ((double) (totalSentUs - sampledSentUs) / elapsedUs - ownShare);
    heardShare += weight * ((double) heardUs / elapsedUs + Math.max(0, unheardShare) - heardShare);
    long busyUs = host.getRadioBusyUs();
    double measuredSlowdown = dispersion.getSlowdown(nowUs) / IDLE_SLOWDOWN;
    if (busyUs == Host.UNAVAILABLE || sampledBusyUs == Host.UNAVAILABLE) {
      if (estimator == null) {
        estimator = new ForeignLoadEstimator();
      }
      double meshShare = Math.min(1, ownShare + heardShare);
      double foreignShare = estimator.sample(meshShare, weight, elapsedUs);
      busyShare =
          measuredSlowdown == 0
              ? foreignShare + meshShare * (1 - foreignShare)
              : toBusyShare(meshShare, measuredSlowdown);
    } else {
      estimator = null;
      double sample = (double) (busyUs - sampledBusyUs) / elapsedUs;
      busyShare += weight * (Math.max(0, Math.min(1, sample)) - busyShare);
    }
    sampledBusyUs = busyUs;
    sampledUs = nowUs;
    sampledSentUs = totalSentUs;
    heardUs = 0;
    slowdown = Math.max(estimator == null ? measuredSlowdown : 0, 1 / getAvailableShare());
    meanReport += REPORT_GAIN * (getUtilization() - meanReport);
    double slowWeight = elapsedUs / (elapsedUs + SLOW_TIME_CONSTANT_US);
    slowAvailableShare += slowWeight * (getAvailableShare() - slowAvailableShare);
  }
}
