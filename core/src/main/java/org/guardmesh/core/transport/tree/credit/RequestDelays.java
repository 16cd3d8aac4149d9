package org.guardmesh.core.transport.tree.credit;

import java.util.SplittableRandom;
import org.guardmesh.core.transport.cache.Chunk;

/** How long a member waits for a chunk to complete by itself, before it asks for it. */
final class RequestDelays {
  /** The silence after which a viewer without a picture asks. */
  static final long URGENT_US = 9_000;

  // The same for others, on an idle and on a full channel. One answer to a forwarder saves many.
  private static final long FORWARDER_IDLE_US = 20_000;
  private static final long FORWARDER_LOADED_US = 80_000;
  private static final long LEAF_IDLE_US = 45_000;
  private static final long LEAF_LOADED_US = 120_000;

  // How late the next chunk may be.
  private static final long IDLE_OVERDUE_US = 45_000;
  static final long OVERDUE_US = 120_000;

  /** Where one neighbor supplies nearly everything, no other burst is worth waiting for. */
  private static final double MIN_WAIT_SHARE = 0.3;

  /** The wait is whole from this many overheard copies of each chunk on. */
  private static final double FULL_WAIT_COPY_COUNT = 1.8;

  private static final double COPY_COUNT_GAIN = 0.15;
  private static final double KEYFRAME_SHARE = 0.7;

  private final Requester.Member member;
  private final SplittableRandom random;
  private double copyCount = 1.5;
  private double jitterFactor = 1;

  RequestDelays(Requester.Member member, SplittableRandom random) {
    this.member = member;
    this.random = random;
  }

  /** Draws this node's position among the neighbors that lack the same. */
  void redraw() {
    jitterFactor = 0.6 + 0.8 * random.nextDouble();
  }

  /** Records a chunk that is old enough to have been overheard for the last time. */
  void onSettledChunk(Chunk chunk) {
    copyCount += COPY_COUNT_GAIN * (chunk.getHeardCopyCount() - copyCount);
  }

  /** Returns how long a chunk's symbols must have stopped. */
  long getSilenceUs(boolean isUrgent) {
    if (isUrgent) {
      return URGENT_US;
    }
    double share = Math.max(MIN_WAIT_SHARE, Math.min(1, 2 * copyCount / FULL_WAIT_COPY_COUNT - 1));
    return (long)
        (share
            * (member.isForwarder()
                ? TreeLoad.interpolate(FORWARDER_IDLE_US, FORWARDER_LOADED_US, member.getPressure())
                : TreeLoad.interpolate(LEAF_IDLE_US, LEAF_LOADED_US, member.getPressure())));
  }

  /** Returns the same for a member with a picture, at its position among the neighbors. */
  long getJitteredSilenceUs() {
    return (long) (jitterFactor * getSilenceUs(false));
  }

  /** Returns how much later than its interval the next chunk may arrive. */
  long getOverdueUs() {
    return (long)
        (TreeLoad.interpolate(IDLE_OVERDUE_US, OVERDUE_US, member.getPressure())
            + getJitteredSilenceUs());
  }

  /**
   * Returns when to ask. The neighbor that lacks most asks first, so that its answer serves the
   * others too.
   */
  long getDueUs(Chunk chunk, boolean isUrgent) {
    double missingShare =
        chunk.isEmpty() ? 0 : (double) chunk.getMissingCount() / chunk.getHeader().getSymbolCount();
    boolean isKeyframe = !chunk.isEmpty() && chunk.getHeader().isKeyframe();
    long silenceUs =
        (long)
            (getSilenceUs(isUrgent)
                * jitterFactor
                * (1.2 - 0.5 * missingShare)
                * (isKeyframe && !isUrgent ? KEYFRAME_SHARE : 1));
    return Math.min(chunk.getLastBurstEndUs() + silenceUs, chunk.getProgressUs() + 3 * silenceUs);
  }
}
