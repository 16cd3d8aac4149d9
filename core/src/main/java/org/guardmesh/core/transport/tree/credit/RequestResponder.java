package org.guardmesh.core.transport.tree.credit;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.keyframe.KeyframeSupplier;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for a feed's symbols. The named supplier answers at once. Every other holder
 * waits, longer for a poor link and for being no forwarder, and yields to the first that it hears.
 */
final class RequestResponder {
  static final long ELECTION_US = 30_000;
  static final long URGENT_ELECTION_US = 12_000;
  static final double MIN_DELIVERY = 0.55;

  // How much later a holder answers, as shares of the election.
  private static final double GOOD_DELIVERY = 0.9;
  private static final double LATER_CHUNK_HANDICAP = 0.4;
  private static final double UNNAMED_HANDICAP = 0.35;
  private static final double UNMET_HANDICAP = 0.3;
  private static final double RANDOM_SHARE = 0.3;

  private static final long STALL_US = 250_000;

  /** A younger chunk may still complete by itself. */
  private static final long MIN_SHARING_AGE_US = 150_000;

  private static final int MAX_PENDING_COUNT = 4;
  private static final long UNMET_LIFETIME_US = 500_000;

  /** Repairs may add at most about as much as the base layer itself, so loss cannot feed itself. */
  private static final double SYMBOLS_PER_SECOND = 40;

  private static final double BURST_SYMBOL_COUNT = 120;

  /** Learns of the requests that this node has answered. */
  interface Listener {
    /** {@code deficit} is the greatest share of a chunk that the requester lacked. */
    void onAnswered(Neighbor requester, SymbolRequest request, double deficit);
  }

  /** A starved neighbor's request for a chunk that this node lacked too. */
  private record UnmetRequest(
      Neighbor requester, SymbolRequest request, double handicap, long timeUs) {}

  private record Part(Chunk chunk, int count, int heardCount) {}

  private record Answer(
      Neighbor requester, SymbolRequest request, List<Part> parts, long dueUs, boolean isNamed) {}

  private final NodeContext context;
  private final ChunkStore store;
  private final Grant grant;
  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private final KeyframeSupplier keyframes;
  private final Listener listener;
  private final Timer timer;
  private final Timer unmetTimer;
  private @Nullable UnmetRequest unmet;
  private final TokenBucket budget = new TokenBucket(SYMBOLS_PER_SECOND, BURST_SYMBOL_COUNT);
  private final List<Answer> answers = new ArrayList<>(0);

  RequestResponder(
      NodeContext context,
      ChunkStore store,
      Grant grant,
      ChannelTiming timing,
      ForwardingEngine.StreamQueue queue,
      KeyframeSupplier keyframes,
      Listener listener) {
    this.keyframes = keyframes;
    this.context = context;
    this.store = store;
    this.grant = grant;
    this.timing = timing;
    this.queue = queue;
    this.listener = listener;
    timer = context.createTimer(this::sendDueAnswers);
    unmetTimer = context.createTimer(this::retryUnmetRequest);
  }

  /** Returns the time in which a good holder answers an open request. */
  static long getElectionUs(boolean isUrgent) {
    return isUrgent ? URGENT_ELECTION_US : ELECTION_US;
  }

  /**
   * Schedules an answer, and returns whether there will be one.
   *
   * @param handicap how unfit this node is, apart from its link, as a share of the election
   */
  boolean onRequest(Neighbor requester, SymbolRequest request, double handicap, long nowUs) {
    boolean isNamed = request.supplier() == context.getDeviceId();
    if (!isNamed && !request.isOpen()) {
      return false;
    }
    double delivery = requester.getDeliveryRatio();
    delivery = delivery == 0 ? requester.getInboundDelivery() : delivery;
    boolean isStalled = isStalled(request, nowUs);
    boolean hasPoorLink = delivery < MIN_DELIVERY / (1 + request.attemptCount() / 2);
    if (!isNamed && ((hasPoorLink && !isStalled) || answers.size() >= MAX_PENDING_COUNT)) {
      return false;
    }
    List<Part> parts = findParts(request);
    if (parts.isEmpty() && isStalled && requester.getMedium() == Medium.RADIO) {
      addIncompleteParts(parts, request, nowUs);
    }
    if (parts.isEmpty()) {
      if (!isNamed
          && request.nextSequence() > 0
          && SourceDepth.isOnBranch(request.depth(), timing)) {
        unmet = new UnmetRequest(requester, request, handicap, nowUs);
      }
      return false;
    }
    // In a crowd, only a sample of the handicapped holders answers, and few of them early.
    double crowdFactor = timing.getCrowdFactor();
    if (!isNamed
        && crowdFactor > 1
        && handicap > 0
        && context.getRandom().nextDouble() * crowdFactor * crowdFactor > 1) {
      return false;
    }
    // A holder of the oldest chunk goes first, because playback waits for that one.
    boolean hasOldest =
        request.deficits().isEmpty()
            || parts.get(0).chunk().getSequence() == request.deficits().get(0).sequence();
    double share =
        handicap
            + Math.max(0, GOOD_DELIVERY - delivery)
            + (hasOldest ? 0 : LATER_CHUNK_HANDICAP)
            + (request.supplier() == 0 ? 0 : UNNAMED_HANDICAP)
            + RANDOM_SHARE
                * crowdFactor
                * StrictMath.pow(context.getRandom().nextDouble(), 1 / crowdFactor);
    long dueUs = nowUs + (isNamed ? 0 : (long) (share * getElectionUs(request.isUrgent())));
    answers.add(new Answer(requester, request, parts, dueUs, isNamed));
    timer.scheduleNoLaterThan(dueUs);
    return true;
  }

  /**
   * Returns whether the oldest chunk of {@code request} has outlasted the usual repairs, although
   * the channel is not overloaded. Its loss would cost a keyframe, so any help is worth its
   * airtime.
   */
  private boolean isStalled(SymbolRequest request, long nowUs) {
    if (request.deficits().isEmpty() || request.isUrgent() || TreeLoad.getOverload(grant) > 0) {
      return false;
    }
    SymbolRequest.Deficit deficit = request.deficits().get(0);
    Chunk chunk = deficit.layer() == 0 ? store.find(0, deficit.sequence()) : null;
    return chunk != null && nowUs - chunk.getDiscoveredUs() > STALL_US;
  }

  /**
   * Behind a weak link, each neighbor may have other symbols of a chunk, and none all. A node
   * shares its own once, unless it has heard one of them repeated.
   */
  private void addIncompleteParts(List<Part> parts, SymbolRequest request, long nowUs) {
    for (SymbolRequest.Deficit deficit : request.deficits()) {
      Chunk chunk = deficit.layer() == 0 ? store.find(0, deficit.sequence()) : null;
      if (chunk != null
          && !chunk.isEmpty()
          && !chunk.isComplete()
          && !chunk.getHeader().isKeyframe()
          && !chunk.wasSentOnRadio()
          && chunk.getHeardCount() <= chunk.getRank()
          && nowUs - chunk.getDiscoveredUs() > MIN_SHARING_AGE_US) {
        addPart(parts, chunk, chunk.getRank());
      }
    }
  }

  private List<Part> findParts(SymbolRequest request) {
    List<Part> parts = new ArrayList<>();
    for (SymbolRequest.Deficit deficit : request.deficits()) {
      addPart(parts, findUsefulChunk(deficit), deficit.count());
    }
    if (request.nextSequence() >= 0 && parts.size() < 2) {
      // The first chunk shows the requester what else there is.
      int keySequence = store.getStartSequence(context.getNowUs());
      int sequence =
          request.nextSequence() <= keySequence
              ? keySequence
              : request.nextSequence() > 0 && store.findComplete(0, request.nextSequence()) != null
                  ? request.nextSequence()
                  : Math.max(request.nextSequence(), store.getNewestSequence());
      addPart(parts, store.findComplete(0, sequence), ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT);
    }
    return parts;
  }

  /** A part of a keyframe is of use too, if it covers over half of the deficit. */
  private @Nullable Chunk findUsefulChunk(SymbolRequest.Deficit deficit) {
    Chunk chunk = store.find(deficit.layer(), deficit.sequence());
    return chunk != null
            && !chunk.isComplete()
            && !chunk.isEmpty()
            && chunk.getHeader().isLong()
            && 2 * chunk.getMissingCount() < deficit.count()
        ? chunk
        : store.findComplete(deficit.layer(), deficit.sequence());
  }

  private static void addPart(List<Part> parts, @Nullable Chunk chunk, int count) {
    if (chunk != null && count > 0) {
      parts.add(
          new Part(
              chunk, Math.min(count, chunk.getHeader().getSymbolCount()), chunk.getHeardCount()));
    }
  }

  private void sendDueAnswers() {
    long nowUs = context.getNowUs();
    for (int index = 0; index < answers.size(); index++) {
      Answer answer = answers.get(index);
      boolean isAnswered =
          !answer.isNamed()
              && answer.parts().stream()
                  .anyMatch(part -> part.chunk().getHeardCount() > part.heardCount());
      if (isAnswered) {
        answers.remove(index--);
      } else if (answer.dueUs() > nowUs) {
        timer.scheduleNoLaterThan(answer.dueUs());
      } else if (!answer.isNamed() && timing.getQuietUs(grant) > nowUs) {
        timer.scheduleNoLaterThan(
            timing.getQuietUs(grant)
                + timing.drawUs(getElectionUs(answer.request().isUrgent()) / 3));
      } else {
        answers.remove(index--);
        send(answer, nowUs);
      }
    }
  }

  private void send(Answer answer, long nowUs) {
    SymbolRequest request = answer.request();
    Egress egress = Egress.toward(answer.requester());
    boolean isRadio = egress.medium() == Medium.RADIO;
    double deficit = 0;
    for (Part part : answer.parts()) {
      Chunk chunk = part.chunk();
      int count =
          part.count() + (isRadio && (request.isUrgent() || request.attemptCount() > 1) ? 1 : 0);
      boolean isImminent =
          isRadio
              && (nowUs < chunk.getSentUntilUs() + timing.getLatencyUs()
                  || (chunk.getLayer() == 0 && queue.isQueued(chunk.getSequence())));
      if (isRadio && !budget.tryTake(count, nowUs)) {
        break;
      }
      if (isRadio && chunk.getHeader().isLong()) {
        keyframes.supply(answer.requester(), chunk, part.count());
      } else if (chunk.isComplete() || isRadio) {
        queue.repair(chunk, egress, count, nowUs);
      }
      if (!isImminent
          && chunk.getLayer() == 0
          && (chunk.isComplete() || chunk.getHeader().isLong())) {
        deficit = Math.max(deficit, (double) part.count() / chunk.getHeader().getSymbolCount());
      }
    }
    if (deficit > 0) {
      listener.onAnswered(answer.requester(), request, deficit);
    }
  }

  /**
   * Answers a starved neighbor late, unless it is heard to forward {@code chunk}. A delay upstream
   * starves a whole branch, whose later breaks would otherwise each wait for a retry.
   */
  void onComplete(Chunk chunk, long nowUs) {
    if (unmet != null
        && chunk.getLayer() == 0
        && chunk.getSequence() >= unmet.request().nextSequence()) {
      unmetTimer.scheduleNoLaterThan(Math.max(nowUs, chunk.getLastBurstEndUs()) + 1_000);
    }
  }

  private void retryUnmetRequest() {
    UnmetRequest retried = unmet;
    long nowUs = context.getNowUs();
    if (retried != null && nowUs - retried.timeUs() < UNMET_LIFETIME_US) {
      onRequest(retried.requester(), retried.request(), retried.handicap() + UNMET_HANDICAP, nowUs);
    }
    unmet = null;
  }
}
