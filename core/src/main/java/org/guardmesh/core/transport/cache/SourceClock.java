package org.guardmesh.core.transport.cache;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.BurstHeader;

/**
 * A lower bound on this node's clock as a function of a source's clock. Each verified neighbor's
 * bound is composed with the link's, so the result also dates a copy from an unverified sender.
 */
public final class SourceClock {
  /** Two clocks that each drift by 100 ppm diverge by one part in 5,000. */
  private static final long DRIFT_DIVISOR = 4_900;

  private static final int MAX_DEPTH = 255;

  /** A longer path is accepted after the shorter has been silent for this long. */
  private static final long DEPTH_TIMEOUT_US = 5_000_000;

  /** Over fewer links, the error of the bound is under a fifteenth of the age limit of voice. */
  private static final int MIN_LONG_PATH_DEPTH = 12;

  private static final int WEAK_LINK_COST = 4 * Neighbor.UNIT_COST;
  private static final int MAX_LINK_WEIGHT = 3;

  private boolean hasSample;
  private long sampleSourceUs;
  private long sampleLocalUs;
  private int depth;
  private long acceptedUs = Timer.DISTANT_PAST_US;

  /** Returns how many links this node's bound is composed of; 0 at the source. */
  public int getDepth() {
    return depth;
  }

  /** Returns whether the bound has so many links that it is worth airtime to tighten each. */
  public boolean isLongPath() {
    return depth >= MIN_LONG_PATH_DEPTH;
  }

  /**
   * Returns whether a bound over {@code linkCount} links may be used. Keeping the best of all
   * bounds would let one host's clock error circle between forwarders and grow with each turn.
   */
  boolean acceptDepth(int linkCount, long nowUs) {
    boolean isAccepted =
        linkCount <= MAX_DEPTH && (linkCount <= depth || nowUs - acceptedUs > DEPTH_TIMEOUT_US);
    if (isAccepted) {
      depth = linkCount;
      acceptedUs = nowUs;
    }
    return isAccepted;
  }

  /** Returns a lower bound on a symbol's capture time, or {@link Neighbor#UNKNOWN_TIME}. */
  public long boundCaptureUs(Neighbor sender, BurstHeader burst, boolean hasLongPaths, long nowUs) {
    if (toLocalTimeUs(burst.chunk().sourceTimeUs()) > nowUs) {
      // A capture in the future shows that a clock has exceeded the drift allowance.
      hasSample = false;
      acceptedUs = Timer.DISTANT_PAST_US;
    }
    long localUs = sender.toLocalTimeUs(burst.senderCaptureUs());
    if (localUs != Neighbor.UNKNOWN_TIME
        && localUs <= nowUs
        && acceptDepth(burst.clockDepth() + (hasLongPaths ? countLinks(sender) : 1), nowUs)) {
      addSample(burst.chunk().sourceTimeUs(), localUs);
    }
    return toLocalTimeUs(burst.chunk().sourceTimeUs());
  }

  /**
   * A weak link rarely delivers echoes, so its bound is loose. As one link, it would displace the
   * tighter bound over the good links that it spans.
   */
  private static int countLinks(Neighbor sender) {
    return sender.getMedium() == Medium.RADIO
        ? Math.min(MAX_LINK_WEIGHT, 1 + sender.getStableCost() / WEAK_LINK_COST)
        : 1;
  }

  /**
   * Records that this clock read at least {@code localUs} when the source's read {@code sourceUs}.
   */
  void addSample(long sourceUs, long localUs) {
    if (localUs > toLocalTimeUs(sourceUs)) {
      hasSample = true;
      sampleSourceUs = sourceUs;
      sampleLocalUs = localUs;
    }
  }

  /** Returns the bound for {@code sourceUs}, or {@link Neighbor#UNKNOWN_TIME} without a sample. */
  long toLocalTimeUs(long sourceUs) {
    long elapsedUs = sourceUs - sampleSourceUs;
    return hasSample
        ? sampleLocalUs + elapsedUs - Math.abs(elapsedUs) / DRIFT_DIVISOR
        : Neighbor.UNKNOWN_TIME;
  }
}
