package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The table of streams that this node knows, and the services that their parts share. */
public final class Transport {

  private static final int MAX_STREAM_COUNT = 512;
  private static final long SWEEP_INTERVAL_US = 1_000_000;

  private static final long VOICE_TIMEOUT_US = 3_000_000;
  private static final long SIGNAL_LIFETIME_US = 100_000;

  /** Observes the streams of one kind. */
  public interface Listener {
    /** Reports a stream that is new, or that has a new announcement. */
    void onStreamUpdated(Stream stream);

    void onStreamRemoved(Stream stream);
  }

  final NodeContext context;
  final LinkLayer link;
  final Flooder flooder;
  final CommandGradient gradient;
  final UplinkService uplink;
  private final CommandSites sites;
  final Counters<MediaCounter> counters;
  final Bottleneck bottleneck;
  final ChannelAccess channel;
  final TransitFeeds transit = new TransitFeeds();

  private final Map<Long, Stream> streams = new LinkedHashMap<>();

  /** A direct-mapped cache of {@link #streams}, whose keys would be boxed for every symbol. */
  private final @Nullable Stream[] cache = new Stream[8];

  private final Timer sweepTimer;

  private @Nullable Listener videoListener;
  private @Nullable Listener voiceListener;
  private int openedCount;

  public Transport(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      CommandGradient gradient,
      CommandSites sites,
      UplinkService uplink) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.gradient = gradient;
    this.sites = sites;
    this.uplink = uplink;
    counters = context.getCounters(MediaCounter.class);
    bottleneck = new Bottleneck(context, link);
    channel = new ChannelAccess(context, link, bottleneck);
    sweepTimer = context.createTimer(this::sweep);
    new Dispatcher(this).register(link, flooder);
  }

  public void setListeners(Listener video, Listener voice) {
    videoListener = video;
    voiceListener = voice;
  }

  /**
   * Returns how often an unwatched camera announces itself: all of them, ten times a second at
   * most.
   */
  public static long getIdleAnnouncementIntervalUs(int streamCount) {
    return Math.max(5_000_000, streamCount * 100_000L);
  }

  /** Creates a stream of which this node is the source. */
  public Stream open(boolean isVoice, String label) {
    if (streams.size() >= MAX_STREAM_COUNT) {
      evictIdleStream();
    }
    int bootTag = new WireReader(context.getBootId()).readInt();
    Stream stream =
        add(StreamId.create(context.getDeviceId(), bootTag, openedCount++, isVoice), true);
    stream.setLabel(label);
    return stream;
  }

  /** Refuses a capture time in the future, which would make a frame seem younger than it is. */
  public void checkCaptureTime(long captureTimeUs) throws RefusedException {
    if (captureTimeUs < 0 || captureTimeUs > getNowUs()) {
      throw new RefusedException(
          "invalid",
          "capture time is "
              + captureTimeUs
              + " us; it must be 0 to the node's clock, "
              + getNowUs()
              + " us");
    }
  }

  public CommandGradient getGradient() {
    return gradient;
  }

  public CommandSites getSites() {
    return sites;
  }

  /** Returns whether streams reach this node by push, so that it need not join their trees. */
  boolean isServedByPush() {
    return gradient.isCommand() && !sites.isSplit();
  }

  long getNowUs() {
    return context.getNowUs();
  }

  /** Sends a short control message of {@code stream}. */
  void signal(Stream stream, Outlet outlet, MediaCounter counter, Message message) {
    counters.increment(counter);
    outlet.send(
        link,
        stream.isVoice ? TrafficClass.SIGNAL : TrafficClass.VIDEO_SIGNAL,
        message,
        getNowUs() + SIGNAL_LIFETIME_US);
  }

  @Nullable Stream find(long id) {
    int slot = StreamId.getSource(id) % cache.length;
    Stream stream = cache[slot];
    if (stream == null || stream.id != id) {
      stream = streams.get(id);
      cache[slot] = stream;
    }
    return stream;
  }

  @Nullable Stream findOrAdd(long id) {
    Stream stream = find(id);
    if (stream != null) {
      return stream;
    }
    if (streams.size() >= MAX_STREAM_COUNT && !evictIdleStream()) {
      counters.increment(MediaCounter.MEDIA_DROPPED_TABLE_FULL);
      return null;
    }
    return add(id, false);
  }

  private Stream add(long id, boolean isSource) {
    Stream stream = new Stream(this, id, isSource);
    streams.put(id, stream);

    sweepTimer.scheduleNoLaterThan(getNowUs() + SWEEP_INTERVAL_US);
    return stream;
  }

  private boolean evictIdleStream() {
    long nowUs = getNowUs();
    Stream oldest = null;
    for (Stream stream : streams.values()) {
      if (!isOpen(stream)
          && !stream.isActive(nowUs)
          && (oldest == null || stream.getHeardUs() < oldest.getHeardUs())) {
        oldest = stream;
      }
    }
    if (oldest != null) {
      remove(oldest);
    }
    return oldest != null;
  }

  private static boolean isOpen(Stream stream) {
    return stream.isSource && stream.getState() != Announcement.State.ENDED;
  }

  private void remove(Stream stream) {
    streams.remove(stream.id);
    Arrays.fill(cache, null);
    stream.unsubscribe();
    getListener(stream).onStreamRemoved(stream);
  }

  void reportUpdate(Stream stream) {
    getListener(stream).onStreamUpdated(stream);
  }

  private Listener getListener(Stream stream) {
    return Objects.requireNonNull(stream.isVoice ? voiceListener : videoListener);
  }

  private void sweep() {
    long nowUs = getNowUs();
    for (Stream stream : new ArrayList<>(streams.values())) {
      if (!isOpen(stream)
          && nowUs - stream.getHeardUs()
              > (stream.isVoice
                  ? VOICE_TIMEOUT_US
                  : 5 * getIdleAnnouncementIntervalUs(streams.size()) / 2)) {
        remove(stream);
      } else {
        stream.window.removeExpired(nowUs);
      }
    }
    if (!streams.isEmpty()) {
      sweepTimer.scheduleAt(nowUs + SWEEP_INTERVAL_US);
    }
  }
}
