package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Elects the guard whose uplink carries the broadcasts of a radio component that has no mesh path
 * to command, or whose screens share no LAN with a relay. Beacons spread the best known bridge, and
 * any other bridge that hears of it resigns. {@link AdditionalBridges} runs one more election for
 * each relay that the winner lacks.
 */
final class BridgeElection {
  /** A bridge expires after this time without an announcement, plus an allowance for each hop. */
  private static final long TIMEOUT_US = 1_000_000;

  private static final long TIMEOUT_PER_HOP_US = 80_000;

  /** A wider component has several bridges, which bounds the time to replace a failed one. */
  private static final int MAX_HOP_COUNT = 16;

  /** A bridge outlasts the mesh path's return by this time, in case that path is not stable. */
  private static final long LINGER_US = 2_000_000;

  /** Candidates wait a random time up to this value for each neighbor, so that few are first. */
  private static final long BACKOFF_PER_NEIGHBOR_US = 25_000;

  private static final long MAX_BACKOFF_US = 300_000;

  /** The same in a jammed crowd on a slow cell: a few elections a second. */
  private static final long SPREAD_PER_NEIGHBOR_US = 200_000;

  /**
   * The longest wait in a jammed crowd on a slow cell, where one guard may be the only candidate.
   */
  private static final long MAX_SPREAD_US = 3_000_000;

  /** Without a reply for this long a path counts as poor, so the others go on searching. */
  private static final long CONFIRMATION_TIMEOUT_US = 800_000;

  /**
   * On a slow cell, a bridge that follows another carries nothing for this long, in which most
   * rivals resign. Each one's first exchange would repeat all that is queued in the cell, and the
   * relay would serve it until its resignation had passed that queue.
   */
  private static final long PROBATION_US = 300_000;

  /**
   * After its probation, a group's bridge resigns only to a neighbor for this long, which covers an
   * exchange of alerts. A marginal link to another group passes some announcements, but no alerts.
   */
  private static final long MIN_TERM_US = 2_500_000;

  /** A long file has so many bridges that their terms would fill the cell. */
  private static final int MIN_GROUP_SIZE = 7;

  private final NodeContext context;
  private final LinkLayer link;
  private final int relayId;

  /** The best other bridge, and when it originated that announcement. */
  private @Nullable BridgeAnnouncement leader;

  private long leaderOriginUs;
  private long probationEndUs;
  private long termStartUs = Timer.NEVER;
  private long confirmedUntilUs;
  private long isolatedUs = -LINGER_US;
  private long neededUs = -LINGER_US;
  private long electionUs = Timer.NEVER;
  private PathGrade ownGrade = PathGrade.DOWN;
  private boolean isBridge;
  private boolean isSpread;
  private boolean hasMeshPath;
  private boolean reachesMeshBridge;
  private boolean needsReturn;
  private ScreenAccess access = ScreenAccess.DIRECT;
  private RelaySearchRequest searchRequest = RelaySearchRequest.NONE;

  /** See {@link BridgeAnnouncement#relayId}. */
  BridgeElection(NodeContext context, LinkLayer link, int relayId) {
    this.relayId = relayId;
    this.context = context;
    this.link = link;
  }

  boolean isBridge() {
    return isBridge;
  }

  boolean isCarryingTraffic(long nowUs) {
    return isBridge && nowUs >= probationEndUs;
  }

  /** Returns from when this guard carries traffic, if it is still a bridge then. */
  long getProbationEndUs() {
    return probationEndUs;
  }

  /** Returns when this guard becomes the bridge unless it hears of one, or {@code NEVER}. */
  long getElectionUs() {
    return electionUs;
  }

  /** Returns the grade of the best other bridge, or {@code DOWN} if none is known. */
  PathGrade getLeaderGrade(long nowUs) {
    BridgeAnnouncement current = findLeader(nowUs);
    return current == null ? PathGrade.DOWN : current.grade();
  }

  /** Returns {@link BridgeAnnouncement#access} of the best other bridge. */
  ScreenAccess getLeaderAccess(long nowUs) {
    BridgeAnnouncement current = findLeader(nowUs);
    return current == null ? ScreenAccess.DIRECT : current.access();
  }

  /** Returns {@link BridgeAnnouncement#reachesMeshBridge} of this guard or its bridge. */
  boolean reachesMeshBridge(long nowUs) {
    BridgeAnnouncement current = createAnnouncement(nowUs);
    return current != null && current.reachesMeshBridge();
  }

  void setReachesMeshBridge(boolean reachesMeshBridge) {
    this.reachesMeshBridge = reachesMeshBridge;
  }

  /** Returns the request of the best other bridge, unless this guard is one. */
  RelaySearchRequest getLeaderRequest(long nowUs) {
    BridgeAnnouncement current = findLeader(nowUs);
    return isBridge || current == null ? RelaySearchRequest.NONE : current.searchRequest();
  }

  /** Returns {@link BridgeAnnouncement#needsReturn} of the best other bridge. */
  boolean hasLeaderNeedingReturn(long nowUs) {
    BridgeAnnouncement current = findLeader(nowUs);
    return current != null && current.needsReturn();
  }

  void setNeedsReturn(boolean needsReturn) {
    this.needsReturn = needsReturn;
  }

  void setSearchRequest(RelaySearchRequest searchRequest) {
    this.searchRequest = searchRequest;
  }

  /** Returns the number of two-way radio neighbors, which share this guard's component. */
  int countCandidates() {
    int count = 0;
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      count += neighbor.getStableCost() == Neighbor.UNUSABLE_COST ? 0 : 1;
    }
    return count;
  }

  /** A bridge probes half as often while its path {@code hasQueue}. */
  void onReply(boolean hasQueue, long nowUs) {
    long timeoutUs = (hasQueue && isBridge ? 2 : 1) * CONFIRMATION_TIMEOUT_US;
    confirmedUntilUs = Math.max(confirmedUntilUs, nowUs + timeoutUs);
  }

  /** Without {@code lacksRelay}, this guard reaches every relay, so no rival has better access. */
  void update(
      boolean isIsolated,
      boolean needsBridge,
      boolean lacksRelay,
      @Nullable RelayPath path,
      long nowUs) {
    PathGrade grade =
        path == null ? PathGrade.DOWN : nowUs < confirmedUntilUs ? path.getGrade() : PathGrade.POOR;
    ownGrade = grade;
    access =
        isIsolated && path != null && lacksRelay ? path.getScreenAccess() : ScreenAccess.DIRECT;
    if (isIsolated) {
      isolatedUs = nowUs;
    }
    if (needsBridge) {
      neededUs = nowUs;
      hasMeshPath = !isIsolated;
    }
    if (isBridge && grade == PathGrade.DOWN) {
      resign(nowUs);
    }
    isBridge &= nowUs - neededUs < LINGER_US;
    if (isBridge
        || !needsBridge
        || getTier(grade, access) >= getTier(getLeaderGrade(nowUs), getLeaderAccess(nowUs))) {
      electionUs = Timer.NEVER;
      return;
    }
    boolean needsSpread = needsSpread(path);
    if (electionUs == Timer.NEVER || needsSpread != isSpread) {
      isSpread = needsSpread;
      long backoffUs =
          isSpread
              ? SPREAD_PER_NEIGHBOR_US * link.getNeighbors(Medium.RADIO).size()
              : Math.min(MAX_BACKOFF_US, BACKOFF_PER_NEIGHBOR_US * countCandidates());
      electionUs = nowUs + Math.min(MAX_SPREAD_US, context.getRandom().nextLong(1 + backoffUs));
    }
    if (nowUs >= electionUs) {
      electionUs = Timer.NEVER;
      isBridge = true;
      startProbation(path, nowUs);
      if (path != null && nowUs < confirmedUntilUs) {
        // The replies to a bridge's more frequent probes begin one round trip from now.
        onReply(path.isCongested(), nowUs + path.getRoundTripUs());
      }
      context.getCounters(UplinkCounter.class).increment(UplinkCounter.UPLINK_BRIDGE_ELECTIONS);
      link.requestBeacon(Medium.RADIO);
    }
  }

  private void startProbation(@Nullable RelayPath path, long nowUs) {
    boolean isSlow = path != null && path.getGrade() != PathGrade.FAST;
    int candidateCount = countCandidates();
    boolean needsProbation =
        isSlow && leader != null && candidateCount > 0 && !link.getUplinkPort().hasUnsavedAlert();
    probationEndUs = nowUs + (needsProbation ? PROBATION_US : 0);
    termStartUs = isSlow && candidateCount >= MIN_GROUP_SIZE ? nowUs + PROBATION_US : Timer.NEVER;
  }

  /**
   * Returns whether the whole crowd would elect itself before any announcement arrives, and fill a
   * slow cell. A guard whose own alert is unsaved does not wait.
   */
  private boolean needsSpread(@Nullable RelayPath path) {
    return link.isCrowded()
        && path != null
        && path.getGrade() != PathGrade.FAST
        && !link.getUplinkPort().hasUnsavedAlert();
  }

  void onAnnouncement(Neighbor sender, BridgeAnnouncement announcement, long nowUs) {
    long originUs = nowUs - announcement.ageUs();
    if (announcement.bridgeId() == context.getDeviceId()
        || isExpired(announcement, originUs, nowUs)
        || (isInTerm(nowUs) && announcement.hopCount() > 0)
        || !isImprovement(announcement, originUs, nowUs)
        || sender.getStableCost() == Neighbor.UNUSABLE_COST) {
      return;
    }
    boolean isDown = announcement.grade() == PathGrade.DOWN;
    if (!isBridge && isDown != (getLeaderGrade(nowUs) == PathGrade.DOWN)) {
      link.requestBeacon(Medium.RADIO);
    }
    leader = announcement;
    leaderOriginUs = originUs;
    if (getRank(announcement) < getRank(ownGrade, access, context.getDeviceId())) {
      isBridge = false;
    }
  }

  private boolean isInTerm(long nowUs) {
    return isBridge && nowUs >= termStartUs && nowUs - termStartUs < MIN_TERM_US;
  }

  /** Returns what this guard's beacon says, or null. */
  @Nullable BridgeAnnouncement createAnnouncement(long nowUs) {
    if (isBridge) {
      return new BridgeAnnouncement(
          context.getDeviceId(),
          ownGrade,
          0,
          0,
          hasMeshPath,
          reachesMeshBridge,
          access,
          needsReturn,
          relayId,
          searchRequest);
    }
    BridgeAnnouncement current = findLeader(nowUs);
    if (current == null
        || current.hopCount() >= MAX_HOP_COUNT
        || (!current.hasMeshPath() && nowUs - isolatedUs > LINGER_US)) {
      return null;
    }
    return new BridgeAnnouncement(
        current.bridgeId(),
        current.grade(),
        current.hopCount() + 1,
        nowUs - leaderOriginUs,
        current.hasMeshPath(),
        current.reachesMeshBridge(),
        current.access(),
        current.needsReturn(),
        relayId,
        current.searchRequest());
  }

  /**
   * Announces that the path is down, so that the others need not wait for this bridge to expire.
   */
  private void resign(long nowUs) {
    isBridge = false;
    if (findLeader(nowUs) == null) {
      leader =
          new BridgeAnnouncement(
              context.getDeviceId(),
              PathGrade.DOWN,
              0,
              0,
              hasMeshPath,
              false,
              ScreenAccess.DIRECT,
              false,
              relayId,
              RelaySearchRequest.NONE);
      leaderOriginUs = nowUs;
      link.requestBeacon(Medium.RADIO);
    }
  }

  private boolean isImprovement(BridgeAnnouncement announcement, long originUs, long nowUs) {
    if (leader != null && leader.bridgeId() == announcement.bridgeId()) {
      return originUs > leaderOriginUs;
    }
    BridgeAnnouncement current = findLeader(nowUs);
    return current == null || getRank(announcement) < getRank(current);
  }

  private @Nullable BridgeAnnouncement findLeader(long nowUs) {
    return leader == null || isExpired(leader, leaderOriginUs, nowUs) ? null : leader;
  }

  private static boolean isExpired(BridgeAnnouncement announcement, long originUs, long nowUs) {
    return nowUs - originUs
        > TIMEOUT_US + TIMEOUT_PER_HOP_US * Math.min(MAX_HOP_COUNT, announcement.hopCount());
  }

  private static int getRank(BridgeAnnouncement announcement) {
    return getRank(announcement.grade(), announcement.access(), announcement.bridgeId());
  }

  /** Returns an election rank, where the lowest wins. */
  private static int getRank(PathGrade grade, ScreenAccess access, int deviceId) {
    return getTier(grade, access) << 16 | deviceId;
  }

  /** Orders the working paths by access, and then by grade. */
  private static int getTier(PathGrade grade, ScreenAccess access) {
    return (grade == PathGrade.DOWN ? ScreenAccess.NONE : access).ordinal()
            * PathGrade.DOWN.ordinal()
        + grade.ordinal();
  }
}
