package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.SupplierSelector.Choice;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node attached to a stream's tree while it has an audience and the stream has airtime.
 */
final class Subscription {
  private static final long REVIEW_INTERVAL_US = 200_000;
  private static final long MAX_SOLICIT_INTERVAL_US = 800_000;
  private static final long JOIN_DELAY_US = 600;

  /** After this many unanswered solicits, a parent that answers but has no data is given up. */
  private static final int REROUTE_STARVATION_COUNT = 4;

  /** After this many, link state has failed too, and the consumer asks the source for a flood. */
  private static final int FLOOD_STARVATION_COUNT = 5;

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final UpstreamTable upstreams;
  private final Audience audience;
  private final Grant grant;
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
      NodeContext context,
      StreamState state,
      ChunkStore store,
      UpstreamTable upstreams,
      Audience audience,
      Grant grant,
      Repairer repairer,
      Signaler signaler,
      ChannelTiming timing,
      JoinRoute route) {
    this.context = context;
    this.state = state;
    this.store = store;
    this.upstreams = upstreams;
    this.audience = audience;
    this.grant = grant;
    this.repairer = repairer;
    this.signaler = signaler;
    this.timing = timing;
    this.route = route;
    selector = new SupplierSelector(upstreams, store, state.getProfile().minSupply());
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

  /** Notes that a newer base chunk is complete. */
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
    } else if (advert.isForwarding() && advert.leasedLayer() < audience.getRequiredLayer(nowUs)) {
      refresh(audience.hasChildren(nowUs) ? 20_000 : 100_000);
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
    return !state.isSource() && !state.isEnded() && audience.getRequiredLayer(nowUs) >= 0;
  }

  private void resetStarvation(long nowUs) {
    starvationCount = 0;
    starvationUs =
        nowUs
            + store.getArrivals().getExpectedGapUs()
            + timing.getAnswerTimeoutUs(state.getProfile().overdueUs())
            + timing.drawUs(20_000);
  }

  private void review() {
    long nowUs = context.getNowUs();
    if (!isNeeded(nowUs)) {
      leave();
      return;
    }
    if (grant.getRefusalUs(nowUs) > 0 || state.getPhase() == Announcement.Phase.PENDING) {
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
      sendJoin(parent, Join.LEAVE);
    }
    upstreams.setParent(null);
    route.reset();
    joinTimer.cancel();
  }

  private void onStarved(long nowUs) {
    starvationCount++;
    repairer.solicit(
        new Solicit(state.getId(), store.getNewestSequence() + 1, true, starvationCount > 1));
    if (starvationCount >= FLOOD_STARVATION_COUNT
        || (starvationCount > 1 && upstreams.getParent() == null)) {
      audience.onStarved();
    }
    long intervalUs =
        Math.min(
            MAX_SOLICIT_INTERVAL_US,
            timing.getAnswerTimeoutUs(30_000L << Math.min(starvationCount, 6)));
    starvationUs = nowUs + intervalUs / 2 + timing.drawUs(intervalUs);
  }

  private void attach() {
    long nowUs = context.getNowUs();
    if (!isNeeded(nowUs) || grant.getRefusalUs(nowUs) > 0) {
      return;
    }
    int layer = audience.getRequiredLayer(nowUs);
    Choice choice = selectSupplier(layer, nowUs);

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
    long allowedUs = Math.max(supplier.getPromisedUntilUs(), signaler.getNextJoinUs());
    if (allowedUs > nowUs) {
      joinTimer.scheduleAt(allowedUs + timing.drawUs(supplier.getRetryUs()));
      return;
    }
    supplier.onAsked(nowUs);
    joined = supplier;
    sendJoin(supplier, layer);
    long retryUs =
        timing.getAnswerTimeoutUs(supplier.getRetryUs()) << Math.min(unansweredJoinCount++ / 4, 4);
    joinTimer.scheduleAt(nowUs + retryUs + timing.drawUs(retryUs / 2));
  }

  /** Prefers a neighbor that is known to lead to the source, then link state, then a flood. */
  private @Nullable Choice selectSupplier(int layer, long nowUs) {
    Choice choice =
        starvationCount >= FLOOD_STARVATION_COUNT && upstreams.hasGradient(nowUs)
            ? selector.followGradient(layer, nowUs)
            : selectKnownSupplier(layer, nowUs);
    if (choice != null && choice.isSatisfactory(nowUs)) {
      return choice;
    }
    Upstream nextHop = route.follow(hasCurrentData(nowUs), nowUs);
    if (nextHop != null && (choice == null || choice.isWorseThan(nextHop, nowUs))) {
      return Choice.of(nextHop, layer, nowUs);
    }
    return choice == null ? selector.followGradient(layer, nowUs) : choice;
  }

  private @Nullable Choice selectKnownSupplier(int layer, long nowUs) {
    boolean isForwarder = audience.hasChildren(nowUs);
    boolean hasValidCosts =
        route.isFollowed()
            ? hasCurrentData(nowUs)
            : !isForwarder
                || store.getArrivals().isReceiving(nowUs)
                || upstreams.hasGradient(nowUs);
    Choice choice =
        hasValidCosts
            ? selector.select(layer, isForwarder, repairer.getRepairedShare(), nowUs)
            : selector.selectAhead(layer, nowUs);
    Upstream parent = upstreams.getParent();
    // A break starves every node behind it, but only the one whose parent is silent can mend it.
    boolean keepsParent =
        choice == null && !route.isFollowed() && starvationCount < REROUTE_STARVATION_COUNT;
    return keepsParent && parent != null && !parent.isDescendant(nowUs)
        ? Choice.of(parent, layer, nowUs)
        : choice;
  }

  private boolean hasCurrentData(long nowUs) {
    ArrivalClock arrivals = store.getArrivals();
    return nowUs - arrivals.getProgressUs()
        < arrivals.getExpectedGapUs() + timing.getAnswerTimeoutUs(state.getProfile().overdueUs());
  }

  private void sendJoin(Upstream supplier, int layer) {
    Neighbor neighbor = supplier.getNeighbor();
    signaler.sendRequest(
        Outlet.toward(neighbor),
        MediaCounter.MEDIA_JOINS_SENT,
        new Join(
            state.getId(),
            neighbor.getId(),
            layer,
            repairer.getOldestNeeded(),
            route.extendPath(supplier, context.getDeviceId())));
  }
}
