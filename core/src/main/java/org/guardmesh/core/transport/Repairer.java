package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the chunks that this node needs and lacks.
 *
 * <p>It asks only a neighbor that is known to hold the chunk, so a loss far upstream causes no
 * requests below it. Without such a neighbor it solicits: every node within earshot of a forwarder
 * caches the stream, so a shadowed or departed parent has many substitutes.
 */
final class Repairer {
  /** A holder behind a worse link is asked only after a solicit found no better one. */
  static final int GOOD_LINK_COST = 40;

  private static final long FRESH_US = 300_000;
  private static final int NOT_STARTED = Integer.MAX_VALUE;
  private static final int MAX_REQUESTS_PER_ROUND = 4;
  private static final int MAX_ENHANCEMENT_REQUESTS = 3;
  private static final long LEAF_DELAY_US = 10_000;

  private final Stream stream;
  private final Transport transport;
  private final Timer timer;
  private final List<Chunk> pending = new ArrayList<>(0);

  /** Base chunks from this one on are needed. */
  private int firstSequence = NOT_STARTED;

  /** Base chunks below this one have been checked. */
  private int scannedSequence;

  private boolean needsStart;
  private long solicitAllowedUs;

  Repairer(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
    timer = transport.context.createTimer(this::sendRequests);
  }

  /**
   * Requires every base chunk from {@code sequence} on; with -1, from a point that can start
   * playback.
   */
  void require(int sequence, boolean wasActive) {
    if (!wasActive) {
      firstSequence = NOT_STARTED;
    }
    if (sequence < 0) {
      needsStart = true;
    } else {
      lowerFirstSequence(sequence);
    }
    long nowUs = transport.getNowUs();
    // What this node knew before a silence would have it fetch frames that no viewer can use.
    if (!needsStart || stream.isVoice || nowUs - stream.getProgressUs() < FRESH_US) {
      scan(nowUs);
    }
  }

  /** Returns the value of {@link Join#fromSequence}. */
  int getOldestNeeded() {
    if (needsStart || firstSequence == NOT_STARTED) {
      return -1;
    }
    int oldest = scannedSequence;
    for (Chunk chunk : pending) {
      if (chunk.layer == 0 && !chunk.isComplete()) {
        oldest = Math.min(oldest, chunk.sequence);
      }
    }
    return oldest;
  }

  /** Queues the base chunks that adverts have revealed since the last call. */
  void scan(long nowUs) {
    int knownSequence = stream.getKnownSequence();
    if (needsStart) {
      int startSequence = stream.getStartSequence(nowUs);
      needsStart = startSequence < 0;
      if (!needsStart || knownSequence >= 0) {
        lowerFirstSequence(needsStart ? knownSequence + 1 : startSequence);
      }
    }
    if (firstSequence == NOT_STARTED) {
      return;
    }
    for (int sequence = Math.max(scannedSequence, knownSequence - ChunkWindow.CAPACITY / 2);
        sequence <= knownSequence;
        sequence++) {
      Chunk chunk = stream.findOrAddChunk(0, sequence, nowUs);
      if (chunk != null && !chunk.isComplete() && !chunk.isQueuedForRepair) {
        schedule(
            chunk,
            Math.max(nowUs, transport.channel.getQuietUs()) + drawDelayUs(chunk, nowUs, nowUs));
      }
    }
    scannedSequence = Math.max(scannedSequence, knownSequence + 1);
  }

  /** Reschedules the request for an incomplete chunk to follow the burst that is on the air. */
  void onSymbol(Chunk chunk, long burstEndUs, long nowUs) {
    if (isNeeded(chunk, nowUs)) {
      long requestUs = burstEndUs + drawDelayUs(chunk, burstEndUs, nowUs);
      schedule(chunk, requestUs);
    }
  }

  /** Cancels the request for a chunk that is now complete, which saves the host a wake-up. */
  void onComplete(Chunk chunk) {
    if (pending.size() == 1 && pending.remove(chunk)) {
      chunk.isQueuedForRepair = false;
      timer.cancel();
    }
  }

  /** Lets a chunk that had no known holder be requested at once. */
  void onStatus(Advert advert, long nowUs) {
    for (Chunk chunk : pending) {
      if (chunk.layer == 0
          && !chunk.isComplete()
          && advert.holds(chunk.sequence)
          && (chunk.solicitCount > 0 || chunk.requestCount == 0)) {
        schedule(
            chunk, Math.min(chunk.nextRequestUs, nowUs + 500 + transport.channel.drawUs(2_000)));
      }
    }
  }

  /**
   * Defers this node's request while the answer to a neighbor's, which it will overhear, is due.
   */
  void onRequestOverheard(Neighbor requester, RepairRequest request, long nowUs) {
    Chunk chunk = stream.window.find(request.layer(), request.sequence());
    if (chunk != null
        && chunk.isQueuedForRepair
        && stream.upstreams.find(requester.getMedium(), request.holder()) != null) {
      chunk.nextRequestUs =
          Math.max(
              chunk.nextRequestUs,
              nowUs
                  + transport.channel.getAnswerTimeoutUs(
                      2_000
                          + request.count() * ChunkHeader.FULL_SYMBOL_US
                          + transport.channel.drawUs(2_000)));
    }
  }

  void onSolicitOverheard(long nowUs) {
    solicitAllowedUs =
        Math.max(solicitAllowedUs, nowUs + transport.channel.getAnswerTimeoutUs(8_000));
  }

  void solicit(Solicit solicit) {
    long nowUs = transport.getNowUs();
    if (nowUs < transport.channel.getRepairUs(stream.isVoice)) {
      return;
    }
    transport.channel.onSignal(stream.isVoice, nowUs);
    solicitAllowedUs = nowUs + transport.channel.getAnswerTimeoutUs(10_000);
    transport.signal(stream, Outlet.RADIO, MediaCounter.MEDIA_SOLICITS_SENT, solicit);
  }

  private void lowerFirstSequence(int sequence) {
    if (sequence < firstSequence) {
      firstSequence = sequence;
      scannedSequence = sequence;
    }
  }

  private void schedule(Chunk chunk, long requestUs) {
    if (!chunk.isQueuedForRepair) {
      chunk.isQueuedForRepair = true;
      pending.add(chunk);
    }
    chunk.nextRequestUs = requestUs;
    timer.scheduleNoLaterThan(requestUs);
  }

  /**
   * Others wait for a forwarder, whereas a leaf can first see what nearby forwarders send anyway.
   */
  private long drawDelayUs(Chunk chunk, long burstEndUs, long nowUs) {
    CustodyRecord custody = chunk.custody;
    if (custody != null && CustodyRecord.isOffered(chunk)) {
      if (chunk.isEmpty()) {
        return custody.rank * (450 + transport.channel.getLatencyUs());
      }
      // A candidate asks only after all slots have passed, and the one that lacks least asks first.
      return Math.max(0, custody.slotsEndUs - burstEndUs)
          + 450L * (chunk.getMissingCount() - 1)
          + 150L * custody.rank;
    }
    long latencyUs = transport.channel.getLatencyUs();
    long delayUs = stream.hasChildren(nowUs) ? 800 + latencyUs / 2 : LEAF_DELAY_US + 2 * latencyUs;
    return transport.channel.drawBackoffUs() + delayUs + transport.channel.drawUs(delayUs);
  }

  private boolean isNeeded(Chunk chunk, long nowUs) {
    if (chunk.isComplete()
        || chunk.expiryUs < nowUs
        || stream.isAbandoned(chunk, nowUs)
        || stream.getState() == Announcement.State.SUSPENDED) {
      return false;
    }
    if (chunk.layer > 0) {
      return chunk.requestCount < MAX_ENHANCEMENT_REQUESTS
          && nowUs - chunk.discoveredUs < Stream.ENHANCEMENT_DELAY_LIMIT_US
          && chunk.layer <= stream.forwarder.getAllowedLayer()
          && (CustodyRecord.isOffered(chunk)
              || chunk.layer <= stream.leases.getLayer(nowUs)
              || (stream.hasConsumer() && !transport.isServedByPush()));
    }
    return CustodyRecord.isOffered(chunk)
        || (chunk.sequence >= firstSequence
            && stream.isActive(nowUs)
            && !stream.isSuperseded(chunk.sequence));
  }

  private void sendRequests() {
    long nowUs = transport.getNowUs();
    long nextUs = Timer.NEVER;
    int requestCount = 0;
    Upstream asked = null;
    for (Iterator<Chunk> iterator = pending.iterator(); iterator.hasNext(); ) {
      Chunk chunk = iterator.next();
      if (!isNeeded(chunk, nowUs)) {
        chunk.isQueuedForRepair = false;
        iterator.remove();
        continue;
      }
      if (chunk.nextRequestUs <= nowUs
          && !stream.isVoice
          && nowUs < transport.channel.getQuietUs()) {
        chunk.nextRequestUs =
            transport.channel.getQuietUs() + 200 + transport.channel.drawBackoffUs() / 2;
      } else if (chunk.nextRequestUs <= nowUs) {
        Upstream holder = selectHolder(chunk, asked, nowUs);
        if (holder == null) {
          onHolderMissing(chunk, nowUs);
        } else if (((requestCount == 0 && !CustodyRecord.isOffered(chunk))
                || (!stream.isVoice && transport.bottleneck.isQueueing()))
            && nowUs < transport.channel.getRepairUs(stream.isVoice)) {
          chunk.nextRequestUs =
              transport.channel.getRepairUs(stream.isVoice) + transport.channel.drawBackoffUs();
        } else if (requestCount == MAX_REQUESTS_PER_ROUND) {
          chunk.nextRequestUs = nowUs + 30_000;
        } else {
          if (!holder.equals(asked)) {
            holder.onAsked(nowUs);
          }
          asked = holder;
          request(chunk, holder, requestCount++, nowUs);
        }
      }
      nextUs = Math.min(nextUs, chunk.nextRequestUs);
    }
    if (nextUs != Timer.NEVER) {
      timer.scheduleAt(nextUs);
    }
  }

  private void request(Chunk chunk, Upstream holder, int queueIndex, long nowUs) {
    int count = chunk.getMissingCount();
    transport.channel.onSignal(stream.isVoice, nowUs);
    transport.signal(
        stream,
        Outlet.toward(holder.neighbor),
        MediaCounter.MEDIA_REPAIR_REQUESTS_SENT,
        new RepairRequest(stream.id, holder.neighbor.getId(), chunk.layer, chunk.sequence, count));
    long retryUs =
        transport.channel.getAnswerTimeoutUs(
                holder.getRetryUs() / 2 + queueIndex * 3L * count * ChunkHeader.FULL_SYMBOL_US)
            << Math.min(chunk.requestCount++ / 3, 4);
    chunk.nextRequestUs = nowUs + retryUs + transport.channel.drawUs(retryUs / 2);
  }

  private @Nullable Upstream selectHolder(Chunk chunk, @Nullable Upstream asked, long nowUs) {
    CustodyRecord custody = chunk.custody;
    Neighbor custodian = custody == null ? null : custody.getOfferer();
    Upstream best = null;
    int bestCost = chunk.solicitCount > 1 ? Neighbor.UNUSABLE_COST : GOOD_LINK_COST;
    for (Upstream entry : stream.upstreams.getEntries()) {
      if (entry.isUnresponsive(nowUs) && !entry.equals(asked)) {
        continue;
      }
      Advert advert = entry.getAdvert(nowUs);
      boolean isPreferred =
          entry.neighbor.equals(custodian) || entry.equals(stream.subscription.getParent());
      if (entry.neighbor.equals(custodian)
          || entry.neighbor.equals(chunk.bestSender)
          || (chunk.layer == 0 && advert != null && advert.holds(chunk.sequence))) {
        int cost =
            isPreferred
                ? Math.min(entry.neighbor.getCost() - 2, GOOD_LINK_COST - 1)
                : entry.neighbor.getCost();
        if (cost < bestCost) {
          best = entry;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private void onHolderMissing(Chunk chunk, long nowUs) {
    Upstream parent = stream.subscription.getParent();
    boolean isParentExpected =
        parent == null ? transport.isServedByPush() : !parent.isUnresponsive(nowUs);
    long graceUs = isParentExpected ? stream.getParentGraceUs() : 0;
    if (chunk.layer > 0 || nowUs < chunk.discoveredUs + graceUs || nowUs < solicitAllowedUs) {
      chunk.nextRequestUs = nowUs + 10_000 + transport.channel.drawUs(10_000);
      return;
    }
    solicit(new Solicit(stream.id, chunk.sequence, false, chunk.solicitCount > 0));
    long retryUs =
        transport.channel.getAnswerTimeoutUs(15_000L << Math.min(chunk.solicitCount++, 4));
    chunk.nextRequestUs = nowUs + retryUs + transport.channel.drawUs(retryUs);
  }
}
