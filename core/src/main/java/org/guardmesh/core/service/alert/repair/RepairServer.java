package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/** Answers the neighbors' summaries and fetches. It keeps no state for a requester. */
final class RepairServer {
  /** Bounds one reply; the requester's next summary asks for the remainder. */
  private static final int MAX_INVENTORY_HEADS = 32 * RecordId.MAX_LIST_SIZE;

  /** The datagrams of a reply that precede voice and video, so that repair never starves. */
  private static final int URGENT_REPLY_COUNT = 2;

  /** About as many large records as a radio link carries in half a second. */
  private static final int MAX_URGENT_IDS = 4 * RecordId.MAX_LIST_SIZE;

  /** A record that two neighbors request within this time is probably missing at more of them. */
  private static final long SHARED_DEMAND_US = 100_000;

  private final NodeContext context;
  private final AlertLink link;
  private final AlertLog log;
  private final UplinkRepeater repeater;
  private final ChainTable chains;
  private final UrgentAlerts urgentAlerts;
  private final BundlePacker packer;
  private @Nullable RecordId lastRequestedId;
  private int lastRequesterId;
  private long lastRequestUs;

  RepairServer(
      NodeContext context,
      AlertLink link,
      AlertLog log,
      UrgentAlerts urgentAlerts,
      UplinkRepeater repeater) {
    this.context = context;
    this.link = link;
    this.log = log;
    this.repeater = repeater;
    this.chains = log.getChains();
    this.urgentAlerts = urgentAlerts;
    this.packer = new BundlePacker(log);
    link.registerRequest(ResolutionQuery.TYPE, this::answerResolutionQuery);
  }

  /** Replies to {@code summary}, and returns whether the requester has records that this lacks. */
  boolean answerSummary(Neighbor requester, Summary summary) {
    Summary local = summary.computeCounterpart(chains);
    List<RecordId> urgentIds = urgentAlerts.listPublishedIds(MAX_URGENT_IDS);
    urgentIds.removeIf(id -> !local.differsFor(id.chain(), summary));
    List<RecordId> heads = new ArrayList<>();
    for (Chain chain : chains.getChains()) {
      if (chain.getPublishedCount() > chain.getExpiredCount()
          && local.differsFor(chain.getId(), summary)) {
        heads.add(chain.getPublishedHead());
      }
    }
    heads.removeAll(new HashSet<>(urgentIds));
    // A restarted requester needs its own heads first, to name them in its next record.
    // The rest go by bucket, so that a truncated reply completes some and the next omits those.
    heads.sort(
        Comparator.comparingInt(
            head -> head.getSender() == requester.getId() ? -1 : summary.getBucket(head.chain())));
    for (List<RecordId> page : RecordId.partition(urgentIds)) {
      link.unicast(requester, new Inventory(true, page));
    }
    int replyIndex = 0;
    for (List<RecordId> page :
        RecordId.partition(heads.subList(0, Math.min(heads.size(), MAX_INVENTORY_HEADS)))) {
      link.unicast(requester, selectClass(requester, replyIndex++), new Inventory(false, page));
    }
    return summary.hasMoreThan(local);
  }

  /** Returns the requested records that this node can supply, about as many as the window holds. */
  ArrayDeque<AlertRecord> listRecords(Fetch fetch) {
    ArrayDeque<AlertRecord> records = new ArrayDeque<>();
    int remainingBytes = fetch.window() * Bundle.MAX_BYTES;
    for (Fetch.Range range : fetch.ranges()) {
      AlertRecord urgent = urgentAlerts.findAheadOfBacklog(range.first());
      if (urgent != null && remainingBytes > 0) {
        records.add(urgent);
        remainingBytes -= urgent.getSize();
      }
      Chain chain = chains.findChain(range.first().chain());
      if (chain == null) {
        continue;
      }
      int first = Math.max(range.first().sequence(), chain.getExpiredCount() + 1);
      int last = Math.min(range.first().sequence() + range.length() - 1, chain.getPublishedCount());
      for (int sequence = first; sequence <= last && remainingBytes > 0; sequence++) {
        AlertRecord record = log.readRecord(new RecordId(chain.getId(), sequence));
        if (record == null) {
          break;
        }
        records.add(record);
        remainingBytes -= record.getSize();
      }
    }
    return records;
  }

  void answerFetch(Neighbor requester, Fetch fetch) {
    ArrayDeque<AlertRecord> records = listRecords(fetch);
    List<Bundle> bundles = new ArrayList<>();
    do {
      bundles.add(packer.takeForRepair(records));
    } while (!records.isEmpty() && (bundles.size() < fetch.window() || packer.isSplitting()));
    boolean isShared =
        requester.getMedium() == Medium.RADIO
            && (recordDemand(requester, fetch) || fetch.isShared());
    boolean isBulk = isBulkTransfer(requester, bundles);
    for (int index = 0; index < bundles.size(); index++) {
      FetchReply reply =
          new FetchReply(requester.getId(), fetch.round(), bundles.size(), bundles.get(index));
      if (isShared) {
        link.broadcast(Medium.RADIO, selectClass(requester, index), reply);
      } else {
        link.unicast(requester, isBulk ? TrafficClass.BULK : selectClass(requester, index), reply);
      }
    }
    repeater.onSent(requester, bundles);
  }

  private void answerResolutionQuery(Neighbor requester, ResolutionQuery query) {
    ArrayDeque<AlertRecord> records = new ArrayDeque<>();
    Set<RecordId> recordIds = new HashSet<>();
    for (RecordId subject : query.subjects()) {
      AlertRecord resolution = log.readResolution(subject);
      // One watermark record can cover many subjects.
      if (resolution != null && recordIds.add(resolution.getId())) {
        records.add(resolution);
      }
    }
    for (int index = 0;
        !records.isEmpty() && (index < Fetch.MAX_WINDOW || packer.isSplitting());
        index++) {
      link.unicast(requester, selectClass(requester, index), packer.takeForRepair(records));
    }
  }

  /**
   * Returns whether all of a reply belongs in the bulk class, whose backoff outlasts a hidden
   * terminal's burst. The alert class would spend its attempts within that burst, and destroy it. A
   * requester asks for this many datagrams only while they arrive, so it cannot starve.
   */
  private boolean isBulkTransfer(Neighbor requester, List<Bundle> bundles) {
    return requester.getMedium() == Medium.RADIO
        && bundles.size() > Fetch.MAX_WINDOW / 2
        && !link.isSaturated()
        && bundles.get(0).records().stream().noneMatch(AlertRecord::isUrgent);
  }

  /** Returns whether another neighbor has just requested the first record of {@code fetch}. */
  private boolean recordDemand(Neighbor requester, Fetch fetch) {
    RecordId id = fetch.ranges().isEmpty() ? null : fetch.ranges().get(0).first();
    boolean isRepeated =
        Objects.equals(id, lastRequestedId)
            && requester.getId() != lastRequesterId
            && context.getNowUs() - lastRequestUs < SHARED_DEMAND_US;
    lastRequestedId = id;
    lastRequesterId = requester.getId();
    lastRequestUs = context.getNowUs();
    return isRepeated;
  }

  /** On an uplink, video would otherwise take all of a choked cell's capacity. */
  private static TrafficClass selectClass(Neighbor requester, int replyIndex) {
    return replyIndex < URGENT_REPLY_COUNT || requester.getMedium() == Medium.UPLINK
        ? TrafficClass.ALERT
        : TrafficClass.BULK;
  }
}
