package org.guardmesh.core.airtime;

import org.guardmesh.core.platform.Timer;

/**
 * Makes this node yield briefly to a burst that it hears, when the burst cannot wait for a notice.
 */
final class Preemption {
  private static final double PINNED_DELAY_US = 20_000;
  private static final long PINNED_DURATION_US = 400_000;
  private static final double KEYFRAME_DELAY_US = 8_000;
  private static final long KEYFRAME_DURATION_US = 200_000;

  /** A feed beside one talker pauses its own enhancement for a keyframe. */
  private static final int MIN_KEYFRAME_FLOW_COUNT = 3;

  private long pinnedEndUs = Timer.DISTANT_PAST_US;
  private long keyframeEndUs = Timer.DISTANT_PAST_US;

  void onBaseFrame(long rank, boolean isKeyframe, int flowCount, double hopDelayUs, long nowUs) {
    if (FlowRank.getFlowClass(rank) == FlowClass.PINNED_BASE && hopDelayUs > PINNED_DELAY_US) {
      pinnedEndUs = nowUs + PINNED_DURATION_US;
    }
    if (isKeyframe && flowCount >= MIN_KEYFRAME_FLOW_COUNT && hopDelayUs > KEYFRAME_DELAY_US) {
      keyframeEndUs = nowUs + KEYFRAME_DURATION_US;
    }
  }

  /** Routine video yields to a delayed pinned feed, and enhancement to any feed's keyframe. */
  long getCutoff(long nowUs) {
    if (nowUs < pinnedEndUs) {
      return FlowRank.getFirst(FlowClass.BASE);
    }
    return nowUs < keyframeEndUs ? FlowRank.getFirst(FlowClass.LAYER_1) : FlowRank.NO_CUTOFF;
  }
}
