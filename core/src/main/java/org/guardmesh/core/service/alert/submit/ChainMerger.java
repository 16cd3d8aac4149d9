package org.guardmesh.core.service.alert.submit;

import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.Replicator;
import org.jspecify.annotations.Nullable;

/**
 * Orders this boot's chain after the device's earlier ones, which a lost or rolled-back disk lacks.
 *
 * <p>The boot's first records are synced at once, but stay unpublished until a neighbor has said
 * which heads of this device it holds. Whenever the node learns of a head that its chain does not
 * name, it writes a {@link RecordBody.Merge}, which travels ahead of the chain's first record.
 */
public final class ChainMerger implements AlertLog.Observer {
  /** After the first digest, the time to hear others and find the neighbor with the longest log. */
  private static final long SELECTION_US = 100_000;

  /** The same if the log is known to be incomplete, so that a longer one probably exists. */
  private static final long INCOMPLETE_SELECTION_US = 600_000;

  private static final long QUERY_INTERVAL_US = 50_000;
  private static final long UPLINK_QUERY_INTERVAL_US = 200_000;
  private static final int MAX_QUERY_COUNT = 6;

  /** How long a routine record waits for a reply on a channel with long round trips. */
  private static final long SLOW_REPLY_TIMEOUT_US = 2_000_000;

  /** How long a neighbor that lacks the advertised heads waits for this node to fetch them. */
  private static final long FETCH_TIMEOUT_US = 2_000_000;

  /** Every third query is a broadcast, since one lost ARP request blocks unicasts for a second. */
  private static final int BROADCAST_INTERVAL = 3;

  /** Lets one merge cover the records of one repair. */
  static final long MERGE_DELAY_US = 200_000;

  private final NodeContext context;
  private final AlertLink link;
  private final AlertLog log;
  private final ChainTable chains;
  private final Replicator replicator;
  private final Outbox outbox;
  private final Timer queryTimer;
  private final Timer mergeTimer;
  private long firstQueryUs;
  private List<RecordId> advertisedHeads = List.of();
  private @Nullable Neighbor peer;
  private long peerRecordCount;
  private boolean isPeerEqual;
  private int queryCount;
  private boolean isCloned;

  public ChainMerger(
      NodeContext context, AlertLink link, AlertLog log, Replicator replicator, Outbox outbox) {
    this.context = context;
    this.link = link;
    this.log = log;
    this.chains = log.getChains();
    this.replicator = replicator;
    this.outbox = outbox;
    this.queryTimer = context.createTimer(this::sendQuery);
    this.mergeTimer = context.createTimer(this::writeMerge);

    replicator.setDigestListener(this::onDigest);
    link.registerRequest(
        HeadsQuery.TYPE,
        (sender, query) -> {
          if (query.addresseeId() == context.getDeviceId()) {
            link.unicast(sender, new HeadsReply(chains.listPublishedHeads(sender.getId())));
          }
        });
    link.registerRequest(HeadsReply.TYPE, this::onReply);
  }

  @Override
  public void onAppended(AlertRecord record) {
    RecordId id = record.getId();
    if (id.getSender() != context.getDeviceId()) {
      return;
    }
    scheduleQuery();
    if (id.chain().equals(outbox.getChain()) || record.isExpiry()) {
      return;
    }
    isCloned |= chains.isEarlier(outbox.getChain(), id.chain());
    // A current node merges even without records of its own, which reveals a clone to its twin.
    if (!isNamed(id) && (chains.getCount(outbox.getChain()) > 0 || replicator.isCurrent())) {
      mergeTimer.scheduleNoLaterThan(context.getNowUs() + MERGE_DELAY_US);
    }
  }

  private void onDigest(Neighbor sender, Digest digest) {
    if (!outbox.isHeld()) {
      return;
    }
    if (peer == null) {
      firstQueryUs =
          context.getNowUs() + (log.mayLackOwnRecords() ? INCOMPLETE_SELECTION_US : SELECTION_US);
    }
    if (peer == null
        || peer.isRemoved()
        || (queryCount >= MAX_QUERY_COUNT
            && sender.isVerified()
            && digest.count() > chains.getDigestCount())
        || digest.count() > peerRecordCount
        || (digest.count() == peerRecordCount && sender.getCost() <= peer.getCost())) {
      peer = sender;
      peerRecordCount = digest.count();
      isPeerEqual = chains.matches(digest);
    }
    scheduleQuery();
  }

  private void scheduleQuery() {
    if (outbox.hasHeldRecords() && !queryTimer.isPending()) {
      queryTimer.scheduleAt(Math.max(firstQueryUs, context.getNowUs()));
    }
  }

  /** Without a neighbor the records have no receiver, and the next digest starts the query. */
  private void sendQuery() {
    if (!outbox.isHeld()) {
      return;
    }
    if (peer != null && peer.isRemoved() && !isPeerEqual) {
      peer = null;
      queryCount = 0;
    }
    if (replicator.isCurrent() || isPeerEqual || (queryCount >= MAX_QUERY_COUNT && !needsReply())) {
      releaseRecords();
    } else if (peer != null) {
      if (queryCount == 0) {
        firstQueryUs = context.getNowUs();
      }
      // On a congested radio, the first query is still queued when the others would be due.
      if (queryCount++ == 0 || peer.getMedium() != Medium.RADIO || !link.isCongested()) {
        HeadsQuery query = new HeadsQuery(peer.getId());
        if (queryCount % BROADCAST_INTERVAL == 0 && peer.getMedium() != Medium.UPLINK) {
          link.broadcast(peer.getMedium(), TrafficClass.ALERT, query);
        } else {
          link.unicast(peer, query);
        }
      }
      boolean isUplink = peer.getMedium() == Medium.UPLINK;
      queryTimer.scheduleAt(
          context.getNowUs() + (isUplink ? UPLINK_QUERY_INTERVAL_US : QUERY_INTERVAL_US));
    }
  }

  /**
   * Returns whether the queries go on. A peer with a longer log may hold earlier records, and would
   * mark the new ones late without a merge. An urgent record does not wait for that, and others
   * wait only briefly on a channel where a round trip can take seconds.
   */
  private boolean needsReply() {
    if (peer == null || peerRecordCount <= chains.getDigestCount()) {
      return false;
    }
    boolean isSlow = peer.getMedium() == Medium.UPLINK || link.isCongested() || link.isSaturated();
    return !outbox.hasUnpublishedUrgent()
        && (!isSlow || context.getNowUs() - firstQueryUs < SLOW_REPLY_TIMEOUT_US);
  }

  private void onReply(Neighbor sender, HeadsReply reply) {
    if (!outbox.isHeld() || queryCount == 0) {
      return;
    }
    advertisedHeads =
        reply.heads().stream()
            .filter(head -> head.getSender() == context.getDeviceId() && !chains.contains(head))
            .collect(Collectors.toList());
    advertisedHeads.forEach(head -> replicator.request(head, sender, true));
    chains.setExpectedHeads(advertisedHeads);
    context
        .createTimer(() -> chains.setExpectedHeads(List.of()))
        .scheduleAt(context.getNowUs() + FETCH_TIMEOUT_US);
    releaseRecords();
  }

  private void releaseRecords() {
    if (!advertisedHeads.isEmpty() || mergeTimer.isPending()) {
      mergeTimer.cancel();
      writeMerge();
    }
    outbox.releaseRecords();
  }

  private void writeMerge() {
    if (isCloned) {
      return;
    }
    List<RecordId> learnedHeads =
        RecordId.mergeHeads(advertisedHeads, chains.listOtherHeads(outbox.getChain()));
    List<RecordId> heads = RecordId.mergeHeads(learnedHeads, getNamedHeads());
    outbox.add(
        new RecordBody.Merge(heads.subList(0, Math.min(heads.size(), AlertRecord.MAX_HEAD_COUNT))));
  }

  private boolean isNamed(RecordId id) {
    return getNamedHeads().stream()
        .anyMatch(head -> head.chain().equals(id.chain()) && head.sequence() >= id.sequence());
  }

  private List<RecordId> getNamedHeads() {
    Chain chain = chains.findChain(outbox.getChain());
    return chain == null ? List.of() : chain.getEarlierHeads();
  }
}
