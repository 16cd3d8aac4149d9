package org.guardmesh.core.service.video;

import java.util.Collection;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.transport.Stream;

/**
 * Overlaps the join of a restarted guard with its key check, through {@link KeyframeHint}s. The
 * neighbors request a keyframe, and the guard's passive link layer buffers its symbols.
 */
final class KeyframePrefetcher {
  /** Just over the interval at which a neighbor repeats an urgent echo. */
  private static final long HINT_INTERVAL_US = 105_000;

  /** Limits the hints that cause a keyframe request, since a hint can be replayed. */
  private static final double REQUESTS_PER_SECOND = 1;

  private final NodeContext context;
  private final LinkLayer link;
  private final FeedDirectory directory;
  private final Collection<Viewer> viewers;
  private final TokenBucket requestBudget = new TokenBucket(REQUESTS_PER_SECOND, 1);
  private final Timer timer;

  /** Creates the prefetcher of a guard, whose current watches {@code viewers} is a view of. */
  KeyframePrefetcher(
      NodeContext context, LinkLayer link, FeedDirectory directory, Collection<Viewer> viewers) {
    this.context = context;
    this.link = link;
    this.directory = directory;
    this.viewers = viewers;
    timer = context.createTimer(this::sendHint);
    link.registerReplaySafe(KeyframeHint.TYPE, (sender, hint) -> onHint(sender));
  }

  void onWatch() {
    if (!timer.isPending()) {
      sendHint();
    }
  }

  private void sendHint() {
    if (link.isPassive() && isGuard()) {
      link.sendHello(new KeyframeHint());
      timer.scheduleAt(context.getNowUs() + HINT_INTERVAL_US);
    }
  }

  private void onHint(Neighbor sender) {
    // The guard can date the buffered symbols only with a forwarder's echo.
    if (directory.getStreams().stream().anyMatch(Stream::isForwarding)) {
      link.sendEchoSoon(sender);
    }
    if (isGuard() && requestBudget.tryTake(1, context.getNowUs())) {
      viewers.forEach(Viewer::prefetchKeyframe);
    }
  }

  /**
   * Guards near each other watch the same feeds, whereas a screen watches those of the whole venue.
   */
  private boolean isGuard() {
    return context.getConfig().role() == Role.GUARD;
  }
}
