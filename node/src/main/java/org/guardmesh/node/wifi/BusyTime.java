package org.guardmesh.node.wifi;

import org.guardmesh.core.platform.Host;
import org.jspecify.annotations.Nullable;

/**
 * Turns periodic channel surveys into a continuous, monotonic busy time.
 *
 * <p>The protocol divides differences of this counter by intervals of its own. A counter that
 * stepped at each sample would alias with them, so each sample's increase is spread over the next
 * interval: the result is the driver's counter of one interval ago.
 */
final class BusyTime {
  static final long SAMPLE_INTERVAL_US = 50_000;

  /** Some drivers update their survey only during a scan, and would report an idle channel. */
  private static final long MAX_SAMPLE_AGE_US = 500_000;

  private Nl80211.@Nullable Survey previous;
  private boolean hasIncreased;
  private long sampleTimeUs;
  private long spreadDurationUs = SAMPLE_INTERVAL_US;
  private long startBusyUs;
  private long endBusyUs;

  synchronized void addSample(long nowUs, Nl80211.Survey survey) {
    // A counter that decreases has been reset, for example by a channel change.
    if (previous != null
        && survey.activeMs() > previous.activeMs()
        && survey.busyMs() >= previous.busyMs()) {
      long activeUs = 1_000 * (survey.activeMs() - previous.activeMs());
      long busyUs = Math.min(activeUs, 1_000 * (survey.busyMs() - previous.busyMs()));
      startBusyUs = interpolateBusyUs(nowUs);
      spreadDurationUs = Math.min(activeUs, MAX_SAMPLE_AGE_US);
      endBusyUs += busyUs * spreadDurationUs / activeUs;
      sampleTimeUs = nowUs;
      hasIncreased |= busyUs > 0;
    }
    previous = survey;
  }

  /** Returns the cumulative busy time, or {@link Host#UNAVAILABLE} without a recent sample. */
  synchronized long getBusyUs(long nowUs) {
    return hasIncreased && nowUs - sampleTimeUs <= MAX_SAMPLE_AGE_US
        ? interpolateBusyUs(nowUs)
        : Host.UNAVAILABLE;
  }

  private long interpolateBusyUs(long nowUs) {
    long elapsedUs = Math.max(0, Math.min(nowUs - sampleTimeUs, spreadDurationUs));
    return startBusyUs + (endBusyUs - startBusyUs) * elapsedUs / spreadDurationUs;
  }
}
