package org.guardmesh.core.service.alert.repair;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.channel.FloodBudget;
import org.guardmesh.core.service.alert.channel.MediaPreemption;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Brings every record to this node: from floods, and by anti-entropy for those that it missed.
 *
 * <p>Repair is pulled. Of two neighbors with different logs, the one with the lower or equal digest
 * count provably lacks a record and fetches it, until the two are equal. Across a bridge the {@link
 * UplinkPusher} goes first, and the pull repairs what it leaves.
 */
public final class Replicator {
  /** How long neighbors must show no unnamed records before this node counts as current. */
  private static final long SETTLE_US = 600_000;

  /** A cell reorders datagrams by up to about a quarter of its round trip. */
  private static final int REORDERING_DIVISOR = 4;

  /** In a storm, media leaves a choked cell to the bridges for this long after each record. */
  private static final long STORM_HOLD_US = 1_500_000;

  private static final long UNSET = Long.MAX_VALUE;

  private final NodeContext context;
  private final AlertLink link;
  private final UplinkPort uplinkPort;
  private final AlertLog log;
  private final ChainTable chains;
  private final UrgentAlerts urgentAlerts;
  private final Inbox inbox;
  private final RecordRefetcher refetcher;
  private final MediaPreemption preemption;
  private final DigestAnnouncer announcer;
  private final FloodBudget floodBudget = new FloodBudget();
  private final RepairSpreader spreader;
  private final UplinkPusher uplinkPusher;
  private final RepairServer server;
  private final BroadcastResponder responder;
  private final FilterBroadcaster broadcaster;
  private final Map<Medium, RepairClient> clients = new EnumMap<>(Medium.class);
  private final Counters<AlertCounter> counters;
  private BiConsumer<Neighbor, Digest> digestListener = (sender, digest) -> {};
  private long settledAtUs = UNSET;

  /** The log's last index when this node first had all of its neighbors' records. */
  private long caughtUpIndex = UNSET;

  private long matchCount;
  private long lastMatchUs = UNSET;

  public Replicator(
      NodeContext context,
      LinkLayer linkLayer,
      AlertLink link,
      Flooder flooder,
      Keyring keyring,
      AlertLog log,
      UrgentAlerts urgentAlerts) {
    this.context = context;
    this.link = link;
    this.uplinkPort = linkLayer.getUplinkPort();
    this.log = log;
    this.chains = log.getChains();
    this.counters = context.getCounters(AlertCounter.class);
    this.urgentAlerts = urgentAlerts;
    this.preemption = new MediaPreemption(context, linkLayer);
    this.inbox = new Inbox(context, keyring, log, urgentAlerts, this::request);
    this.refetcher = new RecordRefetcher(context, link, keyring, log, urgentAlerts);
    log.getRecovery().setImporter(inbox);
    this.announcer = new DigestAnnouncer(context, linkLayer, link, log, urgentAlerts, preemption);
    this.spreader = new RepairSpreader(context, link, flooder, floodBudget, new BundlePacker(log));
    UplinkRepeater repeater = new UplinkRepeater(context, uplinkPort, link);
    this.uplinkPusher = new UplinkPusher(context, uplinkPort, link, log, repeater);
    this.server = new RepairServer(context, link, log, urgentAlerts, repeater);
    this.broadcaster = new FilterBroadcaster(context, link, log, inbox);
    this.responder = new BroadcastResponder(context, link, server, broadcaster, log);
    log.addObserver(responder);
    linkLayer.addBeaconSource(broadcaster);
    flooder.setRadioGate(Bundle.TYPE, () -> !link.isCongested());
    flooder.setFilter(Bundle.TYPE, this::tryAdmitFlood);
    link.registerRequest(RecordFilter.TYPE, this::onFilter);
    log.addObserver(announcer);
    log.addObserver(uplinkPusher);
    log.addObserver(new ResolutionAnnouncer(context, linkLayer, urgentAlerts));
    linkLayer.addBeaconSource(announcer);
    uplinkPort.setBridgeContentSource(uplinkPusher::appendSummary);
    flooder.register(Bundle.TYPE, this::onFlood);
    flooder.registerReplaySafe(Bundle.TYPE, this::acceptRecords);
    linkLayer.registerReplaySafe(Bundle.TYPE, this::onPush);
    linkLayer.registerReplaySafe(FetchReply.TYPE, this::onFetchReply);
    link.registerRequest(Digest.TYPE, this::onDigest);
    link.registerRequest(Summary.TYPE, this::onSummary);
    link.registerRequest(DetailedSummary.TYPE, this::onDetailedSummary);
    link.registerRequest(Inventory.TYPE, this::onInventory);
    link.registerRequest(Fetch.TYPE, server::answerFetch);
    link.registerRequest(BroadcastFetch.TYPE, this::onBroadcastFetch);
  }

  public void setDigestListener(BiConsumer<Neighbor, Digest> listener) {
    digestListener = listener;
  }

  public MediaPreemption getPreemption() {
    return preemption;
  }

  public DigestAnnouncer getAnnouncer() {
    return announcer;
  }

  /** Implements {@link AlertApi#isCurrent}. */
  public boolean isCurrent() {
    return log.isReadableThrough(caughtUpIndex);
  }

  public @Nullable Long getSyncAgeUs() {
    return lastMatchUs == UNSET ? null : context.getNowUs() - lastMatchUs;
  }

  /** Returns how many digests have shown a neighbor with exactly this node's records. */
  public long getMatchCount() {
    return matchCount;
  }

  /** Fetches the chain of {@code head} from {@code holder}, unless it arrives otherwise. */
  public void request(RecordId head, Neighbor holder, boolean isUrgent) {
    if (!chains.contains(head)) {
      Neighbor source = selectLink(holder);
      getOrCreateClient(source)
          .request(head, source, uplinkPusher.getTimeoutUs(source) / REORDERING_DIVISOR);
      if (isUrgent) {
        getOrCreateClient(source).prioritizeSender(head.getSender());
      }
    }
  }

  private boolean tryAdmitFlood(Medium medium, Bundle bundle) {
    return switch (medium) {
      case RADIO -> floodBudget.tryAdmit(bundle, context.getNowUs());
      case UPLINK -> uplinkPusher.needsFlood(bundle.records());
      case LAN -> true;
    };
  }

  private void onFlood(int origin, Bundle bundle, Neighbor sender, int cost, boolean isFirstCopy) {
    if (isFirstCopy) {
      if (uplinkPusher.needsFlood(bundle.records())) {
        uplinkPusher.onFlooded(bundle.records());
      }
      if (!link.isCongested()) {
        responder.onFlooded(bundle.records());
      }
      if (announcer.isStorm()) {
        uplinkPort.holdMediaUntil(context.getNowUs() + STORM_HOLD_US);
      }
      inbox.accept(bundle, sender);
    } else if (sender.getMedium() == Medium.RADIO) {
      responder.onRecordsOverheard(bundle.records());
    }
  }

  /** Accepts records that a neighbor sent outside a flood and unasked. */
  public void onPush(Neighbor sender, Bundle bundle) {
    List<AlertRecord> newRecords = acceptRecords(sender, bundle);
    if (!newRecords.isEmpty()) {
      spreader.onDemand();
      forwardRepaired(newRecords, sender);
    }
  }

  private void onFetchReply(Neighbor sender, FetchReply reply) {
    List<AlertRecord> newRecords = acceptRecords(sender, reply.bundle());
    counters.add(AlertCounter.ALERT_REPAIRED, newRecords.size());
    getOrCreateClient(sender).onReply(sender, reply, newRecords.size());
    if (reply.requester() == context.getDeviceId() && reply.replyCount() > 1) {
      broadcaster.onPullProgress();
    }
    if (!newRecords.isEmpty()) {
      forwardRepaired(newRecords, sender);
    }
  }

  /** Returns the records of {@code bundle} that were new. */
  private List<AlertRecord> acceptRecords(Neighbor sender, Bundle bundle) {
    responder.onRecordsOverheard(bundle.records());
    refetcher.onRecords(bundle.records());
    return inbox.accept(bundle, sender);
  }

  private void forwardRepaired(List<AlertRecord> records, Neighbor source) {
    uplinkPusher.onRepaired(records, source);
    announcer.onRepaired();
    spreader.spreadRecords(records);
  }

  private void onDigest(Neighbor sender, Digest digest) {
    boolean hasUnnamedRecords = false;
    boolean isEqual = chains.matches(digest);
    digestListener.accept(sender, digest);
    refetcher.onDigest(sender, digest);
    if (sender.getMedium() == Medium.UPLINK) {
      uplinkPusher.onDigest(sender, digest);
    } else if (sender.getMedium() == Medium.RADIO) {
      link.getContention().onRadioDigest(digest, chains.getDigest());
      responder.onDigestHeard();
      announcer.onRadioDigest(isEqual);
      if (isEqual && link.isSparse()) {
        // This neighbor also lacks whatever a repair brings next.
        spreader.onDemand();
      }
      broadcaster.onDigest(sender, digest);
    }
    if (isEqual) {
      if (sender.isVerified()) {
        matchCount++;
        lastMatchUs = context.getNowUs();
      }
    } else {
      hasUnnamedRecords = onDifferentDigest(sender, digest);
    }
    if (caughtUpIndex == UNSET && sender.isVerified()) {
      updateCaughtUp(hasUnnamedRecords);
    }
  }

  /** Returns whether {@code sender} has missing records besides its recent heads. */
  private boolean onDifferentDigest(Neighbor sender, Digest digest) {
    long expectedCount = chains.getDigestCount();
    int expectedHash = chains.getDigestHash();
    if (digest.count() < expectedCount) {
      announcer.onNeighborLagging(sender, digest);
    }
    if (digest.count() < expectedCount && sender.getMedium() == Medium.RADIO) {
      spreader.onDemand();
      responder.onNeighborLagging(sender, expectedCount - digest.count());
    } else if (digest.count() > expectedCount
        && sender.getMedium() == Medium.RADIO
        && sender.isVerified()) {
      Digest own = chains.getDigest();
      long alertCount = own.count() - own.bookkeepingCount();
      if (digest.getAlertLead(own) > 0) {
        preemption.onNeighborAhead(sender, alertCount, alertCount + digest.getAlertLead(own));
      }
    }
    long pushWaitUs = uplinkPusher.getTimeoutUs(sender);
    for (RecordId head : digest.recentHeads()) {
      if (head.sequence() > chains.getCount(head.chain())) {
        Neighbor source = selectLink(sender);
        getOrCreateClient(source).request(head, source, pushWaitUs);
      }
      // Also where this node leads: two neighbors that each lead on a busy chain would otherwise
      // both count the other as behind, and neither would ask for its older records.
      Chain chain = chains.findChain(head.chain());
      int count = chain == null ? 0 : chain.getPublishedCount();
      expectedCount += head.sequence() - count;
      expectedHash += head.chain().computeHash(head.sequence());
      expectedHash -= head.chain().computeHash(count);
    }
    if (digest.count() < expectedCount
        || (digest.count() == expectedCount && digest.hash() == expectedHash)) {
      return false;
    }
    getOrCreateClient(sender).scheduleSummary(sender, digest, pushWaitUs);
    return true;
  }

  private void updateCaughtUp(boolean hasUnnamedRecords) {
    long nowUs = context.getNowUs();
    if (hasUnnamedRecords || settledAtUs == UNSET) {
      settledAtUs = nowUs + SETTLE_US;
    } else if (nowUs >= settledAtUs && clients.values().stream().noneMatch(RepairClient::hasGaps)) {
      caughtUpIndex = log.getLastIndex();
    }
  }

  private void onSummary(Neighbor sender, Summary summary) {
    // In a storm, records in flight can keep the requester's total below this node's indefinitely.
    if (server.answerSummary(sender, summary)) {
      getOrCreateClient(sender).scheduleSummary(sender, null, 0);
    }
  }

  private void onDetailedSummary(Neighbor sender, DetailedSummary message) {
    if (sender.getMedium() == Medium.UPLINK) {
      uplinkPusher.onSummary(sender, message);
    }
  }

  private void onFilter(Neighbor sender, RecordFilter filter) {
    if (sender.getMedium() == Medium.RADIO) {
      responder.onFilter(sender, filter);
      broadcaster.onFilter(sender, filter);
    }
  }

  private void onBroadcastFetch(Neighbor sender, BroadcastFetch message) {
    if (message.holder() == context.getDeviceId()) {
      server.answerFetch(sender, message.fetch());
    } else {
      responder.onFetchOverheard(sender, message.fetch());
    }
  }

  private void onInventory(Neighbor sender, Inventory inventory) {
    getOrCreateClient(sender).onInventory(sender, inventory);
  }

  /** Returns the LAN link to a radio neighbor, which costs no airtime, while fetches there work. */
  private Neighbor selectLink(Neighbor holder) {
    Neighbor wired =
        holder.getMedium() == Medium.RADIO ? link.findNeighbor(Medium.LAN, holder.getId()) : null;
    return wired != null
            && wired.getCost() < holder.getCost()
            && getOrCreateClient(wired).isResponsive()
        ? wired
        : holder;
  }

  private RepairClient getOrCreateClient(Neighbor neighbor) {
    return clients.computeIfAbsent(
        neighbor.getMedium(),
        medium ->
            new RepairClient(
                context, link, log, inbox, urgentAlerts, broadcaster, preemption, medium));
  }
}
