package org.guardmesh.core.service.alert.repair;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.channel.MediaPreemption;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.GapTable.Gap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches missing records on one medium, from one neighbor at a time. Each medium has its own
 * client, so that a slow uplink does not delay repair over the radio.
 */
final class RepairClient {

  /** The window for broadcast replies, which the radio does not retry. */
  private static final int SHARED_WINDOW = 4;

  /** A typical number, which sizes a request to its window. */
  private static final int RECORDS_PER_REPLY = 10;

  /** Gives the flood, which is often a few hops away, or another node's repair time to arrive. */
  private static final long FLOOD_WAIT_US = 20_000;

  private static final long SATURATED_FLOOD_WAIT_US = 200_000;
  private static final int FLOOD_WAIT_HOPS = 3;

  /** The further wait for a better source, if the link to the first is poor. */
  private static final long POOR_LINK_WAIT_US = 40_000;

  /** The further wait if the source may not hear this node at all. */
  private static final long UNVERIFIED_WAIT_US = 400_000;

  /** The pause after each reply datagram: about its airtime, which leaves half the channel free. */
  private static final long PAUSE_PER_REPLY_US = 600;

  /**
   * A request for one datagram is repeated within a cell's round trip, as a duplicate costs little.
   */
  private static final long MAX_SMALL_TIMEOUT_US = 350_000;

  private static final int FIRST_SPREAD_DIVISOR = 5;
  private static final long MAX_FOLLOW_UP_BACKOFF_US = 100_000;

  private static final long SATURATED_TIMEOUT_US = 300_000;

  /** How long {@link #SATURATED_TIMEOUT_US} applies after a spurious timeout. */
  private static final long SLOW_PERIOD_US = 2_000_000;

  private static final long UNRESPONSIVE_PERIOD_US = 5_000_000;

  private static final long MIN_SUMMARY_INTERVAL_US = 100_000;
  private static final long MAX_SUMMARY_INTERVAL_US = 300_000;
  private static final long INVENTORY_LIFETIME_US = 1_500_000;

  private final NodeContext context;
  private final AlertLink link;
  private final ChainTable chains;
  private final Counters<AlertCounter> counters;
  private final Timer timer;
  private final Timer summaryTimer;
  private final Medium medium;
  private final long timeoutUs;
  private final GapTable gaps;
  private final MediaPreemption preemption;
  private final FilterBroadcaster broadcaster;
  private final RequestSlot fetchSlot;
  private final RequestSlot summarySlot;
  private final SummaryRetry summaryRetry;
  private final CatchUpTimeout catchUpTimeout = new CatchUpTimeout();
  private List<ChainId> requestedChains = List.of();
  private @Nullable Neighbor peer;
  private int round;
  private int window = Fetch.MAX_WINDOW / 2;

  /** Below {@link #RECORDS_PER_REPLY}, it keeps a reply short enough to cross a fading link. */
  private int recordLimit = RECORDS_PER_REPLY;

  private int requestedCount;
  private int replyCount;
  private boolean hasProgress;
  private boolean isShared;

  /** The consecutive rounds that timed out without a new record. */
  private int unansweredCount;

  private boolean hasNewInventory;
  private long inventoryExpiryUs;
  private long nextFetchUs;
  private long slowUntilUs;
  private long unresponsiveUntilUs = Long.MIN_VALUE;
  private @Nullable Neighbor summaryPeer;
  private @Nullable Digest summaryPeerDigest;
  private boolean wasSummarySkipped;
  private long nextSummaryUs;
  private final Backoff summaryBackoff =
      new Backoff(MIN_SUMMARY_INTERVAL_US, MAX_SUMMARY_INTERVAL_US);

  RepairClient(
      NodeContext context,
      AlertLink link,
      AlertLog log,
      Inbox inbox,
      UrgentAlerts urgentAlerts,
      FilterBroadcaster broadcaster,
      MediaPreemption preemption,
      Medium medium) {
    this.context = context;
    this.link = link;
    this.chains = log.getChains();
    this.gaps = new GapTable(log, inbox, urgentAlerts);
    this.medium = medium;
    this.preemption = preemption;
    this.broadcaster = broadcaster;
    this.fetchSlot = new RequestSlot(context);
    this.summarySlot = new RequestSlot(context);
    this.summaryRetry = new SummaryRetry(context, link, chains, this::transmitSummary);
    this.counters = context.getCounters(AlertCounter.class);
    this.timer = context.createTimer(this::onTimer);
    this.summaryTimer = context.createTimer(this::sendSummary);
    // A cell loses datagrams without retrying them, and its round trip can take seconds.
    this.timeoutUs = medium == Medium.UPLINK ? 900_000 : 100_000;
  }

  /** Returns whether every recent fetch was answered with records. */
  boolean isResponsive() {
    return context.getNowUs() >= unresponsiveUntilUs;
  }

  boolean hasGaps() {
    return !gaps.getGaps().isEmpty();
  }

  /**
   * Notes that {@code source} holds its chain through {@code head}, which is missing here.
   *
   * @param pushWaitUs the time in which {@code source} is expected to send it unasked
   */
  void request(RecordId head, Neighbor source, long pushWaitUs) {
    Gap gap = gaps.findGap(head.chain());
    if (gap == null) {
      gap = new Gap(head.chain(), source, context.getNowUs() + pushWaitUs + drawWaitUs(source));
      if (!gaps.tryAdd(gap)) {
        counters.increment(AlertCounter.ALERT_DROPPED_FETCH_TABLE_FULL);
        return;
      }
    } else if ((head.sequence() >= gap.lastSequence || gap.timeoutCount > 0)
        && isBetterSource(source, gap)) {
      gap.source = source;
      gap.dueUs = Math.min(gap.dueUs, context.getNowUs() + pushWaitUs + drawWaitUs(source));
    }
    schedule(gap.dueUs);
    gap.lastSequence = Math.max(gap.lastSequence, head.sequence());
  }

  void onInventory(Neighbor source, Inventory inventory) {
    for (RecordId head : inventory.heads()) {
      if (!chains.contains(head)) {
        Gap gap = gaps.findGap(head.chain());
        if (inventory.isUrgent()
            && gap != null
            && head.sequence() > gap.lastSequence + UrgentAlerts.BACKLOG_COUNT) {
          // The present source is far from having this record.
          gap.source = source;
        }
        request(head, source, 0);
        if (inventory.isUrgent()) {
          gaps.addUrgentId(head);
          schedule(context.getNowUs());
        }
      }
    }
    if (!inventory.isUrgent()) {
      summaryRetry.onInventory();
      hasNewInventory = true;
      inventoryExpiryUs = context.getNowUs() + INVENTORY_LIFETIME_US;
    }
  }

  /** Fetches the missing records of {@code sender} before those of other senders. */
  void prioritizeSender(int sender) {
    gaps.prioritizeSender(sender);
  }

  /**
   * Notes that {@code source} holds missing records that it has not named.
   *
   * @param digest the digest that shows this, or null if a summary did
   */
  void scheduleSummary(Neighbor source, @Nullable Digest digest, long pushWaitUs) {
    if (digest != null) {
      summaryRetry.onUnnamedRecords(source, digest);
    }
    if (summaryPeer == null || source.getCost() < summaryPeer.getCost()) {
      summaryPeer = source;
      summaryPeerDigest = digest;
      summaryTimer.scheduleNoLaterThan(
          Math.max(nextSummaryUs, context.getNowUs() + pushWaitUs + drawWaitUs(source)));
    }
  }

  /** Handles a reply that held {@code newCount} new records. */
  void onReply(Neighbor sender, FetchReply reply, int newCount) {
    long nowUs = context.getNowUs();
    if (newCount > 0) {
      summaryBackoff.resetAttempts();
    }
    if (reply.requester() != context.getDeviceId()) {
      return;
    }
    if (medium == Medium.RADIO
        && reply.round() != round
        && !catchUpTimeout.tryAcceptLateReply(reply.round())) {
      onSpuriousTimeout();
    }
    if (!sender.equals(peer) || reply.round() != round) {
      return;
    }
    replyCount++;
    hasProgress |= newCount > 0 || (isShared && !reply.bundle().records().isEmpty());
    if (newCount > 0 && reply.replyCount() > 1) {
      catchUpTimeout.onProgress();
    }
    if (replyCount < reply.replyCount()) {
      timer.scheduleAt(nowUs + getTimeoutUs());
      return;
    }
    if (!hasProgress) {
      requestedChains.forEach(gaps::remove);
    }
    if (reply.bundle().records().isEmpty()) {
      unresponsiveUntilUs = nowUs + UNRESPONSIVE_PERIOD_US;
    }
    if (replyCount >= window) {
      window = Math.min(2 * window, Fetch.MAX_WINDOW);
    }
    peer = null;
    unansweredCount = 0;
    recordLimit = Math.min(RECORDS_PER_REPLY, 2 * recordLimit);
    catchUpTimeout.onRoundComplete();
    round = (round + 1) & 0xff;
    nextFetchUs = nowUs + replyCount * PAUSE_PER_REPLY_US;
    timer.scheduleAt(nextFetchUs);
  }

  /** A second reply to a finished round shows that its first request was delayed and not lost. */
  private void onSpuriousTimeout() {
    slowUntilUs = context.getNowUs() + SLOW_PERIOD_US;
    recordLimit = RECORDS_PER_REPLY;
    window = Math.max(window, SHARED_WINDOW);
  }

  private static boolean isBetterSource(Neighbor source, Gap gap) {
    return (gap.timeoutCount > 0 && source.getCost() != Neighbor.UNUSABLE_COST)
        || source.getCost() < gap.source.getCost();
  }

  private long drawWaitUs(Neighbor source) {
    long waitUs = isContended() ? SATURATED_FLOOD_WAIT_US : FLOOD_WAIT_US;

    return waitUs
        + link.getExtraLatencyUs(FLOOD_WAIT_HOPS)
        + context.getRandom().nextLong(waitUs)
        + (AlertLink.isPoor(source) ? POOR_LINK_WAIT_US : 0)
        + (source.isVerified() ? 0 : UNVERIFIED_WAIT_US);
  }

  /** Equal digests hide neighbors that all lack the same record, so their number counts too. */
  private long getBackoffUs() {
    if (medium != Medium.RADIO) {
      return 0;
    }
    if (isCongested()) {
      return link.getContention().getBackoffUs();
    }
    if (isUncontended()) {
      return 0;
    }
    long spreadUs = link.getRequestSpreadUs();
    return link.getContention().getBackoffUs()
        + (unansweredCount == 0 ? spreadUs / FIRST_SPREAD_DIVISOR : spreadUs);
  }

  /** Few neighbors make a request that follows from a unicast, so it needs no long wait. */
  private long getFollowUpBackoffUs() {
    return Math.min(getBackoffUs(), MAX_FOLLOW_UP_BACKOFF_US);
  }

  private boolean isCongested() {
    return medium == Medium.RADIO && link.isCongested();
  }

  private boolean isCrowdStorm() {
    return medium == Medium.RADIO && link.getContention().isCrowdStorm();
  }

  /** The digests of a few neighbors differ while records flow, although none of them contends. */
  private boolean isUncontended() {
    return link.isSparse() && !link.isSaturated() && !link.isCongested();
  }

  private boolean isCatchingUp() {
    return medium == Medium.RADIO && catchUpTimeout.isActive() && !isShared && !link.isSaturated();
  }

  private boolean isContended() {
    return link.isSaturated() && !link.isSparse();
  }

  /** A node persists wherever the next digest may take seconds to arrive. */
  private int getMaxTimeoutCount(Neighbor source) {
    boolean isPoor = AlertLink.isPoor(source) && !link.getContention().isHigh();
    return medium == Medium.UPLINK || link.isSparse() || link.isSaturated() || isPoor ? 8 : 3;
  }

  private long getTimeoutUs() {
    if (isCatchingUp()) {
      return catchUpTimeout.getTimeoutUs() + link.getExtraLatencyUs(2);
    }
    boolean isSlow = isContended() || context.getNowUs() < slowUntilUs;
    return Math.max(timeoutUs, isSlow ? SATURATED_TIMEOUT_US : 0);
  }

  private void schedule(long deadlineUs) {
    if (peer == null) {
      timer.scheduleNoLaterThan(Math.max(deadlineUs, nextFetchUs));
    }
  }

  private void onTimer() {
    if (peer != null && isCatchingUp()) {
      peer = null;
      catchUpTimeout.onTimeout(round);
      round = (round + 1) & 0xff;
    } else if (peer != null) {
      onTimeout();
    }
    sendFetch();
  }

  /** Keeps the round number, so that a late reply still completes the round. */
  private void onTimeout() {
    counters.increment(AlertCounter.ALERT_FETCH_TIMEOUTS);
    unresponsiveUntilUs = context.getNowUs() + UNRESPONSIVE_PERIOD_US;
    Neighbor failedPeer = Objects.requireNonNull(peer);
    peer = null;
    unansweredCount = hasProgress ? 0 : unansweredCount + 1;
    // While records keep arriving, the digests' counts hide one that stays missing.
    if (medium == Medium.RADIO
        && unansweredCount >= 2
        && failedPeer.isVerified()
        && !gaps.getGaps().stream().allMatch(gap -> chains.endsWithBookkeeping(gap.chain))) {
      preemption.onRepairStalled(failedPeer, requestedCount);
    }
    window = Math.max(2, window / 2);
    if (medium == Medium.RADIO && unansweredCount > 0 && !link.isSaturated() && link.isSparse()) {
      recordLimit = Math.max(1, recordLimit / 3);
    }
    for (Iterator<Gap> iterator = gaps.getGaps().iterator(); iterator.hasNext(); ) {
      Gap gap = iterator.next();
      if (gap.source.equals(failedPeer)) {
        gap.timeoutCount = hasProgress ? 0 : gap.timeoutCount + 1;
        if (gap.timeoutCount >= getMaxTimeoutCount(failedPeer)) {
          iterator.remove();
        }
      }
    }
  }

  private void sendFetch() {
    long nowUs = context.getNowUs();

    // After an unanswered round, the reply needs the retries of a unicast.
    isShared =
        medium == Medium.RADIO
            && unansweredCount == 0
            && link.getContention().isHigh()
            && !isUncontended();
    if (isShared || isCrowdStorm()) {
      window = SHARED_WINDOW;
    }
    GapTable.Selection selection =
        gaps.selectRecords(
            recordLimit < RECORDS_PER_REPLY ? recordLimit : window * RECORDS_PER_REPLY, nowUs);
    requestedChains = selection.advertisedChains;
    Neighbor source = selection.source;
    if (source == null) {
      fetchSlot.cancel();
      catchUpTimeout.onIdle();
      unansweredCount = hasGaps() ? unansweredCount : 0;
      if (selection.nextDueUs != Long.MAX_VALUE) {
        schedule(selection.nextDueUs);
      }
      return;
    }
    if (isCongested()) {
      broadcaster.onRecordsMissing(source, chains.getDigestCount() + selection.recordCount);
    }
    long delayUs = fetchSlot.advanceWait(hasNewInventory ? getFollowUpBackoffUs() : getBackoffUs());
    if (delayUs > 0) {
      nextFetchUs = nowUs + delayUs;
      timer.scheduleAt(nextFetchUs);
      return;
    }
    hasNewInventory = false;
    transmitFetch(source, selection.ranges);
    gaps.moveToEnd(selection.ranges.get(0).first().chain());
    peer = source;
    requestedCount = selection.recordCount;
    replyCount = 0;
    hasProgress = false;
    boolean isSmall = selection.recordCount <= RECORDS_PER_REPLY;
    timer.scheduleAt(
        nowUs + (isSmall ? Math.min(getTimeoutUs(), MAX_SMALL_TIMEOUT_US) : getTimeoutUs()));
  }

  /** A lone requester in a crowd sends every second retry as a unicast, which the radio retries. */
  private void transmitFetch(Neighbor source, List<Fetch.Range> ranges) {
    counters.increment(AlertCounter.ALERT_FETCHES);
    boolean isUnicastDue = unansweredCount > 0 && unansweredCount % 2 == 0;
    if (isCrowdStorm()
        ? link.sharesCrowd(source) || !source.isVerified()
        : link.sharesCrowd(source) && !isUnicastDue) {
      isShared = true;
      Fetch fetch = new Fetch(round, Math.min(window, SHARED_WINDOW), true, ranges);
      link.broadcast(medium, TrafficClass.ALERT, new BroadcastFetch(source.getId(), fetch));
    } else {
      link.unicast(source, new Fetch(round, window, isShared, ranges));
    }
  }

  /**
   * Returns whether records that arrived meanwhile may explain the digest that caused the summary.
   * A steady flow of other records looks the same, so the next summary is sent regardless.
   */
  private boolean trySkipSummary() {
    if (summaryPeerDigest == null) {
      return false;
    }
    wasSummarySkipped = !wasSummarySkipped && chains.getDigestCount() > summaryPeerDigest.count();
    return wasSummarySkipped || chains.matches(summaryPeerDigest);
  }

  /** Does nothing while the gaps that a recent inventory or a storm revealed are being fetched. */
  private void sendSummary() {
    Neighbor source = Objects.requireNonNull(summaryPeer);
    long nowUs = context.getNowUs();
    if (hasGaps() && (nowUs < inventoryExpiryUs || isCrowdStorm())) {
      summaryPeer = null;
      summarySlot.cancel();
      return;
    }
    long delayUs =
        summarySlot.advanceWait(
            summaryPeerDigest == null ? getFollowUpBackoffUs() : getBackoffUs());
    if (delayUs > 0) {
      summaryTimer.scheduleAt(nowUs + delayUs);
      return;
    }
    summaryPeer = null;
    if (trySkipSummary()) {
      return;
    }
    transmitSummary(source);
    summaryRetry.onSummarySent(source);
    nextSummaryUs = nowUs + summaryBackoff.takeIntervalUs();
  }

  private void transmitSummary(Neighbor source) {
    counters.increment(AlertCounter.ALERT_SUMMARIES);
    link.unicast(source, Summary.compute(chains));
  }
}
