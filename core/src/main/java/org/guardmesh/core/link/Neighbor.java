package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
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

  /** After this many beacon intervals without a datagram, the link is unusable. */
  private static final int SILENT_INTERVALS = 6;

  /** A clean link's long-term cost holds through this many. Each level of loss adds one. */
  private static final float STABLE_INTERVALS = 3.6f;

  /** Collisions on a full channel add this many. */
  private static final float LOADED_STABLE_INTERVALS = 6;

  /**
   * The neighbor leaves the table when this many of its beacons should have arrived and none has.
   * That time exceeds the age limit, against replays.
   */
  private static final int EXPIRED_INTERVALS = 16;

  /** A rarely heard device keeps its entry, and so its handshake, up to 1 / this times as long. */
  private static final float MIN_EXPIRY_DELIVERY = 0.2f;

  /** A sender's frames between its beacons update the estimate in batches of this size. */
  private static final int SIGNAL_BATCH_COUNT = 8;

  private static final int MIN_INTERVAL_US = 250_000;
  private static final int UPLINK_INTERVAL_US = 1_500_000;

  /** How long after an echo the neighbor's reports may still omit this node. */
  private static final long REPORT_GRACE_US = 1_000_000;

  /** The sender's airtime counter cannot wrap within this time. */
  private static final long MAX_AIRTIME_PERIOD_US = 4_000_000;

  /** The airtime that the fastest datagram, from which delays are measured, itself takes. */
  private static final int MIN_FRAME_US = Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES);

  private final int id;
  private final Medium medium;
  private final int slot;
  final long bootIdHigh;
  final long bootIdLow;
  private final Host host;
  private final RadioEnvironment environment;
  final long createdUs;
  private final ReplayWindow replayWindow = new ReplayWindow();

  /** The neighbor's clock minus this node's, from its timestamps. Echoes return it. */
  final ClockBound inboundClock = new ClockBound();

  /** This node's clock minus the neighbor's, from its echoes. */
  private final ClockBound outboundClock = new ClockBound();

  private final Handshake handshake = new Handshake();
  final LinkQuality quality = new LinkQuality();

  private long address;
  private long lastHeardUs;
  private long confirmedUs;
  private boolean isVerified;
  private boolean hearsThisNode;
  private boolean isRemoved;
  private int intervalUs;
  private int beaconSequence = -1;

  /** The beacons since the last one received that are already counted as lost. */
  private int countedLostCount;

  private int signalSumDbm;
  private int signalCount;
  private boolean isSenderUnsettled;
  private int sentAirtimeUnits;
  private int heardAirtimeUs;
  private int accessDelayUs;
  private long beaconUs;
  private float utilization;
  LinkReport report = LinkReport.EMPTY;

  /** The airtime share that the neighbor reports beyond the frames that arrived here. */
  float unheardShare;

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
    this.slot = slot;
    this.address = address;
    this.id = first.getSenderId();
    this.bootIdHigh = first.getBootIdHigh();
    this.bootIdLow = first.getBootIdLow();
    this.lastHeardUs = nowUs;
    this.intervalUs = medium == Medium.UPLINK ? UPLINK_INTERVAL_US : MIN_INTERVAL_US;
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
    return intervalUs;
  }

  public long getLastHeardUs() {
    return lastHeardUs;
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
    long silenceUs = getSilenceUs();
    if (!hearsThisNode || isRemoved || silenceUs > (long) SILENT_INTERVALS * intervalUs) {
      return UNUSABLE_COST;
    }
    int cost = toCost(quality.getCurrentLevel());
    if (silenceUs < intervalUs * 5L / 4) {
      return cost;
    }
    // One lost beacon is common on a clean link, and each further one is about ten times rarer.
    int lostCount = countOverdueBeacons(silenceUs);
    return Math.min(
        UNUSABLE_COST - 1, lostCount <= 1 ? cost * 3 / 2 : cost << (2 * (lostCount - 1)));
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
    return utilization;
  }

  /** Returns the neighbor's long-term cost to {@code deviceId}, or {@link #UNUSABLE_COST}. */
  public int getCostTo(int deviceId) {
    int index = report.indexOf(deviceId);
    return index < 0 ? UNUSABLE_COST : getCostAt(index);
  }

  /** Returns the neighbor's reported cost to element {@code index} of {@link #getNeighborIds}. */
  public int getCostAt(int index) {
    return toCost(report.getCostLevel(index));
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
    return isVerified ? neighborTimeUs + outboundClock.getOffsetUs(neighborTimeUs) : UNKNOWN_TIME;
  }

  /** Returns the best recent round trip, as the last echo showed it. */
  public long getBestRoundTripUs(long timestampUs, long nowUs) {
    return -(outboundClock.getOffsetUs(timestampUs) + inboundClock.getOffsetUs(nowUs))
        - Echoes.MEAN_MARGIN_US;
  }

  /** Returns by how much the last datagram was slower than the fastest recent one. */
  public long getAccessDelayUs() {
    return accessDelayUs;
  }

  /**
   * Returns whether the next beacon must carry an echo. The first ones can derive from datagrams
   * that a booting host delayed, and a loose bound makes all media on the link seem that much
   * older.
   */
  boolean isEchoDue(long nowUs) {
    return handshake.isEchoDue(lastHeardUs, isListed, nowUs)
        || handshake.isBoundOutdated(inboundClock.getOffsetUs(nowUs));
  }

  Handshake getHandshake() {
    return handshake;
  }

  /** Returns whether {@code datagram} is not a duplicate, and records it. */
  /** Returns the timestamp, on the neighbor's clock, of its newest datagram that has arrived. */
  public long getNewestTimestampUs() {
    return replayWindow.getNewestTimestampUs();
  }

  int countSkipped(OpenedDatagram datagram) {
    return replayWindow.countSkipped(datagram.getTimestampUs(), datagram.getSequence());
  }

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
    // The frame's airtime is not subtracted, because a real radio may be faster than the model.
    inboundClock.addSample(timestampUs - nowUs, nowUs);
    heardAirtimeUs += airtimeUs;
    boolean isFresh = isVerified && isFresh(nowUs - toLocalTimeUs(timestampUs));
    if (isFresh || !isVerified) {
      if (medium == Medium.RADIO) {
        sampleQuality(beacon, signalDbm, nowUs);
      }
      lastHeardUs = nowUs;
      this.address = address;
    } else {
      handshake.onStaleDatagram();
    }
    long delayUs = inboundClock.getOffsetUs(nowUs) - (timestampUs - nowUs);
    accessDelayUs = (int) Math.min(delayUs - airtimeUs + MIN_FRAME_US, MAX_AGE_US);
    return isFresh;
  }

  /** Records the beacon in the last datagram, and reports its load to {@code load}. */
  void onBeacon(Beacon beacon, LoadMonitor load, long nowUs) {
    if (countSkippedBeacons(beacon) >= 0 && medium == Medium.RADIO) {
      updateUnheardShare(beacon, load, nowUs - beaconUs);
      load.onBeacon(beacon.utilization(), accessDelayUs, nowUs);
    }
    beaconSequence = beacon.sequence();
    sentAirtimeUnits = beacon.sentAirtimeUnits();
    heardAirtimeUs = 0;
    beaconUs = nowUs;
    intervalUs = Math.max(MIN_INTERVAL_US, beacon.intervalUs());
    utilization = (float) beacon.utilization();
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
    outboundClock.addSample(nowUs - ageUs - timestampUs, timestampUs);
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
    return quality.updateWeakness(countOverdueBeacons(getSilenceUs()));
  }

  /** Returns whether either end has just booted or moved. */
  boolean isUnsettled() {
    return isSenderUnsettled || environment.isUnsettled();
  }

  /** Returns whether the present silence is too long for this link's loss to explain it. */
  boolean isLost() {
    int level = medium == Medium.RADIO ? quality.getStableLevel() : 0;
    float intervalCount =
        STABLE_INTERVALS
            + LOADED_STABLE_INTERVALS * environment.getUtilization()
            + (isUnsettled() ? level / 4f : level);
    return (float) getSilenceUs() > intervalCount * intervalUs;
  }

  /**
   * Returns 1 if the link contradicts its long-term estimate, less the chance of that under load.
   */
  double getChangeScore() {
    boolean isChanged = countOverdueBeacons(getSilenceUs()) >= 2 || quality.hasChanged();
    return (isChanged ? 1 : 0) - environment.getUtilization() * environment.getUtilization() / 2;
  }

  boolean isSilent() {
    return getSilenceUs() > (long) SILENT_INTERVALS * intervalUs;
  }

  /** Returns whether the silence is long enough to remove a neighbor that is usually heard. */
  boolean isAbsent() {
    return getSilenceUs() > (long) EXPIRED_INTERVALS * intervalUs;
  }

  boolean isExpired() {
    float delivery = medium == Medium.RADIO ? 1 - quality.getStableInboundLoss() : 1;
    return (float) getSilenceUs() * Math.max(MIN_EXPIRY_DELIVERY, delivery * delivery)
        > (float) EXPIRED_INTERVALS * intervalUs;
  }

  void markRemoved() {
    isRemoved = true;
  }

  long getSilenceUs() {
    return host.getTimeUs() - lastHeardUs;
  }

  /** Returns how many beacons were certainly due within {@code silenceUs}, despite their jitter. */
  private int countOverdueBeacons(long silenceUs) {
    return (int) Math.min(Byte.MAX_VALUE, silenceUs * 5 / (intervalUs * 6L));
  }

  /** Returns the beacons lost before {@code beacon}; negative if it is the first or overtaken. */
  private int countSkippedBeacons(Beacon beacon) {
    return beaconSequence < 0 ? -1 : (byte) (beacon.sequence() - beaconSequence - 1);
  }

  private void sampleQuality(@Nullable Beacon beacon, int signalDbm, long nowUs) {
    if (signalDbm != Host.SIGNAL_UNAVAILABLE) {
      signalSumDbm += signalDbm;
      signalCount++;
    }
    int lostCount = 0;
    if (beacon != null) {
      lostCount = Math.max(0, countSkippedBeacons(beacon) - countedLostCount);
      countedLostCount = 0;
      isSenderUnsettled = beacon.isUnsettled();
      changedShare = (float) beacon.changedShare();
    } else if (nowUs - lastHeardUs > 3L * intervalUs && beaconSequence >= 0) {
      // Without this, one stray frame would restore the cost of a device that has moved away.
      lostCount = countOverdueBeacons(nowUs - lastHeardUs);
      countedLostCount += lostCount;
    } else if (signalCount < SIGNAL_BATCH_COUNT) {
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
    int overdueCount = countOverdueBeacons(getSilenceUs());
    return Math.scalb(quality.toLoadedDelivery(loss), -Math.max(0, overdueCount - 1));
  }

  private void updateUnheardShare(Beacon beacon, LoadMonitor load, long periodUs) {
    if (periodUs < MAX_AIRTIME_PERIOD_US) {
      int sentUs =
          ((beacon.sentAirtimeUnits() - sentAirtimeUnits) & 0xffff) * Beacon.AIRTIME_UNIT_US;
      float share =
          (float) (sentUs - heardAirtimeUs) / (float) Math.max(periodUs, MIN_INTERVAL_US / 2);
      load.addUnheardShare(share - unheardShare);
      unheardShare = share;
    }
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
