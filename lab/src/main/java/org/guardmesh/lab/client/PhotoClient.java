package org.guardmesh.lab.client;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.lab.history.HistoryEvent;
import org.jspecify.annotations.Nullable;

/** Waits for the photo of each order that has one, as the pages do, and verifies its bytes. */
final class PhotoClient {
  private static final long TIMEOUT_MS = 10_000;

  private final ClientContext context;
  private final Consumer<LogEntry> showListener;
  private final Map<PhotoId, LogEntry> waitingOrders = new LinkedHashMap<>();
  private final Set<PhotoId> shownIds = new HashSet<>();

  /** {@code showListener} gets each order once its photo is shown. */
  PhotoClient(ClientContext context, Consumer<LogEntry> showListener) {
    this.context = context;
    this.showListener = showListener;
  }

  void onOrder(PhotoId id, LogEntry order) {
    if (shownIds.contains(id)) {
      showListener.accept(order);
    } else if (waitingOrders.putIfAbsent(id, order) == null) {
      requestPhoto(id);
    }
  }

  /** Repeats the requests that a restart has ended. */
  void resumeRequests() {
    waitingOrders.keySet().forEach(this::requestPhoto);
  }

  void onPhoto(PhotoId id, byte @Nullable [] photo) {
    if (photo == null) {
      requestPhoto(id);
      return;
    }
    LogEntry order = waitingOrders.remove(id);
    if (order == null) {
      return;
    }
    String key = AlertClient.getKey(order.text());
    if (!PhotoId.compute(photo).equals(id)) {
      context.reportCorruption("photo of order " + key);
      return;
    }
    shownIds.add(id);
    context.history.accept(
        new HistoryEvent.PhotoShow(context.clock.getTimeMs(), context.deviceId, key));
    showListener.accept(order);
  }

  private void requestPhoto(PhotoId id) {
    context.getSession().requestOrderPhoto(id, TIMEOUT_MS);
  }
}
