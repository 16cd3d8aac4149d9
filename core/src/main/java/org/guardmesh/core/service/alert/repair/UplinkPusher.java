package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Sends a bridging peer the records that it lacks, unasked.
 *
 * <p>Pulling takes two round trips, and a choked cell needs a second for each. Instead, both ends
 * send a detailed summary with each digest while they may differ. The {@link SuffixDifference} from
 * it is pushed. Each later summary is a selective acknowledgement, so a loss costs one round trip.
 * If the guess is wrong, the pull still repairs the difference.
 */
final class UplinkPusher implements AlertLog.Observer {
  /** Bounds each peer's table of sent records. */
  private static final int MAX_SENT_COUNT = 4096;

  /** A relay stops video once it or a bridge has lacked a record this long, up to the limit. */
  private static final long MIN_LAG_US = 1_000_000;

  private static final long MAX_LAG_US = 8_000_000;

  /** How long one digest is evidence that the logs are equal, or differ. */
  private static final long EVIDENCE_US = 1_000_000;

  /** Lets the beacon content for both relays share one turn. */
  private static final long SUMMARY_TURN_US = 1_000;

  /** Keeps small summaries to about 1 kB/s. */
  private static final long SUMMARY_SPACING_PER_CHAIN_US = 12_000;

  private static final long TIMEOUT_MARGIN_US = 100_000;

  /**
   * As in RFC 8985, a record is lost once a datagram sent this much later has arrived, however long
   * the queue.
   */
  private static final long MAX_REORDERING_US = 250_000;

  /** Lets the datagrams of one repair arrive, so that they are passed on in full bundles. */
  private static final long BATCH_DELAY_US = 20_000;

  /** What this node knows of one bridging peer. */
  private static final class Peer {
    /** When each record was flooded or pushed to the peer, oldest first. */
    final Map<RecordId, Long> sentUsById = new LinkedHashMap<>();

    @Nullable Summary summary;

    /** When this node sent the newest datagram that the peer had when it made the summary. */
    long heardUs;

    long nextReplyUs;

    /** The record count that both logs must reach to end the lag since {@link #lagStartUs}. */
    long expectedCount;

    long lagStartUs;
    long digestUs;

    void markSent(Collection<AlertRecord> records, long nowUs) {
      for (AlertRecord record : records) {
        sentUsById.remove(record.getId());
        sentUsById.put(record.getId(), nowUs);
        if (sentUsById.size() > MAX_SENT_COUNT) {
          sentUsById.remove(sentUsById.keySet().iterator().next());
        }
      }
    }
  }

  private final NodeContext context;
  private final UplinkPort port;
  private final AlertLink link;
  private final AlertLog log;
  private final UplinkRepeater repeater;
  private final BundlePacker packer;
  private final ChainTable chains;
  private final Counters<AlertCounter> counters;
  private final Timer timer;
  private final Map<Neighbor, Peer> peers = new HashMap<>();

  /**
   * In bytes. A relay that is the bottleneck serves one bridge at a time, within 256 kbps. Other
   * bridges of the same island then get the records by radio.
   */
  private final TokenBucket pushBudget = new TokenBucket(18000, 4_000);

  private @Nullable Summary cachedSummary;
  private long summaryTurnUs;
  private long equalUntilUs;

  private long differentUntilUs;

  UplinkPusher(
      NodeContext context, UplinkPort port, AlertLink link, AlertLog log, UplinkRepeater repeater) {
    this.context = context;
    this.port = port;
    this.link = link;
    this.log = log;
    this.repeater = repeater;
    this.packer = new BundlePacker(log);
    this.chains = log.getChains();
    this.counters = context.getCounters(AlertCounter.class);
    this.timer = context.createTimer(() -> port.getBridges().forEach(this::pushMissing));
  }

  /** Returns the time in which a record sent to {@code neighbor} shows in its summary, or 0. */
  long getTimeoutUs(Neighbor neighbor) {
    return neighbor.getMedium() == Medium.UPLINK
        ? port.getRoundTripUs(neighbor) * 5 / 4 + TIMEOUT_MARGIN_US
        : 0;
  }

  /** Adds a guard's summary to its beacon content for {@code relay}. */
  void appendSummary(Neighbor relay, List<Message> content) {
    if (!isRelay() && isSummaryDue() && tryTakeSummaryTurn()) {
      content.add(createSummary(relay));
    }
  }

  /** Passes on what arrived outside a flood. This device's own records are about to be flooded. */
  @Override
  public void onAppended(AlertRecord record) {
    if (record.getId().getSender() == context.getDeviceId()) {
      onFlooded(List.of(record));
    } else if (!isRelay()
        && !record.isUrgent()
        && port.getBridges().stream().anyMatch(port::isCongested)) {
      // The queue is probably that of other bridges, which push the same records. A later summary
      // shows whether one of them did. That takes a round trip, too long for an urgent record.
      onFlooded(List.of(record));
    } else if (!port.getBridges().isEmpty()) {
      timer.scheduleNoLaterThan(context.getNowUs() + BATCH_DELAY_US);
    }
  }

  /**
   * Returns whether to forward a flood to the bridges. Records that arrived ahead of their flood
   * have been pushed to them already.
   */
  boolean needsFlood(List<AlertRecord> records) {
    return records.stream()
        .map(AlertRecord::getId)
        .anyMatch(id -> id.getSender() == context.getDeviceId() || !chains.contains(id));
  }

  /** Notes records that a flood carries to every bridge. */
  void onFlooded(List<AlertRecord> records) {
    for (Neighbor bridge : port.getBridges()) {
      getOrCreatePeer(bridge).markSent(records, context.getNowUs());
    }
  }

  /**
   * Notes records that were exchanged with {@code source}. A guard's relays serve each other over
   * the LAN.
   */
  void onRepaired(List<AlertRecord> records, Neighbor source) {
    if (source.getMedium() != Medium.UPLINK) {
      return;
    }
    if (!isRelay()) {
      onFlooded(records);
    } else if (port.getBridges().contains(source)) {
      getOrCreatePeer(source).markSent(records, context.getNowUs());
    }
  }

  void onDigest(Neighbor sender, Digest digest) {
    if (chains.matches(digest)) {
      equalUntilUs = context.getNowUs() + EVIDENCE_US;
      if (setSummary(sender, getLocalSummary())) {
        getOrCreatePeer(sender).sentUsById.clear();
      }
    } else {
      if (isRelay() ? tryTakeReplyTurn(sender) : !isSummaryDue()) {
        link.unicast(sender, TrafficClass.BEACON, createSummary(sender));
      }
      onDifference(getOrCreatePeer(sender), digest.count());
      // A new bridge's first summary often arrives before the probe that makes it a bridge.
      if (port.getBridges().contains(sender)
          && getOrCreatePeer(sender).summary == null
          && digest.count() < chains.getDigestCount()) {
        pushMissing(sender, Summary.fromDigest(digest));
      }
    }
  }

  void onSummary(Neighbor sender, DetailedSummary message) {
    if (setSummary(sender, message.summary())) {
      getOrCreatePeer(sender).heardUs = Math.min(context.getNowUs(), message.heardUs());
      pushMissing(sender);
    }
  }

  /** While alerts follow each other within a round trip, digests differ although none is late. */
  private void onDifference(Peer peer, long peerCount) {
    long nowUs = context.getNowUs();
    long ownCount = chains.getDigestCount();
    if (Math.min(ownCount, peerCount) >= peer.expectedCount
        || nowUs - peer.digestUs >= 2 * EVIDENCE_US) {
      peer.expectedCount = ownCount == peerCount ? ownCount + 1 : Math.max(ownCount, peerCount);
      peer.lagStartUs = nowUs;
    }
    peer.digestUs = nowUs;
    differentUntilUs = nowUs + EVIDENCE_US;
    long lagUs = nowUs - peer.lagStartUs;
    if (lagUs > MIN_LAG_US && lagUs < MAX_LAG_US) {
      port.setAlertsOverdueUntil(differentUntilUs + EVIDENCE_US);
    }
  }

  /**
   * A cell's upstream is its narrowest part, so a guard sends only two large summaries in a round
   * trip.
   */
  private boolean tryTakeSummaryTurn() {
    long nowUs = context.getNowUs();
    if (port.getBridges().isEmpty()) {
      return true;
    }
    if (nowUs - summaryTurnUs
        >= Math.min(
            SUMMARY_SPACING_PER_CHAIN_US * chains.getChains().size(),
            port.getRoundTripUs(port.getBridges().iterator().next()) / 2)) {
      summaryTurnUs = nowUs;
    }
    return nowUs - summaryTurnUs <= SUMMARY_TURN_US;
  }

  /** A relay's capacity is shared by all its bridges, so it answers only those that differ. */
  private boolean tryTakeReplyTurn(Neighbor bridge) {
    Peer peer = getOrCreatePeer(bridge);
    if (context.getNowUs() < peer.nextReplyUs) {
      return false;
    }
    peer.nextReplyUs = context.getNowUs() + port.getRoundTripUs(bridge) / 4;
    return true;
  }

  private boolean isRelay() {
    return context.getConfig().role() == Role.RELAY;
  }

  private boolean isSummaryDue() {
    return context.getNowUs() < differentUntilUs || context.getNowUs() >= equalUntilUs;
  }

  /**
   * Returns false if the cell reordered the summaries of {@code sender}, or it is no bridge. A
   * guard that has resigned still answers its relay over a path without a queue: its successor
   * needs another round trip, and may be replaced as well.
   */
  private boolean setSummary(Neighbor sender, Summary summary) {
    if (!port.getBridges().contains(sender) && (isRelay() || port.isCongested(sender))) {
      return false;
    }
    Peer peer = getOrCreatePeer(sender);
    if (peer.summary != null && summary.getRecordCount() < peer.summary.getRecordCount()) {
      return false;
    }
    peer.summary = summary;

    return true;
  }

  private void pushMissing(Neighbor bridge) {
    Summary summary = getOrCreatePeer(bridge).summary;
    if (summary != null) {
      pushMissing(bridge, summary);
    }
  }

  private void pushMissing(Neighbor bridge, Summary summary) {
    Peer peer = getOrCreatePeer(bridge);
    if (port.isBottleneck() && pushBudget.getDebtFreeUs() > context.getNowUs()) {
      return;
    }
    Collection<RecordId> ids = SuffixDifference.listMissing(log, summary);
    long lostBeforeUs =
        peer.heardUs
            - Math.min(MAX_REORDERING_US, TIMEOUT_MARGIN_US + port.getRoundTripUs(bridge) / 4);
    ids.removeIf(id -> peer.sentUsById.getOrDefault(id, Long.MIN_VALUE) > lostBeforeUs);
    ArrayDeque<AlertRecord> records = log.readPublishedRecords(ids);
    onRepaired(List.copyOf(records), bridge);
    List<Bundle> bundles = new ArrayList<>();
    while (!records.isEmpty()) {
      bundles.add(packer.takeForRepair(records));
    }
    if (port.isBottleneck()) {
      pushBudget.borrow(bundles.stream().mapToInt(Bundle::getSize).sum(), context.getNowUs());
    }
    counters.add(AlertCounter.ALERT_PUSHES, bundles.size());
    bundles.forEach(bundle -> link.unicast(bridge, bundle));
    repeater.onSent(bridge, bundles);
  }

  private DetailedSummary createSummary(Neighbor peer) {
    return new DetailedSummary(
        Summary.computeDetailed(chains, context.getRandom()), peer.getNewestTimestampUs());
  }

  private Summary getLocalSummary() {
    if (cachedSummary == null || cachedSummary.getRecordCount() != chains.getDigestCount()) {
      cachedSummary = Summary.computeDetailed(chains, context.getRandom());
    }
    return cachedSummary;
  }

  private Peer getOrCreatePeer(Neighbor bridge) {
    if (!peers.containsKey(bridge) && peers.size() >= port.getBridges().size()) {
      peers.keySet().retainAll(port.getBridges());
    }
    return peers.computeIfAbsent(bridge, unused -> new Peer());
  }
}
