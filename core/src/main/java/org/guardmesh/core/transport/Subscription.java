package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.Router;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node attached to a stream's tree while it has an audience and the stream has airtime.
 */
final class Subscription {
  private static final long REVIEW_INTERVAL_US = 200_000;
  private static final long MAX_SOLICIT_INTERVAL_US = 800_000;
  private static final long ROUTE_INTERVAL_US = 300_000;

  /** After this many unanswered solicits, the consumer asks the source for a fresh gradient. */
  private static final int MAX_STARVATION_COUNT = 3;

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final UpstreamTable upstreams;
  private final Audience audience;
  private final Grant grant;
  private final Repairer repairer;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final Router router;
  private final SupplierSelector selector;
  private final Timer joinTimer;
  private final Timer reviewTimer;
  private @Nullable Upstream joined;
  private int unansweredJoinCount;
  private long starvationUs;
  private int starvationCount;
  private long routedUs = Timer.DISTANT_PAST_US;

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
      Router router) {
    this.context = context;
    this.state = state;
    this.store = store;
    this.upstreams = upstreams;
    this.audience = audience;
    this.grant = grant;
    this.repairer = repairer;
    this.signaler = signaler;
    this.timing = timing;
    this.router = router;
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

  /** Notes that a newer base chunk is complete. */
  void onProgress(long nowUs) {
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
    joinTimer.cancel();
  }

  private void onStarved(long nowUs) {
    starvationCount++;
    repairer.solicit(
        new Solicit(state.getId(), store.getNewestSequence() + 1, true, starvationCount > 1));
    if (starvationCount >= MAX_STARVATION_COUNT) {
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
    SupplierSelector.Choice choice = selectSupplier(layer, nowUs);
    if (isPoor(choice, nowUs) && tryAddRoute(nowUs)) {
      choice = selectSupplier(layer, nowUs);
    }
    upstreams.setParent(choice == null ? null : choice.supplier());
    if (choice == null || !choice.needsJoin()) {
      return;
    }
    Upstream supplier = choice.supplier();
    long allowedUs = Math.max(supplier.getPromisedUntilUs(), signaler.getNextRequestUs());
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

  private SupplierSelector.@Nullable Choice selectSupplier(int layer, long nowUs) {
    return starvationCount >= MAX_STARVATION_COUNT
        ? selector.followGradient(layer, nowUs)
        : selector.select(layer, audience.hasChildren(nowUs), repairer.getRepairedShare(), nowUs);
  }

  private static boolean isPoor(SupplierSelector.@Nullable Choice choice, long nowUs) {
    return choice == null
        || choice.supplier().isUnresponsive(nowUs)
        || choice.supplier().getDelivery() < 0.5;
  }

  private boolean tryAddRoute(long nowUs) {
    if (nowUs - routedUs < ROUTE_INTERVAL_US) {
      return false;
    }
    routedUs = nowUs;
    int source = StreamId.getSource(state.getId());
    Route route = router.findRoute(source);
    if (route != null && upstreams.findOrAdd(route.nextHop(), nowUs).isChild(nowUs)) {
      // Distant link state differs from node to node.
      route = router.findDetour(source, upstreams.listChildIds(nowUs));
    }
    if (route != null) {
      upstreams.addRoute(route, nowUs);
    }
    return route != null;
  }

  private void sendJoin(Upstream supplier, int layer) {
    Neighbor neighbor = supplier.getNeighbor();
    signaler.sendRequest(
        Outlet.toward(neighbor),
        MediaCounter.MEDIA_JOINS_SENT,
        new Join(state.getId(), neighbor.getId(), layer, repairer.getOldestNeeded()));
  }
}
