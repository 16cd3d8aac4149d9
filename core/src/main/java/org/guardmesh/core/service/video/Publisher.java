package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.LayerGovernor;
import org.guardmesh.core.transport.MediaCounter;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.Transport;

/** This device's camera: decides which frames enter the mesh, and which go to command. */
final class Publisher {
  /** A new camera listens this long for others that start with it, before it sends to command. */
  private static final long CONTENTION_US = 7_000;

  /** A new camera sends its base layer to command for this long before any screen asks. */
  private static final long SPECULATION_US = 1_500_000;

  private static final int MAX_NEARBY_SPECULATIONS = 2;
  private static final int NEARBY_HOP_COUNT = 4;

  /** With this many cameras on, an unwatched one stops without telling the venue. */
  private static final int CROWD_STREAM_COUNT = 32;

  /** Enhancement waits while a keyframe crosses the mesh and viewers join. */
  private static final long KEYFRAME_PAUSE_US = 150_000;

  private static final long START_PAUSE_US = 300_000;
  private static final long MIN_KEYFRAME_INTERVAL_US = 300_000;

  /** A viewer that does not know a keyframe of this age can still fetch it from a cache. */
  private static final long KEYFRAME_REUSE_US = 600_000;

  /** Load that this camera leaves to a pinned one nearby, on a fully jammed channel. */
  private static final double PIN_RESERVE = 0.3;

  private static final long DEMAND_TIMEOUT_US = 3_000_000;
  private static final long WATCHED_ANNOUNCEMENT_US = 1_500_000;

  /** Viewers that are cut off cannot renew, and rejoin on the first announcement that they hear. */
  private static final long VIEWER_MEMORY_US = 20_000_000;

  private static final long CROWDED_ANNOUNCEMENT_US = 500_000;
  private static final long MIN_ANNOUNCEMENT_INTERVAL_US = 200_000;

  private final VideoService service;
  private final NodeContext context;
  private final LoadMonitor load;
  private final Stream stream;
  private final LayerGovernor governor;
  private final Timer announcementTimer;
  private final Timer contentionTimer;
  private final Timer keyframeTimer;
  private final List<VideoFrame> firstFrames = new ArrayList<>();
  private final long startUs;
  private long speculationEndUs = Stream.LONG_AGO_US;
  private long demandUs = Stream.LONG_AGO_US;
  private int demandedLayer = LayerGovernor.SUSPENDED;
  private long keyframeUs = Stream.LONG_AGO_US;
  private long pausedUntilUs;
  private long lastNumber = -1;
  private long withheldNumber = -1;
  private boolean isSuspended;
  private boolean isAnnouncedSuspended;
  private boolean isAnnouncedWatched;
  private long watchedUs = Stream.LONG_AGO_US;
  private long queriedUs = Stream.LONG_AGO_US;
  private boolean needsKeyframe = true;
  private boolean isCommandDecodable;

  Publisher(
      VideoService service,
      NodeContext context,
      LoadMonitor load,
      Transport transport,
      Stream stream) {
    this.service = service;
    this.context = context;
    this.load = load;
    this.stream = stream;
    startUs = context.getNowUs();
    pausedUntilUs = startUs + START_PAUSE_US;
    governor = new LayerGovernor(transport, LayerGovernor.SUSPENDED, 0, 0);
    isSuspended = isShed();
    announcementTimer = context.createTimer(this::announce);
    contentionTimer = context.createTimer(this::endContention);
    keyframeTimer = context.createTimer(this::askCamera);
    announcementTimer.scheduleAt(startUs + context.getRandom().nextLong(CONTENTION_US * 3 / 4));
    contentionTimer.scheduleAt(startUs + CONTENTION_US);
  }

  void stop() {
    announcementTimer.cancel();
    contentionTimer.cancel();
    keyframeTimer.cancel();
    stream.announce(
        Announcement.State.ENDED,
        0,
        isAnnouncedWatched || service.getStreams().size() < CROWD_STREAM_COUNT
            ? Flooder.UNLIMITED_HOPS
            : 1);
  }

  void publish(VideoFrame frame) throws RefusedException {
    if (frame.number() <= lastNumber) {
      throw new RefusedException(
          "invalid",
          "frame number " + frame.number() + " does not exceed the previous " + lastNumber);
    }
    lastNumber = frame.number();
    if (contentionTimer.isPending()) {
      firstFrames.add(frame);
    } else {
      send(frame);
    }
  }

  void onResendRequest(int sequence) {
    // A jam explains the delay, and has no room for a second copy.
    if (!load.isJammed()) {
      stream.resend(sequence);
    }
  }

  void onQuery(FeedQuery query) {
    long nowUs = context.getNowUs();
    queriedUs = nowUs;
    if (query.needsGradient()) {
      announceSoon(nowUs);
    }
    boolean isAnswered =
        query.keySequence() < stream.getKeySequence() && nowUs - keyframeUs < KEYFRAME_REUSE_US;
    if (query.needsKeyframe() && !isAnswered && !isSuspended) {
      requestKeyframe(nowUs);
    }
  }

  /**
   * Applies command's latest word on this feed; {@code layer} may be {@link
   * LayerGovernor#SUSPENDED}.
   */
  void onDemand(int layer) {
    demandUs = context.getNowUs();
    demandedLayer = layer;
    if (layer >= 0 && !isCommandDecodable && !isSuspended && stream.getKnownSequence() >= 0) {
      requestKeyframe(demandUs);
    }
  }

  private void endContention() {
    long nowUs = context.getNowUs();
    int nearbyCount = 0;
    for (Stream other : service.getStreams()) {
      Announcement announcement = other.getAnnouncement();
      if (!other.equals(stream)
          && announcement != null
          && announcement.isStarting()
          && nowUs - other.getAnnouncedUs() < SPECULATION_US
          && other.estimateHopCount() <= NEARBY_HOP_COUNT) {
        nearbyCount++;
      }
    }
    if (nearbyCount < MAX_NEARBY_SPECULATIONS) {
      speculationEndUs = startUs + SPECULATION_US;
      announce();
    } else {
      // In a crush, most cameras are never watched. They make themselves known at leisure.
      announcementTimer.scheduleAt(
          nowUs
              + CROWDED_ANNOUNCEMENT_US * Math.min(nearbyCount, 8)
              + context
                  .getRandom()
                  .nextLong(CROWDED_ANNOUNCEMENT_US * 4 * Math.min(nearbyCount, 8)));
    }
    firstFrames.forEach(this::send);
    firstFrames.clear();
  }

  private void send(VideoFrame frame) {
    long nowUs = context.getNowUs();
    updateSuspension(nowUs);
    if (nowUs >= frame.getDeadlineUs()) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      needsKeyframe |= frame.layer() == 0;
    } else if (frame.isKeyframe() && !isSuspended) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_KEYFRAMES_PUBLISHED);
      keyframeTimer.cancel();
      keyframeUs = nowUs;
      pausedUntilUs = Math.max(pausedUntilUs, nowUs + KEYFRAME_PAUSE_US);
      needsKeyframe = false;
      isCommandDecodable = true;
      append(frame, nowUs);
    } else if (isSuspended
        || needsKeyframe
        || (frame.layer() > 0 && (nowUs < pausedUntilUs || frame.reference() == withheldNumber))) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_DROPPED_SHED);
      withheldNumber = frame.number();
    } else {
      append(frame, nowUs);
    }
    if (needsKeyframe && !isSuspended) {
      requestKeyframe(nowUs);
    }
  }

  private void append(VideoFrame frame, long nowUs) {
    int commandLayer =
        nowUs - demandUs < DEMAND_TIMEOUT_US
            ? demandedLayer
            : nowUs < speculationEndUs ? 0 : LayerGovernor.SUSPENDED;
    if (context.getConfig().role() == Role.SCREEN) {
      commandLayer = VideoFrame.MAX_LAYER;
    }
    isCommandDecodable &= commandLayer >= 0;
    List<byte[]> chunks = FrameChunks.split(frame, stream.getLabel());
    for (int index = 0; index < chunks.size(); index++) {
      stream.append(
          frame.layer(),
          frame.captureTimeUs(),
          chunks.get(index),
          frame.isKeyframe() && index == 0,
          index + 1 < chunks.size(),
          isCommandDecodable && frame.layer() <= commandLayer);
    }
    if (!isCommandDecodable && commandLayer >= 0) {
      requestKeyframe(nowUs);
    }
  }

  private void updateSuspension(long nowUs) {

    isSuspended = isShed();
    needsKeyframe |= isSuspended;
    // Viewers stay silent while they believe the feed suspended, so its resumption is always
    // announced.
    boolean isNews =
        isWatched(nowUs)
            ? !isAnnouncedWatched || isSuspended != isAnnouncedSuspended
            : isAnnouncedSuspended && !isSuspended;
    if (isNews) {
      announceSoon(nowUs);
    }
  }

  private boolean isShed() {
    governor.setReserve(
        service.isPinnedFeedNearby() ? PIN_RESERVE * (1 - load.getAvailableShare()) : 0);
    return governor.getLayer() == LayerGovernor.SUSPENDED
        && !service.isPinned(context.getDeviceId());
  }

  private boolean isWatched(long nowUs) {
    return stream.hasChildren(nowUs)
        || nowUs - queriedUs < DEMAND_TIMEOUT_US
        || nowUs - demandUs < DEMAND_TIMEOUT_US;
  }

  private void requestKeyframe(long nowUs) {
    // A keyframe is three base frames' worth of airtime, so a busy channel gets fewer.
    long intervalUs =
        (long) (MIN_KEYFRAME_INTERVAL_US / Math.max(0.2, 1 - load.getNeighborhoodUtilization()));
    keyframeTimer.scheduleNoLaterThan(Math.max(nowUs, keyframeUs + intervalUs));
  }

  private void announceSoon(long nowUs) {
    announcementTimer.scheduleNoLaterThan(
        Math.max(nowUs, stream.getAnnouncedUs() + MIN_ANNOUNCEMENT_INTERVAL_US));
  }

  private void askCamera() {
    service.getListener().onKeyframeRequest();
  }

  private void announce() {
    long nowUs = context.getNowUs();
    // A camera that nobody watches has no viewer to refuse.
    isAnnouncedSuspended = isSuspended && (isAnnouncedSuspended || isWatched(nowUs));
    stream.announce(
        isAnnouncedSuspended ? Announcement.State.SUSPENDED : Announcement.State.LIVE,
        0,
        contentionTimer.isPending() ? 1 : Flooder.UNLIMITED_HOPS);
    isAnnouncedWatched = isWatched(nowUs) || nowUs < speculationEndUs;
    watchedUs = isAnnouncedWatched ? nowUs : watchedUs;
    long intervalUs =
        isAnnouncedWatched || (!isAnnouncedSuspended && nowUs - watchedUs < VIEWER_MEMORY_US)
            ? WATCHED_ANNOUNCEMENT_US
            : Transport.getIdleAnnouncementIntervalUs(service.getStreams().size());
    announcementTimer.scheduleAt(nowUs + intervalUs - context.getRandom().nextLong(intervalUs / 4));
  }
}
