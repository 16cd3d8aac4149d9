package org.guardmesh.core.transport.tree.lease;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.ArrivalClock;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.repair.Repairer;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.tree.StreamParts;
import org.guardmesh.core.transport.tree.lease.SupplierSelector.Choice;
import org.jspecify.annotations.Nullable;

/** Keeps this node attached to a talker's tree while it has subscribers. */
final class Subscription {
  private static final long REVIEW_INTERVAL_US = 200_000;
  private static final long MAX_SOLICIT_INTERVAL_US = 800_000;
  private static final long JOIN_DELAY_US = 600;

  /** After this many unanswered solicits, a parent that answers but has no data is given up. */
  private static final int REROUTE_STARVATION_COUNT = 4;

  /** After this many, link state has failed too, and the join follows the latest flood. */
  private static final int FLOOD_STARVATION_COUNT = 5;

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final UpstreamTable upstreams;
  private final Subscribers subscribers;

  private final Repairer repairer;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final JoinRoute route;
  private final SupplierSelector selector;
  private final Timer joinTimer;
  private final Timer reviewTimer;
  private @Nullable Upstream joined;
  private int unansweredJoinCount;
  private long starvationUs;
  private int starvationCount;

  Subscription(
      StreamParts parts,
      UpstreamTable upstreams,
      Subscribers subscribers,
      Repairer repairer,
      JoinRoute route) {
    context = parts.context();
    state = parts.state();
    store = parts.store();
    signaler = parts.signaler();
    timing = parts.timing();
    this.upstreams = upstreams;
    this.subscribers = subscribers;
    this.repairer = repairer;
    this.route = route;
    selector = new SupplierSelector(upstreams, store);
    joinTimer = context.createTimer(this::attach);
    reviewTimer = context.createTimer(this::review);
  }

  /** Starts or re-evaluates the subscription after a random delay of up to {@code maxDelayUs}. */
  void refresh(long maxDelayUs) {
    long nowUs = context.getNowUs();
    if (!isNeeded(nowUs)) {
      return;
    }
    if (!reviewTimer.isPending()) {
      resetStarvation(nowUs);
      reviewTimer.scheduleAt(Math.min(starvationUs, nowUs + REVIEW_INTERVAL_US));
    }
    if (!joinTimer.isPending()) {
      joinTimer.scheduleAt(nowUs + timing.drawUs(maxDelayUs));
    }
  }

  /** Extends the branch for a child's {@code join}. */
  void onChildJoin(Join join) {
    if (join.recentIds().isEmpty()) {
      refresh(JOIN_DELAY_US);
    } else {
      route.onRoutedJoin(join.recentIds());
      refresh(0);
    }
  }

  /** Notes that a newer chunk is complete. */
  void onProgress(long nowUs) {
    route.reset();
    if (reviewTimer.isPending()) {
      resetStarvation(nowUs);
      reviewTimer.scheduleNoLaterThan(starvationUs);
    }
  }

  void onAdvert(Upstream sender, Advert advert, long nowUs) {
    if (!reviewTimer.isPending()) {
      return;
    }
    unansweredJoinCount = sender.equals(joined) ? 0 : unansweredJoinCount;
    if (upstreams.getParent() == null) {
      refresh(4_000);
    } else if (advert.isForwarding() && !advert.isServing() && subscribers.needsParent(nowUs)) {
      refresh(subscribers.hasChildren(nowUs) ? 20_000 : 100_000);
    }
  }

  /** Defers this node's own solicit while the answer to a neighbor's equivalent one is due. */
  void onSolicitOverheard(Solicit solicit, long nowUs) {
    if (reviewTimer.isPending()
        && solicit.isOpenEnded()
        && solicit.sequence() == store.getNewestSequence() + 1) {
      starvationUs =
          Math.max(starvationUs, nowUs + timing.getAnswerTimeoutUs(15_000) + timing.drawUs(15_000));
    }
  }

  private boolean isNeeded(long nowUs) {
    return !state.isSource() && !state.isEnded() && subscribers.needsParent(nowUs);
  }

  private void resetStarvation(long nowUs) {
    starvationCount = 0;
    starvationUs =
        nowUs
            + store.getArrivals().getExpectedGapUs()
            + timing.getAnswerTimeoutUs(Repairer.OVERDUE_US)
            + timing.drawUs(20_000);
  }

  private void review() {
    long nowUs = context.getNowUs();
    if (!isNeeded(nowUs)) {
      leave();
      return;
    }
    if (state.getPhase() == Announcement.Phase.PENDING) {
      resetStarvation(nowUs);
    } else if (nowUs >= starvationUs) {
      onStarved(nowUs);
    }
    reviewTimer.scheduleAt(Math.min(starvationUs, nowUs + REVIEW_INTERVAL_US));
    if (!joinTimer.isPending()) {
      attach();
    }
  }

  /**
   * Tells the parent, or each hop of a chain would wait out a whole lease before the next could.
   */
  private void leave() {
    Upstream parent = upstreams.getParent();
    if (parent != null && parent.equals(joined) && !state.isEnded()) {
      sendJoin(parent, /* isLeaving= */ true);
    }
    upstreams.setParent(null);
    route.reset();
    joinTimer.cancel();
  }

  private void onStarved(long nowUs) {
    starvationCount++;
    repairer.solicit(
        new Solicit(state.getId(), store.getNewestSequence() + 1, true, starvationCount > 1));

    long intervalUs =
        Math.min(
            MAX_SOLICIT_INTERVAL_US,
            timing.getAnswerTimeoutUs(30_000L << Math.min(starvationCount, 6)));
    starvationUs = nowUs + intervalUs / 2 + timing.drawUs(intervalUs);
  }

  private void attach() {
    long nowUs = context.getNowUs();
    if (!isNeeded(nowUs)) {
      return;
    }

    Choice choice = selectSupplier(nowUs);

    upstreams.setParent(choice == null ? null : choice.supplier());
    if (choice == null) {
      return;
    }
    Upstream supplier = choice.supplier();
    if (!choice.needsJoin()) {
      // A supplier without data sends no advert that would ask for a renewal.
      reviewTimer.scheduleNoLaterThan(supplier.getAdvertUs() + Upstream.ADVERT_LIFETIME_US);
      return;
    }
    long allowedUs = Math.max(supplier.getPromisedUntilUs(), signaler.getNextRequestUs());
    if (allowedUs > nowUs) {
      joinTimer.scheduleAt(allowedUs + timing.drawUs(supplier.getRetryUs()));
      return;
    }
    supplier.onAsked(nowUs);
    joined = supplier;
    sendJoin(supplier, /* isLeaving= */ false);
    long retryUs =
        timing.getAnswerTimeoutUs(supplier.getRetryUs()) << Math.min(unansweredJoinCount++ / 4, 4);
    joinTimer.scheduleAt(nowUs + retryUs + timing.drawUs(retryUs / 2));
  }

  /** Prefers a neighbor that is known to lead to the source, then link state, then a flood. */
  private @Nullable Choice selectSupplier(long nowUs) {
    Choice choice =
        starvationCount >= FLOOD_STARVATION_COUNT && upstreams.hasGradient(nowUs)
            ? selector.followGradient(nowUs)
            : selectKnownSupplier(nowUs);
    if (choice != null && choice.isSatisfactory(nowUs)) {
      return choice;
    }
    Upstream nextHop = route.follow(hasCurrentData(nowUs), nowUs);
    if (nextHop != null && (choice == null || choice.isWorseThan(nextHop, nowUs))) {
      return Choice.of(nextHop, nowUs);
    }
    return choice == null ? selector.followGradient(nowUs) : choice;
  }

  private @Nullable Choice selectKnownSupplier(long nowUs) {
    boolean isForwarder = subscribers.hasChildren(nowUs);
    boolean hasValidCosts =
        route.isFollowed()
            ? hasCurrentData(nowUs)
            : !isForwarder
                || store.getArrivals().isReceiving(nowUs)
                || upstreams.hasGradient(nowUs);
    Choice choice =
        hasValidCosts
            ? selector.select(isForwarder, repairer.getRepairedShare(), nowUs)
            : selector.selectAhead(nowUs);
    Upstream parent = upstreams.getParent();
    // A break starves every node behind it, but only the one whose parent is silent can mend it.
    boolean keepsParent =
        choice == null && !route.isFollowed() && starvationCount < REROUTE_STARVATION_COUNT;
    return keepsParent && parent != null && !parent.isDescendant(nowUs)
        ? Choice.of(parent, nowUs)
        : choice;
  }

  private boolean hasCurrentData(long nowUs) {
    ArrivalClock arrivals = store.getArrivals();
    return nowUs - arrivals.getProgressUs()
        < arrivals.getExpectedGapUs() + timing.getAnswerTimeoutUs(Repairer.OVERDUE_US);
  }

  private void sendJoin(Upstream supplier, boolean isLeaving) {
    Neighbor neighbor = supplier.getNeighbor();
    signaler.sendRequest(
        Egress.toward(neighbor),
        MediaCounter.MEDIA_JOINS_SENT,
        new Join(
            state.getId(),
            neighbor.getId(),
            isLeaving,
            repairer.getOldestNeeded(),
            route.extendPath(supplier, context.getDeviceId())));
  }
}
