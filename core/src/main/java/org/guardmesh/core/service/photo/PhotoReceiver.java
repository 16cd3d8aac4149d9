package org.guardmesh.core.service.photo;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/**
 * Collects the symbols of one photo from every holder in range, and requests the rest from the best
 * of them once no burst is in progress.
 */
final class PhotoReceiver {
  /** A holder is forgotten after this many requests in a row without a symbol. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  /** A burst is awaited if its link has this share of the best holder's quality. */
  private static final double MIN_USEFUL_QUALITY_SHARE = 0.6;

  /** A request over a worse link waits for a better holder, as the photo comes closer. */
  private static final double GOOD_QUALITY = 0.5;

  private static final double POOR_LINK_DELAY_US = 150_000;

  /** A cell is slow and shared, so any holder on the radio or the LAN precedes it. */
  private static final double UPLINK_QUALITY = 0.05;

  private static final double MIN_DELIVERY = 0.3;

  private final NodeContext context;
  private final PhotoChannel.Factory channels;
  private final Counters<PhotoCounter> counters;
  private final PhotoId id;
  private final Timer requestTimer;
  private final Map<Neighbor, Integer> timeoutCountsByHolder = new LinkedHashMap<>();

  /** The devices whose symbols alone decoded to a wrong photo. */
  private final Set<Integer> faultyIds = new HashSet<>();

  private SymbolSet symbols = new SymbolSet();

  /** After a wrong photo, each attempt has one supplier, so that the faulty one is identified. */
  private boolean needsSingleSupplier;

  private @Nullable Neighbor supplier;
  private long burstEndUs = Timer.DISTANT_PAST_US;

  PhotoReceiver(NodeContext context, PhotoChannel.Factory channels, PhotoId id) {
    this.context = context;
    this.channels = channels;
    this.counters = context.getCounters(PhotoCounter.class);
    this.id = id;
    requestTimer = context.createTimer(this::sendRequest);
  }

  boolean knowsHolder() {
    return !timeoutCountsByHolder.isEmpty();
  }

  void onOffer(Neighbor holder) {
    if (!faultyIds.contains(holder.getId())) {
      timeoutCountsByHolder.putIfAbsent(holder, 0);
      if (holder.equals(findBestHolder())) {
        requestTimer.scheduleNoLaterThan(drawRequestTimeUs(holder));
      }
    }
  }

  /** Waits for the answer to another node's request, if this node would hear it well. */
  void onOverheardRequest(int supplierId) {
    for (Neighbor holder : timeoutCountsByHolder.keySet()) {
      if (holder.getId() == supplierId && !needsSingleSupplier) {
        awaitBurst(holder, channels.createChannel(holder).getReplyTimeoutUs());
      }
    }
  }

  /** Returns the verified photo if {@code symbol} completes it. */
  byte @Nullable [] onSymbol(Neighbor holder, PhotoSymbol symbol) {
    if (faultyIds.contains(holder.getId()) || (needsSingleSupplier && !holder.equals(supplier))) {
      return null;
    }
    timeoutCountsByHolder.put(holder, 0);
    boolean isConsistent = symbols.addSymbol(symbol);
    if (isConsistent && symbols.countMissing() > 0) {
      // A cell reorders, so the last symbol of a burst can overtake others.
      long marginUs =
          holder.getMedium() == Medium.UPLINK
              ? channels.createChannel(holder).getReplyTimeoutUs() / 3
              : 0;
      awaitBurst(holder, symbol.remainingMs() * 1000L + marginUs);
      return null;
    }
    byte[] photo = isConsistent ? symbols.decodePhoto() : null;
    if (photo != null && PhotoId.compute(photo).equals(id)) {
      return photo;
    }
    discardSymbols(holder);
    return null;
  }

  void close() {
    requestTimer.cancel();
  }

  private void discardSymbols(Neighbor lastHolder) {
    counters.increment(PhotoCounter.ORDER_PHOTO_INVALID);
    if (needsSingleSupplier) {
      faultyIds.add(lastHolder.getId());
      timeoutCountsByHolder.remove(lastHolder);
    }
    needsSingleSupplier = true;
    symbols = new SymbolSet();
    supplier = null;
    requestTimer.scheduleAt(drawRequestTimeUs(lastHolder));
  }

  private void awaitBurst(Neighbor holder, long durationUs) {
    Neighbor best = findBestHolder();
    if (best == null) {
      return;
    }
    boolean isUseful = getQuality(holder) >= MIN_USEFUL_QUALITY_SHARE * getQuality(best);
    if (isUseful) {
      burstEndUs = context.getNowUs() + durationUs;
    }
    if (isUseful || !requestTimer.isPending()) {
      requestTimer.scheduleAt(drawRequestTimeUs(best));
    }
  }

  private long drawRequestTimeUs(Neighbor holder) {
    double poorLinkDelayUs = POOR_LINK_DELAY_US * Math.max(0, GOOD_QUALITY - getQuality(holder));
    return Math.max(context.getNowUs(), burstEndUs)
        + (long) poorLinkDelayUs
        + channels.createChannel(holder).drawBackoffUs();
  }

  private void sendRequest() {
    timeoutCountsByHolder
        .entrySet()
        .removeIf(entry -> entry.getKey().isRemoved() || entry.getValue() >= MAX_TIMEOUT_COUNT);
    Neighbor holder =
        needsSingleSupplier && timeoutCountsByHolder.containsKey(supplier)
            ? supplier
            : findBestHolder();
    if (holder == null) {
      return;
    }
    PhotoChannel channel = channels.createChannel(holder);
    long nowUs = context.getNowUs();
    if (channel.getPauseEndUs() > nowUs) {
      requestTimer.scheduleAt(channel.getPauseEndUs() + channel.drawBackoffUs());
      return;
    }
    if (needsSingleSupplier && !holder.equals(supplier)) {
      symbols = new SymbolSet();
    }
    supplier = holder;
    double symbolCount =
        symbols.countMissing() / Math.max(MIN_DELIVERY, holder.getInboundDelivery());
    counters.increment(PhotoCounter.ORDER_PHOTO_REQUESTS_SENT);
    channel.send(
        new PhotoRequest(
            id,
            holder.getId(),
            (int) Math.min(PhotoRequest.MAX_SYMBOL_COUNT, Math.ceil(symbolCount))));
    int timeoutCount = timeoutCountsByHolder.merge(holder, 1, Integer::sum);
    burstEndUs = nowUs + channel.getReplyTimeoutUs() * timeoutCount;
    requestTimer.scheduleAt(burstEndUs + channel.drawBackoffUs());
  }

  private @Nullable Neighbor findBestHolder() {
    Neighbor best = null;
    double bestQuality = -1;
    for (Neighbor holder : timeoutCountsByHolder.keySet()) {
      double quality = getQuality(holder);
      if (quality > bestQuality) {
        best = holder;
        bestQuality = quality;
      }
    }
    return best;
  }

  /** Returns the share of {@code holder}'s symbols that arrive, less for each timeout. */
  private double getQuality(Neighbor holder) {
    double delivery =
        holder.getMedium() == Medium.UPLINK ? UPLINK_QUALITY : holder.getInboundDelivery();
    return delivery / (1 + timeoutCountsByHolder.getOrDefault(holder, 0));
  }
}
