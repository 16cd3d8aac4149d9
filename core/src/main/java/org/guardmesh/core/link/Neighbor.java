package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.OpenedDatagram;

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

  /** After this many, the neighbor leaves the table. It exceeds the age limit, against replays. */
  private static final int EXPIRED_INTERVALS = 16;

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
  private int sentAirtimeUnits;
  private int heardAirtimeUs;
  private int accessDelayUs;
  private long beaconUs;
  private float utilization;
  private LinkReport report = LinkReport.EMPTY;

  /** The airtime share that the neighbor reports beyond the frames that arrived here. */
  float unheardShare;

  /** Whether the last {@link NeighborTable#updateCosts} found the link usable. */
  boolean wasUsable;

  Neighbor(Host host, Medium medium, int slot, long address, OpenedDatagram first, long nowUs) {
    this.host = host;
    this.medium = medium;
    this.slot = slot;
    this.address = address;
    this.id = first.getSenderId();
    this.bootIdHigh = first.getBootIdHigh();
    this.bootIdLow = first.getBootIdLow();
    this.lastHeardUs = nowUs;
    this.intervalUs = medium == Medium.UPLINK ? UPLINK_INTERVAL_US : MIN_INTERVAL_US;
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

  public long getLastHeardUs() {
    return lastHeardUs;
  }

  /** Returns the estimated share of the neighbor's broadcasts that arrive here. */
  public double getInboundDelivery() {
    return medium == Medium.RADIO ? 1 - quality.getInboundLoss() : 1;
  }

  /** Returns the estimated share of this node's broadcasts that arrive at the neighbor. */
  public double getOutboundDelivery() {
    if (!hearsThisNode) {
      return 0;
    }
    return medium == Medium.RADIO ? 1 - quality.getOutboundLoss() : 1;
  }

  /** Returns the predicted share of this node's full-size broadcasts that arrive under load. */
  public double getDeliveryRatio() {
    return getOutboundDelivery();
  }

  /** Returns the two-way link cost, which rises steeply with loss and with current silence. */
  public int getCost() {
    int cost = getStableCost();
    long silenceUs = host.getTimeUs() - lastHeardUs;
    if (cost == UNUSABLE_COST || silenceUs < intervalUs * 5L / 4) {
      return cost;
    }
    // One lost beacon is common on a clean link, and each further one is about ten times rarer.
    int lostCount = (int) (silenceUs * 5 / (intervalUs * 6L));
    return Math.min(
        UNUSABLE_COST - 1, lostCount <= 1 ? cost * 3 / 2 : cost << (2 * (lostCount - 1)));
  }

  /** Returns the cost without the penalty for a short silence, for state that is advertised. */
  public int getStableCost() {
    if (!hearsThisNode || isRemoved || isSilent()) {
      return UNUSABLE_COST;
    }
    return toCost(quality.getLevel());
  }

  /** Returns the utilization that the neighbor reports; see {@link LoadMonitor#getUtilization}. */
  public double getUtilization() {
    return utilization;
  }

  /** Returns the neighbor's reported cost to {@code deviceId}, or {@link #UNUSABLE_COST}. */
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
  public boolean isEchoDue(long nowUs) {
    return handshake.isEchoDue(lastHeardUs, nowUs)
        || handshake.isBoundOutdated(inboundClock.getOffsetUs(nowUs));
  }

  public Handshake getHandshake() {
    return handshake;
  }

  /** For the link layer: returns whether {@code datagram} is not a duplicate, and records it. */
  public boolean acceptSequence(OpenedDatagram datagram) {
    return replayWindow.accept(datagram.getTimestampUs(), datagram.getSequence());
  }

  /** For the link layer: records a datagram, and returns whether it is provably recent. */
  public boolean onDatagram(OpenedDatagram datagram, long address, int airtimeUs, long nowUs) {
    long timestampUs = datagram.getTimestampUs();
    // The frame's airtime is not subtracted, because a real radio may be faster than the model.
    inboundClock.addSample(timestampUs - nowUs, nowUs);
    heardAirtimeUs += airtimeUs;
    boolean isFresh = isVerified && isFresh(nowUs - toLocalTimeUs(timestampUs));
    if (isFresh || !isVerified) {
      lastHeardUs = nowUs;
      this.address = address;
    } else {
      handshake.onStaleDatagram();
    }
    long delayUs = inboundClock.getOffsetUs(nowUs) - (timestampUs - nowUs);
    accessDelayUs = (int) Math.min(delayUs - airtimeUs + MIN_FRAME_US, MAX_AGE_US);
    return isFresh;
  }

  /** For the link layer: records the beacon in the last datagram, and passes its load on. */
  public void onBeacon(Beacon beacon, LoadMonitor load, long nowUs) {
    int lostCount = (beacon.sequence() - beaconSequence - 1) & 0xff;
    if (beaconSequence >= 0 && lostCount < 0x80 && medium == Medium.RADIO) {
      quality.onBeacon(lostCount);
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
      quality.setOutboundLoss(report.getLoss(index));
      hearsThisNode = true;
    } else if (nowUs - confirmedUs > REPORT_GRACE_US) {
      hearsThisNode = false;
    }
  }

  /** Records an echo, by which the datagram stamped {@code timestampUs} is at most that old. */
  void onEcho(long timestampUs, long ageUs, boolean isRequest, long nowUs) {
    if (ageUs < 0) {
      return;
    }
    outboundClock.addSample(nowUs - ageUs - timestampUs, timestampUs);
    handshake.onEchoReceived(isRequest, nowUs);
    if (!isFresh(ageUs)) {
      handshake.onStaleDatagram();
    } else if (!isVerified || isRequest) {
      isVerified = true;
      hearsThisNode = true;
      confirmedUs = nowUs;
    }
  }

  /** Returns the level to report, which is the highest once two beacons in a row are lost. */
  int getCostLevel() {
    boolean isHeard = host.getTimeUs() - lastHeardUs < intervalUs * 5L / 2;
    return hearsThisNode && isHeard ? quality.getLevel() : LinkQuality.MAX_LEVEL;
  }

  boolean isSilent() {
    return host.getTimeUs() - lastHeardUs > (long) SILENT_INTERVALS * intervalUs;
  }

  boolean isExpired(long nowUs) {
    return nowUs - lastHeardUs > (long) EXPIRED_INTERVALS * intervalUs;
  }

  void markRemoved() {
    isRemoved = true;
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
