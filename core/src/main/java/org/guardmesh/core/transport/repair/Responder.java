package org.guardmesh.core.transport.repair;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.AdvertSource;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/** Sends this node's {@link Status} in answer to joins and solicits, unless another node has. */
public final class Responder {
  private static final long MIN_SPACING_US = 3_000;
  private static final long MAX_LINK_DELAY_US = 12_000;

  private final NodeContext context;
  private final ChunkStore store;
  private final TreeDemand demand;
  private final Grant grant;
  private final AdvertSource adverts;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final Timer timer;

  /** The solicit that the pending status answers, or null if it answers a join. */
  private @Nullable Solicit solicit;

  private long sentUs = Timer.DISTANT_PAST_US;

  public Responder(StreamParts parts, TreeDemand demand, AdvertSource adverts) {
    context = parts.context();
    store = parts.store();
    grant = parts.grant();
    signaler = parts.signaler();
    timing = parts.timing();
    this.demand = demand;
    this.adverts = adverts;
    timer = context.createTimer(() -> sendStatus(Egress.RADIO));
  }

  public void onJoin(Neighbor sender, long nowUs) {
    if (sender.getMedium() == Medium.RADIO) {
      solicit = null;
      timer.scheduleNoLaterThan(Math.max(nowUs, sentUs + MIN_SPACING_US + timing.getLatencyUs()));
    } else {
      sendStatus(Egress.toward(sender));
    }
  }

  /** Schedules an offer. Better links and existing forwarders go first and silence the others. */
  public void onSolicit(Neighbor sender, Solicit newSolicit, long nowUs) {
    int linkCost = sender.getCost();
    boolean isHolder =
        newSolicit.isOpenEnded()
            ? store.getNewestSequence() >= newSolicit.sequence()
                && store.getArrivals().isReceiving(nowUs)
            : store.findComplete(0, newSolicit.sequence()) != null;
    boolean isForwarder = demand.hasChildren(nowUs);
    int maxCost = newSolicit.isLastResort() ? Neighbor.UNUSABLE_COST : Repairer.GOOD_LINK_COST;
    if (isHolder && linkCost < maxCost && !timer.isPending()) {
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

  public void onStatusOverheard(Advert advert) {
    if (solicit != null && solicit.isAnsweredBy(advert)) {
      timer.cancel();
    }
  }

  private void sendStatus(Egress egress) {
    sentUs = context.getNowUs();
    signaler.send(
        egress,
        MediaCounter.MEDIA_STATUSES_SENT,
        new Status(adverts.createAdvert(egress, sentUs), grant.getRefusalUs(sentUs)));
  }
}
