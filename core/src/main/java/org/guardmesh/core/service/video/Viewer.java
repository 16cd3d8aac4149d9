package org.guardmesh.core.service.video;

import java.util.Objects;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.Chunk;
import org.guardmesh.core.transport.Stream;
import org.jspecify.annotations.Nullable;

/** One watch request: follows the source's current stream, asks for help, and reports refusals. */
final class Viewer implements Stream.Consumer {
  private static final long CHECK_INTERVAL_US = 100_000;

  /** The promise is a frame or a refusal every 2 s. */
  private static final long REFUSAL_DELAY_US = 1_300_000;

  /** Repair gets this long to fill a gap before a keyframe is requested in its place. */
  private static final long GAP_TIMEOUT_US = 300_000;

  /** A first keyframe may still be on its way for this long. */
  private static final long START_GRACE_US = 250_000;

  /** An announcement that was sent with the request may still be on its way for this long. */
  private static final long DISCOVERY_GRACE_US = 120_000;

  private static final long MIN_QUERY_INTERVAL_US = 200_000;
  private static final long OUTAGE_US = 1_000_000;
  private static final long STREAM_SWITCH_SILENCE_US = 400_000;

  private final VideoService service;
  private final NodeContext context;
  private final int source;
  private final Timer timer;
  private @Nullable Stream stream;
  private @Nullable Playout playout;
  private long frameUs;
  private long chunkUs = Stream.LONG_AGO_US;
  private long shownStream = -1;
  private long shownNumber;
  private long cameraOffUs = Stream.LONG_AGO_US;
  private String refusal = "";
  private long queryAllowedUs;
  private int queryCount;
  private boolean isStarved;
  private boolean isKeyframeRequested;

  Viewer(VideoService service, NodeContext context, int source) {
    this.service = service;
    this.context = context;
    this.source = source;
    timer = context.createTimer(this::check);
    frameUs = context.getNowUs();
    queryAllowedUs = frameUs + DISCOVERY_GRACE_US;
    timer.scheduleAt(frameUs + context.getRandom().nextLong(5_000));
  }

  void close() {
    timer.cancel();
    detach();
  }

  void requestKeyframe() {
    isKeyframeRequested = true;
    timer.scheduleAt(context.getNowUs());
  }

  /** Follows {@code candidate} unless the current stream is still delivering. */
  void offer(Stream candidate) {
    long nowUs = context.getNowUs();
    if (candidate.equals(stream) || candidate.getState() == Announcement.State.ENDED) {
      return;
    }
    if (stream != null
        && stream.getState() != Announcement.State.ENDED
        && nowUs - Math.max(stream.getProgressUs(), stream.getAnnouncedUs())
            < STREAM_SWITCH_SILENCE_US) {
      return;
    }
    detach();
    Announcement announcement = candidate.getAnnouncement();
    boolean isStarting =
        announcement != null
            && announcement.isStarting()
            && nowUs - candidate.getAnnouncedUs() < 1_000_000;
    queryAllowedUs = isStarting ? nowUs + START_GRACE_US : nowUs;
    isStarved = false;
    queryCount = 0;
    stream = candidate;
    cameraOffUs = candidate.getAliveUs() > cameraOffUs ? Stream.LONG_AGO_US : cameraOffUs;
    // Frame numbers order one stream. Another's frames must be provably newer than the last one
    // shown.
    boolean isResumed = candidate.getId() == shownStream;
    playout =
        new Playout(
            context,
            candidate,
            isResumed ? shownNumber : -1,
            isResumed || shownStream < 0 ? Stream.LONG_AGO_US : frameUs,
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

  void onCameraOff() {
    cameraOffUs = context.getNowUs();
  }

  void onQueryOverheard(FeedQuery query) {
    if (query.needsKeyframe() || (playout != null && !playout.isBlocked())) {
      queryAllowedUs = Math.max(queryAllowedUs, context.getNowUs() + drawQueryIntervalUs());
    }
  }

  @Override
  public void onChunk(Chunk chunk) {
    isStarved = false;
    long nowUs = context.getNowUs();
    if (nowUs - chunkUs > OUTAGE_US && queryCount > 0) {
      // The path is back, so the backoff of the queries that it lost no longer applies.
      queryCount = 0;
      queryAllowedUs = Math.min(queryAllowedUs, nowUs + MIN_QUERY_INTERVAL_US / 2);
      timer.scheduleNoLaterThan(queryAllowedUs);
    }
    chunkUs = nowUs;
    if (playout != null) {
      playout.advance(chunk);
    }
  }

  @Override
  public void onStarved() {
    isStarved = true;
  }

  private void detach() {
    if (stream != null) {
      stream.unsubscribe();
    }
    stream = null;
    playout = null;
  }

  private void deliver(VideoFrame frame) {
    frameUs = context.getNowUs();
    shownStream = Objects.requireNonNull(stream).getId();
    shownNumber = frame.number();
    refusal = "";
    queryCount = 0;
    service.getListener().onVideoFrame(source, frame);
  }

  private void check() {
    long nowUs = context.getNowUs();
    timer.scheduleAt(
        nowUs + CHECK_INTERVAL_US / 2 + context.getRandom().nextLong(CHECK_INTERVAL_US));
    if (nowUs - frameUs > STREAM_SWITCH_SILENCE_US) {
      Stream latest = service.findStream(source);
      if (latest != null) {
        offer(latest);
      }
    }
    if (playout != null) {
      playout.advance(null);
    }
    boolean isShed =
        stream != null
            && (stream.getState() == Announcement.State.SUSPENDED
                || (service.isRefusedAtCommand(source)
                    && nowUs - stream.getAliveUs() < VideoService.SILENCE_TIMEOUT_US));
    if (!isShed) {
      sendQueryIfStuck(nowUs);
    }
    if (nowUs - frameUs > (isShed ? REFUSAL_DELAY_US / 3 : REFUSAL_DELAY_US)) {
      String reason = isShed ? "no_airtime" : findRefusalReason(nowUs);
      if (!reason.equals(refusal)) {
        refusal = reason;
        service.getListener().onVideoRefused(source, reason);
      }
    }
  }

  /**
   * Infers the cause: a source that still shows signs of life is reachable, so airtime is short.
   */
  private String findRefusalReason(long nowUs) {
    if (nowUs - cameraOffUs < 10_000_000
        || (stream != null && stream.getState() == Announcement.State.ENDED)) {
      return "not_publishing";
    }
    return stream != null
            && stream.getAliveUs()
                > Math.max(frameUs + OUTAGE_US / 2, nowUs - VideoService.SILENCE_TIMEOUT_US)
        ? "no_airtime"
        : "unreachable";
  }

  private void sendQueryIfStuck(long nowUs) {
    if (nowUs < queryAllowedUs) {
      timer.scheduleNoLaterThan(
          queryAllowedUs + context.getRandom().nextLong(CHECK_INTERVAL_US / 2));
      return;
    }
    if (stream == null || playout == null) {
      sendQuery(new FeedQuery(source, true, true, -1), Flooder.UNLIMITED_HOPS, nowUs);
    } else if (stream.getState() == Announcement.State.LIVE) {
      boolean needsKeyframe =
          isKeyframeRequested
              || playout.needsKeyframe()
              || (playout.isBlocked()
                  && nowUs - Math.max(frameUs, stream.getKeyKnownUs())
                      > GAP_TIMEOUT_US + 2 * Math.min(stream.getJitterUs(), GAP_TIMEOUT_US));
      if (needsKeyframe || isStarved) {
        int hopLimit =
            queryCount > 1
                ? Flooder.UNLIMITED_HOPS
                : Math.min(Flooder.UNLIMITED_HOPS, 2 * stream.estimateHopCount() + 2);
        sendQuery(
            new FeedQuery(source, needsKeyframe, isStarved, stream.getKeySequence()),
            hopLimit,
            nowUs);
      }
    }
  }

  private void sendQuery(FeedQuery query, int hopLimit, long nowUs) {
    isKeyframeRequested = false;
    isStarved = false;
    queryCount++;
    queryAllowedUs = nowUs + drawQueryIntervalUs();
    service.sendQuery(query, hopLimit);
  }

  private long drawQueryIntervalUs() {
    int backoff =
        Math.max(queryCount - 1, (int) Math.min(4, (context.getNowUs() - frameUs) / 1_000_000));
    long intervalUs = MIN_QUERY_INTERVAL_US << Math.min(backoff, 4);
    return intervalUs + context.getRandom().nextLong(intervalUs / 2);
  }
}
