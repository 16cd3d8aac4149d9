package org.guardmesh.core.service.photo;

import java.util.Objects;
import org.guardmesh.core.airtime.TransferPacer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/** One hop to a set of listeners: the radio, the LAN, or one uplink peer. */
final class PhotoChannel {
  /** Creates the channels of one node. */
  record Factory(NodeContext context, LinkLayer link, TransferPacer pacer) {
    PhotoChannel createChannel(Medium medium) {
      return new PhotoChannel(this, medium, null);
    }

    PhotoChannel createChannel(Neighbor neighbor) {
      Medium medium = neighbor.getMedium();
      return new PhotoChannel(this, medium, medium == Medium.UPLINK ? neighbor : null);
    }
  }

  private static final long QUEUE_LIFETIME_US = 500_000;
  private static final long MIN_WINDOW_US = 4_000;
  private static final long WINDOW_US_PER_NEIGHBOR = 200;
  private static final long LAN_INTERVAL_US = 200;

  /** About 220 kbps, which the slowest cell carries beside alerts. */
  private static final long UPLINK_INTERVAL_US = 50_000;

  /** Covers a cell's jitter, and its queue on a choked night. */
  private static final long UPLINK_REPLY_TIMEOUT_US = 1_500_000;

  private static final long REPLY_TIMEOUT_US = 15_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final TransferPacer pacer;
  private final Medium medium;
  private final @Nullable Neighbor uplinkPeer;

  private PhotoChannel(Factory factory, Medium medium, @Nullable Neighbor uplinkPeer) {
    this.context = factory.context;
    this.link = factory.link;
    this.pacer = factory.pacer;
    this.medium = medium;
    this.uplinkPeer = uplinkPeer;
  }

  void send(Message message) {
    long deadlineUs = context.getNowUs() + QUEUE_LIFETIME_US;
    if (uplinkPeer != null) {
      link.unicast(uplinkPeer, TrafficClass.BULK, message, deadlineUs);
    } else {
      link.broadcast(medium, TrafficClass.BULK, message, deadlineUs);
    }
  }

  /** Notes a symbol that this node has sent or received here. */
  void chargeSymbol(PhotoSymbol symbol) {
    if (medium == Medium.RADIO) {
      pacer.charge(symbol.data().length);
    }
  }

  /** Returns whether the channel's only listener has left. */
  boolean isClosed() {
    return uplinkPeer != null && uplinkPeer.isRemoved();
  }

  /** Returns until when offers and requests wait. It may be past. */
  long getPauseEndUs() {
    return medium == Medium.RADIO ? pacer.getPauseEndUs() : Timer.DISTANT_PAST_US;
  }

  /** Returns how long the next symbol must wait, so that it queues behind nothing. */
  long getSymbolWaitUs() {
    if (uplinkPeer != null) {
      return link.getUplinkPort().isVideoHeld(uplinkPeer)
              || link.getBacklogUs(uplinkPeer, TrafficClass.BULK) > UPLINK_INTERVAL_US
          ? UPLINK_INTERVAL_US
          : 0;
    }
    return medium == Medium.LAN
        ? 0
        : Math.max(
            pacer.getNextSendUs() - context.getNowUs(),
            link.getBacklogUs(TrafficClass.BULK) - getSymbolIntervalUs());
  }

  long getSymbolIntervalUs() {
    return switch (medium) {
      case RADIO -> pacer.getIntervalUs(PhotoSymbol.MAX_DATA_BYTES);
      case LAN -> LAN_INTERVAL_US;
      case UPLINK -> UPLINK_INTERVAL_US;
    };
  }

  /** Returns the time within which a request has its first symbols, or a burst its next one. */
  long getReplyTimeoutUs() {
    return uplinkPeer != null
        ? UPLINK_REPLY_TIMEOUT_US
        : REPLY_TIMEOUT_US + 2 * link.getExtraLatencyUs() + 4 * getSymbolIntervalUs();
  }

  /** Returns a random delay, in which one listener's message can suppress those of the others. */
  long drawBackoffUs() {
    if (uplinkPeer != null) {
      return 0;
    }
    long windowUs =
        MIN_WINDOW_US
            + 4 * link.getExtraLatencyUs()
            + WINDOW_US_PER_NEIGHBOR * link.getNeighbors(medium).size()
            + 2 * getSymbolIntervalUs();
    return context.getRandom().nextLong(windowUs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PhotoChannel channel
        && medium == channel.medium
        && Objects.equals(uplinkPeer, channel.uplinkPeer);
  }

  @Override
  public int hashCode() {
    return uplinkPeer == null ? medium.ordinal() : uplinkPeer.getId();
  }
}
