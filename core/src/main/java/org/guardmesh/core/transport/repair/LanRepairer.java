package org.guardmesh.core.transport.repair;

import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.RepairRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/**
 * Requests the base chunks that the LAN has lost. A screen that is served by push is in no tree, so
 * it asks the last node that shared the stream, for the chunks that its advert lists.
 */
public final class LanRepairer {
  /** Longer than a burst takes on the LAN. */
  private static final long REQUEST_DELAY_US = 12_000;

  /** The limit after each advert. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final int MAX_REQUEST_COUNT = 8;

  private record Holder(int id, Advert advert) {}

  private final StreamParts parts;
  private final Timer timer;
  private @Nullable Holder holder;
  private int attemptCount;

  /** The oldest chunk that is neither complete nor obsolete. */
  private int firstSequence;

  /** The newest chunk whose burst is over when the timer fires. */
  private int lastSequence;

  public LanRepairer(StreamParts parts) {
    this.parts = parts;
    timer = parts.context().createTimer(this::requestMissingChunks);
  }

  /** Records the {@code advert} that {@code sender} has sent on the LAN with a symbol. */
  public void onAdvert(Neighbor sender, Advert advert, long nowUs) {
    if (holder == null) {
      firstSequence = Math.max(0, advert.newestSequence());
    }
    holder = new Holder(sender.getId(), advert);
    attemptCount = 0;
    scheduleRequests(advert, nowUs);
  }

  private void scheduleRequests(Advert advert, long nowUs) {
    if (!timer.isPending() && firstSequence <= advert.newestSequence()) {
      lastSequence = advert.newestSequence();
      timer.scheduleAt(nowUs + REQUEST_DELAY_US);
    }
  }

  private void requestMissingChunks() {
    Holder current = Objects.requireNonNull(holder);
    long nowUs = parts.context().getNowUs();
    firstSequence = Math.max(firstSequence, lastSequence - Integer.SIZE);
    int requestCount = 0;
    for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
      Chunk chunk = parts.store().findOrAdd(0, sequence, nowUs);
      if (chunk == null || chunk.isComplete() || parts.store().isObsolete(chunk, nowUs)) {
        firstSequence += sequence == firstSequence ? 1 : 0;
      } else if (current.advert().holds(sequence) && requestCount++ < MAX_REQUEST_COUNT) {
        parts
            .signaler()
            .send(
                Egress.LAN,
                MediaCounter.MEDIA_REPAIR_REQUESTS_SENT,
                new RepairRequest(
                    parts.state().getId(), current.id(), 0, sequence, chunk.getMissingCount()));
      }
    }
    if (++attemptCount < MAX_ATTEMPT_COUNT) {
      scheduleRequests(current.advert(), nowUs);
    }
  }
}
