package org.guardmesh.core.service.video;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.ChunkStore;

/**
 * Handles routed {@link FeedRequest}s. A loss affects many viewers at once, so each hop forwards
 * one request for a keyframe in place of all.
 */
final class FeedRequestHandler implements Router.Handler<FeedRequest> {
  /** A request stands for those of viewers that have lost their picture for this long. */
  private static final long AGGREGATION_US = 500_000;

  private final NodeContext context;
  private final FeedDirectory directory;
  private final Keyring keyring;
  private final BiConsumer<Integer, FeedRequest> camera;
  private final Map<Integer, Long> forwardedUsBySource = new HashMap<>(0);

  FeedRequestHandler(
      NodeContext context,
      FeedDirectory directory,
      Keyring keyring,
      BiConsumer<Integer, FeedRequest> camera) {
    this.context = context;
    this.directory = directory;
    this.keyring = keyring;
    this.camera = camera;
  }

  @Override
  public void onRouted(int origin, FeedRequest request, int hopCount) {
    camera.accept(origin, request);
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
    if (!request.hasLostPicture()) { // The feed is pushed to command, which needs no branch.
      if (!keyring.isCommand(origin)) {
        stream.onKeyframeRequest();
      }
      return true;
    }
    ChunkStore chunks = stream.getChunks();
    return isFirst
        && !(chunks.getKeySequence() > request.keySequence()
            && nowUs - chunks.getKeyKnownUs() < AGGREGATION_US);
  }
}
