package org.guardmesh.core.service.alert.receipt;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Answers broadcast receipt requests with one broadcast that covers all the radio neighbors' recent
 * records. Most of their senders then need no request of their own.
 */
final class SharedReceipts implements AlertLog.Observer {
  /** An older record's sender has made its own request by now. */
  private static final long MAX_AGE_US = 1_000_000;

  /** On a crowded channel, most requests and receipts are lost. */
  private static final long MAX_CROWD_AGE_US = 4_000_000;

  /** Two receipts save a record, and a third allows for a lost broadcast. */
  private static final int SUFFICIENT_RECEIPT_COUNT = 3;

  /** Lets the first answers to a request suppress the other addressees'. */
  private static final long DELAY_PER_ADDRESSEE_US = 2_000;

  private static final class SyncedHead {
    final RecordId id;
    final long addedUs;
    final boolean isRequested;
    int receiptCount;

    SyncedHead(RecordId id, long addedUs, boolean isRequested) {
      this.id = id;
      this.addedUs = addedUs;
      this.isRequested = isRequested;
    }
  }

  private final NodeContext context;
  private final AlertLink link;
  private final Keyring keyring;
  private final Timer timer;

  /** The neighbors' heads that the next receipt covers, oldest first. */
  private final Map<ChainId, SyncedHead> heads = new LinkedHashMap<>();

  SharedReceipts(NodeContext context, AlertLink link, Keyring keyring) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.timer = context.createTimer(this::broadcastReceipt);
  }

  /** Answers a request for the synced record {@code head}, unless enough other devices do first. */
  void scheduleReceipt(RecordId head, int addresseeCount) {
    addHead(head, true);
    long delayUs = context.getRandom().nextLong(addresseeCount * DELAY_PER_ADDRESSEE_US);
    timer.scheduleNoLaterThan(context.getNowUs() + delayUs);
  }

  /** Does the same for an open request to other devices, after the time that those need. */
  void scheduleBackupReceipt(RecordId head) {
    addHead(head, true);
    long delayUs =
        ReceiptRequest.MAX_ADDRESSEE_COUNT * DELAY_PER_ADDRESSEE_US
            + context
                .getRandom()
                .nextLong(1 + link.getRadioNeighborCount() * DELAY_PER_ADDRESSEE_US);
    timer.scheduleNoLaterThan(context.getNowUs() + (long) (delayUs * link.getSlowdown()));
  }

  /** Omits the heads that enough other devices have covered. No guard can replace a screen. */
  void onOtherReceipt(Receipt receipt) {
    if (keyring.hasAuthority(context.getDeviceId())
        && !keyring.hasAuthority(receipt.signed().getSigner())) {
      return;
    }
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
    if (link.findNeighbor(Medium.RADIO, record.getId().getSender()) != null) {
      addHead(record.getId(), false);
    }
  }

  private void addHead(RecordId id, boolean isRequested) {
    SyncedHead previous = heads.remove(id.chain());
    RecordId highestId =
        previous != null && previous.id.sequence() > id.sequence() ? previous.id : id;
    heads.put(
        id.chain(),
        new SyncedHead(
            highestId,
            context.getNowUs(),
            isRequested || (previous != null && previous.isRequested)));
    if (heads.size() > RecordId.MAX_LIST_SIZE) {
      heads.remove(heads.keySet().iterator().next());
    }
  }

  private void broadcastReceipt() {
    long maxAgeUs = link.isCrowded() ? MAX_CROWD_AGE_US : MAX_AGE_US;
    heads.values().removeIf(head -> context.getNowUs() - head.addedUs > maxAgeUs);
    if (heads.values().stream().anyMatch(head -> head.isRequested)) {
      List<RecordId> ids =
          heads.values().stream().map(head -> head.id).collect(Collectors.toList());
      heads.clear();
      link.broadcast(Medium.RADIO, TrafficClass.ALERT, Receipt.sign(keyring, ids));
    }
  }
}
