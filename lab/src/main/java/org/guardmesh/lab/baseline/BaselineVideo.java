package org.guardmesh.lab.baseline;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;

/**
 * Video with periodic keyframes and no admission control. A protocol with unicast routes sends one
 * stream to each subscriber, and the others flood one stream with parity.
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
  }

  @Override
  public void startPublishing(String codec) {
    keyframeUs = context.getNowUs();
  }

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
    expiryUsBySubscriber.values().removeIf(expiryUs -> expiryUs < nowUs);
    List<byte[]> fragments = Fragment.encodeFrame(frame, !forwarder.hasRoutes());
    for (int destination :
        forwarder.hasRoutes() ? expiryUsBySubscriber.keySet() : Set.of(Packet.Data.EVERYONE)) {
      fragments.forEach(fragment -> forwarder.send(destination, Packet.Port.VIDEO, fragment));
    }
  }

  @Override
  public void stopPublishing() {
    expiryUsBySubscriber.clear();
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
    getBuffer(source).setWatched(true, context.getNowUs());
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
    getBuffer(source).setWatched(false, context.getNowUs());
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
  public void setPinned(int source, boolean isPinned) throws RefusedException {
    throw new RefusedException("unsupported", "the baselines have no feed priorities");
  }

  @Override
  public List<Integer> getPinnedSources() {
    return List.of();
  }

  @Override
  public List<Feed> getFeeds() {
    return List.of();
  }
}
