package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Sends this node's {@link Status} in answer to joins and solicits, unless another node has. */
final class Responder {
  private static final long MIN_SPACING_US = 3_000;
  private static final long MAX_LINK_DELAY_US = 12_000;

  private final NodeContext context;
  private final ChunkStore store;
  private final Audience audience;
  private final Grant grant;
  private final AdvertSource adverts;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final Timer timer;

  /** The solicit that the pending status answers, or null if it answers a join. */
  private @Nullable Solicit solicit;

  private long sentUs = Timer.DISTANT_PAST_US;

  Responder(
      NodeContext context,
      ChunkStore store,
      Audience audience,
      Grant grant,
      AdvertSource adverts,
      Signaler signaler,
      ChannelTiming timing) {
    this.context = context;
    this.store = store;
    this.audience = audience;
    this.grant = grant;
    this.adverts = adverts;
    this.signaler = signaler;
    this.timing = timing;
    timer = context.createTimer(() -> sendStatus(Outlet.RADIO));
  }

  void onJoin(Neighbor sender, long nowUs) {
    if (sender.getMedium() == Medium.RADIO) {
      solicit = null;
      timer.scheduleNoLaterThan(Math.max(nowUs, sentUs + MIN_SPACING_US + timing.getLatencyUs()));
    } else {
      sendStatus(Outlet.toward(sender));
    }
  }

  /** Schedules an offer. Better links and existing forwarders go first and silence the others. */
  void onSolicit(Neighbor sender, Solicit newSolicit, long nowUs) {
    int linkCost = sender.getCost();
    boolean isHolder =
        newSolicit.isOpenEnded()
            ? store.getNewestSequence() >= newSolicit.sequence()
                && store.getArrivals().isReceiving(nowUs)
            : store.findComplete(0, newSolicit.sequence()) != null;
    boolean isForwarder = audience.hasChildren(nowUs);
    int maxCost = newSolicit.isLastResort() ? Neighbor.UNUSABLE_COST : Repairer.GOOD_LINK_COST;
    if ((isHolder || (isForwarder && grant.getRefusalUs(nowUs) > 0))
        && linkCost < maxCost
        && !timer.isPending()) {
      solicit = newSolicit;
      long linkDelayUs =
          Math.min(MAX_LINK_DELAY_US, 250L * Math.max(0, linkCost - Neighbor.UNIT_COST));
      timer.scheduleAt(
          nowUs
              + linkDelayUs
              + (isForwarder
                  ? timing.drawUs(1_000)
                  : 1_000
                      + timing.getLatencyUs()
                      + timing.drawUs(timing.getAnswerTimeoutUs(5_000))));
    }
  }

  void onStatusOverheard(Advert advert) {
    if (solicit != null && solicit.isAnsweredBy(advert)) {
      timer.cancel();
    }
  }

  private void sendStatus(Outlet outlet) {
    sentUs = context.getNowUs();
    signaler.send(
        outlet,
        MediaCounter.MEDIA_STATUSES_SENT,
        new Status(adverts.createAdvert(outlet, sentUs), grant.getRefusalUs(sentUs)));
  }
}
