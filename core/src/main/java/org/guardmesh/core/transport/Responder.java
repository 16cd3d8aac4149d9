package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Sends this node's {@link Status} in answer to joins and solicits, unless another node has. */
final class Responder {
  private final Stream stream;
  private final Transport transport;
  private final Timer timer;

  /** The solicit that the pending status answers, or null if it answers a join. */
  private @Nullable Solicit solicit;

  private long sentUs = Stream.LONG_AGO_US;

  Responder(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
    timer = transport.context.createTimer(() -> sendStatus(Outlet.RADIO));
  }

  void onJoin(Neighbor sender, long nowUs) {
    if (sender.getMedium() == Medium.RADIO) {
      solicit = null;
      timer.scheduleNoLaterThan(Math.max(nowUs, sentUs + 3_000));
    } else {
      sendStatus(Outlet.toward(sender));
    }
  }

  /** Schedules an offer. Better links and existing forwarders go first and silence the others. */
  void onSolicit(Neighbor sender, Solicit newSolicit, long nowUs) {
    int linkCost = sender.getCost();
    boolean isHolder =
        newSolicit.isOpenEnded()
            ? stream.window.getNewestSequence() >= newSolicit.sequence()
            : stream.findComplete(0, newSolicit.sequence()) != null;
    int maxCost = newSolicit.isLastResort() ? Neighbor.UNUSABLE_COST : Repairer.GOOD_LINK_COST;
    if (isHolder && linkCost < maxCost && !timer.isPending()) {
      solicit = newSolicit;
      long linkDelayUs = Math.min(12_000, 250L * Math.max(0, linkCost - Neighbor.UNIT_COST));
      timer.scheduleAt(
          nowUs
              + linkDelayUs
              + (stream.hasChildren(nowUs)
                  ? transport.channel.drawUs(1_000)
                  : 1_000 + transport.channel.drawUs(transport.channel.getAnswerTimeoutUs(5_000))));
    }
  }

  void onStatusOverheard(Advert advert) {
    if (solicit != null && solicit.isAnsweredBy(advert)) {
      timer.cancel();
    }
  }

  private void sendStatus(Outlet outlet) {
    sentUs = transport.getNowUs();
    transport.signal(
        stream,
        outlet,
        MediaCounter.MEDIA_STATUSES_SENT,
        new Status(stream.createAdvert(outlet, sentUs)));
  }
}
