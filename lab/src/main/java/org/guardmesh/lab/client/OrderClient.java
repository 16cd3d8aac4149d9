package org.guardmesh.lab.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Disk;

/**
 * Confirms orders as the handheld's page does, and records the confirmations and roll calls that
 * the node reports. {@link AlertClient} sends and shows the orders themselves.
 */
final class OrderClient {
  private enum State {
    SHOWN,
    CONFIRMED,
    LISTED
  }

  private record Content(String message, String talkgroup) {}

  private final ClientContext context;
  private final Map<Content, Long> reactionUsByContent = new HashMap<>();
  private final Map<String, State> statesByOrderId = new LinkedHashMap<>();
  private final Map<String, Long> reactionUsByOrderId = new HashMap<>();

  OrderClient(ClientContext context) {
    this.context = context;
  }

  /** Makes this guard confirm each such order {@code reactionUs} after showing it. */
  void setReactionUs(String message, String talkgroup, long reactionUs) {
    reactionUsByContent.put(new Content(message, talkgroup), reactionUs);
  }

  /** Continues after a restart or a pause. The page's outbox repeats what is not listed yet. */
  void resumeConfirmations() {
    statesByOrderId.forEach(
        (orderId, state) -> {
          if (state == State.SHOWN) {
            scheduleConfirmation(orderId);
          } else if (state == State.CONFIRMED) {
            context.getSession().confirmOrder(orderId);
          }
        });
  }

  void onCrash(Disk disk) {
    if (disk != Disk.KEEP) {
      statesByOrderId.clear();
    }
  }

  void onOrder(LogEntry order) {
    String orderId = order.id();
    Long reactionUs =
        reactionUsByContent.get(new Content(AlertClient.removeKey(order.text()), order.subject()));
    if (reactionUs != null && statesByOrderId.putIfAbsent(orderId, State.SHOWN) == null) {
      reactionUsByOrderId.put(orderId, reactionUs);
      scheduleConfirmation(orderId);
    }
  }

  /** Records all of {@code guardIds} on a screen, and this device alone on a guard. */
  void onConfirmed(String orderId, String guardIds) {
    List<Integer> listedIds =
        Arrays.stream(guardIds.split(" "))
            .map(Integer::valueOf)
            .filter(id -> context.isScreen || id == context.deviceId)
            .toList();
    if (!listedIds.isEmpty()) {
      statesByOrderId.put(orderId, State.LISTED);
      context.history.accept(
          new HistoryEvent.ConfirmationShow(
              context.clock.getTimeMs(), context.deviceId, orderId, listedIds));
    }
  }

  void requestRollCall() {
    if (context.isRunning()) {
      context.getSession().requestContacts();
    }
  }

  void onContacts(List<Integer> inContactIds) {
    context.history.accept(
        new HistoryEvent.RollCall(context.clock.getTimeMs(), context.deviceId, inContactIds));
  }

  private void scheduleConfirmation(String orderId) {
    context.clock.schedule(
        context.clock.getTimeUs() + reactionUsByOrderId.getOrDefault(orderId, 0L),
        () -> {
          if (context.isRunning()
              && statesByOrderId.replace(orderId, State.SHOWN, State.CONFIRMED)) {
            context.history.accept(
                new HistoryEvent.OrderConfirm(
                    context.clock.getTimeMs(), context.deviceId, orderId));
            context.getSession().confirmOrder(orderId);
          }
        });
  }
}
