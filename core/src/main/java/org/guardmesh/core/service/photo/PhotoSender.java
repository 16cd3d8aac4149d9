package org.guardmesh.core.service.photo;

import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.transport.coding.ErasureCode;

/** Offers one verified photo to the neighbors, and sends the symbols that they request. */
final class PhotoSender {
  /** A requester repeats a request that a pause has delayed for longer. */
  private static final long REQUEST_LIFETIME_US = 15_000_000;

  private final NodeContext context;
  private final Counters<PhotoCounter> counters;
  private final PhotoId id;
  private final byte[] photo;
  private final Map<PhotoChannel, Burst> bursts = new LinkedHashMap<>();
  private final Map<PhotoChannel, Timer> offerTimers = new LinkedHashMap<>();

  /** Each holder starts at a random index, so that the symbols of several holders add up. */
  private int nextIndex;

  PhotoSender(NodeContext context, PhotoId id, byte[] photo) {
    this.context = context;
    this.counters = context.getCounters(PhotoCounter.class);
    this.id = id;
    this.photo = photo;
    nextIndex = context.getRandom().nextInt(ErasureCode.INDEX_COUNT);
  }

  /** Offers the photo after {@code delayUs}, unless an offer is pending on {@code channel}. */
  void scheduleOffer(PhotoChannel channel, long delayUs) {
    if (!offerTimers.containsKey(channel)) {
      Timer timer =
          context.createTimer(
              () -> {
                offerTimers.remove(channel);
                counters.increment(PhotoCounter.ORDER_PHOTO_OFFERS_SENT);
                channel.send(new PhotoOffer(id));
              });
      timer.scheduleAt(Math.max(context.getNowUs(), channel.getPauseEndUs()) + delayUs);
      offerTimers.put(channel, timer);
    }
  }

  void cancelOffer(PhotoChannel channel) {
    Timer timer = offerTimers.remove(channel);
    if (timer != null) {
      timer.cancel();
    }
  }

  /** Sends at least {@code symbolCount} more symbols. One burst serves all requesters. */
  void onRequest(PhotoChannel channel, int symbolCount) {
    cancelOffer(channel);
    Burst burst = bursts.computeIfAbsent(channel, Burst::new);
    burst.remainingCount = Math.max(burst.remainingCount, symbolCount);
    burst.expiryUs = context.getNowUs() + REQUEST_LIFETIME_US;
    if (!burst.timer.isPending()) {
      burst.timer.scheduleAt(context.getNowUs());
    }
  }

  /** Notes another holder's symbol, which reaches this node's requesters with {@code chance}. */
  void onOverheardSymbol(PhotoChannel channel, double chance) {
    Burst burst = bursts.get(channel);
    if (burst != null) {
      burst.remainingCount -= chance;
    }
  }

  void close() {
    bursts.values().forEach(burst -> burst.timer.cancel());
    offerTimers.values().forEach(Timer::cancel);
  }

  private final class Burst {
    final PhotoChannel channel;
    final Timer timer = context.createTimer(this::sendSymbol);
    final ErasureCode code = new ErasureCode(photo, PhotoSymbol.countSourceSymbols(photo.length));
    double remainingCount;
    long expiryUs;

    Burst(PhotoChannel channel) {
      this.channel = channel;
    }

    private void sendSymbol() {
      long nowUs = context.getNowUs();
      if (remainingCount <= 0 || nowUs >= expiryUs || channel.isClosed()) {
        bursts.remove(channel);
        return;
      }
      long waitUs = channel.getSymbolWaitUs();
      if (waitUs > 0) {
        timer.scheduleAt(nowUs + waitUs);
        return;
      }
      long intervalUs = channel.getSymbolIntervalUs();
      remainingCount = Math.max(0, remainingCount - 1);
      int remainingMs =
          (int) Math.min(PhotoSymbol.MAX_REMAINING_MS, remainingCount * intervalUs / 1000);
      PhotoSymbol symbol =
          new PhotoSymbol(id, photo.length, nextIndex, remainingMs, code.encode(nextIndex));
      nextIndex = (nextIndex + 1) % ErasureCode.INDEX_COUNT;
      counters.increment(PhotoCounter.ORDER_PHOTO_SYMBOLS_SENT);
      channel.send(symbol);
      channel.chargeSymbol(symbol);
      timer.scheduleAt(nowUs + intervalUs);
    }
  }
}
