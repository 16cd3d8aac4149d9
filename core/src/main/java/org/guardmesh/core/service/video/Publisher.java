package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.metrics.MediaCounter;

/** This device's camera: announces it, ranks it, and decides which frames go to command. */
final class Publisher {
  /** A new camera listens this long for others that start with it, before it sends to command. */
  private static final long CONTENTION_US = 7_000;

  /** A new camera sends its base layer to command for this long before any screen asks. */
  private static final long SPECULATION_US = 1_500_000;

  /**
   * It does not if this many others have just started, because most of a crowd is never watched.
   */
  private static final int CROWD_COUNT = 3;

  private static final long CROWD_WINDOW_US = 300_000;
  private static final long CROWD_ANNOUNCEMENT_US = 2_000_000;

  /** With this many cameras on, an unwatched one stops without telling the venue. */
  private static final int SILENT_STOP_STREAM_COUNT = 32;

  /** Enhancement waits while a keyframe crosses the mesh and viewers join. */
  private static final long KEYFRAME_PAUSE_US = 120_000;

  /** A path of many hops carries about 250 kB/s. */
  private static final long KEYFRAME_PAUSE_US_PER_BYTE = 4;

  /** A keyframe up to this age reaches command sooner than a new one, and is still live there. */
  private static final long MAX_WITHHELD_AGE_US = 250_000;

  /** A keyframe takes up to this much longer over a choked cell than over the mesh. */
  private static final long OFFLOAD_DELAY_US = 700_000;

  private static final long START_PAUSE_US = 250_000;

  /** Under one frame interval, so that frames stay in order. */
  private static final long MAX_FRAME_DELAY_US = 28_000;

  private static final long MIN_ANNOUNCEMENT_SPACING_US = 100_000;
  private static final long MIN_ANNOUNCEMENT_INTERVAL_US = 5_000_000;

  /** All cameras together announce themselves four times a second at most. */
  private static final long ANNOUNCEMENT_INTERVAL_PER_STREAM_US = 250_000;

  private static final long STALL_TIMEOUT_US = 900_000;

  /** A feed that nobody has needed for this long gives up its rank, but not yet its start. */
  private static final long IDLE_US = 700_000;

  private static final long WATCHED_TIMEOUT_US = 10_000_000;

  private final NodeContext context;
  private final Transport transport;
  private final FeedDirectory directory;
  private final BooleanSupplier hasEmergency;
  private final StreamWriter writer;
  private final Stream stream;
  private final KeyframeScheduler keyframes;
  private final PreviewPublisher previews;
  private Announcement.Refusal announcedRefusal = Announcement.Refusal.NONE;

  private boolean isCommandWaiting = true;
  private final Counters<MediaCounter> counters;
  private final Timer announcementTimer;
  private final Timer refreshTimer;
  private final Timer contentionTimer;
  private final List<VideoFrame> firstFrames = new ArrayList<>();

  /** The base frames since a recent keyframe, while the feed is suspended. */
  private final List<VideoFrame> suspendedFrames = new ArrayList<>();

  private final long startUs;
  private Demand demand = Demand.NONE;
  private long demandUs = Timer.DISTANT_PAST_US;
  private long watchedUs = Timer.DISTANT_PAST_US;
  private long floodedUs = Timer.DISTANT_PAST_US;

  /** The capture time of the newest keyframe, if it has not gone to command. */
  private long withheldKeyframeUs = Timer.DISTANT_PAST_US;

  private long frameUs;
  private long pausedUntilUs;
  private long lastNumber = -1;
  private long withheldNumber = -1;
  private boolean needsKeyframe = true;
  private boolean hasOversizedFrame;
  private boolean wasRefused;
  private boolean isSpeculative;
  private boolean hasViewerLeft;
  private FlowClass announcedClass = FlowClass.UNREQUESTED_BASE;
  private boolean isAnnouncedCutOff;
  private boolean isCommandDecodable;

  Publisher(
      NodeContext context,
      Transport transport,
      FeedDirectory directory,
      int cameraNumber,
      String codec,
      BooleanSupplier hasEmergency,
      Encoder encoder) {
    this.context = context;
    this.transport = transport;
    this.directory = directory;
    this.hasEmergency = hasEmergency;
    writer = transport.openVideo(cameraNumber, FlowClass.UNREQUESTED_BASE, codec);
    stream = writer.getStream();
    previews = new PreviewPublisher(transport.openPreviews(stream), encoder.previewRequest());
    keyframes =
        new KeyframeScheduler(
            context,
            () -> {
              // Frames that are captured while the encoder responds would collide with the
              // keyframe.
              pausedUntilUs = Math.max(pausedUntilUs, context.getNowUs() + KEYFRAME_PAUSE_US);
              encoder.keyframeRequest().run();
            });
    counters = context.getCounters(MediaCounter.class);
    startUs = context.getNowUs();
    frameUs = startUs;
    pausedUntilUs = startUs + START_PAUSE_US;
    announcementTimer = context.createTimer(this::announce);
    refreshTimer = context.createTimer(this::refreshAnnouncement);
    contentionTimer = context.createTimer(this::endContention);
    announcementTimer.scheduleAt(startUs + context.getRandom().nextLong(CONTENTION_US * 3 / 4));
    contentionTimer.scheduleAt(startUs + CONTENTION_US);
  }

  Stream getStream() {
    return stream;
  }

  /**
   * Returns whether {@code frame} is in order, and this stream has no chunk sequences left for it.
   */
  boolean needsNewStream(VideoFrame frame) {
    return frame.number() > lastNumber && writer.isExhausted();
  }

  void stop() {
    announcementTimer.cancel();
    refreshTimer.cancel();
    contentionTimer.cancel();
    keyframes.cancel();
    previews.stop();
    boolean isFlooded =
        isWatched(context.getNowUs()) || directory.getStreams().size() < SILENT_STOP_STREAM_COUNT;
    writer.announce(Announcement.Phase.ENDED, 0, 0, isFlooded ? Flooder.UNLIMITED_HOPS : 1);
  }

  void publish(VideoFrame frame) throws RefusedException {
    if (frame.number() <= lastNumber) {
      throw new RefusedException(
          "invalid",
          "frame number " + frame.number() + " does not exceed the previous " + lastNumber);
    }
    lastNumber = frame.number();
    frameUs = context.getNowUs();
    if (contentionTimer.isPending()) {
      firstFrames.add(frame);
    } else {
      send(frame);
    }
  }

  /**
   * Records that a base frame was refused for its size, so that its successors cannot be decoded.
   */
  void onOversizedFrame(int byteCount) {
    hasOversizedFrame = true;
    needsKeyframe = true;
    keyframes.onKeyframe(Math.min(byteCount, VideoFrame.MAX_PAYLOAD_BYTES), context.getNowUs());
  }

  /** Returns why the source gives no video to a screen, or to a guard. */
  Refusal getRefusal(boolean isForCommand) {
    if (hasOversizedFrame) {
      return Refusal.FRAME_TOO_LARGE;
    }
    if (context.getNowUs() - frameUs > STALL_TIMEOUT_US) {
      return Refusal.NOT_PUBLISHING;
    }
    return (isForCommand ? writer.isRefused() : stream.isRefused())
        ? Refusal.NO_AIRTIME
        : Refusal.NONE;
  }

  Announcement createAnnouncement() {
    return writer.createAnnouncement(Announcement.Phase.LIVE, 0, getAnnouncementIntervalUs());
  }

  void publishPreview(Preview preview) {
    previews.publish(preview, context.getNowUs());
  }

  void resend(int sequence) {
    writer.resend(sequence);
  }

  /**
   * Sets whether the latest request was a viewer's leave. The forwarders of previews keep asking
   * for seconds after that, so they prove no viewer until one sends a request. Each announcement
   * that the feed is unwatched makes any remaining viewer do so.
   */
  void setViewerLeft(boolean hasLeft) {
    hasViewerLeft = hasLeft && writer.isTreeRefused();
  }

  void onRequest(FeedRequest request, boolean isFromCommand) {
    isCommandWaiting |= isFromCommand && request.needsKeyframe();

    long nowUs = context.getNowUs();
    markWatched(nowUs);
    if (isFromCommand ? writer.isSuspended() : writer.isTreeRefused()) {
      return;
    }
    boolean isAnswered =
        request.keySequence() < stream.getChunks().getKeySequence()
            && keyframes.hasRecentKeyframe(
                isFromCommand && writer.isOffloaded() ? nowUs - OFFLOAD_DELAY_US : nowUs);
    if (!request.needsKeyframe() || isAnswered) {
      return;
    }
    if (!isFromCommand && (request.hasLostPicture() || writer.isCrowded())) {
      keyframes.requestDeferred(nowUs, writer.getDeferral());
    } else {
      keyframes.request(nowUs, request.hasLostPicture());
    }
  }

  void onDemand(Demand newDemand) {
    demand = newDemand;
    demandUs = context.getNowUs();
    markWatched(demandUs);
    if (!contentionTimer.isPending()) {
      updateAdmission(demandUs);
    }
  }

  private void endContention() {
    int startingCount = directory.countStarting(stream, startUs - CROWD_WINDOW_US);
    isSpeculative = directory.countStarting(stream, startUs - SPECULATION_US) < CROWD_COUNT;
    updateAdmission(context.getNowUs());
    if (startingCount < CROWD_COUNT) {
      announce();
    } else {
      announcementTimer.scheduleAt(
          startUs
              + CROWD_ANNOUNCEMENT_US
              + context.getRandom().nextLong(CROWD_ANNOUNCEMENT_US * Math.min(startingCount, 8)));
    }
    firstFrames.forEach(this::send);
    firstFrames.clear();
  }

  private void send(VideoFrame frame) {
    long nowUs = context.getNowUs();
    updateAdmission(nowUs);
    if (nowUs >= frame.getDeadlineUs()) {
      counters.increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      needsKeyframe |= frame.layer() == 0;
    } else if (writer.isSuspended()) {
      needsKeyframe = true;
      holdSuspended(frame, nowUs);
    } else if (frame.isKeyframe()) {
      counters.increment(MediaCounter.MEDIA_KEYFRAMES_PUBLISHED);

      keyframes.onKeyframe(frame.payload().length, nowUs);
      long pauseUs =
          Math.max(KEYFRAME_PAUSE_US, KEYFRAME_PAUSE_US_PER_BYTE * frame.payload().length);
      pausedUntilUs = Math.max(pausedUntilUs, nowUs + pauseUs);
      needsKeyframe = false;
      hasOversizedFrame = false;
      isCommandDecodable = true;
      if (isFloodWorthwhile(nowUs)) {
        stream.expectViewers(true);
      }
      append(frame, nowUs);
    } else if (needsKeyframe
        || (frame.layer() > 0 && (nowUs < pausedUntilUs || frame.reference() == withheldNumber))) {
      counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      withheldNumber = frame.number();
    } else {
      append(frame, nowUs);
    }
    // Every viewer needs a keyframe after a refusal, and would take a second to ask.
    boolean isRefused =
        stream.isRefusedLocally() || (writer.isOffloaded() && writer.isTreeRefused());
    boolean hasResumed = wasRefused && !isRefused && !frame.isKeyframe();
    wasRefused = isRefused;
    if ((hasResumed || needsKeyframe) && !writer.isSuspended()) {
      if (!writer.isJammed()) {
        // Sent unasked, it also ends the refusal at viewers that have missed the announcement.
        stream.expectViewers(false);
      }
      keyframes.request(nowUs, false);
    }
  }

  private void holdSuspended(VideoFrame frame, long nowUs) {
    if (frame.isKeyframe()
        || (!suspendedFrames.isEmpty()
            && nowUs - suspendedFrames.get(0).captureTimeUs() >= MAX_WITHHELD_AGE_US)) {
      suspendedFrames.clear();
    }
    if (frame.isKeyframe() || (frame.layer() == 0 && !suspendedFrames.isEmpty())) {
      suspendedFrames.add(frame);
    }
  }

  /** Ranks the feed by who watches it, reserves its airtime, and tells the venue of a change. */
  private void updateAdmission(long nowUs) {
    boolean hasGuards = stream.hasChildren() || (previews.hasSubscribers() && !hasViewerLeft);
    // A fixed camera is on only while it is watched.
    if (FeedId.isFixedCamera(FeedId.fromStream(stream)) || hasGuards) {
      markWatched(nowUs);
    }
    demand = nowUs - demandUs < Demand.LIFETIME_US ? demand : Demand.NONE;
    FlowClass flowClass = getFlowClass(nowUs);
    writer.setFlowClass(flowClass);
    writer.reserve(isWanted(nowUs));
    writer.updateOffload(isWanted(nowUs));
    previews.update(demand.isPushed() && writer.isRefused(), nowUs);
    if ((writer.getRefusal() != announcedRefusal
            || writer.isCutOff() != isAnnouncedCutOff
            || (flowClass != announcedClass && directory.getStreams().size() > 1))
        && isWatched(nowUs)) {
      announceSoon(nowUs);
    }
    if (!suspendedFrames.isEmpty() && !writer.isSuspended()) {
      resumeFeed(nowUs);
    }
    if (demand.isPushed() && !writer.isRefused() && !isCommandDecodable && !needsKeyframe) {
      resumePush(nowUs);
    }
  }

  /** Sends the frames that a suspension has held back, if they can still start a viewer. */
  private void resumeFeed(long nowUs) {
    List<VideoFrame> frames = List.copyOf(suspendedFrames);
    suspendedFrames.clear();
    if (nowUs - frames.get(0).captureTimeUs() < MAX_WITHHELD_AGE_US) {
      announceAdmission();
      stream.expectViewers(false);
      frames.forEach(this::send);
    }
  }

  /** Starts command from the keyframe that it has not been sent, or else from a new one. */
  private void resumePush(long nowUs) {
    if (nowUs - withheldKeyframeUs < MAX_WITHHELD_AGE_US && !writer.isOffloaded()) {
      announceAdmission();
      writer.pushWithheld(withheldKeyframeUs);
      withheldKeyframeUs = Timer.DISTANT_PAST_US;
      isCommandDecodable = true;
    } else {
      isCommandWaiting = true;
      keyframes.request(nowUs, false);
    }
  }

  /** Forwarders drop the frames from before an announced refusal, until they hear of its end. */
  private void announceAdmission() {
    if (writer.getRefusal() != announcedRefusal) {
      announce();
    }
  }

  /** Returns whether command asks for the feed, or is expected to. */
  private boolean isWanted(long nowUs) {
    return demand.isPushed() || context.getConfig().role() == Role.SCREEN || isSpeculating(nowUs);
  }

  private void append(VideoFrame frame, long nowUs) {
    boolean isPushed =
        isWanted(nowUs)
            && !writer.isRefused()
            && (frame.layer() == 0
                || demand.isPushed()
                || context.getConfig().role() == Role.SCREEN);
    isCommandDecodable &= isPushed || frame.layer() > 0;
    if (frame.isKeyframe()) {
      withheldKeyframeUs = isPushed ? Timer.DISTANT_PAST_US : frame.captureTimeUs();
    }
    // Cameras that start together stay in phase.
    long delayUs =
        directory.overhearsOther(stream, nowUs)
            ? context.getRandom().nextLong(MAX_FRAME_DELAY_US)
            : 0;
    writer.append(
        frame.layer(),
        frame.captureTimeUs(),
        FrameChunks.split(frame, stream.getState().getLabel(), writer.getKeyframeChunkBytes()),
        frame.isKeyframe(),
        isPushed && isCommandDecodable,
        frame.isKeyframe() && isCommandWaiting,
        frame.isKeyframe() ? 0 : delayUs);
    isCommandWaiting &= !frame.isKeyframe();
  }

  /** The first keyframe goes to the guards nearby before they ask, if the channel has room. */
  private boolean isFloodWorthwhile(long nowUs) {
    return stream.getChunks().getKeySequence() < 0
        && isSpeculating(nowUs)
        && !writer.isCrowded()
        && !writer.isJammed();
  }

  private boolean isSpeculating(long nowUs) {
    return nowUs - startUs < SPECULATION_US && isSpeculative;
  }

  private FlowClass getFlowClass(long nowUs) {
    if (demand.isPinned()) {
      return FlowClass.PINNED_BASE;
    }
    if (nowUs - watchedUs > IDLE_US
        && !(isWatched(nowUs) && nowUs - startUs < SPECULATION_US)
        && !demand.isPushed()) {
      return FlowClass.UNREQUESTED_BASE;
    }
    return hasEmergency.getAsBoolean() ? FlowClass.EMERGENCY_BASE : FlowClass.BASE;
  }

  private boolean isWatched(long nowUs) {
    return nowUs - watchedUs < WATCHED_TIMEOUT_US;
  }

  /** A camera that was merely on must not displace the feeds that were admitted meanwhile. */
  private void markWatched(long nowUs) {
    if (!isWatched(nowUs) && nowUs - startUs > SPECULATION_US) {
      writer.setStart(transport.takeStart());
    }
    watchedUs = nowUs;
  }

  private void announceSoon(long nowUs) {
    announcementTimer.scheduleNoLaterThan(Math.max(nowUs, floodedUs + MIN_ANNOUNCEMENT_SPACING_US));
  }

  private long getAnnouncementIntervalUs() {
    return Math.min(
        Announcement.MAX_INTERVAL_US,
        Math.max(
            MIN_ANNOUNCEMENT_INTERVAL_US,
            directory.getStreams().size() * ANNOUNCEMENT_INTERVAL_PER_STREAM_US));
  }

  private void announce() {
    floodedUs = context.getNowUs();
    announcedRefusal = writer.getRefusal();
    isAnnouncedCutOff = writer.isCutOff();
    announcedClass = getFlowClass(floodedUs);
    long intervalUs = getAnnouncementIntervalUs();
    writer.announce(
        Announcement.Phase.LIVE,
        0,
        intervalUs,
        contentionTimer.isPending() ? 1 : Flooder.UNLIMITED_HOPS);
    announcementTimer.cancel();
    if (!contentionTimer.isPending()) {
      scheduleRefresh(intervalUs);
    }
  }

  private void refreshAnnouncement() {
    long intervalUs = getAnnouncementIntervalUs();
    writer.refreshAnnouncement(0, intervalUs);
    scheduleRefresh(intervalUs);
  }

  private void scheduleRefresh(long intervalUs) {
    refreshTimer.scheduleAt(
        context.getNowUs() + intervalUs - context.getRandom().nextLong(intervalUs / 4));
  }
}
