package org.guardmesh.core.transport.keyframe;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.coding.RandomCode;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.BurstEncoder;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/**
 * Sends one feed's keyframes on the radio. Each chunk of a keyframe is one generation of a random
 * linear code, which every forwarder recodes from its first symbol on, so no hop waits for a whole
 * chunk and no loss needs a particular symbol. See journal/design/keyframe-path.md.
 */
public final class KeyframeForwarder {
  /** The time between a pipeline's symbols, in frames. The next two hops need the channel too. */
  private static final double RELAY_GAP_FRAME_COUNT = 2.5;

  private static final double SOURCE_GAP_FRAME_COUNT = 1.7;

  /**
   * A corridor takes up to twice the transmissions of the anypath, which matters beyond this cost.
   */
  private static final int MAX_SHORT_PATH_COST = 8 * Neighbor.UNIT_COST;

  /** Admission fills a path to a headroom of 0, where long chunks are still faster for guards. */
  private static final double MIN_PATH_HEADROOM = -0.12;

  /** Symbols that queue at slow receivers only displace their other datagrams. */
  private static final int QUEUE_DELAY_DIVISOR = 16;

  /** A symbol is made only when the radio is about to send it, so that its rank is current. */
  private static final long MAX_BACKLOG_US = 1_000;

  /** The rank of a source is always current, and all others wait for it. */
  private static final long MAX_SOURCE_BACKLOG_US = 3_000;

  /** A keyframe can overtake the announcement that ends its refusal by this much. */
  private static final long ANNOUNCEMENT_LAG_US = 100_000;

  private static final long SEND_DEADLINE_US = 100_000;

  /** The share of a keyframe that its source sends for viewers that the tree does not know. */
  private static final double SOURCE_SHARE = 1.15;

  /** A request's path waits this long for the camera. */
  private static final long REQUEST_LIFETIME_US = 600_000;

  /** An older keyframe starts a viewer only with its successors, which the tree brings. */
  private static final long FRESH_US = 500_000;

  /** A viewer's request for a keyframe after chunk {@code keySequence}. */
  private record Request(int keySequence, long timeUs) {}

  private final StreamParts parts;
  private final NodeContext context;
  private final ChunkStore store;
  private final Grant grant;
  private final ChannelTiming timing;
  private final LinkLayer link;
  private final CommandGradient gradient;
  private final BurstEncoder encoder;
  private final TreeRole tree;
  private final Consumer<Chunk> custody;
  private final Timer timer;

  /** In the order of their sequences. */
  private final List<ChunkTransfer> transfers = new ArrayList<>(0);

  private final Map<Neighbor, Request> requestsByNeighbor = new LinkedHashMap<>(0);
  private long expectedUntilUs = Timer.DISTANT_PAST_US;
  private boolean isFloodDue;
  private long allowedUs;
  private long sentUs = Timer.DISTANT_PAST_US;

  /** Creates the forwarder; {@code custody} takes a chunk to command where no corridor leads. */
  public KeyframeForwarder(
      StreamParts parts,
      LinkLayer link,
      CommandGradient gradient,
      BurstEncoder encoder,
      TreeRole tree,
      Consumer<Chunk> custody) {
    this.parts = parts;
    context = parts.context();
    store = parts.store();
    grant = parts.grant();
    timing = parts.timing();
    this.link = link;
    this.gradient = gradient;
    this.encoder = encoder;
    this.tree = tree;
    this.custody = custody;
    timer = context.createTimer(this::sendDue);
  }

  /** Returns whether a corridor would take too much of the airtime that is left on its path. */
  public static boolean isPathLoaded(CommandGradient gradient) {
    return gradient.getPathHeadroom().getHeadroom() < MIN_PATH_HEADROOM
        && gradient.getCost(CommandPath.MESH) > MAX_SHORT_PATH_COST;
  }

  public long getSentUs() {
    return sentUs;
  }

  /** Starts a chunk at its source. */
  public void start(Chunk chunk, boolean isCommandBound, long nowUs) {
    ChunkTransfer transfer = findOrAddTransfer(chunk, nowUs);
    transfer.getBroadcast().onRankRaised(nowUs);
    if (nowUs < expectedUntilUs) {
      transfer.getBroadcast().raiseShare(SOURCE_SHARE);
    }
    if (isFloodDue) {
      transfer.getBroadcast().startFlood();
    }
    isFloodDue &= chunk.getHeader().hasMore();
    expectedUntilUs = chunk.getHeader().hasMore() ? expectedUntilUs : nowUs;
    if (isCommandBound) {
      pushToCommand(chunk, nowUs);
    }
    update(transfer, nowUs);
  }

  /** Takes a chunk from its source to command. */
  public void pushToCommand(Chunk chunk, long nowUs) {
    ChunkTransfer transfer = findOrAddTransfer(chunk, nowUs);
    if (gradient.getBestPath() == CommandPath.MESH
        && (chunk.getHeader().isLong() || !isPathLoaded(gradient))) {
      transfer.getCorridor().join(RankReport.NO_CORRIDOR, nowUs);
    }
    if (!transfer.getCorridor().isResponsible()) {
      custody.accept(chunk);
    }
    update(transfer, nowUs);
  }

  /**
   * Has the source send its next keyframe even if no neighbor has asked for the feed, and with
   * {@code isFlooded} the neighbors too.
   */
  public void expectViewers(boolean isFlooded, long nowUs) {
    expectedUntilUs = nowUs + REQUEST_LIFETIME_US;
    isFloodDue = isFlooded;
  }

  /**
   * Sends the first keyframe after chunk {@code keySequence} to the {@code previousHop} of a
   * viewer's request, as soon as any of it is here.
   */
  public void onRequest(Neighbor previousHop, int keySequence, long nowUs) {
    if (timing.isCrowded() && !parts.state().isSource()) {
      // The paths of a crowd's requests would all repeat what one forwarder sends.
      return;
    }
    requestsByNeighbor.values().removeIf(request -> nowUs - request.timeUs() > REQUEST_LIFETIME_US);
    requestsByNeighbor.put(previousHop, new Request(keySequence, nowUs));
    for (ChunkTransfer transfer : List.copyOf(transfers)) {
      Chunk chunk = transfer.getChunk();
      if (chunk.getSequence() > keySequence
          && chunk.getSequence() >= store.getKeySequence()
          && nowUs - chunk.getCaptureUs() < FRESH_US) {
        transfer.addPathHop(previousHop);
        update(transfer, nowUs);
      }
    }
  }

  /** See {@link KeyframeSupplier#supply}. */
  public void supply(Neighbor requester, Chunk chunk, int missingCount, long nowUs) {
    ChunkTransfer transfer = findOrAddTransfer(chunk, nowUs);
    transfer.addRequester(requester, missingCount);
    update(transfer, nowUs);
  }

  /** Handles a symbol of a keyframe, after it was added to {@code chunk}. */
  public void onSymbol(
      Neighbor sender, Symbol symbol, Chunk chunk, boolean hasRaisedRank, long nowUs) {
    ChunkTransfer transfer = findOrAddTransfer(chunk, nowUs);
    if (hasRaisedRank) {
      chunk.onKeyframeProgress(nowUs);
      transfer.getBroadcast().onRankRaised(nowUs);
    }
    Recoding recoding = symbol.getRecoding();
    if (recoding != null && sender.getMedium() == Medium.RADIO) {
      transfer.onSymbol(sender, recoding, nowUs);
      if (hasRaisedRank && gradient.isCommand()) {
        shareOnLan(chunk, recoding.coefficients(), symbol.getPayload(), nowUs);
      }
    }
    update(transfer, nowUs);
  }

  public void onReport(Neighbor sender, RankReport report, long nowUs) {
    ChunkTransfer transfer = findTransfer(report.sequence());
    if (transfer != null) {
      transfer.onReport(sender, report, nowUs);
      update(transfer, nowUs);
    }
  }

  private @Nullable ChunkTransfer findTransfer(int sequence) {
    for (ChunkTransfer transfer : transfers) {
      if (transfer.getChunk().getSequence() == sequence) {
        return transfer;
      }
    }
    return null;
  }

  private ChunkTransfer findOrAddTransfer(Chunk chunk, long nowUs) {
    ChunkTransfer known = findTransfer(chunk.getSequence());
    if (known != null) {
      return known;
    }
    ChunkTransfer transfer =
        new ChunkTransfer(
            context.getDeviceId(),
            chunk,
            timing,
            new Corridor(chunk, gradient, timing),
            new Broadcast(parts, link, tree, chunk));
    // A keyframe's chunks arrive in any order, so a request ends only with the keyframe after it.
    for (ChunkTransfer other : transfers) {
      if (other.getChunk().getHeader().sourceTimeUs() < chunk.getHeader().sourceTimeUs()) {
        requestsByNeighbor
            .values()
            .removeIf(
                request ->
                    other.getChunk().getSequence() > request.keySequence()
                        && other.getChunk().getCaptureUs() > request.timeUs() - FRESH_US);
      }
    }
    requestsByNeighbor.forEach(
        (neighbor, request) -> {
          if (nowUs - request.timeUs() < REQUEST_LIFETIME_US
              && chunk.getSequence() > request.keySequence()) {
            transfer.addPathHop(neighbor);
          }
        });
    transfers.add(transfer);
    transfers.sort(Comparator.comparingInt(other -> other.getChunk().getSequence()));
    timer.scheduleNoLaterThan(chunk.getExpiryUs());
    return transfer;
  }

  private void update(ChunkTransfer transfer, long nowUs) {
    if (!transfer.update(nowUs)) {
      transfer.getCorridor().release();
      increment(MediaCounter.MEDIA_CORRIDORS_FAILED);
      custody.accept(transfer.getChunk());
    }
    timer.scheduleNoLaterThan(getDueUs(transfer, nowUs));
  }

  private long getDueUs(ChunkTransfer transfer, long nowUs) {
    long symbolUs = Math.max(transfer.getSymbolDueUs(), allowedUs);
    return Math.max(
        nowUs,
        Math.min(Math.min(symbolUs, transfer.getReportDueUs()), transfer.getChunk().getExpiryUs()));
  }

  private void sendDue() {
    long nowUs = context.getNowUs();
    transfers.removeIf(transfer -> dropIfUseless(transfer, nowUs));
    if (nowUs < grant.getPauseEndUs()) {
      timer.scheduleAt(grant.getPauseEndUs() + timing.drawBackoffUs());
      return;
    }
    for (ChunkTransfer transfer : List.copyOf(transfers)) {
      if (grant.isWithdrawn(transfer.getChunk())
          && nowUs - transfer.getChunk().getDiscoveredUs() > ANNOUNCEMENT_LAG_US) {
        transfer.getCorridor().release();
      }
      if (Math.max(transfer.getSymbolDueUs(), allowedUs) <= nowUs) {
        sendSymbol(transfer, nowUs);
      }
      if (transfer.getReportDueUs() <= nowUs) {
        increment(MediaCounter.MEDIA_RANK_REPORTS_SENT);
        // In a crowd, signals wait for their share of the channel. Only one node sends this one.
        link.broadcast(
            Medium.RADIO,
            link.isColliding() ? TrafficClass.BASE_VIDEO : TrafficClass.VIDEO_SIGNAL,
            transfer.takeReport(parts.state().getId(), nowUs),
            nowUs + SEND_DEADLINE_US);
      }
      timer.scheduleNoLaterThan(getDueUs(transfer, nowUs));
    }
  }

  private boolean dropIfUseless(ChunkTransfer transfer, long nowUs) {
    Chunk chunk = transfer.getChunk();
    if (store.isObsolete(chunk, nowUs) || chunk.getRank() == 0) {
      return true;
    }
    boolean isRefused = !grant.admits(chunk);
    if (isRefused && transfer.getSymbolDueUs() != Timer.NEVER) {
      increment(MediaCounter.MEDIA_DROPPED_REFUSED);
      if (parts.state().isSource() || transfer.getCorridor().isResponsible()) {
        grant.reportLimit(FlowRank.REFUSED_LEVEL, parts.state().isSource(), nowUs);
      }
    }
    return isRefused;
  }

  private void sendSymbol(ChunkTransfer transfer, long nowUs) {
    long backlogUs = link.getBacklogUs(TrafficClass.BASE_VIDEO);
    long maxBacklogUs = parts.state().isSource() ? MAX_SOURCE_BACKLOG_US : MAX_BACKLOG_US;
    if (backlogUs > maxBacklogUs) {
      allowedUs = nowUs + backlogUs - maxBacklogUs * 3 / 4;
      return;
    }
    Chunk chunk = transfer.getChunk();
    RandomCode.Combination combination = chunk.recode(context.getRandom());
    context.getHost().onCodingOperation((long) chunk.getRank() * combination.payload().length);
    Recoding recoding = transfer.takeRecoding(combination.coefficients(), nowUs);
    Symbol symbol =
        encoder.encodeRecoded(chunk, Egress.RADIO, recoding, combination.payload(), nowUs);
    link.broadcast(Medium.RADIO, TrafficClass.BASE_VIDEO, symbol, nowUs + SEND_DEADLINE_US);
    grant.chargeSymbol(symbol, recoding.isCommandBound());
    increment(MediaCounter.MEDIA_SYMBOLS_RECODED);
    sentUs = nowUs;
    double relayGapUs =
        transfer.hasReceivers() ? RELAY_GAP_FRAME_COUNT * Pacing.getFrameUs(timing, grant) : 0;
    long gapUs =
        (long)
            (parts.state().isSource()
                ? SOURCE_GAP_FRAME_COUNT * timing.getFullBurstUs(1)
                : relayGapUs);
    gapUs = Math.max(gapUs, grant.getQueueingDelayUs() / QUEUE_DELAY_DIVISOR);
    allowedUs = nowUs + 1 + gapUs * 3 / 4 + context.getRandom().nextLong(gapUs / 2 + 1);
    update(transfer, nowUs);
  }

  /** Command's radios pool what each of them receives. */
  private void shareOnLan(Chunk chunk, byte[] coefficients, byte[] payload, long nowUs) {
    Recoding recoding = new Recoding(chunk.getRank(), false, 0, 0, 0, new int[0], coefficients);
    link.broadcast(
        Medium.LAN,
        TrafficClass.BASE_VIDEO,
        encoder.encodeRecoded(chunk, Egress.LAN, recoding, payload, nowUs),
        chunk.getExpiryUs());
  }

  private void increment(MediaCounter counter) {
    context.getCounters(MediaCounter.class).increment(counter);
  }
}
