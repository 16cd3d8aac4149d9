package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.lab.history.HistoryEvent;

/** The metrics of orders' confirmations and of roll call. */
final class OrderCheck {
  private static final double DEADLINE_MS = 3_000;

  private record Key(String orderId, int guard) {}

  /** A guard's first press, and when each device first listed it. */
  private record Confirmation(double pressedMs, Map<Integer, Double> shownMsByDevice) {}

  private final Roster roster;
  private final Connectivity connectivity;
  private final Findings findings;
  private final Map<Key, Confirmation> confirmations = new HashMap<>();
  private final List<HistoryEvent.RollCall> rollCalls = new ArrayList<>();

  OrderCheck(Roster roster, Connectivity connectivity, Findings findings) {
    this.roster = roster;
    this.connectivity = connectivity;
    this.findings = findings;
  }

  void recordEvent(HistoryEvent event) {
    if (event instanceof HistoryEvent.OrderConfirm press) {
      confirmations.putIfAbsent(
          new Key(press.id(), press.device()), new Confirmation(press.timeMs(), new HashMap<>()));
    } else if (event instanceof HistoryEvent.ConfirmationShow show) {
      show.guards().forEach(guard -> recordListing(show, guard));
    } else if (event instanceof HistoryEvent.RollCall rollCall) {
      rollCalls.add(rollCall);
    }
  }

  private void recordListing(HistoryEvent.ConfirmationShow show, int guard) {
    Confirmation confirmation = confirmations.get(new Key(show.id(), guard));
    if (confirmation == null) {
      findings.addViolation(
          Promise.CORRUPT,
          "device %d lists guard %d, who has not confirmed order %s",
          show.device(),
          guard,
          show.id());
    } else {
      confirmation.shownMsByDevice().putIfAbsent(show.device(), show.timeMs());
    }
  }

  void finish() {
    Samples screenDelaysMs = new Samples();
    Samples guardDelaysMs = new Samples();
    confirmations.forEach(
        (key, confirmation) -> {
          Spans withCommand = Spans.EMPTY;
          for (int screen : roster.screens()) {
            Spans connected = connectivity.getConnected(key.guard(), screen);
            addDelay(screenDelaysMs, confirmation, screen, connected);
            withCommand = withCommand.union(connected);
          }
          addDelay(guardDelaysMs, confirmation, key.guard(), withCommand);
        });
    Share timely = new Share();
    timely.add((double) screenDelaysMs.countBetween(0, DEADLINE_MS), screenDelaysMs.getCount());
    findings.addShare("order_confirm_share", timely);
    findings.addDistribution("order_confirm", screenDelaysMs);
    findings.addDistribution("order_receipt", guardDelaysMs);
    rollCalls.forEach(this::measureRollCall);
  }

  private static void addDelay(
      Samples delaysMs, Confirmation confirmation, int device, Spans connected) {
    connected.addDelay(
        delaysMs,
        confirmation.pressedMs(),
        confirmation.shownMsByDevice().get(device),
        DEADLINE_MS);
  }

  private void measureRollCall(HistoryEvent.RollCall rollCall) {
    Set<Integer> inContactIds = new HashSet<>(rollCall.inContact());
    double timeMs = rollCall.timeMs();
    Share share = new Share();
    for (int device : roster.clients()) {
      if (!roster.isScreen(device)
          && connectivity.getConnected(device, rollCall.device()).covers(timeMs, timeMs)) {
        share.add(inContactIds.contains(device) ? 1 : 0, 1);
      }
    }
    findings.addWorstShare("roll_call_share", share);
  }
}
