package org.guardmesh.core.transport.tree.credit;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.send.ChannelTiming;

/**
 * The mean number of transmissions between a stream's source and this node. A device that does not
 * watch forwards only for deeper ones, so that such devices cannot keep each other in the tree.
 */
final class SourceDepth {
  static final int UNIT = 16;
  static final int UNKNOWN = 0xffff;
  private static final int DISTANT = 9 * UNIT;
  private static final int MIN_CHAIN_DEPTH = 2 * UNIT;
  private static final double GAIN = 0.15;
  private static final long LIFETIME_US = 2_000_000;

  private final boolean isSource;
  private double depth;
  private long sampledUs = Timer.DISTANT_PAST_US;

  SourceDepth(boolean isSource) {
    this.isSource = isSource;
  }

  int get(long nowUs) {
    return isSource
        ? 0
        : nowUs - sampledUs < LIFETIME_US ? (int) Math.min(UNKNOWN, depth) : UNKNOWN;
  }

  /** Records a symbol that this node lacked, from a sender of {@code senderDepth}. */
  void onSymbol(int senderDepth, long nowUs) {
    if (senderDepth != UNKNOWN) {
      depth += (nowUs - sampledUs < LIFETIME_US ? GAIN : 1) * (senderDepth + UNIT - depth);
      sampledUs = nowUs;
    }
  }

  /** Returns whether {@code depth} lies on a long branch, far beyond the crowd around a source. */
  static boolean isDistant(int depth) {
    return depth >= DISTANT && depth != UNKNOWN;
  }

  /**
   * Returns whether few siblings can make up for a loss at {@code depth}: on a long branch, or on a
   * thin chain of devices.
   */
  static boolean isOnBranch(int depth, ChannelTiming timing) {
    return isDistant(depth) || (depth >= MIN_CHAIN_DEPTH && depth != UNKNOWN && timing.isSparse());
  }
}
