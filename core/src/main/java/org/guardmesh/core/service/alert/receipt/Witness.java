package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogWriter;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.Replicator;

/** Forwards other devices' receipt requests and replies, and signs a receipt after the sync. */
public final class Witness implements AlertLog.Observer {
  private static final int MAX_WAITING_COUNT = 512;
  private static final long MAX_WAIT_US = 3_000_000;

  /** Separates the replies of witnesses that heard one broadcast and synced at the same instant. */
  private static final long REPLY_JITTER_US = 1_500;

  /** Makes a walk's next hop random enough that repeated walks find every device in reach. */
  private static final int WALK_ATTEMPT = 3;

  private static final int BRANCH_LENGTH = 2;

  /** A screen whose disk fails forwards a delivery query to this many other screens. */
  private static final int MAX_DELEGATE_COUNT = 6;

  private record Waiting(RecordId head, Runnable reply, long deadlineUs) {}

  private final NodeContext context;

  private final AlertLink link;
  private final Router router;
  private final Keyring keyring;
  private final PeerSelector peers;
  private final ChainTable chains;
  private final LogWriter writer;
  private final Replicator replicator;
  private final SharedReceipts sharedReceipts;
  private final Consumer<Receipt> receiptHandler;
  private final Counters<AlertCounter> counters;
  private final Timer timer;
  private final List<Waiting> waiting = new ArrayList<>();

  public Witness(
      NodeContext context,
      AlertLink link,
      Router router,
      PeerSelector peers,
      Keyring keyring,
      AlertLog log,
      Replicator replicator,
      Consumer<Receipt> receiptHandler) {
    this.context = context;
    this.link = link;
    this.router = router;
    this.keyring = keyring;
    this.peers = peers;
    this.chains = log.getChains();
    this.writer = log.getWriter();
    this.replicator = replicator;
    this.sharedReceipts = new SharedReceipts(context, link, keyring);
    this.receiptHandler = receiptHandler;
    this.counters = context.getCounters(AlertCounter.class);
    this.timer = context.createTimer(this::answerSynced);
    log.addObserver(sharedReceipts);
    link.registerRequest(
        Receipt.TYPE,
        (sender, receipt) -> {
          sharedReceipts.onOtherReceipt(receipt);
          receiptHandler.accept(receipt);
        });
    link.registerRequest(ReceiptRequest.TYPE, this::onRequest);
    link.registerRequest(ReceiptReply.TYPE, (sender, reply) -> forward(reply));
    router.registerForAnyScreen(
        DeliveryQuery.TYPE, (origin, query, hopCount) -> onQuery(origin, query));
    router.register(Receipt.TYPE, (origin, receipt, hopCount) -> receiptHandler.accept(receipt));
  }

  @Override
  public void onSynced(AlertRecord record) {
    if (!waiting.isEmpty() && !timer.isPending()) {
      timer.scheduleAt(context.getNowUs() + context.getRandom().nextLong(REPLY_JITTER_US));
    }
  }

  private void onRequest(Neighbor sender, ReceiptRequest request) {
    replicator.onPush(sender, request.records());
    if (!request.addresseeIds().isEmpty()) {
      if (request.addresseeIds().contains(context.getDeviceId())) {
        replicator.request(request.head(), sender, false);
        enqueue(
            request.head(),
            () -> sharedReceipts.scheduleReceipt(request.head(), request.addresseeIds().size()));
        Chain chain = chains.findChain(request.head().chain());
        if (link.isCongested()
            && chain != null
            && chain.getSyncedCount() > 0
            && !chains.isSynced(request.head())) {
          // The newest records can take seconds to arrive, and must not delay the earlier ones.
          sharedReceipts.scheduleReceipt(
              new RecordId(chain.getId(), chain.getSyncedCount()), request.addresseeIds().size());
        }
      } else if (request.isOpen() && context.getConfig().role().isAttended()) {
        enqueue(request.head(), () -> sharedReceipts.scheduleBackupReceipt(request.head()));
      }
      return;
    }
    if (request.path().contains(context.getDeviceId())
        || request.path().hops().size() == ReturnPath.MAX_LENGTH) {
      counters.increment(AlertCounter.ALERT_DROPPED_NO_ROUTE);
      return;
    }
    ReturnPath path = request.path().append(sender);
    Role role = context.getConfig().role();
    int remainingCount = request.witnessCount();
    if (role.isAttended()) {
      replicator.request(request.head(), sender, false);
      enqueue(request.head(), () -> forward(new ReceiptReply(path, signReceipt(request.head()))));

      if (!writer.isFailing()) {
        boolean isCommand =
            role == Role.SCREEN && !keyring.getDirectory().isObserver(context.getDeviceId());
        remainingCount = isCommand ? 0 : remainingCount - 1;
      }
    }
    if (remainingCount > 0) {
      Bundle noRecords = new Bundle(List.of());
      // Each branch behind a relay crosses two cells. Two suffice if every bridge is alone.
      if (role == Role.RELAY) {
        remainingCount = Math.min(remainingCount, 2 * BRANCH_LENGTH);
      }
      boolean needsTwoBridges = role == Role.RELAY && peers.listScreenRoutes().isEmpty();
      int branchCount =
          needsTwoBridges
              ? Math.min(2, remainingCount)
              : Math.max(1, remainingCount / BRANCH_LENGTH);
      for (Neighbor next : peers.selectWitnesses(branchCount, WALK_ATTEMPT, path)) {
        link.unicast(
            next,
            new ReceiptRequest(
                request.head(), remainingCount / branchCount, path, List.of(), noRecords));
      }
    }
  }

  private void onQuery(int origin, DeliveryQuery query) {
    int sender = query.head().getSender();
    enqueue(query.head(), () -> router.send(sender, TrafficClass.ALERT, signReceipt(query.head())));
    if (writer.isFailing() && origin == sender && !chains.isSynced(query.head())) {
      List<Route> routes = new ArrayList<>(peers.listScreenRoutes());
      Collections.rotate(routes, context.getRandom().nextInt());
      routes.stream()
          .limit(MAX_DELEGATE_COUNT)
          .forEach(route -> router.send(route.destination(), TrafficClass.ALERT, query));
    }
  }

  /** Runs {@code reply} once {@code head} is synced, unless that takes too long. */
  void enqueue(RecordId head, Runnable reply) {
    long nowUs = context.getNowUs();
    Waiting request = new Waiting(head, reply, nowUs + MAX_WAIT_US);
    if (answerIfSynced(request)) {
      return;
    }
    waiting.removeIf(older -> older.deadlineUs() < nowUs);
    if (waiting.size() == MAX_WAITING_COUNT) {
      counters.increment(AlertCounter.ALERT_DROPPED_REQUEST_QUEUE_FULL);
    } else {
      waiting.add(request);
    }
  }

  private void answerSynced() {
    long nowUs = context.getNowUs();
    waiting.removeIf(request -> request.deadlineUs() < nowUs || answerIfSynced(request));
  }

  private boolean answerIfSynced(Waiting request) {
    if (!chains.isSynced(request.head())) {
      return false;
    }
    request.reply().run();
    return true;
  }

  private Receipt signReceipt(RecordId head) {
    return Receipt.sign(keyring, List.of(head));
  }

  private void forward(ReceiptReply reply) {
    if (reply.path().hops().isEmpty()) {
      receiptHandler.accept(reply.receipt());
      return;
    }
    ReturnPath.Hop hop = reply.path().getLast();
    Neighbor neighbor = link.findNeighbor(hop.medium(), hop.deviceId());
    if (neighbor == null) {
      counters.increment(AlertCounter.ALERT_DROPPED_NO_ROUTE);
    } else {
      link.unicast(neighbor, new ReceiptReply(reply.path().removeLast(), reply.receipt()));
    }
  }
}
