package org.guardmesh.core.service.alert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;

/**
 * When many radio neighbors send at once, answers one of their receipt requests with a broadcast
 * that covers them all. Most then need no request of their own, which would cost six frames each.
 */
final class SharedReceipts implements AlertLog.Observer {

  /** An older record's sender has made its own request by now. */
  private static final long MAX_AGE_US = 1_000_000;

  /** Two receipts save a record, and a third allows for a lost broadcast. */
  private static final int SUFFICIENT_RECEIPT_COUNT = 3;

  private static final class SyncedHead {
    final RecordId id;
    final long syncedUs;
    int receiptCount;

    SyncedHead(RecordId id, long syncedUs) {
      this.id = id;
      this.syncedUs = syncedUs;
    }
  }

  private final NodeContext context;
  private final AlertLink link;
  private final Keyring keyring;

  /** The neighbors' heads that no broadcast of this node has covered, oldest first. */
  private final Map<ChainId, SyncedHead> heads = new LinkedHashMap<>();

  SharedReceipts(NodeContext context, AlertLink link, Keyring keyring) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
  }

  /**
   * Broadcasts a receipt of the synced record {@code requestedHead} and of the other recent heads.
   */
  void broadcastReceipt(RecordId requestedHead) {
    List<RecordId> recentIds =
        heads.values().stream()
            .filter(head -> context.getNowUs() - head.syncedUs <= MAX_AGE_US)
            .map(head -> head.id)
            .collect(Collectors.toList());
    heads.clear();
    Receipt receipt = Receipt.sign(keyring, RecordId.mergeHeads(List.of(requestedHead), recentIds));
    link.broadcast(Medium.RADIO, TrafficClass.ALERT, receipt);
  }

  /** Omits the heads that enough other devices have covered. */
  void onOtherReceipt(Receipt receipt) {
    for (RecordId id : receipt.heads()) {
      SyncedHead head = heads.get(id.chain());
      if (head != null
          && id.sequence() >= head.id.sequence()
          && ++head.receiptCount == SUFFICIENT_RECEIPT_COUNT) {
        heads.remove(id.chain());
      }
    }
  }

  @Override
  public void onSynced(AlertRecord record) {
    RecordId id = record.getId();
    if (link.findNeighbor(Medium.RADIO, id.getSender()) != null) {
      heads.remove(id.chain());
      heads.put(id.chain(), new SyncedHead(id, context.getNowUs()));
      if (heads.size() == RecordId.MAX_LIST_SIZE) {
        heads.remove(heads.keySet().iterator().next());
      }
    }
  }
}
