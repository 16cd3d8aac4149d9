package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node sends a flood on the radio.
 *
 * <p>A member forwards after a short jitter, and takes every other flood that awaits forwarding
 * along, so concurrent floods share datagrams from then on. Every node, member or not, then listens
 * for a while and transmits only if {@link PendingFlood#isBackupNeeded}.
 */
final class FloodScheduler {
  /** How long a copy may wait in the link layer's queue. */
  static final long QUEUE_LIFETIME_US = 500_000;

  private static final int MAX_PENDING = 512;

  /** Separates members that heard the same copy, some of which cannot sense each other. */
  private static final long FORWARD_JITTER_US = 2_500;

  /** The extra wait for a better copy when the first one came over a weak link. */
  private static final long WEAK_LINK_DELAY_US = 1_500;

  private static final int WEAK_LINK_COST = 3 * Neighbor.UNIT_COST;

  /** Near the hop limit, copies are few because members stop forwarding, not because of loss. */
  private static final int MIN_BACKUP_HOPS = 3;

  private static final int UNBATCHED_FLOODS_PER_SECOND = 60;
  private static final long BATCH_HOLD_US = 6_000;

  /** Long enough for the members around a node to have forwarded. */
  private static final long BACKUP_DELAY_US = 10_000;

  /** Lets the first backup suppress the others. */
  private static final long BACKUP_JITTER_US = 20_000;

  /** After this many, the delay doubles each time, so that the copies outlast a shadow. */
  private static final int PROMPT_TRANSMISSIONS = 2;

  /** A neighbor's copy takes two or three hops of a slow driver's latency to be heard here. */
  private static final int LATENCY_FACTOR = 4;

  /** A hard limit, because backups cause collisions and collisions call for backups. */
  private static final int BACKUPS_PER_SECOND = 15;

  private static final int BACKUP_BURST = 30;
  private static final int MAX_STALLED_COPIES = 2;

  /** Non-members outnumber members by about this factor. */
  private static final int NON_MEMBER_BACKUP_TOKENS = 5;

  private static final double LIGHT_UTILIZATION = 0.3;
  private static final double CONGESTED_UTILIZATION = 0.5;
  private static final double LOAD_FACTOR_SLOPE = 10;

  private final NodeContext context;
  private final LinkLayer link;
  private final Backbone backbone;
  private final Counters<RoutingCounter> counters;
  private final Timer timer;
  private final TokenBucket backupBudget = new TokenBucket(BACKUPS_PER_SECOND, BACKUP_BURST);
  private final TokenBucket unbatchedBudget =
      new TokenBucket(UNBATCHED_FLOODS_PER_SECOND, UNBATCHED_FLOODS_PER_SECOND / 2.0);
  private final List<PendingFlood> pendingFloods = new ArrayList<>();
  private @Nullable MprSet mprs;

  FloodScheduler(NodeContext context, LinkLayer link, Backbone backbone) {
    this.context = context;
    this.link = link;
    this.backbone = backbone;
    this.counters = context.getCounters(RoutingCounter.class);
    this.timer = context.createTimer(this::onTimer);
  }

  /** Returns the multiplier of an optional transmission's charge: 1 when idle, 3 at 50% load. */
  static double getLoadFactor(LoadMonitor load) {
    return 1 + LOAD_FACTOR_SLOPE * Math.max(0, load.getUtilization() - LIGHT_UTILIZATION);
  }

  static boolean isCongested(LoadMonitor load) {
    return load.getSharedUtilization() > CONGESTED_UTILIZATION || load.isJammed();
  }

  void enableMprs() {
    mprs = new MprSet(context.getDeviceId(), link);
  }

  void originate(Flood flood) {
    PendingFlood pending = new PendingFlood(flood);
    if (transmit(pending, context.getNowUs()) && pendingFloods.size() < MAX_PENDING) {
      add(pending);
    }
  }

  void onFirstCopy(Neighbor sender, Flood copy, int linkCost) {
    boolean isFromRadio = sender.getMedium() == Medium.RADIO;
    boolean isForwarding =
        !isFromRadio || (mprs == null ? backbone.drawForwarding() : mprs.isSelectedBy(sender));
    if (!isForwarding && copy.remainingHops() < MIN_BACKUP_HOPS) {
      return;
    }
    if (pendingFloods.size() == MAX_PENDING) {
      counters.increment(RoutingCounter.FLOOD_DROPPED_QUEUE_FULL);
      return;
    }
    PendingFlood pending = new PendingFlood(copy.advance(linkCost));
    pending.addCopy(sender, copy, linkCost);
    pending.isForwardDue = isForwarding;
    long delayUs;
    if (pending.isForwardDue) {
      boolean isWeak = isFromRadio && linkCost >= WEAK_LINK_COST;
      delayUs = context.getRandom().nextLong(FORWARD_JITTER_US) + (isWeak ? WEAK_LINK_DELAY_US : 0);
    } else {
      delayUs = drawBackupDelayUs();
    }
    long nowUs = context.getNowUs();
    // Above the unbatched rate, frames would cost more airtime than their content.
    long holdUs = unbatchedBudget.tryTake(1, nowUs) ? 0 : BATCH_HOLD_US;
    pending.deadlineUs = nowUs + holdUs + delayUs;
    add(pending);
  }

  void onDuplicate(Neighbor sender, Flood copy, int linkCost) {
    long key = copy.getKey();
    for (int index = pendingFloods.size() - 1; index >= 0; index--) {
      PendingFlood pending = pendingFloods.get(index);
      if (pending.key == key) {
        pending.addCopy(sender, copy, linkCost);
        // RFC 7181 considers only the first copy, which fading often brings from afar.
        if (mprs != null
            && pending.transmissionCount == 0
            && !pending.isForwardDue
            && mprs.isSelectedBy(sender)) {
          pending.isForwardDue = true;
          pending.deadlineUs = context.getNowUs() + context.getRandom().nextLong(FORWARD_JITTER_US);
          timer.scheduleNoLaterThan(pending.deadlineUs);
        }
        return;
      }
    }
  }

  private void add(PendingFlood pending) {
    pendingFloods.add(pending);
    timer.scheduleNoLaterThan(pending.deadlineUs);
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    boolean isForwarding = false;
    for (PendingFlood pending : pendingFloods) {
      isForwarding |= pending.isForwardDue && pending.deadlineUs <= nowUs;
    }
    int keptCount = 0;
    for (int index = 0; index < pendingFloods.size(); index++) {
      PendingFlood pending = pendingFloods.get(index);
      boolean isDue = pending.isForwardDue ? isForwarding : pending.deadlineUs <= nowUs;
      if (!isDue || onDeadline(pending, nowUs)) {
        pendingFloods.set(keptCount++, pending);
        timer.scheduleNoLaterThan(pending.deadlineUs);
      }
    }
    pendingFloods.subList(keptCount, pendingFloods.size()).clear();
  }

  /** Returns whether {@code pending} has a further deadline. */
  private boolean onDeadline(PendingFlood pending, long nowUs) {
    if (nowUs - pending.deadlineUs > QUEUE_LIFETIME_US) {
      // The process was paused, and the other nodes may have forgotten this flood by now.
      return false;
    }

    if (pending.isForwardDue) {
      counters.increment(RoutingCounter.FLOOD_FORWARDED);
    } else if (pending.isBackupNeeded(backbone.getFloodDependents(), backbone::isPassage)
        && takeBackupBudget(pending, nowUs)) {
      counters.increment(RoutingCounter.FLOOD_BACKUP_SENT);
    } else {
      return false;
    }
    return transmit(pending, nowUs);
  }

  /**
   * An origin that nobody answered is exempt, and half of the budget is kept for a stalled flood. A
   * colliding channel has no budget, and a congested one none for bulk traffic.
   */
  private boolean takeBackupBudget(PendingFlood pending, long nowUs) {
    double amount =
        (backbone.isBackbone() ? 1 : NON_MEMBER_BACKUP_TOKENS)
            * getLoadFactor(link.getLoadMonitor());
    int reserve = pending.getCopyCount() <= MAX_STALLED_COPIES ? 0 : BACKUP_BURST / 2;
    if (pending.getCopyCount() == 0
        || (!link.isColliding()
            && !(pending.flood.trafficClass() == TrafficClass.BULK
                && isCongested(link.getLoadMonitor()))
            && backupBudget.getTokens(nowUs) >= reserve + amount
            && backupBudget.tryTake(amount, nowUs))) {
      return true;
    }
    counters.increment(RoutingCounter.FLOOD_BACKUP_SUPPRESSED);
    return false;
  }

  /** Returns whether neighbors will forward the copy, so that their silence indicates a loss. */
  private boolean transmit(PendingFlood pending, long nowUs) {
    Flood flood = pending.flood;
    if (link.isSuspended(flood.trafficClass(), flood.payload().code())) {
      counters.increment(RoutingCounter.FLOOD_DROPPED_SUSPENDED);
      return false;
    }
    link.broadcast(Medium.RADIO, flood.trafficClass(), flood, nowUs + QUEUE_LIFETIME_US);
    pending.transmissionCount++;
    pending.isForwardDue = false;
    pending.deadlineUs =
        nowUs
            + link.getBacklogUs(flood.trafficClass())
            + (drawBackupDelayUs()
                << Math.max(0, pending.transmissionCount - PROMPT_TRANSMISSIONS));
    return flood.remainingHops() > 0;
  }

  private long drawBackupDelayUs() {
    boolean isBatching = unbatchedBudget.getTokens(context.getNowUs()) < 1;
    return (isBatching ? 3 * BATCH_HOLD_US : 0)
        + LATENCY_FACTOR * link.getExtraLatencyUs()
        + BACKUP_DELAY_US
        + context.getRandom().nextLong(BACKUP_JITTER_US);
  }
}
