package org.guardmesh.core.transport.keyframe;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node sends a symbol of one chunk that no neighbor has asked for. A feed's first
 * keyframe has no tree yet, and is flooded. Later ones follow the tree's credit.
 */
final class Broadcast {
  /** The flood covers the nearest 150 or so guards, and goes further only through viewers. */
  private static final double MAX_FLOOD_HOP_COUNT = 2.5;

  private static final long FLOOD_DURATION_US = 150_000;

  /** A node that has overheard this many copies is of no use, whatever it estimates. */
  private static final double MAX_FLOOD_COPY_COUNT = 4;

  private static final double MAX_TREE_COPY_COUNT = 2.5;
  private static final double MAX_CROWD_COPY_COUNT = 1.6;

  /** The mean time between the symbols of a forwarder with a credit of 1, in frames. */
  private static final double TREE_GAP_FRAME_COUNT = 3;

  /** A repair of a keyframe delays all frames after it. */
  private static final double TREE_SHARE_FACTOR = 1.2;

  /** A source sends at most this many times the chunk while no neighbor is complete. */
  private static final double MAX_SOURCE_SHARE = 3;

  private final StreamParts parts;
  private final TreeRole tree;
  private final Chunk chunk;
  private final @Nullable NeighborRanks neighborRanks;
  private double share;
  private int sentCount;
  private boolean hasCompleteNeighbor;
  private boolean isTopUpDue;
  private boolean isFlooded;
  private long floodDueUs = Timer.NEVER;
  private long treeDueUs = Timer.NEVER;

  Broadcast(StreamParts parts, LinkLayer link, TreeRole tree, Chunk chunk) {
    this.parts = parts;
    this.tree = tree;
    this.chunk = chunk;
    neighborRanks =
        parts.store().getKeySequence() <= 0
            ? new NeighborRanks(link, chunk.getHeader().getSymbolCount())
            : null;
  }

  long getDueUs() {
    return Math.min(floodDueUs, treeDueUs);
  }

  boolean isFlooded() {
    return isFlooded;
  }

  void startFlood() {
    isFlooded = true;
  }

  /** Makes this node send at least {@code minShare} of the chunk. */
  void raiseShare(double minShare) {
    share = Math.max(share, minShare);
  }

  /** Adopts the tree's credit. Credit that is gained after the chunk has passed does not apply. */
  void onRankRaised(long nowUs) {
    double credit = tree.getForwardedShare(nowUs);
    raiseShare(credit * TREE_SHARE_FACTOR);
  }

  void onOverheard(Neighbor sender, Recoding recoding) {
    isFlooded |= recoding.isFlooded();
    if (neighborRanks != null) {
      neighborRanks.onOverheard(sender, recoding.rank());
    }
  }

  /** Neighbors that recode cannot complete each other until one has all of the source's symbols. */
  void onReport(Neighbor sender, int rank) {
    hasCompleteNeighbor |= rank == chunk.getHeader().getSymbolCount();
    isTopUpDue =
        parts.state().isSource()
            && !hasCompleteNeighbor
            && sentCount < MAX_SOURCE_SHARE * chunk.getRank();
    if (neighborRanks != null) {
      neighborRanks.onReport(sender, rank);
    }
  }

  void onSent() {
    sentCount++;
    isTopUpDue = false;
    treeDueUs = Timer.NEVER;
    if (neighborRanks != null) {
      neighborRanks.onSent(chunk.getRank());
    }
  }

  /** Recomputes {@link #getDueUs} after any of the events above. */
  void update(long nowUs) {
    long frameUs = Pacing.getFrameUs(parts.timing(), parts.grant());
    long delayUs =
        neighborRanks != null && isInFlood(nowUs)
            ? neighborRanks.drawDelayUs(chunk.getRank(), frameUs, parts.context().getRandom())
            : Timer.NEVER;
    floodDueUs = delayUs == Timer.NEVER ? delayUs : nowUs + delayUs;
    if (!isShareUnsent()) {
      treeDueUs = Timer.NEVER;
    } else if (parts.state().isSource()) {
      treeDueUs = nowUs;
    } else if (treeDueUs == Timer.NEVER) {
      long meanUs = (long) (TREE_GAP_FRAME_COUNT * frameUs / Math.min(1, share));
      treeDueUs = nowUs + parts.timing().drawUs(2 * meanUs);
    }
  }

  private boolean isInFlood(long nowUs) {
    return nowUs - chunk.getDiscoveredUs() < FLOOD_DURATION_US
        && chunk.getHeardCopyCount() < MAX_FLOOD_COPY_COUNT
        && (tree.isViewer() || (isFlooded && tree.getHopCount(nowUs) <= MAX_FLOOD_HOP_COUNT));
  }

  /** More symbols than the rank would be dependent, so a share above 1 waits for the full rank. */
  private boolean isShareUnsent() {
    double targetCount = (chunk.isComplete() ? share : Math.min(1, share)) * chunk.getRank();
    double maxCopyCount = parts.timing().isCrowded() ? MAX_CROWD_COPY_COUNT : MAX_TREE_COPY_COUNT;
    // What a source overhears are its own symbols, recoded.
    return isTopUpDue
        || (sentCount + 1 <= targetCount
            && (parts.state().isSource() || chunk.getHeardCopyCount() < maxCopyCount));
  }
}
