package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Decides when a screen starts the next round of the gradient. Every round that the screen joins
 * restarts the interval, so the screens need no leader.
 */
final class RoundClock {
  /** The interval while media is bound for command. */
  static final long ACTIVE_INTERVAL_US = 900_000;

  static final long IDLE_INTERVAL_US = 4_000_000;

  /** A round crosses a venue in this time. */
  private static final long MIN_INTERVAL_US = 300_000;

  /** If all media stops for this long, its paths may have broken. */
  private static final long SILENCE_US = 250_000;

  /** Keeps the screens of one LAN from starting the same round together. */
  private static final long JITTER_US = 50_000;

  private final NodeContext context;
  private final LoadMonitor load;
  private final Timer timer;
  private final Timer silenceTimer;
  private long roundUs;
  private long requestUs = Timer.DISTANT_PAST_US;
  private long mediaUs = Timer.DISTANT_PAST_US;

  RoundClock(NodeContext context, LoadMonitor load, Runnable startRound) {
    this.context = context;
    this.load = load;
    timer = context.createTimer(startRound);
    silenceTimer = context.createTimer(this::requestRound);
    onRound();
  }

  /** Restarts the interval, because this screen or another has started a round. */
  void onRound() {
    roundUs = context.getNowUs();
    timer.cancel();
    scheduleRound(roundUs + (isActive() ? ACTIVE_INTERVAL_US : IDLE_INTERVAL_US));
  }

  /** Records a sign of media that is bound for command. */
  void onMedia() {
    boolean wasActive = isActive();
    mediaUs = context.getNowUs();
    if (!wasActive && isActive()) {
      scheduleRound(mediaUs + ACTIVE_INTERVAL_US);
    }
    silenceTimer.scheduleAt(mediaUs + SILENCE_US);
  }

  /**
   * Starts a round as soon as the last one has had time to finish. An overload stalls media too, so
   * requests at most double the rate of rounds.
   */
  void requestRound() {
    long nowUs = context.getNowUs();
    if (nowUs - requestUs >= ACTIVE_INTERVAL_US && !load.isJammed()) {
      requestUs = nowUs;
      timer.scheduleNoLaterThan(Math.max(nowUs, roundUs + MIN_INTERVAL_US));
    }
  }

  /** A jam leaves no airtime for frequent rounds. */
  private boolean isActive() {
    return context.getNowUs() - mediaUs < IDLE_INTERVAL_US && !load.isJammed();
  }

  private void scheduleRound(long latestUs) {
    timer.scheduleNoLaterThan(latestUs - context.getRandom().nextLong(JITTER_US));
  }
}
