package org.guardmesh.core.routing.uplink;

import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.RoundTripStep;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** What the probes show of the path between this guard and one relay, in both directions. */
final class RelayPath {
  private static final int HISTORY_SIZE = Long.SIZE;
  private static final int LOSS_WINDOW = 24;
  private static final int RECENT_SAMPLE_COUNT = 4;

  private static final long INITIAL_TIMEOUT_US = 1_500_000;
  private static final long TIMEOUT_MARGIN_US = 30_000;
  private static final long MAX_REPLY_AGE_US = 8_000_000;
  private static final long MINIMUM_WINDOW_US = 10_000_000;

  private static final long POOR_ROUND_TRIP_US = 2_500_000;
  private static final double POOR_LOSS = 0.5;
  private static final long QUEUE_THRESHOLD_US = 80_000;

  /** A longer round trip is a queue, even one that is so old that it has become the minimum. */
  private static final long MAX_IDLE_ROUND_TRIP_US = 1_400_000;

  /** A round trip that changes by this factor is not jitter. */
  private static final int STEP_FACTOR = 3;

  /** A keyframe's queue rarely stays level for this many filtered samples. */
  private static final int MIN_LEVEL_COUNT = 3;

  /** Without video, a fast path's queue shrinks visibly in this time. */
  private static final long DRAIN_US = 200_000;

  /** The hold-down doubles with each failure, and resets after a stable period. */
  private static final long MIN_HOLD_DOWN_US = 1_000_000;

  private static final long MAX_HOLD_DOWN_US = 16_000_000;
  private static final long STABLE_PERIOD_US = 30_000_000;

  /** During a hold-down the path looks this much slower, so only those without another use it. */
  private static final long HOLD_DOWN_PENALTY_US = 500_000;

  private final long address;
  private final Counters<UplinkCounter> counters;
  private final long[] sentUs = new long[HISTORY_SIZE];
  private final long[] recentRoundTripsUs = new long[RECENT_SAMPLE_COUNT];

  private final RoundTripStep step = new RoundTripStep();
  private final RoundTripJump jump = new RoundTripJump();
  private long videoPauseStartUs = Timer.NEVER;
  private int pathIndex;
  private @Nullable Neighbor relay;
  private boolean reachesCommand;
  private boolean hasMeshBridge;
  private boolean hasJoiningBridge;
  private boolean hasDependents;
  private boolean requestsLinkState;
  private boolean joinsSites;
  private int siteId;
  private List<Integer> missingRelayIds = List.of();
  private int sentCount;

  /** Bit {@code i} is set when the probe {@code i} before the newest has been answered. */
  private long answeredBits;

  private int answeredSequence;
  private int replyCount;
  private long repliedUs;
  private long roundTripUs;
  private long deviationUs;
  private long minimumUs = Long.MAX_VALUE;
  private long previousMinimumUs = Long.MAX_VALUE;
  private long minimumWindowEndUs;

  /** When a bridge next sends beacon content on this path. */
  long beaconContentDueUs;

  private PathGrade grade = PathGrade.DOWN;
  private boolean isSuspect;
  private boolean isHealthy;
  private final Backoff holdDown = new Backoff(MIN_HOLD_DOWN_US, MAX_HOLD_DOWN_US);
  private long holdDownUs;
  private long holdDownEndUs = -STABLE_PERIOD_US;

  RelayPath(long address, Counters<UplinkCounter> counters) {
    this.address = address;
    this.counters = counters;
  }

  long getAddress() {
    return address;
  }

  /** Returns the relay's current boot, or null unless it was last heard at this path's address. */
  @Nullable Neighbor getRelay() {
    return relay == null || relay.isRemoved() || relay.getAddress() != address ? null : relay;
  }

  /** Returns whether {@code peer} sent the last reply. One relay can have several addresses. */
  boolean leadsTo(@Nullable Neighbor peer) {
    return relay != null && relay.equals(peer);
  }

  /** Returns the ID of the relay that sent the last reply, or null before the first. */
  @Nullable Integer findLastRelayId() {
    return relay == null ? null : relay.getId();
  }

  boolean reachesCommand() {
    return reachesCommand;
  }

  ScreenAccess getScreenAccess() {
    if (reachesCommand || hasMeshBridge) {
      return ScreenAccess.DIRECT;
    }
    return hasJoiningBridge() ? ScreenAccess.JOINED : ScreenAccess.NONE;
  }

  /** See {@link ProbeReply#joinsSites}. */
  boolean joinsSites() {
    return joinsSites;
  }

  /** See {@link ProbeReply#hasMeshBridge}. */
  boolean hasMeshBridge() {
    return hasMeshBridge;
  }

  /** See {@link ProbeReply#hasJoiningBridge}. */
  boolean hasJoiningBridge() {
    return hasJoiningBridge;
  }

  /** See {@link ProbeReply#hasDependents}. */
  boolean hasDependents() {
    return hasDependents;
  }

  /** See {@link ProbeReply#requestsLinkState}. */
  boolean requestsLinkState() {
    return requestsLinkState;
  }

  /** See {@link ProbeReply#siteId}. */
  int getSiteId() {
    return siteId;
  }

  /** Returns whether {@link ProbeReply#missingRelayIds} contains {@code relayId}. */
  boolean lacksRelay(int relayId) {
    return missingRelayIds.contains(relayId);
  }

  boolean lacksAnyRelay() {
    return !missingRelayIds.isEmpty();
  }

  PathGrade getGrade() {
    return grade;
  }

  /** Returns whether a probe is overdue on a path that still counts as working. */
  boolean isSuspect() {
    return isSuspect;
  }

  long getRoundTripUs() {
    return roundTripUs;
  }

  /** Returns the round trip by which paths are chosen, which includes the hold-down penalty. */
  long getEffectiveRoundTripUs(long nowUs) {
    return roundTripUs + (nowUs < holdDownEndUs ? HOLD_DOWN_PENALTY_US : 0);
  }

  /** Returns when a probe at {@code intervalUs} is due. */
  long getProbeDueUs(long intervalUs) {
    return sentCount == 0 ? 0 : getSentUs(0) + intervalUs;
  }

  /**
   * Returns whether the last round trip is far above the path's minimum, or the last few all are
   * well above it.
   */
  boolean isCongested() {
    long lastSampleUs = recentRoundTripsUs[(replyCount - 1) & (RECENT_SAMPLE_COUNT - 1)];
    if (lastSampleUs > MAX_IDLE_ROUND_TRIP_US) {
      return true;
    }
    if (replyCount < RECENT_SAMPLE_COUNT) {
      return false;
    }
    long baseUs = getBaselineUs();
    if (lastSampleUs > STEP_FACTOR * baseUs + QUEUE_THRESHOLD_US) {
      return true;
    }
    for (long sampleUs : recentRoundTripsUs) {
      if (sampleUs < baseUs * 3 / 2 + QUEUE_THRESHOLD_US) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether even the idle round trip is too long for voice, or is not known yet. */
  boolean mayBeChoked() {
    return getBaselineUs() >= UplinkPacer.FAST_ROUND_TRIP_US;
  }

  /** See {@link Probe#isTestingPath}. */
  boolean isTestingPath() {
    return jump.getLevelCount() >= MIN_LEVEL_COUNT
        && jump.getLevelUs() < UplinkPacer.FAST_ROUND_TRIP_US
        && jump.getLevelUs() > getBaselineUs();
  }

  /** See {@link Probe#pathIndex}. */
  int getPathIndex() {
    return pathIndex;
  }

  Probe createProbe(boolean isBridge, CommandAccess access, int reachedSiteId, long nowUs) {
    sentUs[++sentCount & (HISTORY_SIZE - 1)] = nowUs;
    answeredBits <<= 1;
    int roundTripMs = (int) Math.min(Probe.MAX_ROUND_TRIP_MS, roundTripUs / 1000);
    return new Probe(
        sentCount & 0xffff,
        isBridge,
        isCongested(),
        access,
        isTestingPath(),
        pathIndex,
        roundTripMs,
        answeredSequence,
        isBridge && !reachesCommand ? reachedSiteId : 0);
  }

  void onReply(Neighbor sender, ProbeReply reply, long nowUs) {
    int age = (sentCount - reply.sequence()) & 0xffff;
    if (age >= Math.min(sentCount, HISTORY_SIZE)) {
      return;
    }
    if (grade == PathGrade.DOWN && age < HISTORY_SIZE - 1) {
      // An outage says nothing about the loss after it.
      answeredBits |= -1L << age;
    }
    answeredBits |= 1L << age;
    if (reply.sequence() != ((answeredSequence + 1) & 0xffff)) {
      jump.onLoss();
    }
    answeredSequence = reply.sequence();
    relay = sender;
    reachesCommand = reply.reachesCommand();
    hasMeshBridge = reply.hasMeshBridge();
    joinsSites = reply.joinsSites();
    hasJoiningBridge = reply.hasJoiningBridge();
    hasDependents = reply.hasDependents();
    requestsLinkState = reply.requestsLinkState();
    siteId = reply.siteId();
    missingRelayIds = reply.missingRelayIds();
    addSample(nowUs - getSentUs(age), nowUs);
    repliedUs = nowUs;
  }

  /** Grades the path from the probes that are answered or overdue at {@code nowUs}. */
  void evaluate(long nowUs) {
    long timeoutUs =
        replyCount == 0 ? INITIAL_TIMEOUT_US : roundTripUs + 4 * deviationUs + TIMEOUT_MARGIN_US;
    int knownCount = Math.min(sentCount, HISTORY_SIZE);
    int pendingCount = 0;
    while (pendingCount < knownCount && nowUs - getSentUs(pendingCount) < timeoutUs) {
      pendingCount++;
    }
    int unansweredCount = Math.min(knownCount, Long.numberOfTrailingZeros(answeredBits));
    int overdueCount = Math.max(0, unansweredCount - pendingCount);
    double loss = getLoss(Math.max(pendingCount, unansweredCount), knownCount);

    // The longest run of lost probes that is plausible at this loss and delay.
    int toleratedCount = loss < 0.05 && roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US ? 2 : 6;
    if (getRelay() == null
        || nowUs - repliedUs > MAX_REPLY_AGE_US
        || overdueCount > toleratedCount) {
      grade = PathGrade.DOWN;
    } else if (loss > POOR_LOSS || roundTripUs > POOR_ROUND_TRIP_US) {
      grade = PathGrade.POOR;
    } else {
      grade = roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US ? PathGrade.FAST : PathGrade.SLOW;
    }
    isSuspect = grade != PathGrade.DOWN && overdueCount > 0;
    updateHoldDown(overdueCount > toleratedCount || isCongested(), nowUs);
  }

  private void updateHoldDown(boolean isFailing, long nowUs) {
    if (isFailing && isHealthy) {
      counters.increment(UplinkCounter.UPLINK_PATH_FAILURES);
      boolean wasStable = nowUs - holdDownEndUs >= STABLE_PERIOD_US;
      holdDown.updateInterval(!wasStable);
      holdDownUs = holdDown.getIntervalUs();
    }
    if (isFailing && holdDownUs > 0) {
      holdDownEndUs = nowUs + holdDownUs;
    }
    isHealthy = !isFailing && grade != PathGrade.DOWN;
  }

  /** Returns the loss before the newest {@code skippedCount} probes. */
  private double getLoss(int skippedCount, int knownCount) {
    int windowSize = Math.min(LOSS_WINDOW, knownCount - skippedCount);
    if (windowSize <= 0) {
      return 0;
    }
    long lostBits = (~answeredBits >>> skippedCount) & ((1L << windowSize) - 1);
    return (double) Long.bitCount(lostBits) / Math.max(windowSize, RECENT_SAMPLE_COUNT);
  }

  private void addSample(long sampleUs, long nowUs) {
    if (replyCount == 0 || nowUs - repliedUs > MAX_REPLY_AGE_US) {
      replyCount = 0;
      roundTripUs = sampleUs;
      deviationUs = sampleUs / 4;
    } else if (STEP_FACTOR * sampleUs < roundTripUs) {
      // The queue has drained, and the slow probing of a slow path would take seconds to show it.
      deviationUs = sampleUs / 2;
      roundTripUs = sampleUs;
    } else {
      deviationUs += (Math.abs(sampleUs - roundTripUs) - deviationUs) / 4;
      roundTripUs += (sampleUs - roundTripUs) / 3;
    }
    recentRoundTripsUs[replyCount++ & (RECENT_SAMPLE_COUNT - 1)] = sampleUs;
    if (nowUs >= minimumWindowEndUs) {
      minimumWindowEndUs = nowUs + MINIMUM_WINDOW_US;
      previousMinimumUs = minimumUs;
      minimumUs = sampleUs;
    }
    minimumUs = Math.min(minimumUs, sampleUs);
    detectPathChange(sampleUs, nowUs);
  }

  /** A round trip that does not respond to a pause of the video is the path's own. */
  private void detectPathChange(long sampleUs, long nowUs) {
    jump.addSample(sampleUs, getBaselineUs());
    if (isTestingPath() && videoPauseStartUs <= nowUs - sampleUs - DRAIN_US) {
      setBaseline(jump.getLevelUs());
    } else if (step.addSample(sampleUs, isCongested(), nowUs)) {
      setBaseline(step.getMinimumUs());
    }
    videoPauseStartUs =
        isCongested() || isTestingPath() ? Math.min(videoPauseStartUs, nowUs) : Timer.NEVER;
  }

  private void setBaseline(long baselineUs) {
    minimumUs = baselineUs;
    previousMinimumUs = baselineUs;
    if (baselineUs < UplinkPacer.FAST_ROUND_TRIP_US) {
      pathIndex = (pathIndex + 1) % Probe.PATH_INDEX_COUNT;
    }
  }

  private long getBaselineUs() {
    return Math.min(minimumUs, previousMinimumUs);
  }

  private long getSentUs(int age) {
    return sentUs[(sentCount - age) & (HISTORY_SIZE - 1)];
  }
}
