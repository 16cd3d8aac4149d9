package org.guardmesh.core.service.alert.order;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.receipt.PeerSelector;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.submit.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the confirmations of this device's holders, across restarts, until a screen's record
 * lists them.
 */
public final class ConfirmationSender implements AlertLog.Observer {
  private static final String ID_PREFIX = "confirm-";
  private static final long FIRST_RETRY_US = 4_000_000;
  private static final long MAX_RETRY_US = 16_000_000;

  private record Key(RecordId order, Recipient recipient) {}

  private record Pending(Identity author, Backoff retry) {}

  private final NodeContext context;
  private final ConfirmationForwarder forwarder;
  private final PeerSelector peers;
  private final Keyring keyring;
  private final AlertLog log;
  private final AlertApi.Listener listener;
  private final ConfirmationTable table;
  private final Timer timer;
  private final Map<Key, Pending> pendingOrders = new LinkedHashMap<>();

  public ConfirmationSender(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      Router router,
      PeerSelector peers,
      Keyring keyring,
      AlertLog log,
      AlertApi.Listener listener,
      ConfirmationTable table,
      Outbox outbox) {
    this.context = context;
    ConfirmationPublisher publisher =
        new ConfirmationPublisher(context, keyring, gradient.getLanMembers(), table, outbox);
    this.forwarder =
        new ConfirmationForwarder(context, link, gradient, router, table, publisher::collect);
    this.peers = peers;
    this.keyring = keyring;
    this.log = log;
    this.listener = listener;
    this.table = table;
    this.timer = context.createTimer(this::onTimer);
  }

  /**
   * Confirms the order {@code subject}, and returns an ID for {@link #findStatus}, which answers
   * for the present holder.
   */
  public String confirm(String subject) throws RefusedException {
    RecordId order = RecordId.parse(subject);
    if (order == null || !table.isOrder(order)) {
      throw new RefusedException(
          "forbidden", "a guard can acknowledge only an order, and has no order " + subject);
    }
    Identity author = getHolder();
    if (addPending(order, author, context.getNowUs())) {
      log.appendState(new LogFrame.Confirmation(order, author));
    }
    return ID_PREFIX + order;
  }

  public @Nullable Status findStatus(String id) {
    RecordId order =
        id.startsWith(ID_PREFIX) ? RecordId.parse(id.substring(ID_PREFIX.length())) : null;
    if (order == null) {
      return null;
    }
    Key key = createKey(order, getHolder());
    if (isListed(key)) {
      return Status.DELIVERED;
    }
    return pendingOrders.containsKey(key) ? Status.SENDING : null;
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Confirmation confirmation) {
      Identity author = confirmation.author() != null ? confirmation.author() : getHolder();
      addPending(confirmation.order(), author, context.getNowUs() + FIRST_RETRY_US);
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    if (record.getKind() == AlertApi.Kind.CONFIRMED) {
      for (Key key : new ArrayList<>(pendingOrders.keySet())) {
        if (isListed(key)) {
          pendingOrders.remove(key);
          if (key.equals(createKey(key.order(), getHolder()))) {
            listener.onAlertStatus(ID_PREFIX + key.order(), Status.DELIVERED);
          }
        }
      }
    }
  }

  @Override
  public void saveState(List<LogFrame> frames) {
    pendingOrders.forEach(
        (key, pending) -> frames.add(new LogFrame.Confirmation(key.order(), pending.author())));
  }

  private Key createKey(RecordId order, Identity holder) {
    return new Key(order, Recipient.of(context.getDeviceId(), holder));
  }

  private boolean isListed(Key key) {
    return table.isListed(key.order(), key.recipient());
  }

  private Identity getHolder() {
    return keyring.getDirectory().getIdentity(context.getDeviceId());
  }

  private boolean addPending(RecordId order, Identity author, long dueUs) {
    Key key = createKey(order, author);
    if (isListed(key) || pendingOrders.containsKey(key)) {
      return false;
    }
    Backoff retry = new Backoff(FIRST_RETRY_US, MAX_RETRY_US);
    retry.setDueUs(dueUs);
    pendingOrders.put(key, new Pending(author, retry));
    timer.scheduleNoLaterThan(dueUs);
    return true;
  }

  private void onTimer() {
    pendingOrders
        .keySet()
        .removeIf(key -> log.getChains().contains(key.order()) && !table.isOrder(key.order()));
    pendingOrders.forEach(
        (key, pending) -> {
          Backoff retry = pending.retry();
          if (retry.getDueUs() <= context.getNowUs()) {
            sendConfirmation(key.order(), pending);
            retry.onAttempt(context);
          }
          timer.scheduleNoLaterThan(retry.getDueUs());
        });
  }

  /** Without a gradient the confirmation waits in the forwarder, and is routed too if possible. */
  private void sendConfirmation(RecordId order, Pending pending) {
    Backoff retry = pending.retry();
    if (!table.isOrder(order)) {
      retry.resetAttempts();
      return;
    }
    OrderConfirmation confirmation =
        OrderConfirmation.sign(keyring, order, pending.author(), context.getNowUs());
    forwarder.submit(confirmation);
    if (forwarder.isCutOff()) {
      Integer screenId = peers.selectScreen(retry.getAttemptCount());
      if (screenId == null) {
        retry.resetAttempts();
      } else {
        forwarder.routeItem(screenId, confirmation);
      }
    }
  }
}
