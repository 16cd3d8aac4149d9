package org.guardmesh.core.service.alert.receipt;

import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.DigestAnnouncer;

/** Chooses how and when a sender asks its neighbors for receipts. */
final class ReceiptRequester {
  /** Two must answer. The third hides one slow sync or lost request. */
  private static final int WITNESS_COUNT = 3;

  /**
   * A unicast is retried by the radio and can walk on, so every third attempt is one, except in a
   * crowd's storm.
   */
  private static final int UNICAST_INTERVAL = 3;

  /** By this attempt, most links around the sender must be one-way, or most disks full. */
  private static final int BRANCHING_ATTEMPT = 4;

  /** By this attempt, the few neighbors that hear the sender are probably not its addressees. */
  private static final int FIRST_OPEN_ATTEMPT = 1;

  private static final long FIRST_RETRY_US = 40_000;
  private static final long MAX_RETRY_US = 500_000;
  private static final long MAX_RETRY_SPREAD_US = 1_000_000;

  /** By this age, most senders of a burst have their receipts, so the rest can ask more often. */
  private static final long OVERDUE_US = 2_000_000;

  private static final long OVERDUE_RETRY_US = 200_000;

  private final NodeContext context;
  private final AlertLink link;
  private final PeerSelector peers;
  private final AlertLog log;
  private final DigestAnnouncer announcer;
  private long firstRequestUs;

  /** When the next request is due if a receipt for other senders is heard first. */
  private long earlyRetryUs = Timer.NEVER;

  ReceiptRequester(
      NodeContext context,
      AlertLink link,
      PeerSelector peers,
      AlertLog log,
      DigestAnnouncer announcer) {
    this.context = context;
    this.link = link;
    this.peers = peers;
    this.log = log;
    this.announcer = announcer;
  }

  static Backoff createRetry() {
    return new Backoff(FIRST_RETRY_US, MAX_RETRY_US);
  }

  /** Returns the wait before a first request, in which {@link SharedReceipts} may replace it. */
  long drawFirstDelayUs() {
    return isContended() ? context.getRandom().nextLong(1 + link.getRequestSpreadUs()) : 0;
  }

  /** Requests receipts of {@code head}, and schedules the next attempt in {@code retry}. */
  void sendRequest(RecordId head, Backoff retry) {
    int attempt = retry.getAttemptCount();
    List<Neighbor> witnesses = peers.selectWitnesses(WITNESS_COUNT, attempt, ReturnPath.EMPTY);
    Bundle records = readBundle(head);
    if (isBroadcastDue(witnesses, attempt)) {
      // Most addressees may be unable to answer, so each attempt has three times as many.
      int count =
          (int) Math.min(ReceiptRequest.MAX_ADDRESSEE_COUNT, Math.pow(WITNESS_COUNT, attempt + 1));
      List<Integer> ids =
          (attempt == 0 ? witnesses : peers.selectWitnesses(count, attempt, ReturnPath.EMPTY))
              .stream().map(Neighbor::getId).collect(Collectors.toList());
      int witnessCount =
          attempt >= FIRST_OPEN_ATTEMPT && !announcer.isCrowdBurst() ? WITNESS_COUNT : 1;
      link.broadcast(
          Medium.RADIO,
          TrafficClass.ALERT,
          new ReceiptRequest(head, witnessCount, ReturnPath.EMPTY, ids, records));
    } else {

      ReceiptRequest request =
          new ReceiptRequest(
              head, getWalkLength(witnesses, attempt), ReturnPath.EMPTY, List.of(), records);
      witnesses.forEach(witness -> link.unicast(witness, request));
    }
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_WITNESS_ROUNDS);
    scheduleRetry(retry);
    long nowUs = context.getNowUs();
    firstRequestUs = attempt == 0 ? nowUs : firstRequestUs;
    earlyRetryUs =
        link.isCongested()
            ? Math.max(nowUs + OVERDUE_RETRY_US, firstRequestUs + OVERDUE_US)
                + context.getRandom().nextLong(OVERDUE_RETRY_US)
            : Timer.NEVER;
    if (!announcer.isCrowdBurst() && !link.getContention().isCrowdStorm()) {
      // The long wait suits hundreds of senders, and a lone one hears no receipts that end it.
      retry.advanceTo(earlyRetryUs);
    }
    if (attempt > 0) {
      link.onReceiptsOverdue(retry.getDueUs());
    }
  }

  /**
   * Brings an overdue request forward. A receipt that is heard shows that witnesses answer, so the
   * last request was lost, and the wait that suits a collapsed channel would only miss the
   * deadline.
   */
  void onReceiptHeard(Backoff retry) {
    if (retry.getAttemptCount() > 0 && retry.getDueUs() != Timer.NEVER) {
      retry.advanceTo(earlyRetryUs);
    }
  }

  /**
   * Asks the screens in radio range of a dense or congested channel, where a routed query would end
   * as a flood, and schedules {@code retry}. Every third attempt is left to the other screens.
   *
   * @return whether it has asked any
   */
  boolean tryAskNeighborScreens(RecordId head, Backoff retry) {
    boolean isDue =
        (link.isCongested() || link.isDense())
            && (retry.getAttemptCount() + 1) % UNICAST_INTERVAL != 0;
    List<Integer> screenIds =
        isDue ? peers.listRadioScreenIds(ReceiptRequest.MAX_ADDRESSEE_COUNT) : List.of();
    if (screenIds.isEmpty()) {
      return false;
    }
    link.broadcast(
        Medium.RADIO,
        TrafficClass.ALERT,
        new ReceiptRequest(head, 1, ReturnPath.EMPTY, screenIds, readBundle(head)));
    retry.onAttempt(context);
    retry.advanceTo(context.getNowUs() + MAX_RETRY_US + context.getRandom().nextLong(MAX_RETRY_US));
    return true;
  }

  private Bundle readBundle(RecordId id) {
    AlertRecord record = log.readRecord(id);
    return new Bundle(record == null ? List.of() : List.of(record));
  }

  /** A broadcast costs one frame instead of three, and repeats a flood that may have collided. */
  private boolean isBroadcastDue(List<Neighbor> witnesses, int attempt) {
    return isContended()
        && !link.isSparse()
        && ((attempt + 1) % UNICAST_INTERVAL != 0 || link.getContention().isCrowdStorm())
        && witnesses.stream().allMatch(witness -> witness.getMedium() == Medium.RADIO);
  }

  /** The request walks on to further devices if the neighbors are too few or did not answer. */
  private int getWalkLength(List<Neighbor> witnesses, int attempt) {
    if (attempt >= BRANCHING_ATTEMPT && !isContended()) {
      return ReceiptRequest.MAX_WITNESS_COUNT;
    }
    return witnesses.size() < 2 || attempt >= 2 ? 2 + attempt % 2 : 1;
  }

  private void scheduleRetry(Backoff retry) {
    retry.onAttempt(context);
    long dueUs = link.isSaturated() ? context.getNowUs() + MAX_RETRY_US : retry.getDueUs();
    long spreadUs =
        link.getContention().isCrowdStorm()
            ? MAX_RETRY_SPREAD_US
            : Math.min(
                MAX_RETRY_SPREAD_US,
                Math.min(retry.getAttemptCount(), 2) * link.getRequestSpreadUs());
    retry.setDueUs(dueUs + context.getRandom().nextLong(1 + spreadUs));
  }

  private boolean isContended() {
    return announcer.isStorm()
        || link.isSaturated()
        || link.isCongested()
        || link.isDense()
        || link.getContention().isHigh();
  }
}
