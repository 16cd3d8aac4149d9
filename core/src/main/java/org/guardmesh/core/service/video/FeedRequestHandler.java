package org.guardmesh.core.service.video;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.metrics.MediaCounter;

/**
 * Takes {@link FeedRequest}s to the source. A loss affects many viewers at once, so each hop
 * forwards one request for a keyframe in place of all.
 *
 * <p>Routes lag behind a moving crowd, whereas floods and the feed's tree follow it. If the feed's
 * chunks arrive but a request has brought no keyframe, the next request is therefore flooded. The
 * two ways then alternate, because a crash can also break a flood.
 */
final class FeedRequestHandler implements Router.Handler<FeedRequest> {
  /** A request stands for those of viewers that have lost their picture for this long. */
  private static final long AGGREGATION_US = 500_000;

  /** A request that reaches the source brings news of a keyframe in this time. */
  private static final long ANSWER_TIMEOUT_US = 400_000;

  /** The keyframe that requests have named as their newest, and when they were first made. */
  private record Attempt(long streamId, int keySequence, long startUs) {}

  private final NodeContext context;
  private final Router router;
  private final Flooder flooder;
  private final Map<Integer, Attempt> attemptsBySource = new HashMap<>(0);
  private final FeedDirectory directory;
  private final Keyring keyring;
  private final BiConsumer<Integer, FeedRequest> camera;
  private final Map<Integer, Long> forwardedUsBySource = new HashMap<>(0);

  FeedRequestHandler(
      NodeContext context,
      RoutingService routing,
      FeedDirectory directory,
      Keyring keyring,
      BiConsumer<Integer, FeedRequest> camera) {
    this.context = context;
    this.directory = directory;
    this.keyring = keyring;
    this.camera = camera;
    router = routing.getRouter();
    flooder = routing.getFlooder();
    router.register(FeedRequest.TYPE, this);
    flooder.register(
        FeedRequest.TYPE,
        (origin, request, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onFlooded(origin, request);
          }
        });
  }

  /** Sends the request of a local viewer. */
  void send(FeedRequest request) {
    if (!recordAttempt(request)) {
      router.send(FeedId.getDeviceId(request.source()), TrafficClass.VIDEO_SIGNAL, request);
    } else {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_QUERIES_FLOODED);
      attemptsBySource.remove(request.source());
      flooder.flood(TrafficClass.VIDEO_SIGNAL, request, Flooder.UNLIMITED_HOPS);
    }
  }

  /** Records the request of a neighboring viewer, which stands for this node's own. */
  void onOverheard(FeedRequest request) {
    recordAttempt(request);
  }

  /** Returns whether the feed arrives, but earlier requests like {@code request} had no effect. */
  private boolean recordAttempt(FeedRequest request) {
    Stream stream = directory.find(request.source());
    long nowUs = context.getNowUs();
    if (stream == null
        || !request.needsKeyframe()
        || nowUs - stream.getChunks().getLastSymbolUs() > ANSWER_TIMEOUT_US) {
      return false;
    }
    int keySequence = stream.getChunks().getKeySequence();
    Attempt attempt = attemptsBySource.get(request.source());
    if (attempt == null
        || attempt.streamId() != stream.getId()
        || attempt.keySequence() != keySequence) {
      attemptsBySource.put(request.source(), new Attempt(stream.getId(), keySequence, nowUs));
      return false;
    }
    return nowUs - attempt.startUs() >= ANSWER_TIMEOUT_US;
  }

  private void onFlooded(int origin, FeedRequest request) {
    if (FeedId.getDeviceId(request.source()) == context.getDeviceId()) {
      camera.accept(origin, request);
    } else {
      attemptsBySource.remove(request.source());
    }
  }

  @Override
  public void onRouted(int origin, FeedRequest request, int hopCount) {
    camera.accept(origin, request);
  }

  /** The keyframe returns along the request's path. Command gets it along the gradient instead. */
  @Override
  public void onHop(int origin, FeedRequest request, Neighbor previousHop) {
    Stream stream = directory.find(request.source());
    if (stream != null
        && request.needsKeyframe()
        && !request.hasLostPicture()
        && !keyring.isCommand(origin)
        && previousHop.getMedium() == Medium.RADIO) {
      stream.onKeyframeRequest(previousHop, request.keySequence());
    }
  }

  @Override
  public boolean isFloodable(int origin, FeedRequest request) {
    return request.needsAnnouncement()
        || (request.needsKeyframe() && (!request.hasLostPicture() || keyring.isCommand(origin)));
  }

  @Override
  public boolean onTransit(int origin, FeedRequest request) {
    Stream stream = directory.find(request.source());
    if (stream == null || !request.needsKeyframe() || request.needsAnnouncement()) {
      return true;
    }
    long nowUs = context.getNowUs();
    forwardedUsBySource.values().removeIf(forwardedUs -> nowUs - forwardedUs > AGGREGATION_US);
    boolean isFirst = forwardedUsBySource.putIfAbsent(request.source(), nowUs) == null;
    if (!request.hasLostPicture()) {
      return true;
    }
    ChunkStore chunks = stream.getChunks();
    return isFirst
        && !(chunks.getKeySequence() > request.keySequence()
            && nowUs - chunks.getKeyKnownUs() < AGGREGATION_US);
  }
}
