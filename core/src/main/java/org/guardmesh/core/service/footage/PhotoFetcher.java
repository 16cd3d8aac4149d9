package org.guardmesh.core.service.footage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a photo from a neighbor that has it, or else from a recorder or the device that took it.
 * A photo that a whole stand opens thus crosses the venue about once.
 */
final class PhotoFetcher {
  private static final long MAX_REPLY_DELAY_US = 150_000;
  private static final long QUERY_TIMEOUT_US = 250_000;

  /** Bounds the fetches in progress, the clients that wait for each, and the pending replies. */
  private static final int MAX_PENDING_COUNT = 16;

  private static final class Fetch {
    final List<Consumer<byte @Nullable []>> callbacks = new ArrayList<>();
    final ArrayDeque<Integer> peers = new ArrayDeque<>();
    boolean hasNeighbor;
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final Downloader downloader;
  private final RecorderTable recorders;
  private final PhotoStore store;
  private final Map<PhotoId, Fetch> fetches = new HashMap<>();
  private final Map<PhotoId, Timer> pendingReplies = new HashMap<>();

  PhotoFetcher(
      NodeContext context,
      LinkLayer link,
      Downloader downloader,
      RecorderTable recorders,
      PhotoStore store) {
    this.context = context;
    this.link = link;
    this.downloader = downloader;
    this.recorders = recorders;
    this.store = store;
    link.register(PhotoNotice.TYPE, this::onNotice);
  }

  void fetchPhoto(PhotoId id, int source, Consumer<byte @Nullable []> callback)
      throws RefusedException {
    Fetch running = fetches.get(id);
    if ((running == null ? fetches.size() : running.callbacks.size()) == MAX_PENDING_COUNT) {
      throw new RefusedException(
          "rate_limit", MAX_PENDING_COUNT + " photo requests are in progress");
    }
    if (running != null) {
      running.callbacks.add(callback);
      return;
    }
    Fetch fetch = new Fetch();
    fetch.callbacks.add(callback);
    fetch.peers.addAll(recorders.listUploadTargets());
    fetch.peers.add(source);
    fetches.put(id, fetch);
    store.readPhoto(
        id,
        photo -> {
          if (photo != null) {
            finishFetch(id, fetch, photo);
          } else {
            broadcastNotice(Medium.LAN, new PhotoNotice(id, false));
            broadcastNotice(Medium.RADIO, new PhotoNotice(id, false));
            context
                .createTimer(() -> tryNextPeer(id, fetch))
                .scheduleAt(context.getNowUs() + QUERY_TIMEOUT_US);
          }
        });
  }

  private void tryNextPeer(PhotoId id, Fetch fetch) {
    Integer peer = fetch.peers.poll();
    if (peer == null) {
      finishFetch(id, fetch, null);
      return;
    }
    downloader.downloadObject(
        peer,
        new ObjectKey.Photo(id),
        false,
        photo -> {
          if (photo != null
              && photo.length <= FootageService.MAX_PHOTO_BYTES
              && PhotoId.compute(photo).equals(id)) {
            store.addPhoto(photo, failure -> {});
            finishFetch(id, fetch, photo);
          } else {
            tryNextPeer(id, fetch);
          }
        });
  }

  private void finishFetch(PhotoId id, Fetch fetch, byte @Nullable [] photo) {
    fetches.remove(id);
    fetch.callbacks.forEach(callback -> callback.accept(photo));
  }

  private void onNotice(Neighbor sender, PhotoNotice notice) {
    PhotoId id = notice.id();
    if (notice.isHeld()) {
      // One holder's reply suppresses those of the others that hear it.
      Timer reply = pendingReplies.remove(id);
      if (reply != null) {
        reply.cancel();
      }
      Fetch fetch = fetches.get(id);
      if (fetch != null && !fetch.hasNeighbor) {
        fetch.hasNeighbor = true;
        fetch.peers.addFirst(sender.getId());
      }
    } else if (store.hasPhoto(id)
        && !pendingReplies.containsKey(id)
        && pendingReplies.size() < MAX_PENDING_COUNT) {
      Timer reply =
          context.createTimer(
              () -> {
                pendingReplies.remove(id);
                broadcastNotice(sender.getMedium(), new PhotoNotice(id, true));
              });
      reply.scheduleAt(context.getNowUs() + context.getRandom().nextLong(MAX_REPLY_DELAY_US));
      pendingReplies.put(id, reply);
    }
  }

  private void broadcastNotice(Medium medium, PhotoNotice notice) {
    link.broadcast(medium, TrafficClass.UPLOAD, notice, context.getNowUs() + QUERY_TIMEOUT_US);
  }
}
