package org.guardmesh.core.service.photo;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.airtime.TransferPacer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Spreads photos from hop to hop. A node that has verified a photo offers it, one neighbor requests
 * it, and all of them collect the coded symbols. A node that knows no holder asks in its beacons.
 * See journal/design/order-photos.md.
 */
final class PhotoMulticast implements LinkLayer.BeaconSource {
  private static final int MAX_REQUESTS_PER_BEACON = 4;

  /** The offers that answer a beacon are spread wider, because every neighbor may have one. */
  private static final int REPLY_BACKOFF_FACTOR = 4;

  /** The share of a well-heard holder's symbols that also reach this node's requesters. */
  private static final double OVERLAP_SHARE = 0.7;

  private final NodeContext context;
  private final BooleanSupplier isBackbone;
  private final BiConsumer<PhotoId, byte[]> arrivalListener;
  private final PhotoChannel.Factory channels;
  private final Map<PhotoId, PhotoReceiver> receivers = new LinkedHashMap<>();
  private final Map<PhotoId, PhotoSender> senders = new LinkedHashMap<>();

  PhotoMulticast(
      NodeContext context,
      LinkLayer link,
      TransferPacer pacer,
      BooleanSupplier isBackbone,
      BiConsumer<PhotoId, byte[]> arrivalListener) {
    this.context = context;
    this.isBackbone = isBackbone;
    this.arrivalListener = arrivalListener;
    channels = new PhotoChannel.Factory(context, link, pacer);
    link.register(PhotoOffer.TYPE, this::onOffer);
    link.register(PhotoRequest.TYPE, this::onRequest);
    link.register(PhotoSymbol.TYPE, this::onSymbol);
    link.addBeaconSource(this);
  }

  /** Starts to send {@code photo}, or to receive it if it is null. */
  void startPhoto(PhotoId id, byte @Nullable [] photo) {
    if (photo == null) {
      receivers.put(id, new PhotoReceiver(context, channels, id));
    } else {
      startSender(id, photo);
    }
  }

  void stopPhoto(PhotoId id) {
    PhotoReceiver receiver = receivers.remove(id);
    if (receiver != null) {
      receiver.close();
    }
    PhotoSender sender = senders.remove(id);
    if (sender != null) {
      sender.close();
    }
  }

  private void startSender(PhotoId id, byte[] photo) {
    stopPhoto(id);
    PhotoSender sender = new PhotoSender(context, id, photo);
    senders.put(id, sender);
    for (Medium medium : List.of(Medium.LAN, Medium.RADIO)) {
      if (context.getConfig().media().contains(medium)) {
        PhotoChannel channel = channels.createChannel(medium);
        sender.scheduleOffer(channel, channel.drawBackoffUs());
      }
    }
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (receivers.isEmpty()) {
      return;
    }
    List<PhotoId> ids = new ArrayList<>();
    receivers.forEach(
        (id, receiver) -> {
          if (!receiver.knowsHolder()) {
            ids.add(id);
          }
        });
    // A random choice, so that a photo that nobody has cannot starve the others.
    for (int count = 0; count < MAX_REQUESTS_PER_BEACON && !ids.isEmpty(); count++) {
      PhotoId id = ids.remove(context.getRandom().nextInt(ids.size()));
      beacon.add(new PhotoRequest(id, PhotoRequest.ANY_HOLDER, 0));
    }
  }

  private void onOffer(Neighbor holder, PhotoOffer offer) {
    PhotoReceiver receiver = receivers.get(offer.photo());
    if (receiver != null) {
      receiver.onOffer(holder);
    }
    PhotoSender sender = senders.get(offer.photo());
    // The backbone reaches every device, so a member's offer on the radio is never suppressed.
    if (sender != null && (holder.getMedium() == Medium.LAN || !isBackbone.getAsBoolean())) {
      sender.cancelOffer(channels.createChannel(holder));
    }
  }

  private void onRequest(Neighbor requester, PhotoRequest request) {
    PhotoReceiver receiver = receivers.get(request.photo());
    if (receiver != null) {
      receiver.onOverheardRequest(request.supplierId());
    }
    PhotoSender sender = senders.get(request.photo());
    PhotoChannel channel = channels.createChannel(requester);
    if (sender != null && request.supplierId() == context.getDeviceId()) {
      sender.onRequest(channel, request.symbolCount());
    } else if (sender != null && request.supplierId() == PhotoRequest.ANY_HOLDER) {
      sender.scheduleOffer(channel, REPLY_BACKOFF_FACTOR * channel.drawBackoffUs());
    }
  }

  private void onSymbol(Neighbor holder, PhotoSymbol symbol) {
    PhotoId id = symbol.photo();
    PhotoChannel channel = channels.createChannel(holder);
    channel.chargeSymbol(symbol);
    PhotoSender sender = senders.get(id);
    if (sender != null) {
      sender.onOverheardSymbol(channel, OVERLAP_SHARE * holder.getInboundDelivery());
    }
    PhotoReceiver receiver = receivers.get(id);
    byte[] photo = receiver == null ? null : receiver.onSymbol(holder, symbol);
    if (photo != null) {
      startSender(id, photo);
      arrivalListener.accept(id, photo);
    }
  }
}
