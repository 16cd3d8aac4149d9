package org.guardmesh.core.routing.gradient;

import java.util.HashMap;
import java.util.Map;

/**
 * Tracks the counter of each {@link Site}, whose advance proves that a mesh path exists. A counter
 * wraps, so it is compared as a serial number (RFC 1982).
 */
final class CommandTicks {
  /** A path that has brought no new tick for this long does not exist. */
  static final long PATH_TIMEOUT_US = 2_000_000;

  /** Cheaper neighbors that are this silent and this far behind a costlier one lead to a break. */
  private static final int BREAK_INTERVALS = 3;

  private static final long MIN_BREAK_TIMEOUT_US = 450_000;

  /** A neighbor that got the last ticks late repeats one that is at most this far behind. */
  private static final int MAX_REMNANT_LAG_TICKS = 32;

  /** Each hop can pass those ticks on almost {@link #PATH_TIMEOUT_US} late. */
  private static final long REMNANT_TIMEOUT_US = 5 * PATH_TIMEOUT_US;

  private static final int MIN_BREAK_TICKS = 4;
  private static final int MAX_SITE_COUNT = 256;

  private static final long NEVER_US = Long.MIN_VALUE / 2;

  /** The newest tick of one site from any neighbor. */
  private static final class SiteCounter {
    int tick;
    long advancedUs;
    long heardUs = NEVER_US;
  }

  private final Map<Integer, SiteCounter> countersBySite = new HashMap<>();

  /** The counter that this node advances if it is a tick source. */
  private int ownTick;

  /** When any site's counter last advanced, which proves that some path exists. */
  private long newestUs = NEVER_US;

  /** The newest tick from a cheaper neighbor, which proves that this node's own paths exist. */
  private int pathTick;

  private Site pathSite = Site.COMPLETE;
  private long pathUs;

  /** The last tick that came over a path that then broke. */
  private int staleTick;

  private int staleSiteId;
  private long staleRound;
  private long breakUs = NEVER_US;

  long getAgeUs(long nowUs) {
    return nowUs - newestUs;
  }

  int getPathTick() {
    return pathTick;
  }

  Site getPathSite() {
    return pathSite;
  }

  /**
   * Returns the next tick. The tick sources of {@code site} share the counter by taking the
   * maximum.
   */
  int advance(Site site) {
    pathSite = site;
    pathTick = ++ownTick;
    return pathTick;
  }

  /** Moves a tick source's counter up to a neighbor's. */
  void catchUp(int tick) {
    ownTick = tick - ownTick > 0 ? tick : ownTick;
  }

  /**
   * Records the tick of a neighbor that has a path. After a long silence any tick counts, as the
   * counter may have restarted and every remnant of the old path has timed out.
   */
  void onTick(GradientAdvert advert, long nowUs) {
    SiteCounter counter = countersBySite.get(advert.site().id());
    if (counter == null) {
      if (countersBySite.size() == MAX_SITE_COUNT) {
        countersBySite.clear();
      }
      counter = new SiteCounter();
      countersBySite.put(advert.site().id(), counter);
    }
    int lagTicks = counter.tick - advert.sequence();
    long restartSilenceUs =
        lagTicks <= MAX_REMNANT_LAG_TICKS ? REMNANT_TIMEOUT_US : 2 * PATH_TIMEOUT_US;
    if (lagTicks < 0 || nowUs - Math.min(newestUs, counter.heardUs) > restartSilenceUs) {
      counter.tick = advert.sequence();
      counter.advancedUs = nowUs;
      ownTick = counter.tick;
      newestUs = nowUs;
    }
    counter.heardUs = nowUs;
  }

  /** Records a new round, which proves a path as a new tick does. */
  void onRound(long nowUs) {
    newestUs = nowUs;
  }

  /** Records a tick from a cheaper neighbor. */
  void onPathTick(GradientAdvert advert, long nowUs) {
    pathSite = advert.site();
    pathTick = advert.sequence();
    pathUs = nowUs;
  }

  /** The counters of two sites are unrelated, so their ticks are compared by arrival time. */
  boolean isFresherThanPath(GradientAdvert advert) {
    if (advert.site().id() == pathSite.id()) {
      return advert.sequence() - pathTick > 0;
    }
    SiteCounter counter = countersBySite.get(advert.site().id());
    return counter != null && counter.tick == advert.sequence() && counter.advancedUs > pathUs;
  }

  /** Returns whether the next tick is overdue, and none has arrived since {@code timeUs}. */
  boolean isOverdueSince(long timeUs, long beaconIntervalUs, long nowUs) {
    return newestUs < timeUs && getAgeUs(nowUs) >= getBreakTimeoutUs(beaconIntervalUs);
  }

  /** Returns whether {@code advert}, from a neighbor that is not cheaper, reveals a break. */
  boolean revealsBreak(GradientAdvert advert, long beaconIntervalUs, long nowUs) {
    return nowUs - pathUs >= getBreakTimeoutUs(beaconIntervalUs)
        && (advert.site().id() == pathSite.id()
            ? advert.sequence() - pathTick >= MIN_BREAK_TICKS
            : isFresherThanPath(advert));
  }

  private static long getBreakTimeoutUs(long beaconIntervalUs) {
    return Math.max(MIN_BREAK_TIMEOUT_US, BREAK_INTERVALS * beaconIntervalUs);
  }

  /** Marks the ticks so far as stale, and follows the path that has brought {@code advert}. */
  void onBreak(GradientAdvert advert, long nowUs) {
    staleSiteId = pathSite.id();
    staleTick = pathTick;
    staleRound = advert.round();
    breakUs = nowUs;
    onPathTick(advert, nowUs);
  }

  boolean isStale(GradientAdvert advert, long nowUs) {
    return advert.site().id() == staleSiteId
        && advert.round() <= staleRound
        && advert.sequence() - staleTick <= 0
        && nowUs - breakUs < PATH_TIMEOUT_US;
  }
}
