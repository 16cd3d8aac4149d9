package org.guardmesh.core.transport.anypath;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.routing.gradient.AnypathGradient;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.PartAcknowledgement;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.BurstEncoder;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;
import org.jspecify.annotations.Nullable;

/**
 * Takes media to command one datagram at a time, for all of this node's streams. A datagram names
 * no next hop: each receiver that is closer to command waits for a {@link HoldOff}, and forwards it
 * unless it hears that a still closer node has it. Every datagram acknowledges the recent parts of
 * all streams, so only command has to send frames without data. See journal/design/anypath.md.
 */
public final class AnypathForwarder {
  private static final int MAX_BURST_COUNT = 5;
  private static final int SOURCE_BURST_COUNT = 6;

  /** After a burst, a source leaves this many times its duration to the next hops. */
  private static final double SOURCE_PAUSE_FACTOR = 1.5;

  /** Parts that are due within this time share a burst. */
  private static final long BATCH_US = 2_000;

  /** Candidates that have deferred to one burst keep their order within this time. */
  private static final long CONTENTION_US = 6_000;

  /** A flow sends no new base parts while this many are unacknowledged, which paces a keyframe. */
  private static final int WINDOW_COUNT = 8;

  private static final long RETRY_STEP_US = 15_000;

  /**
   * A lossy hop needs several attempts anyway, so a backoff would only use up the part's lifetime.
   */
  private static final int PROMPT_RETRY_COUNT = 3;

  /** Only the venue's first feeds retry promptly, so later ones yield to them on a shared hop. */
  private static final double MIN_PROMPT_ALLOWANCE = 0.3;

  private static final long MAX_RETRY_DELAY_US = 80_000;
  private static final long FAILING_RETRY_DELAY_US = 250_000;
  private static final int MAX_BASE_RETRY_COUNT = 20;
  private static final int MAX_ENHANCEMENT_RETRY_COUNT = 1;

  /** From this retry on, the sender raises its cost for later parts, and standbys help. */
  private static final int PENALTY_RETRY_COUNT = 2;

  /** From this retry on, neighbors that are no closer repeat the part, and it counts as late. */
  private static final int RESCUE_RETRY_COUNT = 3;

  // The share of a late chunk that such a retry counts as. Voice expires after fewer of them.
  private static final double RETRY_WEIGHT = 0.3;
  private static final double VOICE_RETRY_WEIGHT = 0.5;

  /** Command acknowledges early in the hold-off, before the other candidates forward. */
  private static final double COMMAND_WAIT_SHARE = 0.1;

  /** A part whose cost is this far below its holder's has no cheaper node to go to. */
  private static final int RESTART_RISE = AnypathCost.UNIT;

  /** About this many standbys help with a stuck part, in case no forwarder is in range. */
  private static final int STANDBY_HELPER_COUNT = 8;

  /** Separates the many candidates of a crowd that have the same cost. */
  private static final long CROWD_JITTER_US = 5_000;

  private static final long JITTER_US = 3_000;
  private static final long MAX_BACKLOG_US = 1_000;

  /** One stream's state. */
  public final class Flow {
    private final int streamTag;
    private final MediaProfile profile;
    private final ChunkStore store;
    private final Grant grant;
    private final BurstEncoder encoder;
    private final @Nullable PartTable[] tables =
        new PartTable[(FlowRank.MAX_LAYER + 1) * (AnypathFrame.MAX_GENERATION + 1)];

    private long sentUs = Timer.DISTANT_PAST_US;
    private int outstandingCount;

    public long getSentUs() {
      return sentUs;
    }

    private Flow(long stream, ChunkStore store, Grant grant, BurstEncoder encoder) {
      streamTag = StreamId.getTag(stream);
      profile = StreamId.getProfile(stream);
      this.store = store;
      this.grant = grant;
      this.encoder = encoder;
    }

    /**
     * Takes responsibility for all parts of a complete chunk, and sends them from {@code startUs}.
     */
    public void start(Chunk chunk, long startUs) {
      ChunkHeader header = chunk.getHeader();
      ErasureCode code = new ErasureCode(chunk.getData(), header.getSymbolCount());
      for (int index = 0; index < header.getSymbolCount(); index++) {
        chunk.countSentSymbol();
        take(this, activate(chunk.getLayer(), 0), chunk, index, code.encode(index), startUs, 0)
                .isOrigin =
            true;
      }
    }

    /** Handles a recent part that a neighbor has sent in a burst that ends at {@code endUs}. */
    public void onPart(Neighbor sender, AnypathFrame frame, Chunk chunk, Symbol part, long endUs) {
      long nowUs = context.getNowUs();
      ChunkHeader header = part.getBurst().chunk();
      PartTable table = activate(header.getLayer(), frame.generation());
      int knownCost = table.getCost(header.sequence(), part.getIndex());
      table.onPart(header, part.getIndex(), frame.cost(), nowUs);
      if (sender.getMedium() != Medium.RADIO) {
        return;
      }
      boolean isStuck = frame.retryCount() >= RESCUE_RETRY_COUNT;
      if (isStuck && header.getLayer() == 0) {
        countRetry();
      }

      int ownCost = gradient.getCost();
      int progress = frame.cost() - ownCost;
      long limitUs = frame.holdOffMs() * 1_000L;
      if (ownCost == 0) {
        table.onPart(header, part.getIndex(), 0, nowUs);
        if (knownCost > 0) {
          shareOnLan(chunk, part, nowUs);
        }
        if (progress > 0) {
          acknowledger.schedule(
              table,
              part,
              frame.cost(),
              endUs + (long) (COMMAND_WAIT_SHARE * limitUs) + timing.drawUs(JITTER_US));
        }
      } else if (gradient.isStandby() && !drawStandbyHelp(frame)) {
        // This round's forwarders are enough. Hundreds of candidates would not hear each other.
        return;
      } else if (nowUs < grant.getPauseEndUs()) {
        // Other candidates may be free to forward the part.
        return;
      } else if (progress > 0 && ownCost < knownCost) {
        double share = HoldOff.getShare(HoldOff.selectLimits(header), progress);
        take(
            this,
            table,
            chunk,
            part.getIndex(),
            part.getPayload(),
            endUs
                + (long) (share * limitUs)
                + timing.drawUs((long) (CROWD_JITTER_US * (timing.getCrowdFactor() - 1))),
            share);
      } else if (frame.retryCount() == 0) {
        restartHoldOff(table, chunk, part.getIndex(), frame, endUs);
      } else if (progress > 0 || knownCost < frame.cost()) {
        acknowledger.schedule(
            table, part, frame.cost(), endUs + BATCH_US + timing.drawUs(limitUs / 2));
      } else if (isStuck
          && knownCost >= frame.cost()
          && !gradient.isFailing()
          && drawRescue(progress)) {
        PendingPart rescued =
            take(
                this,
                table,
                chunk,
                part.getIndex(),
                part.getPayload(),
                endUs + timing.drawUs(limitUs),
                1);
        rescued.cost = table.getCost(header.sequence(), part.getIndex());
        rescued.isRescue = true;
      }
    }

    /** The receivers of another candidate's copy compete anew, and this node is one of them. */
    private void restartHoldOff(
        PartTable table, Chunk chunk, int index, AnypathFrame frame, long endUs) {
      for (PendingPart part : pending) {
        if (part.matches(table, chunk, index) && part.sendCount == 0 && !part.isOrigin) {
          part.waitShare =
              Math.max(
                  part.waitShare,
                  HoldOff.getShare(
                      HoldOff.selectLimits(chunk.getHeader()), frame.cost() - part.cost));
          part.dueUs =
              Math.max(part.dueUs, endUs + (long) (part.waitShare * frame.holdOffMs() * 1_000));
        }
      }
    }

    private void shareOnLan(Chunk chunk, Symbol part, long nowUs) {
      Symbol copy =
          encoder.encodePart(chunk, Egress.LAN, part.getIndex(), 0, part.getPayload(), nowUs);
      link.broadcast(
          Medium.LAN,
          profile.dataClass(),
          new AnypathFrame(0, 0, 0, 0, copy, List.of()),
          chunk.getExpiryUs());
    }

    private boolean drawStandbyHelp(AnypathFrame frame) {
      return frame.retryCount() >= PENALTY_RETRY_COUNT
          && context.getRandom().nextDouble() * link.getNeighbors(Medium.RADIO).size()
              < STANDBY_HELPER_COUNT;
    }

    /** A few neighbors beside a stuck sender repeat its part, in case one of them has a way on. */
    private boolean drawRescue(int progress) {
      return progress > -AnypathCost.UNIT
          && context.getRandom().nextInt(progress > -AnypathCost.UNIT / 2 ? 2 : 6) == 0;
    }

    private void countRetry() {
      grant.onRetry(profile.equals(MediaProfile.VOICE) ? VOICE_RETRY_WEIGHT : RETRY_WEIGHT);
    }

    private PartTable activate(int layer, int generation) {
      int index = generation * (FlowRank.MAX_LAYER + 1) + layer;
      PartTable table = tables[index];
      if (table == null) {
        table = new PartTable(streamTag, layer, generation);
        tables[index] = table;
      }
      acknowledger.add(table);
      return table;
    }
  }

  /** A part for which this node is responsible. */
  private static final class PendingPart {
    private final Flow flow;
    private PartTable table;
    private final Chunk chunk;
    private final int index;
    private final byte[] payload;
    private int cost;
    private long dueUs;

    private double waitShare;
    private int sendCount;
    private boolean isOrigin;
    private boolean isRescue;

    PendingPart(Flow flow, PartTable table, Chunk chunk, int index, byte[] payload) {
      this.flow = flow;
      this.table = table;
      this.chunk = chunk;
      this.index = index;
      this.payload = payload;
    }

    boolean matches(PartTable otherTable, Chunk otherChunk, int otherIndex) {
      return table.equals(otherTable) && chunk.equals(otherChunk) && index == otherIndex;
    }

    boolean hasPassed() {
      return table.getCost(chunk.getSequence(), index) < cost;
    }

    int getMaxRetryCount() {
      return isRescue
          ? 0
          : chunk.getLayer() == 0 ? MAX_BASE_RETRY_COUNT : MAX_ENHANCEMENT_RETRY_COUNT;
    }
  }

  private static final Comparator<PendingPart> SEND_ORDER =
      Comparator.<PendingPart>comparingLong(part -> part.flow.grant.getSendOrder(part.chunk))
          .thenComparingInt(part -> part.chunk.getSequence());

  private final NodeContext context;
  private final LinkLayer link;
  private final AnypathGradient gradient;
  private final ChannelTiming timing;
  private final Counters<MediaCounter> counters;
  private final Timer timer;
  private final Acknowledger acknowledger;
  private final List<PendingPart> pending = new ArrayList<>(0);

  private long pausedUntilUs;

  public AnypathForwarder(
      NodeContext context, LinkLayer link, CommandGradient gradient, ChannelTiming timing) {
    this.context = context;
    this.link = link;
    this.gradient = gradient.getAnypath();
    this.timing = timing;
    counters = context.getCounters(MediaCounter.class);
    timer = context.createTimer(this::sendDueParts);
    acknowledger = new Acknowledger(context, link, this.gradient, timing);
  }

  public Flow createFlow(long stream, ChunkStore store, Grant grant, BurstEncoder encoder) {
    return new Flow(stream, store, grant, encoder);
  }

  /** Applies the acknowledgements of a frame. A replay does no harm, as they remain true. */
  public void onAcknowledgements(AnypathFrame frame) {
    acknowledger.merge(frame);
  }

  private PendingPart take(
      Flow flow,
      PartTable table,
      Chunk chunk,
      int index,
      byte[] payload,
      long dueUs,
      double waitShare) {
    pending.removeIf(other -> other.matches(table, chunk, index));
    PendingPart part = new PendingPart(flow, table, chunk, index, payload);
    part.cost = gradient.getCost();
    part.dueUs = dueUs;

    part.waitShare = waitShare;
    table.onPart(chunk.getHeader(), index, part.cost, context.getNowUs());
    pending.add(part);
    timer.scheduleNoLaterThan(dueUs);
    return part;
  }

  private boolean dropIfSettled(PendingPart part, long nowUs) {
    if (part.hasPassed() || part.sendCount > part.getMaxRetryCount()) {
      return true;
    }
    if (part.flow.store.isObsolete(part.chunk, nowUs) || part.flow.grant.isWithdrawn(part.chunk)) {
      counters.increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      return true;
    }
    if (part.dueUs > nowUs) {
      return false;
    }
    Grant grant = part.flow.grant;
    if (!grant.admits(part.chunk)) {
      boolean isBase = part.chunk.getLayer() == 0;
      counters.increment(
          isBase ? MediaCounter.MEDIA_DROPPED_REFUSED : MediaCounter.MEDIA_DROPPED_SHED);
      if (isBase) {
        grant.reportLimit(FlowRank.REFUSED_LEVEL, part.flow.profile.isAllOrNothing(), nowUs);
      }
      return true;
    }
    return false;
  }

  private void sendDueParts() {
    long nowUs = context.getNowUs();
    pending.removeIf(part -> dropIfSettled(part, nowUs));
    long dueUs = Timer.NEVER;
    double waitShare = 1;
    pending.forEach(part -> part.flow.outstandingCount = 0);
    pending.forEach(
        part ->
            part.flow.outstandingCount += part.sendCount > 0 && part.chunk.getLayer() == 0 ? 1 : 0);
    for (PendingPart part : pending) {
      if (part.sendCount == 0 && part.flow.outstandingCount >= WINDOW_COUNT) {
        part.dueUs = Math.max(part.dueUs, nowUs + 2 * BATCH_US);
      }
      long pauseEndUs = part.flow.grant.getPauseEndUs();
      if (nowUs < pauseEndUs) {
        part.dueUs = Math.max(part.dueUs, pauseEndUs + (long) (CONTENTION_US * part.waitShare));
      }
      dueUs = Math.min(dueUs, part.dueUs);
      waitShare = part.dueUs <= nowUs ? Math.min(waitShare, part.waitShare) : waitShare;
    }
    long backlogUs = dueUs > nowUs ? 0 : link.getBacklogUs(TrafficClass.BASE_VIDEO);
    if (dueUs > nowUs) {
      if (dueUs != Timer.NEVER) {
        timer.scheduleAt(dueUs);
      }
    } else if (pausedUntilUs > nowUs || backlogUs > MAX_BACKLOG_US) {
      timer.scheduleAt(Math.max(pausedUntilUs, nowUs + backlogUs - MAX_BACKLOG_US / 2));
    } else if (timing.getBurstEndUs() > nowUs) {
      timer.scheduleAt(
          timing.getBurstEndUs() + (long) (CONTENTION_US * waitShare) + timing.drawUs(300));
    } else {
      sendBurst(nowUs);
      timer.scheduleAt(pausedUntilUs);
    }
  }

  private void sendBurst(long nowUs) {
    List<PendingPart> burst = new ArrayList<>();
    for (PendingPart part : pending) {
      if (part.dueUs <= nowUs + (part.sendCount == 0 && !part.isOrigin ? BATCH_US : 0)) {
        burst.add(part);
      }
    }
    burst.sort(SEND_ORDER);
    boolean isOrigin = burst.get(0).isOrigin && burst.get(0).sendCount == 0;
    burst =
        burst.subList(0, Math.min(burst.size(), isOrigin ? SOURCE_BURST_COUNT : MAX_BURST_COUNT));
    burst.forEach(part -> updateCost(part, nowUs));
    if (burst.stream().anyMatch(part -> part.sendCount >= PENALTY_RETRY_COUNT)) {
      gradient.onPartUnanswered();
    }
    long durationUs = timing.getFullBurstUs(burst.size());
    pausedUntilUs = nowUs + durationUs + (isOrigin ? (long) (SOURCE_PAUSE_FACTOR * durationUs) : 0);
    List<PartAcknowledgement> acknowledgements = List.of();
    for (int index = 0; index < burst.size(); index++) {
      PendingPart part = burst.get(index);
      if (index == 0 || part.cost != burst.get(index - 1).cost) {
        acknowledgements = acknowledger.takeAcknowledgements(part.cost, nowUs);
      }
      send(part, burst.size() - 1 - index, acknowledgements, nowUs + durationUs);
    }
  }

  /**
   * A part follows this node's cost when it falls. It cannot follow a rise, or two nodes could
   * release it to each other. If it is unanswered after one, it starts its next generation instead.
   */
  private void updateCost(PendingPart part, long nowUs) {
    if (part.isRescue) {
      return;
    }
    int generation = part.table.getGeneration();
    int cost = gradient.getCost();
    if (part.sendCount >= PENALTY_RETRY_COUNT
        && gradient.getPathCost() - part.cost > RESTART_RISE
        && part.chunk.getLayer() == 0
        && cost != CommandGradient.NO_PATH
        && generation < AnypathFrame.MAX_GENERATION) {
      counters.increment(MediaCounter.MEDIA_PARTS_RESTARTED);
      part.table = part.flow.activate(0, generation + 1);
      part.cost = cost;
      part.sendCount = 0;
    }
    part.cost = Math.min(part.cost, cost);
    part.table.onPart(part.chunk.getHeader(), part.index, part.cost, nowUs);
  }

  private void send(
      PendingPart part, int remaining, List<PartAcknowledgement> acknowledgements, long endUs) {
    long nowUs = context.getNowUs();
    Chunk chunk = part.chunk;
    Flow flow = part.flow;
    long limitUs =
        HoldOff.getLimitUs(
            HoldOff.selectLimits(chunk.getHeader()),
            link.getLoadMonitor().getUtilization(),
            part.cost,
            gradient.getCandidateCount(),
            nowUs - chunk.getCaptureUs());
    // In a crowd, a loss is a collision and not a weak link, so a prompt retry would add to it.
    boolean isPrompt = !timing.isCrowded() && flow.grant.getAllowance() >= MIN_PROMPT_ALLOWANCE;
    limitUs = isPrompt && part.sendCount > 0 ? HoldOff.getRetryLimitUs(limitUs) : limitUs;
    int backoffCount = Math.max(0, part.sendCount - (isPrompt ? PROMPT_RETRY_COUNT : 0));
    Symbol symbol =
        flow.encoder.encodePart(chunk, Egress.RADIO, part.index, remaining, part.payload, nowUs);
    link.broadcast(
        Medium.RADIO,
        flow.profile.getTrafficClass(chunk.getLayer()),
        new AnypathFrame(
            part.cost,
            (int) (limitUs / 1_000),
            part.sendCount,
            part.table.getGeneration(),
            symbol,
            acknowledgements),
        chunk.getExpiryUs());
    flow.grant.chargeSymbol(symbol, true);
    flow.sentUs = nowUs;
    counters.increment(
        part.sendCount == 0
            ? MediaCounter.MEDIA_PARTS_FORWARDED
            : MediaCounter.MEDIA_PARTS_RETRIED);
    if (part.sendCount >= RESCUE_RETRY_COUNT) {
      flow.countRetry();
    }

    long backoffUs =
        gradient.isFailing()
            ? FAILING_RETRY_DELAY_US
            : Math.min(MAX_RETRY_DELAY_US, Math.min(RETRY_STEP_US, limitUs / 4) << backoffCount);
    part.sendCount++;
    part.waitShare = 1;
    part.dueUs = endUs + limitUs + backoffUs + 2 * timing.getLatencyUs() + timing.drawUs(JITTER_US);
  }
}
