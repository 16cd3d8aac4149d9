package org.guardmesh.core.service.alert.order;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;

/** Knows whom the {@code CONFIRMED} records list for each order. */
public final class ConfirmationTable implements AlertLog.Observer {
  private final AlertLog log;
  private final UrgentAlerts urgentAlerts;
  private final Map<RecordId, Set<Recipient>> listedByOrder = new HashMap<>();

  public ConfirmationTable(AlertLog log, UrgentAlerts urgentAlerts) {
    this.log = log;
    this.urgentAlerts = urgentAlerts;
  }

  /** Returns whether a {@code CONFIRMED} record lists {@code recipient}. */
  boolean isListed(RecordId order, Recipient recipient) {
    Set<Recipient> recipients = listedByOrder.get(order);
    return recipients != null && recipients.contains(recipient);
  }

  boolean isOrder(RecordId id) {
    LogEntry entry = log.getChains().findEntry(id);
    return entry == null ? urgentAlerts.isOpenOrder(id) : entry.getKind() == AlertApi.Kind.ORDER;
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry) {
      onAppended(entry.record());
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    if (record.isExpiry()) {
      ChainTable chains = log.getChains();
      listedByOrder.keySet().removeIf(order -> chains.contains(order) && !isOrder(order));
    } else if (record.getKind() == AlertApi.Kind.CONFIRMED) {
      RecordBody.Content content = record.decodeContent();
      RecordId order = RecordId.parse(content.draft().subject());
      if (order != null) {
        Set<Recipient> recipients = listedByOrder.computeIfAbsent(order, id -> new HashSet<>());
        content.confirmers().forEach((id, holder) -> recipients.add(Recipient.of(id, holder)));
        if (content.confirmers().isEmpty()) {
          addGuardIds(content.draft().text(), recipients);
        }
      }
    }
  }

  /** Reads a record of release 0.3.0, which has only device IDs, and ignores its other text. */
  private static void addGuardIds(String text, Set<Recipient> recipients) {
    int id = 0;
    for (int index = 0; index <= text.length(); index++) {
      int digit = index < text.length() ? Character.digit(text.charAt(index), 10) : -1;
      if (digit >= 0) {
        id = Math.min(10 * id + digit, Member.MAX_ID + 1);
      } else {
        recipients.add(new Recipient(id, ""));
        id = 0;
      }
    }
  }
}
