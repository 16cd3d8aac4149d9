package org.guardmesh.core.service.video;

import java.util.SplittableRandom;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Decides when the camera is asked for a keyframe. A keyframe costs every viewer airtime and helps
 * only those that asked, so a few may come close together but not many.
 */
final class KeyframeScheduler {
  private static final long MIN_INTERVAL_US = 200_000;

  /** A keyframe of this many bytes for each second of the interval leaves time for other frames. */
  private static final long MAX_BYTES_PER_SECOND = 160_000;

  /** A cached keyframe starts new viewers for longer than the interval that this rate implies. */
  private static final double SUSTAINED_PER_SECOND = 1;

  private static final double BURST_COUNT = 2;

  /** A viewer that does not know a keyframe of this age can still fetch it from a cache. */
  private static final long REUSE_US = 500_000;

  private static final long RECOVERY_INTERVAL_US = 1_100_000;

  private static final long MEAN_DEFERRAL_US = 900_000;
  private static final long DEFERRED_SPACING_US = 1_500_000;

  private final SplittableRandom random;
  private final TokenBucket budget = new TokenBucket(SUSTAINED_PER_SECOND, BURST_COUNT);
  private final Timer timer;
  private long keyframeUs = Timer.DISTANT_PAST_US;
  private long allowedUs;
  private boolean isRequestUnanswered;

  KeyframeScheduler(NodeContext context, Runnable cameraRequest) {
    random = context.getRandom();
    timer =
        context.createTimer(
            () -> {
              onCameraRequest(context.getNowUs());
              cameraRequest.run();
            });
  }

  /**
   * Asks for a keyframe; {@code isRecovery} tells whether it can wait until the cached one is too
   * old.
   */
  void request(long nowUs, boolean isRecovery) {
    timer.scheduleNoLaterThan(
        Math.max(Math.max(nowUs, allowedUs), isRecovery ? keyframeUs + RECOVERY_INTERVAL_US : 0));
  }

  /**
   * Asks for a keyframe that can wait, for longer with a greater {@code deferral} from 0 to 1. One
   * fault hits the viewers of many feeds, whose keyframes must not all be sent at once.
   */
  void requestDeferred(long nowUs, double deferral) {
    long delayedUs = nowUs + (long) (deferral * MEAN_DEFERRAL_US * (0.5 + random.nextDouble()));
    long spacedUs = keyframeUs + RECOVERY_INTERVAL_US + (long) (deferral * DEFERRED_SPACING_US);
    request(Math.max(delayedUs, spacedUs), true);
  }

  private void onCameraRequest(long nowUs) {
    // An encoder takes a few frames to answer, and would answer each further request too.
    allowedUs = nowUs + MIN_INTERVAL_US;
    if (isRequestUnanswered) {
      allowedUs = Math.max(allowedUs, chargeBudget(nowUs));
    }
    isRequestUnanswered = true;
  }

  /** Charges a keyframe or an unanswered request, and returns when the budget allows the next. */
  private long chargeBudget(long nowUs) {
    budget.borrow(1, nowUs);
    // A camera that makes keyframes unasked must not run up a debt without end.
    return Math.min(budget.getDebtFreeUs(), nowUs + (long) (1e6 / SUSTAINED_PER_SECOND));
  }

  boolean hasRecentKeyframe(long nowUs) {
    return nowUs - keyframeUs < REUSE_US;
  }

  void onKeyframe(int byteCount, long nowUs) {
    timer.cancel();
    isRequestUnanswered = false;
    keyframeUs = nowUs;
    long debtFreeUs = chargeBudget(nowUs);
    allowedUs =
        Math.max(
            debtFreeUs,
            nowUs + Math.max(MIN_INTERVAL_US, 1_000_000L * byteCount / MAX_BYTES_PER_SECOND));
  }

  void cancel() {
    timer.cancel();
  }
}
