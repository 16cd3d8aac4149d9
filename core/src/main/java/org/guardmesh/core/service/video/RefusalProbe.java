package org.guardmesh.core.service.video;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Times the probes that confirm a refusal which the source has stated. A source that dies or is cut
 * off cannot withdraw its refusal, so the refusal holds only while the source answers.
 */
final class RefusalProbe {
  /**
   * @param silenceUs the time without contact before the first probe
   * @param retryUs the least timeout of each probe
   * @param probeCount the number of unanswered probes after which the source is unreachable
   */
  private record Schedule(long silenceUs, long retryUs, int probeCount) {}

  private static final Schedule DEFAULT_SCHEDULE = new Schedule(900_000, 250_000, 3);

  /** An overloaded path has less room for probes, and loses more of them. */
  private static final Schedule OVERLOAD_SCHEDULE = new Schedule(1_400_000, 380_000, 4);

  private static final long MAX_RETRY_US = 1_000_000;

  /** Spreads the neighbors' probes, so that the first suppresses the others. */
  private static final long JITTER_US = 100_000;

  private final NodeContext context;
  private Schedule schedule = DEFAULT_SCHEDULE;
  private long contactUs = Timer.DISTANT_PAST_US;
  private long firstProbeUs;
  private long lastProbeUs;
  private long roundTripUs;
  private long jitterUs;
  private int unansweredCount;

  RefusalProbe(NodeContext context) {
    this.context = context;
  }

  /** Sets the {@code refusal} to confirm, and when the source was last heard. */
  void update(Refusal refusal, long newContactUs) {
    schedule = refusal == Refusal.NO_AIRTIME ? OVERLOAD_SCHEDULE : DEFAULT_SCHEDULE;
    if (newContactUs > contactUs) {
      roundTripUs = unansweredCount > 0 ? newContactUs - firstProbeUs : roundTripUs;
      contactUs = newContactUs;
      jitterUs = context.getRandom().nextLong(JITTER_US);
      reset();
    }
  }

  /** Forgets the unanswered probes. */
  void reset() {
    unansweredCount = 0;
  }

  /** Records a probe of this node or of a neighbor. Simultaneous ones count once. */
  void onProbe(long nowUs) {
    if (unansweredCount == 0 || nowUs - lastProbeUs > getRetryUs() / 2) {
      firstProbeUs = unansweredCount == 0 ? nowUs : firstProbeUs;
      lastProbeUs = nowUs;
      unansweredCount = Math.min(unansweredCount + 1, schedule.probeCount() + 1);
    }
  }

  /** Returns when the next probe is due. */
  long getDueUs() {
    if (unansweredCount == 0) {
      return contactUs + schedule.silenceUs() + jitterUs;
    }
    return unansweredCount > schedule.probeCount()
        ? lastProbeUs + schedule.silenceUs() + jitterUs
        : lastProbeUs + getRetryUs() + jitterUs / 4;
  }

  /** Returns whether all probes of the schedule have timed out since the last contact. */
  boolean hasTimedOut() {
    return unansweredCount > schedule.probeCount();
  }

  private long getRetryUs() {
    return Math.max(schedule.retryUs(), Math.min(MAX_RETRY_US, roundTripUs / 2));
  }
}
