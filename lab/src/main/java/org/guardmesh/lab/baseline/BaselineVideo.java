package org.guardmesh.lab.baseline;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.video.FixedCameraApi;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;

/**
 * Video with periodic keyframes and no admission control. A protocol with unicast routes sends one
 * stream to each subscriber, a multicast protocol one to its group, and the others flood one stream
 * with parity.
 */
final class BaselineVideo implements VideoApi {
  private static final long SUBSCRIBE_RETRY_US = 200_000;
  private static final int RETRIES_PER_REFRESH = 5;
  private static final long SUBSCRIPTION_LIFETIME_US = 4_000_000;
  private static final long MIN_KEYFRAME_INTERVAL_US = 250_000;

  private final NodeContext context;
  private final Settings settings;
  private final Forwarder forwarder;
  private final Listener listener;
  private final Map<Integer, FeedBuffer> buffersBySource = new TreeMap<>();
  private final Map<Integer, Long> expiryUsBySubscriber = new LinkedHashMap<>();
  private final Set<String> watchedGroups = new HashSet<>();
  private final Timer subscribeTimer;
  private int subscribeRound;
  private long keyframeUs;
  private boolean hasNewSubscriber;

  BaselineVideo(Station station, Forwarder forwarder, Listener listener) {
    this.context = station.context;
    this.settings = station.settings;
    this.forwarder = forwarder;
    this.listener = listener;
    subscribeTimer = context.createTimer(this::sendSubscriptions);
    forwarder
        .getMulticast()
        .ifPresent(multicast -> multicast.addMembership(watchedGroups::contains));
  }

  private static String getGroupName(int source) {
    return "v" + source;
  }

  @Override
  public void startPublishing(String codec) {
    keyframeUs = context.getNowUs();
    forwarder
        .getMulticast()
        .ifPresent(multicast -> multicast.openStream(getGroupName(context.getDeviceId())));
  }

  /** A baseline refuses no feed, so it requests no preview. */
  @Override
  public void publishPreview(Preview preview) {}

  @Override
  public void publishFrame(VideoFrame frame) {
    long nowUs = context.getNowUs();
    if (frame.isKeyframe()) {
      keyframeUs = nowUs;
      hasNewSubscriber = false;
    } else if (nowUs - keyframeUs
        >= (hasNewSubscriber ? MIN_KEYFRAME_INTERVAL_US : settings.getUs(Setting.KEYFRAME_MS))) {
      listener.onKeyframeRequest();
    }
    if (frame.layer() > settings.get(Setting.MAX_LAYER)) {
      return;
    }
    boolean isFlooded = !forwarder.hasRoutes() && forwarder.getMulticast().isEmpty();
    List<byte[]> fragments = Fragment.encodeFrame(frame, isFlooded);
    if (!forwarder.hasRoutes()) {
      forwarder.sendToGroup(getGroupName(context.getDeviceId()), Packet.Port.VIDEO, fragments);
      return;
    }
    expiryUsBySubscriber.values().removeIf(expiryUs -> expiryUs < nowUs);
    for (int destination : expiryUsBySubscriber.keySet()) {
      fragments.forEach(fragment -> forwarder.send(destination, Packet.Port.VIDEO, fragment));
    }
  }

  @Override
  public void stopPublishing() {
    expiryUsBySubscriber.clear();
    forwarder
        .getMulticast()
        .ifPresent(multicast -> multicast.closeStream(getGroupName(context.getDeviceId())));
  }

  void onSubscription(int subscriber) {
    long expiryUs = context.getNowUs() + SUBSCRIPTION_LIFETIME_US;
    hasNewSubscriber |= expiryUsBySubscriber.put(subscriber, expiryUs) == null;
  }

  void onFragment(int source, Fragment fragment) {
    getBuffer(source).addFragment(fragment, context.getNowUs());
  }

  @Override
  public void watch(int source) {
    setWatched(source, true);
    if (forwarder.hasRoutes()) {
      subscribeTimer.scheduleAt(context.getNowUs());
    }
  }

  @Override
  public void requestKeyframe(int source) {
    // The scripted clients leave keyframe requests to the viewer's node.
  }

  @Override
  public void unwatch(int source) {
    setWatched(source, false);
  }

  private void setWatched(int source, boolean isWatched) {
    getBuffer(source).setWatched(isWatched, context.getNowUs());
    if (isWatched) {
      watchedGroups.add(getGroupName(source));
    } else {
      watchedGroups.remove(getGroupName(source));
    }
    forwarder.getMulticast().ifPresent(Routing.Multicast::refreshMemberships);
  }

  private FeedBuffer getBuffer(int source) {
    return buffersBySource.computeIfAbsent(source, unused -> new FeedBuffer(source, listener));
  }

  private void sendSubscriptions() {
    boolean isRefreshDue = ++subscribeRound % RETRIES_PER_REFRESH == 0;
    buffersBySource.forEach(
        (source, buffer) -> {
          if (buffer.isWatched()) {
            subscribeTimer.scheduleAt(context.getNowUs() + SUBSCRIBE_RETRY_US);
            if (isRefreshDue || !buffer.hasShownFrame()) {
              forwarder.send(source, Packet.Port.SUBSCRIPTION, new byte[0]);
            }
          }
        });
  }

  @Override
  public void setPinned(int source, boolean isPinned, Storage.Completion completion)
      throws RefusedException {
    throw new RefusedException("unsupported", "the baselines have no feed priorities");
  }

  @Override
  public List<Integer> getPinnedSources() {
    return List.of();
  }

  @Override
  public FixedCameraApi getFixedCameras() {
    throw new UnsupportedOperationException("a baseline has no fixed cameras");
  }

  @Override
  public List<Feed> getFeeds() {
    return List.of();
  }
}
