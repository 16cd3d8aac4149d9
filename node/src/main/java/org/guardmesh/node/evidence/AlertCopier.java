package org.guardmesh.node.evidence;

import java.util.List;
import java.util.function.Function;
import org.guardmesh.core.service.alert.AlertApi;

/** Copies the alert log into a recording once, at the pace of its disk. */
final class AlertCopier {
  private final RecordQueue queue;
  private final Function<AlertApi.Entry, EvidenceRecord> encoder;

  /** Every entry up to this cursor is synced. */
  private String syncedCursor;

  /** Counts the subscriptions, so that a page after a lost one cannot advance the cursor. */
  private int subscriptionCount;

  private boolean hasLostPage;

  AlertCopier(RecordQueue queue, Function<AlertApi.Entry, EvidenceRecord> encoder, String cursor) {
    this.queue = queue;
    this.encoder = encoder;
    syncedCursor = cursor;
    queue.setAlertCursor(cursor);
  }

  /** Returns the cursor to subscribe from, at the start and after records were dropped. */
  String restartSubscription() {
    subscriptionCount++;
    hasLostPage = false;
    return syncedCursor;
  }

  /** Makes the next subscription copy the whole log. */
  void resetCursor() {
    syncedCursor = "";
    queue.setAlertCursor("");
  }

  boolean isWritable() {
    return queue.hasSpareCapacity();
  }

  void addPage(List<AlertApi.Entry> entries, String cursor) {
    if (entries.isEmpty()) {
      return;
    }
    int subscription = subscriptionCount;
    queue.addRecords(
        entries.stream().map(encoder).toList(),
        failure -> {
          if (subscription == subscriptionCount) {
            hasLostPage |= failure != null;
            if (!hasLostPage) {
              syncedCursor = cursor;
              queue.setAlertCursor(cursor);
            }
          }
        });
  }

  /** Each of {@code entries} also comes in a page, so a busy queue skips them. */
  void addUrgentEntries(List<AlertApi.Entry> entries) {
    if (isWritable()) {
      entries.stream().map(encoder).forEach(queue::addRecord);
    }
  }
}
