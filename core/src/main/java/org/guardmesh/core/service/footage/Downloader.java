package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Downloads objects block by block. A download that times out resumes where it stopped. */
final class Downloader {
  /** 4 Mbps over all downloads, which leaves a neighborhood most of its airtime even when idle. */
  private static final int MAX_BLOCKS_PER_SECOND = 400;

  private static final int MAX_TIMEOUT_COUNT = 3;
  private static final int MAX_INTERRUPTED_COUNT = 8;
  private static final int MAX_WINDOW_COUNT = 64;

  private record Target(int peer, ObjectKey key) {}

  private final NodeContext context;
  private final UploadChannel channel;
  private final Timer timer;
  private final TokenBucket budget =
      new TokenBucket(MAX_BLOCKS_PER_SECOND, BlockRequest.MAX_BLOCK_COUNT);

  /** The callback of each download. The one that sent a request last is last. */
  private final Map<Download, Consumer<byte @Nullable []>> active = new LinkedHashMap<>();

  private final Map<Target, Download> interrupted = new LruMap<>(MAX_INTERRUPTED_COUNT);
  private final Map<Integer, CongestionWindow> windows = new LruMap<>(MAX_WINDOW_COUNT);
  private int nextId;

  Downloader(NodeContext context, UploadChannel channel) {
    this.context = context;
    this.channel = channel;
    timer = context.createTimer(this::onTimer);
    nextId = new WireReader(context.getBootId()).readInt();
    channel.register(Block.TYPE, this::onBlock);
  }

  /** Passes the object to {@code callback} later, or null if {@code peer} lacks it or is silent. */
  void downloadObject(
      int peer, ObjectKey key, boolean hasPriority, Consumer<byte @Nullable []> callback) {
    Download download = interrupted.remove(new Target(peer, key));
    if (download == null) {
      CongestionWindow window = windows.computeIfAbsent(peer, unused -> new CongestionWindow());
      download =
          new Download(nextId++, peer, key, window, context.getCounters(FootageCounter.class));
    }
    download.hasPriority = hasPriority;
    download.resetTimeoutCount();
    active.put(download, callback);
    timer.scheduleNoLaterThan(context.getNowUs());
  }

  private void onBlock(int peer, Block block) {
    for (Download download : active.keySet()) {
      if (download.id == block.downloadId() && download.peer == peer) {
        timer.scheduleNoLaterThan(context.getNowUs());
        if (!download.addBlock(block, context.getNowUs())) {
          finishDownload(download, null);
        } else if (download.isComplete()) {
          finishDownload(download, download.getContent());
        }
        return;
      }
    }
  }

  private void finishDownload(Download download, byte @Nullable [] content) {
    Objects.requireNonNull(active.remove(download)).accept(content);
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    List<Download> downloads = new ArrayList<>(active.keySet());
    downloads.sort(Comparator.comparing(download -> !download.hasPriority));
    for (Download download : downloads) {
      if (download.getDeadlineUs() <= nowUs) {
        download.onTimeout(nowUs);
      }
      if (download.getTimeoutCount() < MAX_TIMEOUT_COUNT) {
        sendRequests(download, nowUs);
      } else {
        interrupted.put(new Target(download.peer, download.key), download);
        finishDownload(download, null);
      }
    }
  }

  private void sendRequests(Download download, long nowUs) {
    while (budget.getDebtFreeUs() <= nowUs) {
      BlockRequest request = download.pollRequest(nowUs);
      if (request == null) {
        timer.scheduleNoLaterThan(download.getDeadlineUs());
        return;
      }
      budget.borrow(request.indexes().size(), nowUs);
      channel.send(download.peer, request, download.hasPriority);
      active.put(download, Objects.requireNonNull(active.remove(download)));
    }
    timer.scheduleNoLaterThan(budget.getDebtFreeUs());
  }
}
