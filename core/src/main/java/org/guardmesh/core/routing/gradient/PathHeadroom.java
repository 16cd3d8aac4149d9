package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;

/**
 * The airtime that is left on the radio path to command: the least of this node's own, and of the
 * mean of what the neighbors that would forward its parts advertise.
 */
public final class PathHeadroom {
  /** Each advert moves the mean this much. A node hears a few dozen a second. */
  private static final double GAIN = 0.25;

  /** A neighbor with less progress rarely forwards this node's parts. */
  static final int MIN_PROGRESS = AnypathCost.UNIT / 2;

  private final RadioAirtime airtime;
  private double headroom = 0.4;
  private double level = FlowRank.MAX_LEVEL;

  PathHeadroom(RadioAirtime airtime) {
    this.airtime = airtime;
  }

  /** Returns the least {@link RadioAirtime#getFeedHeadroom} on the path. */
  public double getHeadroom() {
    return Math.min(headroom, airtime.getFeedHeadroom());
  }

  /** Returns the least {@link RadioAirtime#getSustainedLevel} on the path. */
  public double getLevel() {
    return Math.min(level, airtime.getSustainedLevel());
  }

  void onAdvert(GradientAdvert advert, int ownCost) {
    if (advert.anypathCost() <= ownCost - MIN_PROGRESS) {
      headroom += GAIN * (advert.headroom() - headroom);
      level += GAIN * (advert.level() - level);
    }
  }
}
