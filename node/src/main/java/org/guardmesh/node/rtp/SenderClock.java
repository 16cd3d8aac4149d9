package org.guardmesh.node.rtp;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps one RTP stream's timestamps to capture times on the device clock.
 *
 * <p>A capture time is the timestamp plus the least delay seen so far, so media that waited
 * anywhere counts as old for as long as the delay lasts. Only the sender can show that its RTP
 * clock stepped: by a timestamp that decreases, or by its sender reports.
 */
final class SenderClock {
  /** Lets the least delay grow by 2,000 ppm, which covers 29.97 frames a second stamped as 30. */
  private static final int DRIFT_DIVISOR = 500;

  /** A packet older than this waited in a queue, and that must not decay as drift. */
  private static final long MAX_DRIFT_AGE_US = 100_000;

  /** A smaller decrease can come from pictures that are sent out of display order. */
  private static final long MIN_BACKWARD_STEP_US = 100_000;

  /** 48 kHz divided by each sample rate of Opus, which some senders use as their clock rate. */
  private static final Set<Integer> TICK_SCALES = Set.of(1, 2, 3, 4, 6);

  private final int clockRateHz;
  private int timestamp;
  private long arrivalUs;
  private long elapsedTicks;
  private long originUs;

  /** How many ticks at {@link #clockRateHz} one of the sender's ticks lasts. */
  private int tickScale = 1;

  private int previousAdvance;

  /** The largest lead of the sender's wall clock over its RTP clock since either last stepped. */
  private long maxLeadUs;

  private Rtcp.@Nullable SenderReport previousReport;
  private long previousReportRtpUs;

  SenderClock(int clockRateHz, int firstTimestamp, long arrivalUs) {
    this.clockRateHz = clockRateHz;
    this.arrivalUs = arrivalUs;
    timestamp = firstTimestamp;
    originUs = arrivalUs;
  }

  boolean isBackwardStep(int nextTimestamp) {
    return toMicroseconds(getAdvanceTicks(nextTimestamp)) < -MIN_BACKWARD_STEP_US;
  }

  /**
   * Returns the capture time of the next packet in sequence.
   *
   * @param durationTicks the length of the packet's media at the nominal rate, or 0 if unknown
   */
  long mapTimestamp(int nextTimestamp, int durationTicks, long nextArrivalUs) {
    int advance = nextTimestamp - timestamp;
    if (advance > 0
        && advance == previousAdvance
        && durationTicks % advance == 0
        && TICK_SCALES.contains(durationTicks / advance)) {
      tickScale = durationTicks / advance;
    }
    previousAdvance = advance;
    if (isBackwardStep(nextTimestamp)) {
      originUs += nextArrivalUs - arrivalUs; // The packet is as old as its predecessor was.
      previousReport = null;
    } else {
      if (arrivalUs - getCaptureTimeUs() <= MAX_DRIFT_AGE_US) {
        originUs += nextArrivalUs / DRIFT_DIVISOR - arrivalUs / DRIFT_DIVISOR;
      }
      elapsedTicks += getAdvanceTicks(nextTimestamp);
    }
    timestamp = nextTimestamp;
    arrivalUs = nextArrivalUs;
    originUs = Math.min(originUs, arrivalUs - toMicroseconds(elapsedTicks));
    return getCaptureTimeUs();
  }

  /**
   * Returns the capture time of a packet whose arrival time is unknown, with no credit for drift.
   */
  long extrapolateTimestamp(int nextTimestamp) {
    return getCaptureTimeUs() + toMicroseconds(getAdvanceTicks(nextTimestamp));
  }

  /** Discounts the time that the sender's RTP clock has lost against its own wall clock. */
  void addReport(Rtcp.SenderReport report) {
    long rtpUs = toMicroseconds(elapsedTicks + getAdvanceTicks(report.timestamp()));
    long leadUs = report.wallTimeUs() - rtpUs;
    if (previousReport == null) {
      maxLeadUs = leadUs;
    } else if (leadUs > maxLeadUs) {
      originUs += leadUs - maxLeadUs;
      maxLeadUs = leadUs;
    } else if (leadUs < maxLeadUs - MIN_BACKWARD_STEP_US) {
      maxLeadUs = leadUs;
      if (report.wallTimeUs() < previousReport.wallTimeUs() - MIN_BACKWARD_STEP_US) {
        // The step hides how much time has passed, so the report is as old as its predecessor was.
        long intervalUs = report.arrivalUs() - previousReport.arrivalUs();
        originUs += Math.max(0, intervalUs - (rtpUs - previousReportRtpUs));
      }
    }
    previousReport = report;
    previousReportRtpUs = rtpUs;
  }

  private long getAdvanceTicks(int nextTimestamp) {
    return (long) tickScale * (nextTimestamp - timestamp);
  }

  private long getCaptureTimeUs() {
    return originUs + toMicroseconds(elapsedTicks);
  }

  private long toMicroseconds(long ticks) {
    return ticks * 1_000_000 / clockRateHz;
  }
}
