package org.guardmesh.core.transport.custody;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.anypath.AnypathForwarder;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.CustodyRecord;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.Handoff;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.NextHopPolicy;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/**
 * Takes one stream's chunks towards command, by anycast custody transfer down the command gradient.
 * A chunk that enters the radio mesh goes to the {@link AnypathForwarder} instead if the venue has
 * {@link #MIN_ANYPATH_FEED_COUNT} or more watched feeds, or if it is voice in a crowd, or routine
 * voice on a congested path. A chunk that has already taken the anypath is resent by custody
 * transfer.
 *
 * <p>No path is set up. A custodian's burst names a few candidates, closest to command first. Each
 * has a time slot, and the first that has the whole chunk claims it, which silences the others and
 * acknowledges the custodian. A lucky long reception is therefore used, and a shadowed, moved or
 * dead neighbor costs one slot. Repair is needed only if no candidate has the whole chunk.
 */
public final class CommandPolicy implements NextHopPolicy {
  /** On ideal hosts, a candidate hears an earlier one's claim before its own slot starts. */
  private static final long SLOT_US = 550;

  /** A single frame is longer than a claim, and queues behind other talkers' frames. */
  private static final long FRAME_SLOT_US = 900;

  /** The wait after the last slot. With a shorter one, needless retries overload a busy channel. */
  private static final long CLAIM_TIMEOUT_US = 3_000;

  /** Nodes that an offer does not name spread their answers over this many slots. */
  private static final int UNLISTED_SLOT_COUNT = 3;

  private static final int MIN_UNLISTED_PROGRESS = Neighbor.UNIT_COST / 2;

  /** A lossy link drops out of the gradient for a beacon or two. */
  private static final long NO_CANDIDATE_RETRY_US = 30_000;

  /** From this many watched feeds in the venue on, airtime counts for more than delay. */
  private static final int MIN_ANYPATH_FEED_COUNT = 3;

  /** Within about two hops of command, further candidates would only add copies. */
  private static final int MIN_ANYPATH_COST = 13 * AnypathCost.UNIT / 5;

  private static final double CONGESTION_TIMEOUT_FACTOR = 0.7;

  /** From this congestion delay on, a few unanswered offers say nothing about the candidates. */
  private static final long COLLISION_DELAY_US = 5_000;

  private static final int MAX_COLLISION_COUNT = 4;
  private static final int MAX_BASE_ATTEMPTS = 40;
  private static final int MAX_ENHANCEMENT_ATTEMPTS = 4;
  private static final long COMMAND_BOUND_TIMEOUT_US = 1_000_000;

  /**
   * How many host latencies a later candidate waits for an earlier one's claim, before it sends a
   * burst.
   */
  private static final double COMMIT_LATENCY_FACTOR = 2;

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;

  private final Grant grant;
  private final CommandGradient gradient;
  private final CandidateSelector selector;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private final Timer timer;
  private final AnypathForwarder.Flow anypath;

  private final List<Chunk> unsettled = new ArrayList<>(0);
  private long commandBoundUs = Timer.DISTANT_PAST_US;

  public CommandPolicy(
      StreamParts parts,
      CommandGradient gradient,
      CandidateSelector selector,
      AnypathForwarder.Flow anypath) {
    context = parts.context();
    state = parts.state();
    store = parts.store();
    grant = parts.grant();
    signaler = parts.signaler();
    timing = parts.timing();
    queue = parts.queue();
    this.gradient = gradient;
    this.selector = selector;
    this.anypath = anypath;
    timer = context.createTimer(this::checkTimeouts);
  }

  /** Marks a chunk at its source as bound for command, before {@link #onComplete}. */
  public void start(Chunk chunk, long nowUs) {
    commandBoundUs = nowUs;
    chunk.findOrAddCustody().offerLocally(selector.selectFirstPath());
  }

  /** Pushes base chunk {@code sequence} once more at its source. */
  public void resend(int sequence, long nowUs) {
    Chunk chunk = store.findComplete(0, sequence);
    CustodyRecord record = chunk == null ? null : chunk.findCustody();
    if (chunk != null
        && record != null
        && !store.isSuperseded(sequence)
        && record.getPath() != CommandPath.UPLINK
        && record.isSettled()) {
      increment(MediaCounter.MEDIA_CHUNKS_RESENT);
      record.switchPath(CommandPath.RESEND, gradient.getCost(CommandPath.RESEND));
      offer(chunk, record, nowUs);
    }
  }

  /**
   * Handles a custody statement from a {@link Handoff}, or from a burst that ends at {@code endUs}.
   */
  public void onCustody(Neighbor sender, Chunk chunk, Custody custody, long endUs, long nowUs) {
    CustodyRecord record = chunk.findOrAddCustody();
    commandBoundUs = nowUs;
    gradient.onCostHeard(sender, custody.gradientCost());
    int index = custody.indexOf(context.getDeviceId());
    if (record.supersedes(custody)) {
      if (index >= 0 && record.getOfferer() == null) {
        // The answer tells the sender that the chunk has left its path.
        sendHandoff(sender, chunk, List.of());
      }
      return;
    }
    if (record.isHolding()
        && custody.cost() < record.getCost()
        && record.getCandidates().contains(sender)) {
      selector.onClaimed(sender, record, nowUs);
    }
    record.merge(
        sender,
        custody,
        index,
        // The burst ended on the air one latency before this host sees it end.
        index == 0 ? endUs - timing.getLatencyUs() : endUs,
        index >= 0 && sender.getMedium() == Medium.RADIO ? getSlotUs() : 0);
    if (index >= 0 && (chunk.isComplete() || !record.isOffered())) {
      schedule(chunk, record.getSlotUs());
    } else if (index < 0
        && custody.candidates().length > 0
        && sender.getMedium() == Medium.RADIO
        && record.getOfferer() == null) {
      long delayUs = drawUnlistedDelayUs(chunk, record, custody);
      if (delayUs != Timer.NEVER) {
        record.addUnlistedOffer(sender, custody, endUs + delayUs);
        schedule(chunk, record.getSlotUs());
      }
    }
    if (record.isSettled() && unsettled.remove(chunk) && unsettled.isEmpty()) {
      timer.cancel();
    }
  }

  /**
   * Repeats the claim that {@code requester} has missed, if it asks for symbols as a candidate of
   * an offer that has just ended.
   *
   * @return whether the request needs no symbols
   */
  public boolean answerStaleRequest(Neighbor requester, Chunk chunk, long nowUs) {
    CustodyRecord record = chunk.findCustody();
    if (record == null || !record.getCandidates().contains(requester)) {
      return false;
    }
    record.onCandidateHeard();
    boolean isStale =
        record.isClaimed() && nowUs < record.getTimeoutUs() && record.getTimeoutUs() != Timer.NEVER;
    if (isStale) {
      sendHandoff(requester, chunk, List.of());
    }
    return isStale;
  }

  public void onComplete(Chunk chunk, long nowUs) {
    gradient.onMedia();
    CustodyRecord record = chunk.findCustody();
    Neighbor offerer = record == null ? null : record.getOfferer();
    if (gradient.isCommand()
        && !chunk.isOnLan()
        && nowUs - commandBoundUs < COMMAND_BOUND_TIMEOUT_US) {
      // Any command radio that completes a chunk shares it; the first copy cancels the others.
      long delayUs =
          record != null && offerer != null
              ? record.getSlotIndex() * 500L
              : 2_000 + timing.drawUs(2_000);
      queue.submit(this, chunk, Egress.LAN, chunk.getHeader().getSymbolCount(), nowUs + delayUs);
    }
    if (record != null && record.isOffered()) {
      if (record.getSlotUs() <= nowUs || (offerer != null && offerer.getMedium() != Medium.RADIO)) {
        claim(chunk, record, nowUs);
      } else {
        schedule(chunk, record.getSlotUs());
      }
    }
  }

  @Override
  public boolean isPending(Chunk chunk, Egress egress) {
    return chunk.isHeld() || (egress.medium() == Medium.LAN && !chunk.isOnLan());
  }

  @Override
  public void onShed(Chunk chunk, long nowUs) {
    chunk.findOrAddCustody().abandon();
    grant.reportLimit(Math.min(grant.getLevel(), chunk.getLevel() - 1), false, nowUs);
  }

  /** Returns the custody statement for a burst that ends at {@code endUs}, and times its answer. */
  public @Nullable Custody onBurst(Chunk chunk, Egress egress, long endUs) {
    CustodyRecord record = chunk.findCustody();
    if (record == null) {
      return null;
    }
    if (record.isHolding() && record.isOfferedOn(egress)) {
      awaitClaim(chunk, record, endUs);
      return createCustody(chunk, record.getCandidates());
    }
    return gradient.isCommand() && egress.medium() == Medium.LAN
        ? createCustody(chunk, List.of())
        : null;
  }

  /**
   * Returns how long this node waits before it answers an offer that does not name it, or {@link
   * Timer#NEVER}. After a lost claim, any node that heard it repeats it, or the custodian would
   * start a second copy. After a lost offer, any node that has the chunk and is closer to command
   * follows the candidates.
   */
  private long drawUnlistedDelayUs(Chunk chunk, CustodyRecord record, Custody offer) {
    if (!offer.isRetry() && !gradient.isCommand()) {
      return Timer.NEVER;
    }
    long slotUs = timing.scaleByLoad(SLOT_US) + timing.getLatencyUs();
    long windowUs = UNLISTED_SLOT_COUNT * slotUs;
    if (record.isPast(offer)) {
      return timing.drawUs(record.getVisitCount() > 0 ? slotUs / 2 : windowUs);
    }
    int progress =
        Math.min(offer.gradientCost(), offer.cost() + CandidateSelector.DEAD_END_COST)
            - gradient.getCost(offer.path());
    boolean hasChunk = chunk.isComplete() || !state.getProfile().hasMultiSymbolChunks();
    if (!hasChunk
        || offer.path() == CommandPath.UPLINK
        || (progress < MIN_UNLISTED_PROGRESS && !gradient.isCommand())) {
      return Timer.NEVER;
    }
    return offer.candidates().length * slotUs + timing.drawUs(windowUs);
  }

  private void schedule(Chunk chunk, long timeUs) {
    if (!unsettled.contains(chunk)) {
      unsettled.add(chunk);
    }
    timer.scheduleNoLaterThan(timeUs);
  }

  /** Answers the pending offer, and takes custody unless the chunk has already passed this node. */
  private void claim(Chunk chunk, CustodyRecord record, long nowUs) {
    Neighbor offerer = record.getOfferer();
    boolean isCommand = gradient.isCommand();
    boolean isOnAir = false;
    if (record.answerOffer(isCommand) && !isCommand) {
      long commitUs =
          record.getSlotUs()
              - (record.getSlotIndex() - 1) * getSlotUs()
              + (long) (COMMIT_LATENCY_FACTOR * timing.getLatencyUs())
              + grant.getCongestionDelayUs() / 2;
      if (record.getSlotIndex() > 0
          && commitUs > nowUs
          && state.getProfile().hasMultiSymbolChunks()) {
        record.holdUntil(commitUs);
        schedule(chunk, commitUs);
      } else {
        isOnAir = offer(chunk, record, nowUs);
      }
    }
    // A short chunk that is sent at once is its own claim.
    if (offerer != null
        && !(isOnAir
            && offerer.getMedium() == Medium.RADIO
            && !state.getProfile().hasMultiSymbolChunks())) {
      sendHandoff(offerer, chunk, List.of());
    }
  }

  /** Offers a chunk to the current candidates, and returns whether it goes on the radio at once. */
  private boolean offer(Chunk chunk, CustodyRecord record, long nowUs) {
    if (record.getAttemptCount() == 0) {
      record.commit(gradient.getCost(record.getPath()));
    }
    boolean isOrigin =
        record.getPath() == CommandPath.UPLINK || (state.isSource() && !chunk.isAnypathOrigin());
    List<Neighbor> candidates = selector.select(chunk, grant.getRank(chunk), nowUs);
    if (candidates == null) {
      increment(MediaCounter.MEDIA_DROPPED_SHED);
      onShed(chunk, nowUs);
      return false;
    }
    if (record.getPath() == CommandPath.MESH
        && isOrigin
        && !chunk.getHeader().isLong()
        && prefersAnypath()
        && (candidates.isEmpty() || candidates.get(0).getMedium() == Medium.RADIO)) {
      record.abandon();
      chunk.markAnypathOrigin();
      anypath.start(chunk, Math.max(nowUs, queue.getPacedUntilUs()));
      return false;
    }
    if (record.getAttemptCount() + record.getWaitCount()
        >= (chunk.getLayer() == 0 ? MAX_BASE_ATTEMPTS : MAX_ENHANCEMENT_ATTEMPTS)) {
      increment(MediaCounter.MEDIA_DROPPED_NO_ROUTE);
      record.abandon();
      return false;
    }

    record.hold(candidates);
    if (candidates.isEmpty()) {
      record.setTimeoutUs(nowUs + NO_CANDIDATE_RETRY_US);
      schedule(chunk, record.getTimeoutUs());
      return false;
    }
    Neighbor first = candidates.get(0);
    boolean isRadio = first.getMedium() == Medium.RADIO;
    if (isRadio) {
      grant.checkDelay(chunk, chunk.getDiscoveredUs(), nowUs);
    }
    boolean wasSent =
        isRadio ? chunk.wasSentOnRadio() && grant.admits(chunk) : record.getAttemptCount() > 1;
    if (wasSent && chunk.getHeader().getSymbolCount() > 1) {
      // The candidates have probably received the chunk, and will ask for what they lack.
      sendHandoff(first, chunk, candidates);
      awaitClaim(chunk, record, nowUs);
      return false;
    }
    return queue.submit(this, chunk, Egress.toward(first), countSymbols(chunk, first), nowUs)
            <= nowUs
        && isRadio;
  }

  /** Adds a parity symbol where a repair would be slow. */
  private int countSymbols(Chunk chunk, Neighbor first) {
    ChunkHeader header = chunk.getHeader();
    boolean hasParity = header.isKeyframe() || (chunk.getLayer() == 0 && timing.isLatencyBound());
    return header.getSymbolCount() + (hasParity && first.getMedium() == Medium.RADIO ? 1 : 0);
  }

  private void sendHandoff(Neighbor neighbor, Chunk chunk, List<Neighbor> candidates) {
    signaler.send(
        Egress.toward(neighbor),
        candidates.isEmpty() ? MediaCounter.MEDIA_CLAIMS_SENT : MediaCounter.MEDIA_HANDOFFS_SENT,
        new Handoff(
            state.getId(),
            chunk.getLayer(),
            chunk.getSequence(),
            createCustody(chunk, candidates)));
  }

  private Custody createCustody(Chunk chunk, List<Neighbor> candidates) {
    CustodyRecord record = chunk.findOrAddCustody();
    int[] ids = new int[candidates.size()];
    Arrays.setAll(ids, index -> candidates.get(index).getId());
    return new Custody(
        record.getPath(),
        ids,
        gradient.isCommand() && chunk.isComplete() ? 0 : record.getCost(),
        gradient.getCost(CommandPath.MESH),
        !candidates.isEmpty() && record.getAttemptCount() > 1);
  }

  /** A single frame is its own claim, so its slot includes the hosts' latency. */
  private long getSlotUs() {
    return state.getProfile().hasMultiSymbolChunks()
        ? timing.scaleByLoad(SLOT_US)
        : timing.scaleByLoad(FRAME_SLOT_US) + timing.getLatencyUs();
  }

  private void awaitClaim(Chunk chunk, CustodyRecord record, long fromUs) {
    List<Neighbor> candidates = record.getCandidates();
    long waitUs =
        candidates.get(0).getMedium() == Medium.UPLINK
            ? gradient.getUplinkRoundTripUs() * 5 / 4 + 30_000
            : candidates.size() * getSlotUs()
                + timing.getAnswerTimeoutUs(
                    CLAIM_TIMEOUT_US << Math.min(record.getAttemptCount() / 6, 4));
    // A retry that crosses a late claim starts a second copy of the chunk, which adds to the load.
    waitUs += (long) (CONGESTION_TIMEOUT_FACTOR * grant.getCongestionDelayUs());
    record.setTimeoutUs(fromUs + waitUs + timing.drawUs(waitUs / 4));
    schedule(chunk, record.getTimeoutUs());
  }

  private void checkTimeouts() {
    long nowUs = context.getNowUs();
    for (int index = unsettled.size() - 1; index >= 0; index--) {
      Chunk chunk = unsettled.get(index);
      CustodyRecord record = chunk.findOrAddCustody();
      if (getClaimUs(chunk, record) <= nowUs) {
        claim(chunk, record, nowUs);
      }
      if (store.isObsolete(chunk, nowUs) || record.isSettled()) {
        unsettled.remove(index);
        continue;
      }
      if (record.isHolding() && record.getTimeoutUs() <= nowUs) {
        if (record.getCandidates().isEmpty()) {
          offer(chunk, record, nowUs);
        } else {
          onClaimOverdue(chunk, record, nowUs);
        }
      }
      long nextUs =
          Math.min(
              getClaimUs(chunk, record), record.isHolding() ? record.getTimeoutUs() : Timer.NEVER);
      timer.scheduleNoLaterThan(Math.max(Math.min(nextUs, chunk.getExpiryUs()), nowUs + 1));
    }
  }

  /** A candidate answers once it has the chunk, or knows that the chunk is past the offerer. */
  private static long getClaimUs(Chunk chunk, CustodyRecord record) {
    return record.getOfferer() != null && (chunk.isComplete() || !record.isOffered())
        ? record.getSlotUs()
        : Timer.NEVER;
  }

  private void onClaimOverdue(Chunk chunk, CustodyRecord record, long nowUs) {
    if (record.isOfferedOn(Egress.RADIO)
        && timing.getQuietUs(grant) > nowUs
        && state.getProfile().hasMultiSymbolChunks()) {
      record.setTimeoutUs(timing.getQuietUs(grant) + 300 + timing.drawUs(1_000));
      return;
    }
    if (grant.getCongestionDelayUs() < COLLISION_DELAY_US
        || !record.isOfferedOn(Egress.RADIO)
        || record.getAttemptCount() > MAX_COLLISION_COUNT) {
      selector.onUnanswered(record, nowUs);
    }
    increment(MediaCounter.MEDIA_CLAIM_TIMEOUTS);
    offer(chunk, record, nowUs);
  }

  private void increment(MediaCounter counter) {
    context.getCounters(MediaCounter.class).increment(counter);
  }

  /** Custody transfer is faster, and anypath takes less airtime. See journal/design/anypath.md. */
  private boolean prefersAnypath() {
    int cost = gradient.getAnypath().getCost();
    if (cost < MIN_ANYPATH_COST || cost == CommandGradient.NO_PATH) {
      return false;
    }
    return grant.countFeeds() >= MIN_ANYPATH_FEED_COUNT
        || (FlowRank.isVoice(grant.getBaseRank()) && timing.isCrowded())
        || (FlowRank.getFlowClass(grant.getBaseRank()) == FlowClass.VOICE
            && gradient.isCongested());
  }
}
