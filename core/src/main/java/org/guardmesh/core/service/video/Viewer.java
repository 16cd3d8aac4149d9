package org.guardmesh.core.service.video;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.jspecify.annotations.Nullable;

/** One watch request: follows the source's current stream, asks for help, and reports refusals. */
final class Viewer implements ChunkConsumer {
  private static final long CHECK_INTERVAL_US = 100_000;

  /** The promise is a frame or a refusal every 2 s. */
  private static final long REFUSAL_DELAY_US = 1_300_000;

  /** Repair gets this long to fill a gap before a keyframe is requested in its place. */
  private static final long GAP_TIMEOUT_US = 700_000;

  /** By this time the missing chunk is about to expire, however slow the path is. */
  private static final long MAX_GAP_TIMEOUT_US = 900_000;

  /** The same for a start from the cache, whose missing chunks are no longer in transit. */
  private static final long CACHE_GAP_TIMEOUT_US = 120_000;

  /** The same for any other viewer that has had no live picture, or that has spare airtime. */
  private static final long SHORT_GAP_TIMEOUT_US = 350_000;

  private static final long LIVE_AGE_US = 500_000;

  /** A first keyframe may still be on its way for this long. */
  private static final long START_GRACE_US = 300_000;

  /** An announcement that was sent with the request may still be on its way for this long. */
  private static final long DISCOVERY_GRACE_US = 120_000;

  private static final long PASSIVE_CHECK_INTERVAL_US = 5_000;
  private static final long PREFETCH_SPREAD_US = 30_000;

  /** A cached keyframe serves a booting neighbor if it is still usable after this time. */
  private static final long PREFETCH_LEAD_US = 600_000;

  private static final long MIN_REQUEST_INTERVAL_US = 200_000;

  /** A camera may ignore requests, so a client's is not repeated without end. */
  private static final int MAX_CLIENT_ATTEMPTS = 4;

  private static final int MAX_BACKOFF = 3;
  private static final long OUTAGE_US = 1_000_000;
  private static final long PROBE_TIMEOUT_US = 250_000;
  private static final long PROBE_INTERVAL_US = 2_000_000;
  private static final long STREAM_SWITCH_SILENCE_US = 400_000;

  /** Outlasts the longest interval between requests, with one of them lost. */
  private static final long REPLY_LIFETIME_US = 5_000_000;

  /** An overloaded channel also loses the messages that would renew its refusal. */
  private static final long RENEWAL_TIMEOUT_US = 3_000_000;

  private final NodeContext context;
  private final Transport transport;
  private final PreviewViewer previews;
  private final RefusalProbe refusalProbe;
  private final FeedDirectory directory;
  private final VideoApi.Listener listener;
  private final Consumer<FeedRequest> requestSender;
  private final BooleanSupplier isLinkPassive;
  private final int source;
  private final long startUs;
  private final Timer timer;
  private final Timer prefetchTimer;
  ;
  private @Nullable Stream stream;
  private @Nullable Playout playout;
  private long frameUs;
  private long firstFrameUs = Timer.NEVER;

  private long checkUs;
  private long attachedUs;
  private long noAirtimeUs = Timer.DISTANT_PAST_US;
  private long resumeUs = Timer.DISTANT_PAST_US;
  private long chunkUs = Timer.DISTANT_PAST_US;
  private long keyframeChunkUs = Timer.DISTANT_PAST_US;
  private long shownStream = -1;
  private long shownNumber;
  private Refusal reported = Refusal.NONE;
  private Refusal replied = Refusal.NONE;
  private long repliedUs = Timer.DISTANT_PAST_US;
  private long requestAllowedUs;

  /** When this node last sent or overheard a probe. */
  private long probeUs = Timer.DISTANT_PAST_US;

  /** When a neighbor last told the source that it has left. */
  private long leaveUs = Timer.DISTANT_PAST_US;

  private int requestCount;

  private boolean hasCaughtUp;

  /** How often a client's request for a keyframe may still be sent, until one arrives. */
  private int clientAttemptCount;

  Viewer(
      NodeContext context,
      Transport transport,
      FeedDirectory directory,
      VideoApi.Listener listener,
      Consumer<FeedRequest> requestSender,
      BooleanSupplier isLinkPassive,
      int source) {
    this.isLinkPassive = isLinkPassive;
    this.context = context;
    this.directory = directory;
    this.listener = listener;
    this.requestSender = requestSender;
    this.source = source;
    this.transport = transport;
    previews = new PreviewViewer(context, preview -> listener.onPreview(source, preview));
    refusalProbe = new RefusalProbe(context);
    timer = context.createTimer(this::check);
    prefetchTimer = context.createTimer(this::sendPrefetchRequest);
    startUs = context.getNowUs();
    frameUs = startUs;
    checkUs = frameUs;
    requestAllowedUs = frameUs + (isLinkPassive.getAsBoolean() ? 0 : DISCOVERY_GRACE_US);
    timer.scheduleAt(frameUs + context.getRandom().nextLong(5_000));
  }

  void close() {
    timer.cancel();
    prefetchTimer.cancel();
    if (noAirtimeUs > frameUs && context.getNowUs() - leaveUs > PROBE_TIMEOUT_US) {
      requestSender.accept(FeedRequest.createLeave(source));
    }
    detach();
  }

  void requestKeyframe() {
    clientAttemptCount = MAX_CLIENT_ATTEMPTS;
    timer.scheduleAt(context.getNowUs());
  }

  /** Asks for a keyframe on behalf of a booting neighbor, unless another viewer does so first. */
  void prefetchKeyframe() {
    prefetchTimer.scheduleNoLaterThan(
        context.getNowUs() + context.getRandom().nextLong(PREFETCH_SPREAD_US));
  }

  /** Follows {@code candidate} unless the current stream is still delivering. */
  void offer(Stream candidate) {
    long nowUs = context.getNowUs();
    if (candidate.equals(stream)
        || candidate.getState().isEnded()
        || (stream != null
            && !stream.getState().isEnded()
            && nowUs - stream.getState().getAliveUs() < STREAM_SWITCH_SILENCE_US)) {
      return;
    }
    detach();
    requestAllowedUs =
        FeedDirectory.isStarting(candidate, nowUs - OUTAGE_US)
            ? candidate.getState().getAnnouncedUs() + START_GRACE_US
            : nowUs;

    requestCount = 0;
    stream = candidate;
    attachedUs = nowUs;
    replied = candidate.getState().getAliveUs() > repliedUs ? Refusal.NONE : replied;
    // Frame numbers order one stream. Another's frames must be provably newer than the last shown.
    boolean isResumed = candidate.getId() == shownStream;
    playout =
        new Playout(
            context,
            candidate.getState(),
            candidate.getChunks(),
            isResumed ? shownNumber : -1,
            isResumed || shownStream < 0 ? Timer.DISTANT_PAST_US : frameUs,
            this::deliver);
    candidate.subscribe(this);
    // The client's request must return before its first frame.
    timer.scheduleAt(nowUs + 1);
  }

  void onStreamRemoved(Stream removed) {
    if (removed.equals(stream)) {
      detach();
    }
  }

  void onReply(Refusal refusal) {
    repliedUs = context.getNowUs();
    boolean wasOff =
        stream == null ? replied == Refusal.NOT_PUBLISHING : stream.getState().isEnded();
    replied = refusal;
    if (wasOff && refusal != Refusal.NOT_PUBLISHING) {
      // The camera is on, and its announcement has not arrived.
      detach();
      requestAllowedUs = repliedUs;
    }
  }

  void onRequestOverheard(FeedRequest request) {
    leaveUs = request.isLeaving() ? context.getNowUs() : leaveUs;
    if (request.isProbe()) {
      onProbe(context.getNowUs());
    }
    if (request.needsKeyframe()) {
      prefetchTimer.cancel();
    }
    boolean isEquivalent = playout == null ? request.needsAnnouncement() : request.needsKeyframe();
    if (isEquivalent) {
      requestAllowedUs = Math.max(requestAllowedUs, context.getNowUs() + drawRequestIntervalUs());
    }
  }

  @Override
  public void onChunk(Chunk chunk) {
    long nowUs = context.getNowUs();
    if (nowUs - chunkUs > OUTAGE_US && (requestCount > 0 || reported != Refusal.NONE)) {
      // The path is back, so the backoff of the requests that it lost no longer applies.
      requestCount = 0;
      requestAllowedUs =
          Math.min(
              requestAllowedUs, nowUs + context.getRandom().nextLong(MIN_REQUEST_INTERVAL_US / 2));
      timer.scheduleNoLaterThan(requestAllowedUs);
    }

    replied = Refusal.NONE;
    chunkUs = nowUs;
    keyframeChunkUs = chunk.getHeader().isKeyframe() ? nowUs : keyframeChunkUs;
    if (playout != null) {
      playout.advance(chunk);
    }
  }

  @Override
  public boolean isStarting() {
    return !hasCaughtUp && context.getNowUs() - Math.max(startUs, attachedUs) < OUTAGE_US;
  }

  private void detach() {
    previews.follow(null);
    if (stream != null && playout != null) {
      stream.unsubscribe();
      playout.close();
    }
    stream = null;
    playout = null;
  }

  private void deliver(VideoFrame frame) {
    frameUs = context.getNowUs();
    shownStream = Objects.requireNonNull(stream).getId();
    shownNumber = frame.number();

    firstFrameUs = Math.min(firstFrameUs, frameUs);
    // No frame that crosses a choked cell is live.
    hasCaughtUp |=
        frameUs - frame.captureTimeUs() < LIVE_AGE_US || frameUs - firstFrameUs > OUTAGE_US / 2;
    reported = Refusal.NONE;
    requestCount = 0;
    clientAttemptCount = frame.isKeyframe() ? 0 : clientAttemptCount;
    listener.onVideoFrame(source, frame);
  }

  private void sendPrefetchRequest() {
    long nowUs = context.getNowUs();
    if (stream != null
        && nowUs - chunkUs < GAP_TIMEOUT_US
        && stream.getChunks().getStartSequence(nowUs + PREFETCH_LEAD_US) < 0) {
      // The tree already reaches this node, so the keyframe needs no path of its own.
      requestSender.accept(
          new FeedRequest(source, true, false, true, false, stream.getChunks().getKeySequence()));
    }
  }

  private void check() {
    long nowUs = context.getNowUs();
    if (isLinkPassive.getAsBoolean()) {
      timer.scheduleAt(nowUs + PASSIVE_CHECK_INTERVAL_US);
      return;
    }
    timer.scheduleAt(
        nowUs + CHECK_INTERVAL_US / 2 + context.getRandom().nextLong(CHECK_INTERVAL_US));
    // A process that was paused has heard nothing, which says nothing about the source.
    // A refusal that was due before the pause cannot wait any longer, however.
    boolean wasRefusalDue = reported == Refusal.NONE && checkUs - frameUs >= REFUSAL_DELAY_US;
    resumeUs = nowUs - checkUs > OUTAGE_US && !wasRefusalDue ? nowUs : resumeUs;
    checkUs = nowUs;
    Stream latest = nowUs - frameUs > STREAM_SWITCH_SILENCE_US ? directory.find(source) : null;
    if (latest != null) {
      offer(latest);
    }
    if (playout != null) {
      playout.advance(null);
    }
    if (FeedId.isFixedCamera(source)
        && nowUs - startUs > START_GRACE_US
        && nowUs - probeUs > FixedCameras.RENEWAL_INTERVAL_US) {
      // The source stops a fixed camera that nobody requests.
      sendProbe(nowUs);
    }
    Refusal refusal = findRefusal(nowUs);
    if (refusal != Refusal.NO_AIRTIME || nowUs - chunkUs < GAP_TIMEOUT_US) {
      sendRequestIfStuck(nowUs);
    }
    if (refusal == Refusal.UNREACHABLE
        && stream != null
        && nowUs - stream.getState().getAnnouncedUs() < OUTAGE_US) {
      // A flood crosses an overloaded path that loses routed replies, and proves the source alive.
      refusal = Refusal.WAITING_FOR_KEYFRAME;
    }
    if (refusal == Refusal.WAITING_FOR_KEYFRAME && isStillRefused()) {
      // The source answers, so only the renewal from the refusing hop is missing.
      refusal = Refusal.NO_AIRTIME;
    }
    noAirtimeUs = refusal == Refusal.NO_AIRTIME ? nowUs : noAirtimeUs;
    if (stream != null) {
      stream.refreshSubscription();
      boolean needsPreviews =
          noAirtimeUs > frameUs
              && nowUs - noAirtimeUs < RENEWAL_TIMEOUT_US
              && (shownStream < 0 || nowUs - frameUs > PROBE_TIMEOUT_US);
      previews.follow(needsPreviews ? transport.findPreviews(stream) : null);
    }
    if (!confirmRefusal(refusal, nowUs)) {
      refusal = Refusal.UNREACHABLE;
    } else if (refusal == Refusal.UNREACHABLE && isReplyPending(nowUs)) {
      return;
    }

    if (refusal == Refusal.WAITING_FOR_KEYFRAME
        && nowUs - frameUs > REFUSAL_DELAY_US
        && stream != null
        && stream.wasPausedRecently()) {
      refusal = Refusal.NO_AIRTIME;
    }
    if (refusal != reported
        && nowUs - resumeUs > START_GRACE_US
        && nowUs - frameUs
            > (refusal == Refusal.NO_AIRTIME ? REFUSAL_DELAY_US / 3 : REFUSAL_DELAY_US)) {
      reported = refusal;
      listener.onVideoRefused(source, refusal.getReason());
    }
  }

  /**
   * Probes the source while {@code refusal} rests on its statement, and returns false once it has
   * stopped answering.
   */
  private boolean confirmRefusal(Refusal refusal, long nowUs) {
    if (!isStatedBySource(refusal)) {
      refusalProbe.reset();
      return true;
    }
    long contactUs = getContactUs();
    if (refusal == Refusal.NO_AIRTIME && stream != null) {
      // Broadcasts cross an overloaded path that loses routed probes and replies.
      contactUs =
          Math.max(
              contactUs, Math.max(previews.getLastSymbolUs(), stream.getState().getAnnouncedUs()));
    }
    refusalProbe.update(refusal, contactUs);
    if (refusal == Refusal.NO_AIRTIME && nowUs - startUs < START_GRACE_US) {
      // Viewers that start together wait for each other, so that one probe stands for all.
      return true;
    }
    if (nowUs >= refusalProbe.getDueUs()
        || (refusal == Refusal.NO_AIRTIME && isAnnouncedUnwatched())) {
      sendProbe(nowUs);
    }
    timer.scheduleNoLaterThan(refusalProbe.getDueUs());
    return !refusalProbe.hasTimedOut();
  }

  /** Returns whether the source has announced, since the last probe, that nobody watches it. */
  private boolean isAnnouncedUnwatched() {
    return stream != null
        && stream.getFlowClass() == FlowClass.UNREQUESTED_BASE
        && stream.getState().getAnnouncedUs() > probeUs;
  }

  /** A jam loses probes, and makes no_airtime true whatever has become of the source. */
  private boolean isStatedBySource(Refusal refusal) {
    if (refusal != Refusal.NO_AIRTIME) {
      return refusal == Refusal.NOT_PUBLISHING || refusal == Refusal.FRAME_TOO_LARGE;
    }
    return stream == null
        || (!stream.isChannelJammed() && (replied == refusal || stream.isRefusedAtSource()));
  }

  private void sendProbe(long nowUs) {
    onProbe(nowUs);
    requestSender.accept(FeedRequest.createProbe(source));
  }

  private void onProbe(long nowUs) {
    probeUs = nowUs;
    refusalProbe.onProbe(nowUs);
  }

  /** Returns whether it is too early to report that the source does not answer. */
  private boolean isReplyPending(long nowUs) {
    return (reported == Refusal.NO_AIRTIME && nowUs - noAirtimeUs < RENEWAL_TIMEOUT_US)
        || (reported == Refusal.WAITING_FOR_KEYFRAME && nowUs - getContactUs() < 2 * OUTAGE_US)
        || (reported == Refusal.NONE
            && chunkUs != Timer.DISTANT_PAST_US
            && nowUs - frameUs < REFUSAL_DELAY_US + PROBE_TIMEOUT_US);
  }

  /** Returns when data or a reply of the source last arrived. */
  private long getContactUs() {
    return Math.max(
        Math.max(chunkUs, repliedUs),
        stream == null ? chunkUs : stream.getChunks().getLastSymbolUs());
  }

  /**
   * Returns why no frame would be arriving now. Only an allocator's decision is a lack of airtime.
   */
  private Refusal findRefusal(long nowUs) {
    if (stream != null && stream.getState().isEnded()) {
      return Refusal.NOT_PUBLISHING;
    }
    if (replied != Refusal.NONE && nowUs - repliedUs < REPLY_LIFETIME_US) {
      return replied;
    }
    if (stream != null && stream.isRefused()) {
      return Refusal.NO_AIRTIME;
    }
    return nowUs - getContactUs() < OUTAGE_US ? Refusal.WAITING_FOR_KEYFRAME : Refusal.UNREACHABLE;
  }

  private void sendRequestIfStuck(long nowUs) {
    if (needsProbe(nowUs)) {
      sendProbe(nowUs);
    } else if (nowUs < requestAllowedUs) {
      timer.scheduleNoLaterThan(
          requestAllowedUs + context.getRandom().nextLong(CHECK_INTERVAL_US / 2));
    } else if (stream == null || playout == null) {
      sendRequest(new FeedRequest(source, true, true, false, false, -1), nowUs);
    } else if (!stream.getState().isEnded()) {
      ChunkStore chunks = stream.getChunks();
      long stuckUs = nowUs - Math.max(Math.max(frameUs, keyframeChunkUs), chunks.getKeyKnownUs());
      boolean needsKeyframe =
          isClientRequestDue(chunks, nowUs)
              || playout.needsKeyframe()
              || (playout.isBlocked() && stuckUs >= getGapTimeoutUs(chunks, nowUs));
      if (needsKeyframe) {
        sendRequest(
            new FeedRequest(
                source,
                true,
                false,
                hasCaughtUp && clientAttemptCount == 0,
                false,
                chunks.getKeySequence()),
            nowUs);
      }
    }
  }

  /** A retry waits while a keyframe is on its way, because it would cause a second one. */
  private boolean isClientRequestDue(ChunkStore chunks, long nowUs) {
    return clientAttemptCount == MAX_CLIENT_ATTEMPTS
        || (clientAttemptCount > 0
            && nowUs - Math.max(keyframeChunkUs, chunks.getKeyKnownUs()) > GAP_TIMEOUT_US);
  }

  private long getGapTimeoutUs(ChunkStore chunks, long nowUs) {
    if (!hasCaughtUp && keyframeChunkUs == Timer.DISTANT_PAST_US && shownStream >= 0) {
      // The gap is in what this node overheard. Nothing repairs it once its keyframe is too old.
      return chunks.getStartSequence(nowUs) < 0 ? 0 : CACHE_GAP_TIMEOUT_US;
    }
    if (!hasCaughtUp && chunks.getKeyKnownUs() < startUs && chunks.getStartSequence(nowUs) < 0) {
      return CACHE_GAP_TIMEOUT_US;
    }
    long timeoutUs = hasCaughtUp ? GAP_TIMEOUT_US : SHORT_GAP_TIMEOUT_US;
    return Math.min(MAX_GAP_TIMEOUT_US, timeoutUs + 2 * chunks.getArrivals().getJitterUs());
  }

  private void sendRequest(FeedRequest request, long nowUs) {
    clientAttemptCount = Math.max(0, clientAttemptCount - 1);

    requestCount++;
    requestAllowedUs = nowUs + drawRequestIntervalUs();
    requestSender.accept(request);
  }

  private long drawRequestIntervalUs() {
    long backoff =
        Math.max(requestCount - 1, (context.getNowUs() - Math.max(frameUs, chunkUs)) / OUTAGE_US);
    long intervalUs =
        MIN_REQUEST_INTERVAL_US << Math.min(backoff + (hasCaughtUp ? 1 : 0), MAX_BACKOFF);
    return intervalUs + context.getRandom().nextLong(intervalUs / 2);
  }

  /**
   * Only a probe tells a broken path from a feed that does not arrive, since the source answers no
   * request for a keyframe. It is asked twice, and then rarely while its stream is known.
   */
  private boolean needsProbe(long nowUs) {
    long firstProbeUs =
        Math.max(
                Math.max(getContactUs(), startUs), noAirtimeUs + RENEWAL_TIMEOUT_US - 2 * OUTAGE_US)
            + OUTAGE_US;
    return (stream != null || chunkUs != Timer.DISTANT_PAST_US)
        && nowUs >= firstProbeUs
        && nowUs - probeUs > PROBE_TIMEOUT_US
        && (probeUs < firstProbeUs + PROBE_TIMEOUT_US
            || (stream != null && nowUs - probeUs > PROBE_INTERVAL_US))
        && findRefusal(nowUs) == Refusal.UNREACHABLE;
  }

  /** Returns whether a jam persists here, and nothing of the feed has passed since its refusal. */
  private boolean isStillRefused() {
    return stream != null
        && noAirtimeUs > Math.max(frameUs, stream.getChunks().getLastSymbolUs())
        && stream.isChannelJammed();
  }
}
