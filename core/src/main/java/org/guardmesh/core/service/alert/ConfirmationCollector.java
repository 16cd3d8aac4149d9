package org.guardmesh.core.service.alert;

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
import org.guardmesh.core.wire.WireWriter;

/**
 * Knows who has confirmed each order. A screen verifies the confirmations that it receives and
 * publishes the guards' IDs and names in {@code CONFIRMED} records, which costs the venue about 35
 * bytes for each guard instead of one flood.
 */
final class ConfirmationCollector implements AlertLog.Observer {

  private static final long PUBLISH_DELAY_US = 1_000_000;

  /** Five digits and a space in the text, and two bytes before the guard's identity. */
  private static final int ID_BYTES = 8;

  /** Fills a record. Its text stays within the limit, since an identity has at least 3 bytes. */
  private static final int MAX_GUARD_BYTES = 820;

  private final NodeContext context;
  private final Keyring keyring;
  private final AlertLog log;
  private final Outbox outbox;
  private final Counters<AlertCounter> counters;

  private final Timer publishTimer;

  private final Map<RecordId, Set<Integer>> publishedByOrder = new HashMap<>();
  private final Map<RecordId, Map<Integer, Identity>> unpublishedByOrder = new LinkedHashMap<>();

  ConfirmationCollector(
      NodeContext context, Router router, Keyring keyring, AlertLog log, Outbox outbox) {
    this.context = context;
    this.keyring = keyring;
    this.log = log;
    this.outbox = outbox;
    this.counters = context.getCounters(AlertCounter.class);

    this.publishTimer = context.createTimer(this::publish);
    router.register(
        OrderConfirmation.TYPE, (origin, confirmation, hopCount) -> collect(confirmation));
  }

  /** Returns whether a {@code CONFIRMED} record lists {@code guardId}. */
  boolean isPublished(RecordId order, int guardId) {
    Set<Integer> guardIds = publishedByOrder.get(order);
    return guardIds != null && guardIds.contains(guardId);
  }

  boolean isOrder(RecordId id) {
    LogEntry entry = log.getChains().findEntry(id);
    return entry != null && entry.kind == AlertApi.Kind.ORDER;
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
      AlertApi.Draft draft = record.decodeContent().draft();
      RecordId order = RecordId.parse(draft.subject());
      if (order != null) {
        addGuardIds(draft.text(), publishedByOrder.computeIfAbsent(order, id -> new HashSet<>()));
      }
    }
  }

  /** Ignores what is not a device ID, because the text is only known to come from a screen. */
  private static void addGuardIds(String text, Set<Integer> guardIds) {
    int id = 0;
    for (int index = 0; index <= text.length(); index++) {
      int digit = index < text.length() ? Character.digit(text.charAt(index), 10) : -1;
      if (digit >= 0) {
        id = Math.min(10 * id + digit, Member.MAX_ID + 1);
      } else {
        guardIds.add(id);
        id = 0;
      }
    }
  }

  private void collect(OrderConfirmation confirmation) {
    RecordId order = confirmation.order();
    int guardId = confirmation.signed().getSigner();
    if (context.getConfig().role() != Role.SCREEN
        || !isOrder(order)
        || isPublished(order, guardId)) {
      return;
    }
    if (!keyring.verify(OrderConfirmation.PURPOSE, confirmation.signed())) {
      counters.increment(AlertCounter.ALERT_DROPPED_SIGNATURE);
      return;
    }
    unpublishedByOrder
        .computeIfAbsent(order, id -> new TreeMap<>())
        .put(guardId, confirmation.author());
    publishTimer.scheduleNoLaterThan(context.getNowUs() + PUBLISH_DELAY_US);
  }

  private void publish() {
    unpublishedByOrder.forEach(this::publishGuards);
    unpublishedByOrder.clear();
  }

  private void publishGuards(RecordId order, Map<Integer, Identity> guards) {
    Map<Integer, Identity> page = new LinkedHashMap<>();
    int pageBytes = 0;
    for (Map.Entry<Integer, Identity> guard : guards.entrySet()) {
      WireWriter identity = new WireWriter();
      guard.getValue().encode(identity);
      int guardBytes = ID_BYTES + identity.getSize();
      if (pageBytes + guardBytes > MAX_GUARD_BYTES) {
        publishRecord(order, page);
        page = new LinkedHashMap<>();
        pageBytes = 0;
      }
      page.put(guard.getKey(), guard.getValue());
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
