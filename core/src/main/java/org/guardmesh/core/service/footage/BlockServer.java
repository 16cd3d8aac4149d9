package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Answers block requests. It never sends unasked, so the downloader's window bounds its rate. */
final class BlockServer {
  private static final int CACHE_OBJECT_COUNT = 3;
  private static final long CACHE_TIMEOUT_US = 10_000_000;

  /** Bounds the objects that are read at once, and the requests that wait for each. */
  private static final int MAX_PENDING_COUNT = 8;

  /** Reads objects from the disk. */
  interface Loader {
    /** Passes the object, or null if this device lacks it, to {@code callback} now or later. */
    void loadObject(ObjectKey key, Consumer<byte @Nullable []> callback);
  }

  private final NodeContext context;
  private final UploadChannel channel;
  private final Keyring keyring;
  private final Loader loader;
  private final Counters<FootageCounter> counters;
  private final Map<ObjectKey, byte[]> cache = new LruMap<>(CACHE_OBJECT_COUNT);
  private final Map<ObjectKey, List<Consumer<byte @Nullable []>>> pendingLoads = new HashMap<>();
  private final Timer cacheTimer;

  BlockServer(NodeContext context, UploadChannel channel, Keyring keyring, Loader loader) {
    this.context = context;
    this.channel = channel;
    this.keyring = keyring;
    this.loader = loader;
    counters = context.getCounters(FootageCounter.class);
    cacheTimer = context.createTimer(cache::clear);
  }

  /** Serves photos to any device, and clips only to a screen that may watch video. */
  void onRequest(int peer, BlockRequest request) {
    ObjectKey key = request.key();
    cacheTimer.scheduleAt(context.getNowUs() + CACHE_TIMEOUT_US);
    if (!(key instanceof ObjectKey.Photo)
        && !(keyring.hasAuthority(peer) && keyring.mayWatch(peer))) {
      sendBlocks(peer, request, null);
    } else if (cache.containsKey(key)) {
      sendBlocks(peer, request, cache.get(key));
    } else if (pendingLoads.size() < MAX_PENDING_COUNT) {
      List<Consumer<byte @Nullable []>> callbacks =
          pendingLoads.computeIfAbsent(key, unused -> new ArrayList<>());
      if (callbacks.size() < MAX_PENDING_COUNT) {
        callbacks.add(object -> sendBlocks(peer, request, object));
      }
      if (callbacks.size() == 1) {
        loader.loadObject(
            key,
            object -> {
              pendingLoads.remove(key);
              if (object != null) {
                cache.put(key, object);
              }
              callbacks.forEach(callback -> callback.accept(object));
            });
      }
    }
  }

  private void sendBlocks(int peer, BlockRequest request, byte @Nullable [] object) {
    if (object == null) {
      channel.send(peer, new Block(request.downloadId(), 0, 0, new byte[0]), request.hasPriority());
      return;
    }
    for (int index : request.indexes()) {
      int start = index * Block.BYTES;
      if (start < object.length) {
        byte[] data =
            Arrays.copyOfRange(object, start, Math.min(object.length, start + Block.BYTES));
        channel.send(
            peer,
            new Block(request.downloadId(), object.length, index, data),
            request.hasPriority());
        counters.increment(FootageCounter.FOOTAGE_BLOCKS_SENT);
      }
    }
  }
}
