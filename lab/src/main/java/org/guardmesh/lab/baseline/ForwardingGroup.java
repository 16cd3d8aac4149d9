package org.guardmesh.lab.baseline;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in ODMRP's forwarding group of one stream.
 *
 * <p>The source floods a join query in each round. A member replies to its upstream neighbor, which
 * becomes a forwarder until a timeout and replies to its own. A leaf is a member that does not
 * forward. Four extensions strengthen the original: paths minimize a link-quality cost, nodes
 * prefer a forwarder that others already use, they choose again between rounds, and they withdraw
 * from a forwarder that they no longer need.
 */
final class ForwardingGroup {
  private static final int MAX_COST = 0xffff;
  private static final int MAX_CHILD_COUNT = 0xff;
  private static final int HYSTERESIS_COST = 120;
  private static final int MISSED_HELLO_COST = 300;

  /** A query's cost includes this share of the penalty for each forwarder that its path adds. */
  private static final int PATH_PENALTY_PERCENT = 25;

  /** A leaf cares little for its depth, and much for sharing a forwarder. */
  private static final int LEAF_PATH_COST_PERCENT = 5;

  private static final int LEAF_PENALTY_FACTOR = 4;

  /** A forwarder waits this many times {@code control_jitter_ms} for its upstream's query. */
  private static final int UPSTREAM_QUERY_JITTER_COUNT = 5;

  private static final int MAX_SILENT_INTERVALS = 5;

  /** A neighbor that sent a join reply. */
  private record Child(Medium medium, long expiryUs) {}

  /** A neighbor that relayed a query. */
  private static final class Candidate {
    int round;
    int cost;
    int childCount;
    long dataUs = Long.MIN_VALUE;
  }

  private final int stream;
  private final Station station;
  private final Settings settings;
  private final Neighborhood neighborhood;
  private final Predicate<String> isMemberOfGroup;
  private final Map<Integer, Candidate> candidatesById = new LinkedHashMap<>();
  private final Map<Integer, Child> childrenById = new HashMap<>();
  private final Set<Neighborhood.Link> formerUpstreams = new LinkedHashSet<>();
  private final Timer roundTimer;
  private final Timer relayTimer;
  private final Timer replyTimer;
  private String name = "";
  private boolean isMember;
  private int round;
  private int nextSequence;
  private int relayedRound;
  private long replyUs;
  private int advertisedCost = MAX_COST;
  private long activityUs;
  private Neighborhood.@Nullable Link upstream;

  ForwardingGroup(
      int stream, Station station, Neighborhood neighborhood, Predicate<String> isMemberOfGroup) {
    this.stream = stream;
    this.station = station;
    settings = station.settings;
    this.neighborhood = neighborhood;
    this.isMemberOfGroup = isMemberOfGroup;
    roundTimer = station.context.createTimer(this::startRound);
    relayTimer = station.context.createTimer(this::relayQuery);
    replyTimer = station.context.createTimer(this::updateUpstream);
  }

  private long getNowUs() {
    return station.context.getNowUs();
  }

  boolean isSource() {
    return Packet.getOrigin(stream) == station.deviceId;
  }

  boolean isSilentSince(long timeUs) {
    return !roundTimer.isPending() && activityUs < timeUs;
  }

  boolean isForwarding(Medium medium) {
    for (Child child : childrenById.values()) {
      if (child.medium() == medium && getNowUs() < child.expiryUs()) {
        return true;
      }
    }
    return false;
  }

  boolean isForwarder() {
    return isForwarding(Medium.RADIO) || isForwarding(Medium.LAN);
  }

  /** Returns whether this node needs the stream from a neighbor. */
  boolean isReceiver() {
    return !isSource() && (isMember || isForwarder());
  }

  Neighborhood.@Nullable Link getUpstream() {
    return upstream;
  }

  /** Sets the first packet that a new upstream neighbor should forward. */
  void setNextSequence(int nextSequence) {
    this.nextSequence = nextSequence;
  }

  boolean isChild(int neighbor) {
    return childrenById.containsKey(neighbor);
  }

  boolean isUpstream(int neighbor) {
    return upstream != null && upstream.neighbor == neighbor;
  }

  /** Returns a random one of the better neighbors toward the source, other than the upstream. */
  Neighborhood.@Nullable Link drawAlternateLink() {
    Candidate current = upstream == null ? null : candidatesById.get(upstream.neighbor);
    Neighborhood.Link link =
        findBestLink(each -> !each.equals(current) && station.context.getRandom().nextInt(2) == 0);
    return link == null ? upstream : link;
  }

  void startQueries(String groupName) {
    name = groupName;
    advertisedCost = 0;
    startRound();
  }

  void stopQueries() {
    roundTimer.cancel();
  }

  private void startRound() {
    round++;
    sendQuery();
    // The second round follows early, because nothing else repeats a lost first query.
    long intervalUs = settings.getUs(round == 1 ? Setting.RECOVERY_MS : Setting.UPDATE_MS);
    roundTimer.scheduleAt(getNowUs() + intervalUs - station.drawUs(intervalUs / 4));
  }

  private void sendQuery() {
    childrenById.values().removeIf(child -> child.expiryUs() <= getNowUs());
    int childCount = Math.min(childrenById.size(), MAX_CHILD_COUNT);
    Packet.JoinQuery query = new Packet.JoinQuery(stream, round, advertisedCost, childCount, name);
    station.broadcastControl(query);
    station.flushControl();
    if (isSource() || isForwarder()) {
      // A child that missed the query would recruit another forwarder.
      station.broadcastControl(query);
    }
  }

  void onQuery(int sender, Packet.JoinQuery query, boolean isRelayForSender) {
    activityUs = getNowUs();
    Neighborhood.Link link = neighborhood.findLink(sender);
    if (isSource() || link == null || query.round() < round) {
      return;
    }
    long jitterUs = settings.getUs(Setting.CONTROL_JITTER_MS);
    if (query.round() > round) {
      round = query.round();
      name = query.groupName();
      isMember = isMemberOfGroup.test(name);
      candidatesById.values().removeIf(each -> each.round < round - 1 && !isDelivering(each));
      if (isMember && !replyTimer.isPending()) {
        replyTimer.scheduleAt(activityUs + 2 * jitterUs + station.drawUs(2 * jitterUs));
      }
    }
    Candidate candidate = candidatesById.computeIfAbsent(sender, unused -> new Candidate());
    candidate.round = round;
    candidate.cost = query.cost();
    candidate.childCount = query.childCount();
    if (relayedRound < round && (isRelayForSender || isForwarder())) {
      relayTimer.scheduleNoLaterThan(activityUs + getRelayDelayUs(link, jitterUs));
    }
  }

  /** A query moves fastest along the present forwarders, and slowest over weak links. */
  private long getRelayDelayUs(Neighborhood.Link link, long jitterUs) {
    if (isForwarder() && upstream != null) {
      return upstream.neighbor == link.neighbor
          ? station.drawUs(jitterUs / 2)
          : UPSTREAM_QUERY_JITTER_COUNT * jitterUs;
    }
    return jitterUs * link.getCost() / Neighborhood.LOSSLESS_RADIO_COST / 2
        + station.drawUs(jitterUs);
  }

  private void relayQuery() {
    Neighborhood.Link link = findBestLink(candidate -> candidate.round == round);
    if (link == null) {
      return;
    }
    Candidate candidate = Objects.requireNonNull(candidatesById.get(link.neighbor));
    int penalty =
        isDelivering(candidate)
            ? 0
            : settings.get(Setting.FORWARDER_PENALTY) * PATH_PENALTY_PERCENT / 100;
    advertisedCost = Math.min(MAX_COST, candidate.cost + link.getCost() + penalty);
    relayedRound = round;
    sendQuery();
  }

  /** A new member replies to the latest query, instead of waiting for the next. */
  void refreshMembership() {
    boolean wasReceiver = isReceiver();
    isMember = isMemberOfGroup.test(name);
    if (isReceiver() && !wasReceiver) {
      replyTimer.scheduleAt(getNowUs());
    }
  }

  void addChild(int child, Medium medium) {
    activityUs = getNowUs();
    boolean wasForwarder = isForwarder();
    childrenById.put(
        child, new Child(medium, getNowUs() + settings.getUs(Setting.FORWARDER_HOLD_MS)));
    if (!wasForwarder) {
      replyTimer.scheduleAt(getNowUs());
    }
  }

  void removeChild(int child) {
    childrenById.remove(child);
    if (!isReceiver() && upstream != null) {
      formerUpstreams.add(upstream);
      upstream = null;
      pruneFormerUpstreams();
    }
  }

  private void pruneFormerUpstreams() {
    formerUpstreams.forEach(
        link -> station.unicastControl(link, new Packet.JoinReply(stream, false, 0)));
    formerUpstreams.clear();
  }

  void onData(int sender) {
    activityUs = getNowUs();
    Candidate candidate = candidatesById.get(sender);
    if (candidate != null) {
      candidate.dataUs = activityUs;
    }
  }

  private boolean isDelivering(Candidate candidate) {
    return candidate.dataUs > getNowUs() - 2 * settings.getUs(Setting.RECOVERY_MS);
  }

  /** Replies if the best neighbor has changed, is silent, or is about to stop forwarding. */
  private void updateUpstream() {
    long nowUs = getNowUs();
    long intervalUs = settings.getUs(Setting.RECOVERY_MS);
    if (!isReceiver() || isSilentSince(nowUs - MAX_SILENT_INTERVALS * intervalUs)) {
      return;
    }
    replyTimer.scheduleAt(nowUs + intervalUs - station.drawUs(intervalUs / 4));
    Neighborhood.Link previous = upstream;
    Candidate current = previous == null ? null : candidatesById.get(previous.neighbor);
    boolean isSilent = current == null || current.dataUs < nowUs - intervalUs;
    if (!isSilent) {
      pruneFormerUpstreams();
    }
    Neighborhood.Link best = findBestLink(this::isLoopFree);
    upstream = best == null ? previous : best;
    if (previous != null) {
      formerUpstreams.add(previous);
    }
    formerUpstreams.remove(upstream);
    if (formerUpstreams.size() > 1) {
      pruneFormerUpstreams();
    }
    boolean isRefreshDue =
        nowUs + 2 * intervalUs > replyUs + settings.getUs(Setting.FORWARDER_HOLD_MS);
    if (upstream != null && (isSilent || isRefreshDue || !upstream.equals(previous))) {
      replyUs = nowUs;
      station.unicastControl(upstream, new Packet.JoinReply(stream, true, nextSequence));
    }
  }

  /** A forwarder's upstream neighbor must have advertised a later round or a lower cost than it. */
  private boolean isLoopFree(Candidate candidate) {
    return !isForwarder()
        || candidate.round > relayedRound
        || (candidate.round == relayedRound && candidate.cost < advertisedCost);
  }

  private Neighborhood.@Nullable Link findBestLink(Predicate<Candidate> isAllowed) {
    Neighborhood.Link best = null;
    int bestScore = Integer.MAX_VALUE;
    for (Map.Entry<Integer, Candidate> entry : candidatesById.entrySet()) {
      Neighborhood.Link link = neighborhood.findLink(entry.getKey());
      if (link != null && isAllowed.test(entry.getValue())) {
        int score = computeScore(entry.getValue(), link);
        if (score < bestScore) {
          bestScore = score;
          best = link;
        }
      }
    }
    return best;
  }

  /** Returns the path's cost, plus this node's share of the penalty for the forwarder. */
  private int computeScore(Candidate candidate, Neighborhood.Link link) {
    boolean isLeaf = isMember && !isForwarder();
    int cost = candidate.cost * (isLeaf ? LEAF_PATH_COST_PERCENT : 100) / 100 + link.getCost();
    int penalty = settings.get(Setting.FORWARDER_PENALTY) * (isLeaf ? LEAF_PENALTY_FACTOR : 1);
    // An upstream neighbor that sends hellos but no data has a break before it, which it repairs.
    if (!isDelivering(candidate) && !(link.equals(upstream) && link.hasRecentHello())) {
      return cost + penalty + (link.hasRecentHello() ? 0 : MISSED_HELLO_COST);
    }
    int childCount = Math.max(1, candidate.childCount);
    return link.equals(upstream)
        ? cost + penalty / childCount - (isForwarder() ? HYSTERESIS_COST : 0)
        : cost + penalty / (childCount + 1);
  }
}
