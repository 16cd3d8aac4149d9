package org.guardmesh.core.service.alert.order;

import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.submit.Outbox;
import org.guardmesh.core.wire.WireWriter;

/**
 * On a screen, verifies confirmations and publishes the guards' IDs and names in {@code CONFIRMED}
 * records, which costs the venue about 35 bytes for each guard instead of one flood.
 *
 * <p>Every screen on a LAN gets every confirmation, and waits by its rank there. The lowest screen
 * therefore publishes alone, and the next one takes over whatever that leaves unlisted.
 */
final class ConfirmationPublisher {
  /** A record that is not full follows the previous one after at least this time. */
  private static final long FILL_DELAY_US = 500_000;

  /** Exceeds the time in which a screen publishes a confirmation and the next one receives it. */
  private static final long RANK_DELAY_US = 1_000_000;

  private static final long CHECK_INTERVAL_US = 50_000;

  /** Five digits and a space in the text, and two bytes before the guard's identity. */
  private static final int ID_BYTES = 8;

  /** Fills a record. Its text stays within the limit, since an identity has at least 3 bytes. */
  private static final int MAX_GUARD_BYTES = 820;

  private record Arrival(OrderConfirmation confirmation, long dueUs, int guardBytes) {}

  private final NodeContext context;
  private final Keyring keyring;
  private final LanMembers lan;
  private final ConfirmationTable table;
  private final Outbox outbox;
  private final Timer timer;

  /** The unlisted confirmations of each order, by key and oldest first. */
  private final Map<RecordId, Map<Object, Arrival>> arrivalsByOrder = new LinkedHashMap<>();

  private long publishedUs = Timer.DISTANT_PAST_US;

  ConfirmationPublisher(
      NodeContext context,
      Keyring keyring,
      LanMembers lan,
      ConfirmationTable table,
      Outbox outbox) {
    this.context = context;
    this.keyring = keyring;
    this.lan = lan;
    this.table = table;
    this.outbox = outbox;
    this.timer = context.createTimer(this::onTimer);
  }

  void collect(OrderConfirmation confirmation) {
    if (context.getConfig().role() != Role.SCREEN
        || keyring.getDirectory().isObserver(context.getDeviceId())
        || !table.isOrder(confirmation.order())) {
      return;
    }
    WireWriter identity = new WireWriter();
    confirmation.author().encode(identity);
    long dueUs = context.getNowUs() + lan.countLowerScreens(keyring::hasAuthority) * RANK_DELAY_US;
    arrivalsByOrder
        .computeIfAbsent(confirmation.order(), id -> new LinkedHashMap<>())
        .merge(
            confirmation.getKey(),
            new Arrival(confirmation, dueUs, ID_BYTES + identity.getSize()),
            BinaryOperator.minBy(Comparator.comparingLong(Arrival::dueUs)));
    timer.scheduleNoLaterThan(context.getNowUs() + CHECK_INTERVAL_US);
  }

  private void onTimer() {
    arrivalsByOrder.forEach(
        (order, arrivals) -> {
          arrivals
              .values()
              .removeIf(arrival -> table.isListed(order, arrival.confirmation().getRecipient()));
          while (isRecordDue(arrivals.values())) {
            publishRecord(order, takeGuards(arrivals.values()));
          }
        });
    arrivalsByOrder.values().removeIf(Map::isEmpty);
    if (!arrivalsByOrder.isEmpty()) {
      timer.scheduleAt(context.getNowUs() + CHECK_INTERVAL_US);
    }
  }

  /** Returns whether the due arrivals fill a record, or have had the time to. */
  private boolean isRecordDue(Collection<Arrival> arrivals) {
    int byteCount = 0;
    for (Arrival arrival : arrivals) {
      byteCount += arrival.dueUs() <= context.getNowUs() ? arrival.guardBytes() : 0;
    }
    return byteCount > (context.getNowUs() >= publishedUs + FILL_DELAY_US ? 0 : MAX_GUARD_BYTES);
  }

  /** Removes the oldest due arrivals that fit a record, and returns the authentic ones' holders. */
  private Map<Integer, Identity> takeGuards(Collection<Arrival> arrivals) {
    Map<Integer, Identity> guards = new TreeMap<>();
    int byteCount = 0;
    for (Iterator<Arrival> iterator = arrivals.iterator(); iterator.hasNext(); ) {
      Arrival arrival = iterator.next();
      OrderConfirmation confirmation = arrival.confirmation();
      int deviceId = confirmation.signed().getSigner();
      // A record names one holder for each device.
      if (arrival.dueUs() > context.getNowUs()
          || byteCount + arrival.guardBytes() > MAX_GUARD_BYTES
          || guards.containsKey(deviceId)) {
        continue;
      }
      iterator.remove();
      if (keyring.verify(OrderConfirmation.PURPOSE, confirmation.signed())) {
        guards.put(deviceId, confirmation.author());
        byteCount += arrival.guardBytes();
      } else {
        context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_DROPPED_SIGNATURE);
      }
    }
    return guards;
  }

  private void publishRecord(RecordId order, Map<Integer, Identity> guards) {
    if (!guards.isEmpty()) {
      publishedUs = context.getNowUs();
      String text = guards.keySet().stream().map(String::valueOf).collect(Collectors.joining(" "));
      outbox.add(
          new AlertApi.Draft(AlertApi.Kind.CONFIRMED, "", false, text, order.toString(), null, 0),
          0,
          guards);
    }
  }
}
