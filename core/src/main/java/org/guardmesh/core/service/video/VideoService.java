package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.LayerGovernor;
import org.guardmesh.core.transport.MediaCounter;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/** The video API of one node: its camera, its viewers, and command's demand and pins. */
public final class VideoService implements VideoApi, Transport.Listener {
  static final int MAX_WATCH_COUNT = 128;

  /** A watched source that has sent no data and no announcement for this long is unreachable. */
  static final long SILENCE_TIMEOUT_US = 2_000_000;

  /** Command repeats its demand several times a second; without it, pins lapse at guards. */
  private static final long DEMAND_TIMEOUT_US = 5_000_000;

  private static final long CAMERA_OFF_INTERVAL_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Transport transport;
  private final Keyring keyring;
  private final VideoApi.Listener listener;
  private final Map<Integer, Viewer> viewers = new TreeMap<>();
  private final Set<Stream> streams = new LinkedHashSet<>();
  private final @Nullable CommandPost commandPost;
  private @Nullable Publisher publisher;
  private @Nullable Demand demand;
  private long demandUs = Stream.LONG_AGO_US;
  private @Nullable PinList pins;
  private long pinsChangedUs = Stream.LONG_AGO_US;
  private long cameraOffUs = Stream.LONG_AGO_US;

  public VideoService(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Transport transport,
      Keyring keyring,
      VideoApi.Listener listener) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.transport = transport;
    this.keyring = keyring;
    this.listener = listener;
    commandPost =
        context.getConfig().role() == Role.SCREEN
            ? new CommandPost(this, context, link, flooder, transport.getSites())
            : null;
    flooder.register(
        FeedQuery.TYPE,
        (origin, query, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onQuery(origin, query);
          }
        });
    flooder.register(
        ResendRequest.TYPE,
        (origin, request, sender, cost, isFirstCopy) -> {
          if (isFirstCopy
              && publisher != null
              && request.source() == context.getDeviceId()
              && keyring.isCommand(origin)) {
            publisher.onResendRequest(request.sequence());
          }
        });
    flooder.register(
        CameraOff.TYPE, (origin, message, sender, cost, isFirstCopy) -> onCameraOff(origin));
    flooder.register(
        Demand.TYPE,
        (origin, copy, sender, cost, isFirstCopy) -> {
          if (keyring.isCommand(origin)) {
            transport.getGradient().onCommandFlood(sender, cost, isFirstCopy);
            if (isFirstCopy) {
              onDemand(origin, copy);
            }
          }
        });
  }

  @Override
  public void startPublishing(String codec) throws RefusedException {
    Announcement.checkLabel("codec", codec);
    stopPublishing();
    Stream stream = transport.open(false, codec);
    publisher = new Publisher(this, context, link.getLoadMonitor(), transport, stream);
    if (demand != null && context.getNowUs() - demandUs < DEMAND_TIMEOUT_US) {
      passDemandToCamera(demand);
    }
    onStreamUpdated(stream);
  }

  @Override
  public void publishFrame(VideoFrame frame) throws RefusedException {
    if (publisher == null) {
      throw new RefusedException(
          "not_publishing", "frame " + frame.number() + " arrived while the camera is off");
    }
    if (frame.payload().length > VideoFrame.MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          "too_large",
          "frame has "
              + frame.payload().length
              + " bytes; the limit is "
              + VideoFrame.MAX_PAYLOAD_BYTES);
    }
    if (frame.layer() < 0 || frame.layer() > (frame.isKeyframe() ? 0 : VideoFrame.MAX_LAYER)) {
      throw new RefusedException(
          "invalid",
          "layer is "
              + frame.layer()
              + "; it must be 0 to "
              + VideoFrame.MAX_LAYER
              + ", and 0 for a keyframe");
    }
    if (frame.reference() < VideoFrame.NO_REFERENCE || frame.reference() >= frame.number()) {
      throw new RefusedException(
          "invalid",
          "reference " + frame.reference() + " does not precede frame number " + frame.number());
    }
    transport.checkCaptureTime(frame.captureTimeUs());
    publisher.publish(frame);
  }

  @Override
  public void stopPublishing() {
    if (publisher != null) {
      publisher.stop();
    }
    publisher = null;
  }

  @Override
  public void watch(int source) {
    unwatch(source);
    if (!keyring.mayWatch(context.getDeviceId())) {
      listener.onVideoRefused(source, "forbidden");
    } else if (viewers.size() >= MAX_WATCH_COUNT) {
      listener.onVideoRefused(source, "no_airtime");
    } else {
      Viewer viewer = new Viewer(this, context, source);
      viewers.put(source, viewer);
      Stream stream = findStream(source);
      if (stream != null) {
        viewer.offer(stream);
      }
      if (commandPost != null) {
        commandPost.onInterestChanged();
      }
    }
  }

  @Override
  public void unwatch(int source) {
    Viewer viewer = viewers.remove(source);
    if (viewer != null) {
      viewer.close();
    }
  }

  @Override
  public void requestKeyframe(int source) {
    Viewer viewer = viewers.get(source);
    if (viewer != null) {
      viewer.requestKeyframe();
    }
  }

  @Override
  public void setPinned(int source, boolean isPinned) throws RefusedException {
    if (commandPost == null) {
      throw new RefusedException("forbidden", "only a screen can pin a feed");
    }
    if (source < 1 || source > 0xffff) {
      throw new RefusedException("invalid", "source is " + source + "; it must be 1 to 65535");
    }
    Set<Integer> sources = new TreeSet<>();
    if (pins != null) {
      Arrays.stream(pins.sources()).forEach(sources::add);
    }
    if (isPinned) {
      sources.add(source);
    } else {
      sources.remove(source);
    }
    if (sources.size() > PinList.MAX_COUNT) {
      throw new RefusedException(
          "too_large", "at most " + PinList.MAX_COUNT + " feeds can be pinned");
    }
    mergePins(
        PinList.create(
            keyring,
            pins == null ? 1 : pins.version() + 1,
            sources.stream().mapToInt(Integer::intValue).toArray()));
  }

  @Override
  public List<Feed> getFeeds() {
    Map<Integer, Feed> feeds = new TreeMap<>();
    for (Stream stream : streams) {
      if (stream.getState() != Announcement.State.ENDED) {
        feeds.put(
            stream.getSource(),
            new Feed(
                stream.getSource(),
                stream.getLabel(),
                isPinned(stream.getSource()),
                stream.isForwarding()));
      }
    }
    return new ArrayList<>(feeds.values());
  }

  @Override
  public void onStreamUpdated(Stream stream) {
    streams.add(stream);
    Viewer viewer = viewers.get(stream.getSource());
    if (viewer != null) {
      viewer.offer(stream);
    }
  }

  @Override
  public void onStreamRemoved(Stream stream) {
    streams.remove(stream);
    Viewer viewer = viewers.get(stream.getSource());
    if (viewer != null) {
      viewer.onStreamRemoved(stream);
    }
  }

  VideoApi.Listener getListener() {
    return listener;
  }

  Collection<Stream> getStreams() {
    return streams;
  }

  /** Returns the source's live stream that showed life most recently, if any. */
  @Nullable Stream findStream(int source) {
    Stream latest = null;
    for (Stream stream : streams) {
      if (stream.getSource() == source
          && stream.getState() != Announcement.State.ENDED
          && (latest == null || stream.getAliveUs() >= latest.getAliveUs())) {
        latest = stream;
      }
    }
    return latest;
  }

  int[] getWatchedSources() {
    return viewers.keySet().stream()
        .filter(source -> source >= 1 && source <= 0xffff)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  boolean isCommand(int deviceId) {
    return keyring.isCommand(deviceId);
  }

  boolean isRefusedAtCommand(int source) {
    return commandPost != null
        && demand != null
        && context.getNowUs() - demandUs < DEMAND_TIMEOUT_US
        && demand.getLayer(source) == LayerGovernor.SUSPENDED;
  }

  @Nullable PinList getPins() {
    return pins;
  }

  boolean hasPinnedFeed() {
    return pins != null && pins.sources().length > 0;
  }

  boolean hasRecentPinChange() {
    return context.getNowUs() - pinsChangedUs < DEMAND_TIMEOUT_US;
  }

  boolean isPinned(int source) {
    return pins != null
        && pins.contains(source)
        && (commandPost != null || context.getNowUs() - demandUs < DEMAND_TIMEOUT_US);
  }

  /** Returns whether this node overhears a pinned feed. */
  boolean isPinnedFeedNearby() {
    long nowUs = context.getNowUs();
    return pins != null
        && streams.stream()
            .anyMatch(
                stream ->
                    isPinned(stream.getSource())
                        && nowUs - stream.getProgressUs() < DEMAND_TIMEOUT_US);
  }

  void mergePins(@Nullable PinList candidate) {
    boolean hasLapsed = commandPost == null && context.getNowUs() - demandUs >= DEMAND_TIMEOUT_US;
    if (candidate != null
        && (pins == null || hasLapsed || candidate.supersedes(pins))
        && candidate.isAuthentic(keyring)) {
      pins = candidate;
      pinsChangedUs = context.getNowUs();
      if (commandPost != null) {
        commandPost.onInterestChanged();
      }
    }
  }

  void applyDemand(Demand newDemand) {
    if (commandPost == null && newDemand.pins() == null) {
      pins = null;
    }
    mergePins(newDemand.pins());
    demand = newDemand;
    demandUs = context.getNowUs();
    passDemandToCamera(newDemand);
  }

  void sendQuery(FeedQuery query, int hopLimit) {
    if (query.source() == context.getDeviceId()) {
      if (publisher == null) {
        onCameraOff(query.source());
      } else {
        publisher.onQuery(query);
      }
    } else {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_QUERIES_SENT);
      flooder.flood(TrafficClass.VIDEO_SIGNAL, query, hopLimit);
    }
  }

  private void passDemandToCamera(Demand current) {
    int layer = current.getLayer(context.getDeviceId());
    if (publisher != null && layer != Demand.NOT_DEMANDED) {
      publisher.onDemand(layer);
    }
  }

  private void onDemand(int origin, Demand copy) {
    transport.getSites().onScreenFlood(origin);
    applyDemand(copy);
    if (commandPost != null) {
      commandPost.onDemand(origin, copy);
    }
  }

  private void onQuery(int origin, FeedQuery query) {
    Viewer viewer = viewers.get(query.source());
    if (viewer != null) {
      viewer.onQueryOverheard(query);
    }
    if (query.source() != context.getDeviceId() || !keyring.mayWatch(origin)) {
      return;
    }
    if (publisher != null) {
      publisher.onQuery(query);
    } else if (context.getNowUs() - cameraOffUs > CAMERA_OFF_INTERVAL_US) {
      cameraOffUs = context.getNowUs();
      flooder.flood(TrafficClass.VIDEO_SIGNAL, new CameraOff(), Flooder.UNLIMITED_HOPS);
    }
  }

  private void onCameraOff(int source) {
    Viewer viewer = viewers.get(source);
    if (viewer != null) {
      viewer.onCameraOff();
    }
  }
}
