package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.OpenedDatagram;
import org.jspecify.annotations.Nullable;

/** One boot of a device that this node hears on one medium. */
public final class Neighbor {
  /** The cost of a loss-free radio link. */
  public static final int UNIT_COST = 16;

  /** The cost of a LAN link. */
  public static final int LAN_COST = 1;

  /** The cost of an uplink, whose delay the command gradient accounts for separately. */
  public static final int UPLINK_COST = 8 * UNIT_COST;

  /** The cost of a link that is not known to work in both directions. */
  public static final int UNUSABLE_COST = 0xffff;

  /** The result of {@link #toLocalTimeUs} before the neighbor is verified. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** The greatest provable age at which a radio or LAN datagram is fresh. */
  private static final long MAX_AGE_US = 1_000_000;

  /** The same on an uplink, where the bound includes a cell's queue in both directions. */
  private static final long MAX_UPLINK_AGE_US = 8_000_000;

  /** A sender's frames between its beacons update the estimate in batches of this size. */
  private static final int SIGNAL_BATCH_COUNT = 8;

  private static final int UPLINK_INTERVAL_US = 1_500_000;

  /** How long after an echo the neighbor's reports may still omit this node. */
  private static final long REPORT_GRACE_US = 1_000_000;

  private final int id;
  private final Medium medium;
  private final int slot;
  final long bootIdHigh;
  final long bootIdLow;
  private final Host host;
  private final RadioEnvironment environment;
  final long createdUs;
  private final ReplayWindow replayWindow = new ReplayWindow();
  private final BeaconTracker beacons;
  final NeighborClock clock = new NeighborClock();
  final NeighborLoad load = new NeighborLoad();
  private final Handshake handshake = new Handshake();
  final LinkQuality quality = new LinkQuality();
  private final ReceptionTally tally = new ReceptionTally();
  private final @Nullable UplinkDelay uplinkDelay;

  private long address;
  private long confirmedUs;
  private long datagramAgeUs;
  private boolean isVerified;
  private boolean hearsThisNode;
  private boolean isRemoved;
  private int signalSumDbm;
  private int signalCount;
  private boolean isSenderUnsettled;
  LinkReport report = LinkReport.EMPTY;

  /** See {@link Beacon#changedShare}. */
  float changedShare;

  /** Whether the last {@link NeighborTable#updateLinks} found the link usable. */
  boolean wasUsable;

  boolean isBypassed;

  /** Whether the neighbor is in {@link NeighborTable#getNeighbors} and in this node's reports. */
  boolean isListed;

  /** Whether this uplink carries the broadcasts of a radio component. */
  boolean isBridge;

  Neighbor(
      Host host,
      RadioEnvironment environment,
      Medium medium,
      int slot,
      long address,
      OpenedDatagram first,
      long nowUs) {
    this.host = host;
    this.environment = environment;
    this.createdUs = nowUs;
    this.medium = medium;
    this.uplinkDelay = medium == Medium.UPLINK ? new UplinkDelay() : null;
    this.slot = slot;
    this.address = address;
    this.id = first.getSenderId();
    this.bootIdHigh = first.getBootIdHigh();
    this.bootIdLow = first.getBootIdLow();
    this.beacons =
        new BeaconTracker(
            medium == Medium.UPLINK ? UPLINK_INTERVAL_US : BeaconTracker.MIN_INTERVAL_US, nowUs);
    if (medium == Medium.RADIO && environment.hasRareSenders()) {
      quality.assumeInaudible();
    }
  }

  public int getId() {
    return id;
  }

  public Medium getMedium() {
    return medium;
  }

  /** Returns the host's address of the neighbor. */
  public long getAddress() {
    return address;
  }

  /** Returns a small index that is unique among current neighbors, for per-neighbor arrays. */
  public int getSlot() {
    return slot;
  }

  /** Returns whether the neighbor has proved that it is live and hears this boot of this node. */
  public boolean isVerified() {
    return isVerified;
  }

  /** Returns whether the neighbor has left the table. */
  public boolean isRemoved() {
    return isRemoved;
  }

  /** Returns the mean time between the neighbor's beacons, as the last one announced it. */
  public long getBeaconIntervalUs() {
    return beacons.getIntervalUs();
  }

  public ReceptionTally getTally() {
    return tally;
  }

  public long getLastHeardUs() {
    return beacons.getLastHeardUs();
  }

  /** Returns the predicted share of the neighbor's full-size broadcasts that arrive under load. */
  public double getInboundDelivery() {
    return medium == Medium.RADIO ? predictDelivery(quality.getInboundLoss()) : 1;
  }

  /**
   * Returns the predicted share of this node's full-size broadcasts that the neighbor receives
   * under load, over the next second; 0 unless the neighbor is known to hear this node.
   */
  public double getDeliveryRatio() {
    if (!hearsThisNode) {
      return 0;
    }
    return medium == Medium.RADIO ? predictDelivery(quality.getOutboundLoss()) : 1;
  }

  /** Returns the same for small broadcasts on an idle channel. */
  public double getOutboundDelivery() {
    if (!hearsThisNode) {
      return 0;
    }
    return medium == Medium.RADIO ? 1 - quality.getOutboundLoss() : 1;
  }

  /** Returns the two-way cost for the next second, which rises steeply with loss and silence. */
  public int getCost() {
    return hearsThisNode && !isRemoved
        ? beacons.toCurrentCost(toCost(quality.getCurrentLevel()), host.getTimeUs())
        : UNUSABLE_COST;
  }

  /** Returns the long-term cost, which shadowing and short silences leave alone, to advertise. */
  public int getStableCost() {
    return hearsThisNode && !isRemoved && !isLost()
        ? toCost(quality.getStableLevel())
        : UNUSABLE_COST;
  }

  /** Returns whether the estimates come from the signal strength, which makes them sharper. */
  public boolean hasSignalStrength() {
    return quality.hasSignal();
  }

  /** Returns whether two or three radio links of at most 40% loss also lead to the neighbor. */
  public boolean isBypassed() {
    return isBypassed;
  }

  /** Returns the utilization that the neighbor reports; see {@link LoadMonitor#getUtilization}. */
  public double getUtilization() {
    return load.getUtilization();
  }

  /** Returns the neighbor's long-term cost to {@code deviceId}, or {@link #UNUSABLE_COST}. */
  public int getCostTo(int deviceId) {
    int index = report.indexOf(deviceId);
    return index < 0 ? UNUSABLE_COST : getCostAt(index);
  }

  /** Returns the neighbor's reported cost to element {@code index} of {@link #getNeighborIds}. */
  public int getCostAt(int index) {
    int level = report.getCostLevel(index);
    // A LAN link that is lost or works one way is as expensive as such a radio link.
    return level == LinkQuality.MAX_LEVEL ? LinkQuality.toCost(level) : toCost(level);
  }

  /** Returns the neighbor's own two-way neighbors, ascending. Callers do not modify the array. */
  public int[] getNeighborIds() {
    return report.ids;
  }

  /**
   * Returns a lower bound on this node's clock at the instant when the neighbor's clock read {@code
   * neighborTimeUs}, allowing for drift, or {@link #UNKNOWN_TIME}. Both are {@link
   * NodeContext#getNowUs} values.
   */
  public long toLocalTimeUs(long neighborTimeUs) {
    return isVerified ? clock.toLocalTimeUs(neighborTimeUs) : UNKNOWN_TIME;
  }

  /**
   * Returns whether the next beacon must carry an echo. The first ones can derive from datagrams
   * that a booting host delayed, and a loose bound makes all media on the link seem that much
   * older.
   */
  boolean isEchoDue(long nowUs) {
    return handshake.isEchoDue(getLastHeardUs(), isListed, nowUs)
        || handshake.isBoundOutdated(clock.getInboundOffsetUs(nowUs));
  }

  Handshake getHandshake() {
    return handshake;
  }

  /** Returns the timestamp, on the neighbor's clock, of its newest datagram that has arrived. */
  public long getNewestTimestampUs() {
    return replayWindow.getNewestTimestampUs();
  }

  /** Returns an upper bound on the age of the datagram that arrived last, or 0 if unverified. */
  public long getDatagramAgeUs() {
    return datagramAgeUs;
  }

  /** Returns by how much the datagram that arrived last was slower than the fastest recent one. */
  public long getAccessDelayUs() {
    return clock.getAccessDelayUs();
  }

  /** Returns the same, without a lasting rise of an uplink's own delay. */
  public long getQueueingDelayUs() {
    return uplinkDelay == null ? clock.getAccessDelayUs() : uplinkDelay.getQueueingDelayUs();
  }

  /** Returns whether that delay is on an uplink, and has grown or comes with loss. */
  public boolean isUplinkOverloaded() {
    return uplinkDelay != null && uplinkDelay.isOverloaded();
  }

  int countSkipped(OpenedDatagram datagram) {
    return replayWindow.countSkipped(datagram.getTimestampUs(), datagram.getSequence());
  }

  /** Returns whether {@code datagram} is not a duplicate, and records it. */
  boolean acceptSequence(OpenedDatagram datagram) {
    return replayWindow.accept(datagram.getTimestampUs(), datagram.getSequence());
  }

  /** Records a datagram and its {@code beacon}, if any. Returns whether it is provably recent. */
  boolean onDatagram(
      OpenedDatagram datagram,
      @Nullable Beacon beacon,
      long address,
      int airtimeUs,
      int signalDbm,
      long nowUs) {
    long timestampUs = datagram.getTimestampUs();
    if (clock.onDatagram(timestampUs, airtimeUs, nowUs)) {
      handshake.onStaleDatagram();
    }
    if (uplinkDelay != null) {
      // The access delay's upper limit would make a long queue look level, and part of the path.
      long delayUs = clock.getInboundOffsetUs(nowUs) - (timestampUs - nowUs);
      uplinkDelay.addSample(delayUs, datagram.getSequence(), nowUs);
    }
    load.onFrame(airtimeUs);
    datagramAgeUs = isVerified ? nowUs - toLocalTimeUs(timestampUs) : 0;
    boolean isFresh = isVerified && isFresh(datagramAgeUs);
    if (isFresh || !isVerified) {
      if (medium == Medium.RADIO) {
        tally.addFrame(beacon != null, signalDbm);
        sampleQuality(beacon, signalDbm, nowUs);
      }
      beacons.onHeard(nowUs);
      this.address = address;
    } else {
      handshake.onStaleDatagram();
    }
    return isFresh;
  }

  /** Records the beacon in the last datagram, and reports its load to {@code monitor}. */
  void onBeacon(Beacon beacon, LoadMonitor monitor, long nowUs) {
    boolean isSuccessor = medium == Medium.RADIO && beacons.isSuccessor(beacon);
    if (medium == Medium.RADIO) {
      monitor.getBootCrowd().onBeacon(beacon, !beacons.hasBeacon());
    }
    float previousShare = load.getUnheardShare();
    load.onBeacon(beacon, isSuccessor, nowUs);
    beacons.onBeacon(beacon);
    if (isSuccessor) {
      monitor.addUnheardShare(load.getUnheardShare() - previousShare);
      monitor.onBeacon(beacon.utilization(), clock.getAccessDelayUs(), nowUs);
    }
  }

  void onReport(LinkReport report, int ownDeviceId, long nowUs) {
    this.report = report;
    int index = report.indexOf(ownDeviceId);
    if (index >= 0) {
      quality.setReportedLoss(report.getLoss(index));
      hearsThisNode = true;
    } else if (nowUs - confirmedUs > REPORT_GRACE_US) {
      hearsThisNode = false;
    }
  }

  /** Records an echo, by which the datagram stamped {@code timestampUs} is at most that old. */
  void onEcho(long timestampUs, long ageUs, boolean isRequest, boolean isUrgent, long nowUs) {
    if (ageUs < 0) {
      return;
    }
    clock.onEcho(timestampUs, ageUs, nowUs);
    handshake.onEchoReceived(isRequest, isUrgent, nowUs);
    if (!isFresh(ageUs)) {
      handshake.onStaleDatagram();
    } else if (!isVerified || isRequest) {
      isVerified = true;
      hearsThisNode = true;
      confirmedUs = nowUs;
    }
  }

  /** Returns the level to report, which is the highest for a link that seems lost. */
  int getCostLevel() {
    return hearsThisNode && !isLost() ? quality.getStableLevel() : LinkQuality.MAX_LEVEL;
  }

  /** Updates and returns whether most frames are lost, both in the long term and at present. */
  boolean updateWeakness() {
    return quality.updateWeakness(countOverdueBeacons());
  }

  /** Returns whether either end has just booted or moved. */
  public boolean isUnsettled() {
    return isSenderUnsettled || environment.isUnsettled();
  }

  /** Returns whether the present silence is too long for this link's loss to explain it. */
  boolean isLost() {
    int level = medium == Medium.RADIO ? quality.getStableLevel() : 0;
    return beacons.isLost(
        isUnsettled() ? level / 4f : level, environment.getUtilization(), host.getTimeUs());
  }

  /**
   * Returns 1 if the link contradicts its long-term estimate, less the chance of that under load.
   */
  double getChangeScore() {
    boolean isChanged = countOverdueBeacons() >= 2 || quality.hasChanged();
    return (isChanged ? 1 : 0) - environment.getUtilization() * environment.getUtilization() / 2;
  }

  boolean isSilent() {
    return beacons.isSilent(host.getTimeUs());
  }

  /** Returns whether the silence is long enough to remove a neighbor that is usually heard. */
  boolean isAbsent() {
    return beacons.isExpired(1, host.getTimeUs());
  }

  boolean isExpired() {
    float delivery = medium == Medium.RADIO ? 1 - quality.getStableInboundLoss() : 1;
    return beacons.isExpired(delivery, host.getTimeUs());
  }

  void markRemoved() {
    isRemoved = true;
  }

  long getSilenceUs() {
    return host.getTimeUs() - getLastHeardUs();
  }

  private int countOverdueBeacons() {
    return beacons.countOverdue(host.getTimeUs());
  }

  private void sampleQuality(@Nullable Beacon beacon, int signalDbm, long nowUs) {
    if (signalDbm != Host.SIGNAL_UNAVAILABLE) {
      signalSumDbm += signalDbm;
      signalCount++;
    }
    int lostCount =
        beacon != null ? beacons.takeLostCount(beacon) : beacons.takeLostCountInSilence(nowUs);
    if (beacon != null) {
      isSenderUnsettled = beacon.isUnsettled();
      changedShare = (float) beacon.changedShare();
    } else if (lostCount == 0 && signalCount < SIGNAL_BATCH_COUNT) {
      return;
    }
    float channelUtilization = environment.getUtilization();
    if (beacon != null || lostCount > 0) {
      quality.onBeacon(lostCount, channelUtilization, isUnsettled());
    }
    if (signalCount > 0) {
      float marginDb = environment.toMarginDb((float) signalSumDbm / signalCount);
      quality.onSignal(marginDb, signalCount, lostCount, channelUtilization, isUnsettled(), nowUs);
      signalSumDbm = 0;
      signalCount = 0;
    }
    quality.update();
  }

  /** Halves the prediction for each overdue beacon after the first. */
  private double predictDelivery(double loss) {
    int overdueCount = countOverdueBeacons();
    return Math.scalb(quality.toLoadedDelivery(loss), -Math.max(0, overdueCount - 1));
  }

  private boolean isFresh(long ageUs) {
    return ageUs <= (medium == Medium.UPLINK ? MAX_UPLINK_AGE_US : MAX_AGE_US);
  }

  private int toCost(int level) {
    return switch (medium) {
      case RADIO -> LinkQuality.toCost(level);
      case LAN -> LAN_COST;
      case UPLINK -> UPLINK_COST;
    };
  }

  @Override
  public String toString() {
    return medium + " neighbor " + id;
  }
}
