package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.Message;

/**
 * Anti-entropy for assignments. A node whose neighbor's digest is ahead asks for its {@link
 * BucketSummary}, and fetches the buckets that differ. A venue without assignments sends nothing.
 */
final class AssignmentRepair {
  private static final int RADIO_BEACON_PERIOD = 8;
  private static final int BATCHES_PER_ROUND = 8;

  /** With {@link #BATCHES_PER_ROUND}, a catch-up takes at most 3% of the airtime. */
  private static final long MIN_ROUND_INTERVAL_US = 250_000;

  private static final long MAX_ROUND_INTERVAL_US = 4_000_000;

  /** A round that gets no summary has used little airtime, and need not wait a full interval. */
  private static final long SUMMARY_TIMEOUT_US = 1_000_000;

  /**
   * Above this, even rounds that succeed back off, so that a room of new devices leaves airtime.
   */
  private static final double MAX_UTILIZATION = 0.4;

  /** The digest is in this many successive beacons after a change; a weak link loses half. */
  private static final int BEACONS_AFTER_CHANGE = 6;

  private static final long CONTENTION_PER_NEIGHBOR_US = 10_000;
  private static final long QUEUE_LIFETIME_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final AssignmentTable table;
  private final CommandClock clock;
  private final Runnable clockListener;
  private final Counters<StaffCounter> counters;
  private final TokenBucket summaryBudget = new TokenBucket(8, 16);

  /**
   * Separate, since a crowd's summary requests would leave no token for the fetches that follow.
   */
  private final TokenBucket fetchBudget = new TokenBucket(8, 20);

  /** Bounds the early retries, which would add to the congestion that loses their replies. */
  private final TokenBucket retryBudget = new TokenBucket(0.1, 8);

  private final Timer roundTimer;
  private final UplinkAssignmentPusher uplinkPusher;
  private final CrowdAssignmentPusher crowdPusher;
  private final PeerSelector selector = new PeerSelector();

  /** The last digest of each neighbor that was ahead of this node's table. */
  private final Map<Neighbor, AssignmentDigest> digestsAhead = new HashMap<>();

  private final Backoff roundBackoff = new Backoff(MIN_ROUND_INTERVAL_US, MAX_ROUND_INTERVAL_US);
  private int hashSumAtLastRound;
  private int beaconsSinceChange;
  private int advertisedHashSum;
  private long clockOffsetMs;

  /** Whether a different digest has arrived since the last radio beacon. */
  private boolean hasDifferentNeighbor;

  AssignmentRepair(
      NodeContext context,
      LinkLayer link,
      AssignmentTable table,
      CommandClock clock,
      Runnable clockListener) {
    this.clock = clock;
    this.clockOffsetMs = clock.toTimeMs(0);
    this.clockListener = clockListener;
    this.context = context;
    this.link = link;
    this.table = table;
    this.counters = context.getCounters(StaffCounter.class);
    this.roundTimer = context.createTimer(this::startRound);
    this.uplinkPusher = new UplinkAssignmentPusher(context, link, table);
    this.crowdPusher = new CrowdAssignmentPusher(context, link, table);
  }

  void start() {
    link.addBeaconSource(this::appendDigest);
    link.registerReplaySafe(AssignmentDigest.TYPE, this::onDigest);
    link.registerReplaySafe(BucketSummary.TYPE, this::onSummary);
    link.registerReplaySafe(BucketFetch.TYPE, this::onFetch);
    link.addRemovalListener(digestsAhead::remove);
  }

  /** Returns whether a neighbor has advertised assignments that this node still lacks. */
  boolean isBehind() {
    return digestsAhead.values().stream().anyMatch(digest -> digest.isAheadOf(table));
  }

  private void appendDigest(Medium medium, List<Message> beacon) {
    if (clock.toTimeMs(0) > clockOffsetMs + CommandClock.TOLERANCE_MS
        && context.getConfig().role() == Role.SCREEN) {
      notifyClockListener();
    }
    if ((table.getVersionSum() > 0 || isBehind())
        && (medium != Medium.RADIO || isRadioDigestDue())) {
      beacon.add(AssignmentDigest.create(table, false, clock.getCommandTimeMs()));
    }
  }

  /** Follows a new reading of command's time, or a step of this screen's own clock. */
  private void notifyClockListener() {
    clockOffsetMs = clock.toTimeMs(0);
    beaconsSinceChange = 0;
    clockListener.run();
  }

  private boolean isRadioDigestDue() {
    beaconsSinceChange = table.getHashSum() == advertisedHashSum ? beaconsSinceChange + 1 : 0;
    advertisedHashSum = table.getHashSum();
    boolean hadDifferentNeighbor = hasDifferentNeighbor;
    hasDifferentNeighbor = false;
    return hadDifferentNeighbor
        || beaconsSinceChange < BEACONS_AFTER_CHANGE
        || beaconsSinceChange % RADIO_BEACON_PERIOD == 0;
  }

  private void onDigest(Neighbor sender, AssignmentDigest digest) {
    if (clock.isNewReading(digest.commandTimeMs())) {
      clock.addReading(digest.commandTimeMs());
      notifyClockListener();
    }
    if (digest.isRequest() && takeReplyToken(summaryBudget)) {
      send(sender, BucketSummary.create(table));
    }
    uplinkPusher.onDigest(sender, digest);
    crowdPusher.onDigest(sender, digest);
    hasDifferentNeighbor |= sender.getMedium() == Medium.RADIO && !digest.matches(table);
    if (digest.isAheadOf(table)) {
      digestsAhead.put(sender, digest);
      selector.addPeer(sender);
      if (!roundTimer.isPending()) {
        // The flood of the missing assignment may still be on its way.
        scheduleRound(MIN_ROUND_INTERVAL_US);
      }
    } else {
      digestsAhead.remove(sender);
    }
  }

  private void startRound() {
    digestsAhead.values().removeIf(digest -> !digest.isAheadOf(table));
    selector.getPeers().retainAll(digestsAhead.keySet());
    if (digestsAhead.isEmpty()) {
      roundBackoff.resetAttempts();
      return;
    }
    boolean hasProgress = table.getHashSum() != hashSumAtLastRound;
    if (hasProgress) {
      selector.resetRequestCounts();
    }
    Neighbor peer = selector.selectPeer();
    counters.increment(StaffCounter.ASSIGNMENT_REPAIR_ROUNDS);
    send(peer, AssignmentDigest.create(table, true, clock.getCommandTimeMs()));
    boolean hasSpareCapacity =
        link.getLoadMonitor().getUtilization() <= MAX_UTILIZATION
            && peer.getMedium() != Medium.UPLINK;
    roundBackoff.updateInterval(!hasProgress || !hasSpareCapacity);
    long roundIntervalUs = roundBackoff.getIntervalUs();
    hashSumAtLastRound = table.getHashSum();
    boolean retriesEarly =
        roundIntervalUs > SUMMARY_TIMEOUT_US
            && peer.getMedium() != Medium.UPLINK
            && retryBudget.tryTake(1, context.getNowUs());
    scheduleRound(retriesEarly ? SUMMARY_TIMEOUT_US : roundIntervalUs);
  }

  /** Replies are broadcast, so of the neighbors that lack one assignment only the first asks. */
  private void scheduleRound(long delayUs) {
    long windowUs = CONTENTION_PER_NEIGHBOR_US * (1 + link.getNeighbors().size());
    roundTimer.scheduleAt(context.getNowUs() + delayUs + context.getRandom().nextLong(windowUs));
  }

  /** The first bucket is random, so buckets in which only this node is ahead starve no others. */
  private void onSummary(Neighbor sender, BucketSummary summary) {
    int firstBucket = context.getRandom().nextInt(BucketSummary.BUCKET_COUNT);
    send(sender, BucketFetch.create(table, summary, firstBucket));
    scheduleRound(roundBackoff.getIntervalUs());
  }

  private void onFetch(Neighbor sender, BucketFetch fetch) {
    if (!takeReplyToken(fetchBudget)) {
      return;
    }
    List<Assignment> missing =
        table.getAssignments().stream()
            .filter(fetch::isRequested)
            .collect(Collectors.toCollection(ArrayList::new));
    // The requester rejects those that it has replaced, and must not get the same ones each time.
    Collections.rotate(missing, context.getRandom().nextInt(missing.size() + 1));
    BatchReplies.sendBatches(
        link,
        sender,
        TrafficClass.BULK,
        AssignmentBatch.pack(missing, BATCHES_PER_ROUND),
        context.getNowUs() + QUEUE_LIFETIME_US);
  }

  private boolean takeReplyToken(TokenBucket budget) {
    boolean hasToken = budget.tryTake(1, context.getNowUs());
    if (!hasToken) {
      counters.increment(StaffCounter.ASSIGNMENT_REPAIR_DROPPED_RATE_LIMIT);
    }
    return hasToken;
  }

  private void send(Neighbor neighbor, Message message) {
    link.unicast(neighbor, TrafficClass.BULK, message, context.getNowUs() + QUEUE_LIFETIME_US);
  }
}
