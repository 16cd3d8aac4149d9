package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.channel.MediaPreemption;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.receipt.StormReceipts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;

/**
 * Puts the log's digest in each beacon. After the log grows it also sends the digest by itself
 * wherever beacons are too rare to reveal a loss quickly: among few neighbors, on the LAN, and on a
 * channel so full that beacons have slowed down, unless a crowd sends enough of them.
 */
public final class DigestAnnouncer implements AlertLog.Observer, LinkLayer.BeaconSource {
  private static final int MAX_RECENT_HEADS = 12;

  /** A bridge's summaries reveal larger differences. */
  private static final int MAX_UPLINK_HEADS = 2;

  /** Bounds the search for distinct chains at the end of the log. */
  private static final int MAX_SCANNED_ENTRIES = 256;

  /** How long digests name a new record, or keep naming the last ones for a neighbor that lags. */
  private static final long RECENT_US = 1_000_000;

  /** A lag that the records of this last period explain is a flood in progress. */
  private static final long IN_FLIGHT_US = 300_000;

  private static final long FIRST_DELAY_US = 30_000;
  private static final long MIN_REPEAT_US = 100_000;
  private static final long MAX_REPEAT_US = 800_000;
  private static final int REPEAT_COUNT = 4;

  private static final long SLOW_BEACON_US = 500_000;

  /** Limits a whole neighborhood to 100 separate digests a second. */
  private static final long DIGEST_SPACING_US = 10_000;

  /** As in Trickle (RFC 6206), this many equal digests of neighbors replace a separate one. */
  private static final int REDUNDANT_DIGEST_COUNT = 3;

  private static final long UNICAST_INTERVAL_US = 400_000;

  private static final int MAX_URGENT_IDS = 8;

  private final NodeContext context;
  private final LinkLayer linkLayer;
  private final AlertLink link;
  private final AlertLog log;
  private final UrgentAlerts urgentAlerts;
  private final MediaPreemption preemption;
  private final ChainTable chains;
  private final Timer timer;
  private final Backoff repeats = new Backoff(MIN_REPEAT_US, MAX_REPEAT_US);

  private final ArrivalHistory arrivals = new ArrivalHistory();

  /** Omits bookkeeping, which is never a storm, a burst or overdue. */
  private final ArrivalHistory alertArrivals = new ArrivalHistory();

  private long lagUntilUs;
  private long backlogUntilUs;
  private long nextUnicastUs;
  private long earliestRepeatUs;
  private long lastRadioDigestUs;

  private int equalDigestCount;
  private boolean isLanDue;

  DigestAnnouncer(
      NodeContext context,
      LinkLayer linkLayer,
      AlertLink link,
      AlertLog log,
      UrgentAlerts urgentAlerts,
      MediaPreemption preemption) {
    this.context = context;
    this.linkLayer = linkLayer;
    this.link = link;
    this.log = log;
    this.preemption = preemption;
    this.urgentAlerts = urgentAlerts;
    this.chains = log.getChains();
    this.timer = context.createTimer(this::onTimer);
  }

  private boolean hasAppended(long count, long periodUs) {
    return arrivals.hasArrivals(count, context.getNowUs() - periodUs);
  }

  private boolean hasAppendedAlerts(long count, long periodUs) {
    return alertArrivals.hasArrivals(count, context.getNowUs() - periodUs);
  }

  /** Returns whether records arrive so fast that senders should share their receipts. */
  public boolean isStorm() {
    return hasAppendedAlerts(StormReceipts.STORM_RECORD_COUNT, StormReceipts.PERIOD_US);
  }

  /** Returns whether more records arrive than floods can carry on a crowded channel. */
  public boolean isCrowdBurst() {
    return hasAppendedAlerts(MediaPreemption.BURST_RECORD_COUNT, MediaPreemption.BURST_PERIOD_US)
        && (link.isCrowded() || (link.isDense() && link.isCollapsed()));
  }

  /** Notes that {@code neighbor}, with {@code digest}, has fewer records than this node. */
  void onNeighborLagging(Neighbor neighbor, Digest digest) {
    long lagCount = chains.getDigestCount() - digest.count();
    long nowUs = context.getNowUs();
    if (lagCount > UrgentAlerts.BACKLOG_COUNT) {
      backlogUntilUs = nowUs + RECENT_US;
    }
    if (neighbor.getMedium() != Medium.RADIO) {
      return;
    }
    if (neighbor.isVerified() && !hasAppended(lagCount, MediaPreemption.OVERDUE_US)) {
      long alertLag = chains.getDigest().getAlertLead(digest);
      if (alertLag > 0 && !hasAppendedAlerts(alertLag, MediaPreemption.OVERDUE_US)) {
        preemption.onNeighborOverdue(neighbor, alertLag);
      }
      if (nowUs >= nextUnicastUs
          && lagCount <= RecordFilter.MAX_LAG_COUNT
          && missesBeacons(neighbor)) {
        nextUnicastUs = nowUs + UNICAST_INTERVAL_US;
        lagUntilUs = nowUs + RECENT_US;
        link.unicast(neighbor, createDigest(Medium.RADIO));
      }
    }
    if (!hasAppended(lagCount, IN_FLIGHT_US)) {
      lagUntilUs = nowUs + RECENT_US;
      if (isRadioDigestDue(nowUs)) {
        startRepeats();
      }
    }
  }

  void onRadioDigest(boolean isEqual) {
    equalDigestCount = isEqual ? Math.min(equalDigestCount + 1, REDUNDANT_DIGEST_COUNT) : 0;
  }

  /** Notes that records arrived outside a flood, so that the LAN has not seen them. */
  void onRepaired() {
    isLanDue = true;
  }

  @Override
  public void onAppended(AlertRecord record) {
    equalDigestCount = 0;
    arrivals.addArrival(context.getNowUs());
    if (!record.isBookkeeping()) {
      alertArrivals.addArrival(context.getNowUs());
      if (isCrowdBurst()) {
        preemption.onCrowdBurst();
      }
    }
    startRepeats();
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO) {
      lastRadioDigestUs = context.getNowUs();
    }
    if (context.getNowUs() < backlogUntilUs || urgentAlerts.hasRecordAheadOfBacklog()) {
      List<RecordId> urgentIds = urgentAlerts.listPublishedIds(MAX_URGENT_IDS);
      if (!urgentIds.isEmpty()) {
        beacon.add(new Inventory(true, urgentIds));
      }
    }
    beacon.add(createDigest(medium));
  }

  private void startRepeats() {
    if (repeats.getAttemptCount() > 0 || !timer.isPending()) {
      repeats.resetAttempts();
      long delayUs = FIRST_DELAY_US + context.getRandom().nextLong(FIRST_DELAY_US);
      timer.scheduleNoLaterThan(Math.max(earliestRepeatUs, context.getNowUs() + delayUs));
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    if (isRadioDigestDue(nowUs)) {
      lastRadioDigestUs = nowUs;
      broadcastDigest(Medium.RADIO);
    }
    if (isLanDue) {
      isLanDue = false;
      broadcastDigest(Medium.LAN);
    }

    earliestRepeatUs = nowUs + MIN_REPEAT_US;
    if (repeats.getAttemptCount() < REPEAT_COUNT) {
      timer.scheduleAt(
          nowUs + repeats.takeIntervalUs() + context.getRandom().nextLong(FIRST_DELAY_US));
    }
  }

  private boolean isRadioDigestDue(long nowUs) {
    return link.isSparse()
        || (linkLayer.getBeaconIntervalUs() > SLOW_BEACON_US
            && nowUs - lastRadioDigestUs
                > Math.max(SLOW_BEACON_US, DIGEST_SPACING_US * link.getRadioNeighborCount())
            && equalDigestCount < REDUNDANT_DIGEST_COUNT
            && !link.isCrowded());
  }

  /**
   * Returns whether {@code neighbor} may depend on this node, but seldom hears its beacons. It then
   * does not know that it lags, and needs a unicast, which the radio retries.
   */
  private boolean missesBeacons(Neighbor neighbor) {
    boolean isDependent = link.isSparse(neighbor) || !(neighbor.isBypassed() || link.isCongested());
    return isDependent
        && (linkLayer.getBeaconIntervalUs() > SLOW_BEACON_US || AlertLink.isPoor(neighbor));
  }

  private void broadcastDigest(Medium medium) {
    if (!linkLayer.getNeighbors(medium).isEmpty()) {
      link.broadcast(medium, TrafficClass.ALERT, createDigest(medium));
    }
  }

  private Digest createDigest(Medium medium) {
    long nowUs = context.getNowUs();
    List<RecordId> heads;
    if (nowUs < lagUntilUs) {
      heads = listLastHeads(MAX_SCANNED_ENTRIES);
    } else {
      int entryCount = 0;
      while (entryCount < ArrivalHistory.SIZE && hasAppended(entryCount + 1, RECENT_US)) {
        entryCount++;
      }
      heads = listLastHeads(entryCount);
    }
    if (medium == Medium.UPLINK) {
      heads = heads.subList(0, Math.min(heads.size(), MAX_UPLINK_HEADS));
    }
    return chains.getDigest(heads);
  }

  /** Returns the heads of the chains that the last {@code entryCount} entries belong to. */
  private List<RecordId> listLastHeads(int entryCount) {
    if (entryCount == 0) {
      return List.of();
    }
    List<LogEntry> entries = log.getEntries();
    List<RecordId> heads = new ArrayList<>();
    int firstIndex = Math.max(0, entries.size() - entryCount);
    for (int index = entries.size() - 1;
        index >= firstIndex && heads.size() < MAX_RECENT_HEADS;
        index--) {
      RecordId id = entries.get(index).getId();
      if (chains.isPublished(id)
          && heads.stream().noneMatch(head -> head.chain().equals(id.chain()))) {
        heads.add(id);
      }
    }
    return heads;
  }
}
