package org.guardmesh.core.service.alert.order;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.submit.Outbox;
import org.guardmesh.core.wire.WireWriter;

/**
 * Knows who has confirmed each order. A screen verifies the confirmations that it receives and
 * publishes the guards' IDs and names in {@code CONFIRMED} records, which costs the venue about 35
 * bytes for each guard instead of one flood.
 */
public final class ConfirmationCollector implements AlertLog.Observer {

  private static final long PUBLISH_DELAY_US = 1_000_000;

  /** Five digits and a space in the text, and two bytes before the guard's identity. */
  private static final int ID_BYTES = 8;

  /** Fills a record. Its text stays within the limit, since an identity has at least 3 bytes. */
  private static final int MAX_GUARD_BYTES = 820;

  private final NodeContext context;
  private final Keyring keyring;
  private final AlertLog log;
  private final Outbox outbox;
  private final UrgentAlerts urgentAlerts;
  private final Counters<AlertCounter> counters;

  private final Timer publishTimer;

  private final Map<RecordId, Set<Recipient>> publishedByOrder = new HashMap<>();
  private final Map<RecordId, Map<Recipient, OrderConfirmation>> unpublishedByOrder =
      new LinkedHashMap<>();

  public ConfirmationCollector(
      NodeContext context,
      Router router,
      Keyring keyring,
      AlertLog log,
      Outbox outbox,
      UrgentAlerts urgentAlerts) {
    this.context = context;
    this.keyring = keyring;
    this.log = log;
    this.outbox = outbox;
    this.urgentAlerts = urgentAlerts;
    this.counters = context.getCounters(AlertCounter.class);

    this.publishTimer = context.createTimer(this::publish);
    router.registerForAnyScreen(
        OrderConfirmation.TYPE, (origin, confirmation, hopCount) -> collect(confirmation));
  }

  /** Returns whether a {@code CONFIRMED} record lists {@code recipient}. */
  boolean isPublished(RecordId order, Recipient recipient) {
    Set<Recipient> recipients = publishedByOrder.get(order);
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
      publishedByOrder.keySet().removeIf(order -> chains.contains(order) && !isOrder(order));
    } else if (record.getKind() == AlertApi.Kind.CONFIRMED) {
      RecordBody.Content content = record.decodeContent();
      RecordId order = RecordId.parse(content.draft().subject());
      if (order != null) {
        Set<Recipient> recipients = publishedByOrder.computeIfAbsent(order, id -> new HashSet<>());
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

  private void collect(OrderConfirmation confirmation) {
    RecordId order = confirmation.order();
    Recipient recipient = Recipient.of(confirmation.signed().getSigner(), confirmation.author());
    if (context.getConfig().role() != Role.SCREEN
        || !isOrder(order)
        || isPublished(order, recipient)) {
      return;
    }
    if (!keyring.verify(OrderConfirmation.PURPOSE, confirmation.signed())) {
      counters.increment(AlertCounter.ALERT_DROPPED_SIGNATURE);
      return;
    }
    unpublishedByOrder
        .computeIfAbsent(order, id -> new LinkedHashMap<>())
        .put(recipient, confirmation);
    publishTimer.scheduleNoLaterThan(context.getNowUs() + PUBLISH_DELAY_US);
  }

  private void publish() {
    unpublishedByOrder.forEach(this::publishGuards);
    unpublishedByOrder.clear();
  }

  private void publishGuards(RecordId order, Map<Recipient, OrderConfirmation> confirmations) {
    Map<Integer, Identity> page = new TreeMap<>();
    int pageBytes = 0;
    for (OrderConfirmation confirmation : confirmations.values()) {
      int deviceId = confirmation.signed().getSigner();
      WireWriter identity = new WireWriter();
      confirmation.author().encode(identity);
      int guardBytes = ID_BYTES + identity.getSize();
      // A record names one holder for each device.
      if (pageBytes + guardBytes > MAX_GUARD_BYTES || page.containsKey(deviceId)) {
        publishRecord(order, page);
        page = new TreeMap<>();
        pageBytes = 0;
      }
      page.put(deviceId, confirmation.author());
      pageBytes += guardBytes;
    }
    publishRecord(order, page);
  }

  private void publishRecord(RecordId order, Map<Integer, Identity> guards) {
    String text = guards.keySet().stream().map(String::valueOf).collect(Collectors.joining(" "));
    outbox.add(
        new AlertApi.Draft(AlertApi.Kind.CONFIRMED, "", false, text, order.toString(), null, 0),
        0,
        guards);
  }
}
