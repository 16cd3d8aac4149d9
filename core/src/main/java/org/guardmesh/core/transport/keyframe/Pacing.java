package org.guardmesh.core.transport.keyframe;

import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;

/** The rate of a keyframe, which takes only the airtime that the other flows leave. */
final class Pacing {
  private static final double IDLE_LOAD = 0.3;
  private static final double FULL_LOAD = 0.55;

  /** At the full rate, a keyframe fills the channel and collides with speech at every hop. */
  private static final double MAX_STRETCH = 3;

  private Pacing() {}

  /** Returns the time to allow for one symbol, which is its airtime on an idle channel. */
  static long getFrameUs(ChannelTiming timing, Grant grant) {
    double pressure =
        Math.max(0, Math.min(1, (grant.getBaseLoad() - IDLE_LOAD) / (FULL_LOAD - IDLE_LOAD)));
    return (long) (timing.getFullBurstUs(1) * (1 + (MAX_STRETCH - 1) * pressure));
  }
}
