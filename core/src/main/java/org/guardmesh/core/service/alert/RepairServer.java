package org.guardmesh.core.service.alert;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;

/** Answers the neighbors' summaries and fetches. It keeps no state for a requester. */
final class RepairServer {
  /** Bounds one reply; the requester's next summary asks for the remainder. */
  private static final int MAX_INVENTORY_HEADS = 32 * RecordId.MAX_LIST_SIZE;

  /** The datagrams of a reply that precede voice and video, so that repair never starves. */
  private static final int URGENT_REPLY_COUNT = 2;

  /** No more records than this fit in a datagram, as each has a 64-byte signature. */
  private static final int MAX_RECORDS_PER_REPLY = 16;

  private final AlertLink link;
  private final ChainTable chains;

  RepairServer(AlertLink link, ChainTable chains) {
    this.link = link;
    this.chains = chains;
  }

  /** Replies to {@code summary}, and returns whether the requester has records that this lacks. */
  boolean answerSummary(Neighbor requester, Summary summary) {
    Summary local = summary.computeCounterpart(chains);
    List<RecordId> heads = new ArrayList<>();
    for (Chain chain : chains.getChains()) {
      if (chain.publishedCount > chain.expiredCount && local.differsFor(chain.id, summary)) {
        heads.add(chain.getPublishedHead());
      }
    }
    // A restarted requester needs its own heads first, to name them in its next record.
    // The rest go by bucket, so that a truncated reply completes some and the next omits those.
    heads.sort(
        Comparator.comparingInt(
            head -> head.getSender() == requester.getId() ? -1 : summary.getBucket(head.chain())));
    int replyIndex = 0;
    for (List<RecordId> page :
        RecordId.partition(heads.subList(0, Math.min(heads.size(), MAX_INVENTORY_HEADS)))) {
      link.unicast(requester, selectClass(requester, replyIndex++), new Inventory(page));
    }
    return summary.hasMoreThan(local);
  }

  /** Returns the requested records that this node can supply, about as many as the window holds. */
  ArrayDeque<AlertRecord> listRecords(Fetch fetch) {
    ArrayDeque<AlertRecord> records = new ArrayDeque<>();
    for (Fetch.Range range : fetch.ranges()) {
      Chain chain = chains.findChain(range.first().chain());
      if (chain != null && records.size() < fetch.window() * MAX_RECORDS_PER_REPLY) {
        int first = Math.max(range.first().sequence(), chain.expiredCount + 1);
        int last = Math.min(range.first().sequence() + range.length() - 1, chain.publishedCount);
        for (int sequence = first; sequence <= last; sequence++) {
          records.add(Objects.requireNonNull(chain.findRecord(sequence)));
        }
      }
    }
    return records;
  }

  void answerFetch(Neighbor requester, Fetch fetch) {
    ArrayDeque<AlertRecord> records = listRecords(fetch);
    List<Bundle> bundles = new ArrayList<>();
    do {
      bundles.add(Bundle.take(records));
    } while (!records.isEmpty() && bundles.size() < fetch.window());
    for (int index = 0; index < bundles.size(); index++) {
      FetchReply reply =
          new FetchReply(requester.getId(), fetch.round(), bundles.size(), bundles.get(index));
      if (fetch.isShared() && requester.getMedium() == Medium.RADIO) {
        link.broadcast(Medium.RADIO, selectClass(requester, index), reply);
      } else {
        link.unicast(requester, selectClass(requester, index), reply);
      }
    }
  }

  /** On an uplink, video would otherwise take all of a choked cell's capacity. */
  private static TrafficClass selectClass(Neighbor requester, int replyIndex) {
    return replyIndex < URGENT_REPLY_COUNT || requester.getMedium() == Medium.UPLINK
        ? TrafficClass.ALERT
        : TrafficClass.BULK;
  }
}
