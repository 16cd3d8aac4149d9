package org.guardmesh.node.rtp;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** Shows what one input discards: in the counters, the log, the status and the evidence. */
final class InputMonitor {
  static final String LOSS_DETAIL = "packets were lost before they reached the input";

  /** A gap that lasts is passed on in parts of this length, so that a crash loses little of it. */
  private static final long GAP_FLUSH_INTERVAL_US = 1_000_000;

  /** A gap extends to an adjacent frame within this time. A longer interval is a pause. */
  private static final long MAX_FRAME_INTERVAL_US = 2_000_000;

  /** Receives the periods, on the device clock, whose media the input has not stored. */
  interface GapListener {
    void onGap(long startUs, long endUs, String cause);
  }

  private static final class Cause {
    final RateLimitedLog log = new RateLimitedLog();
    long count;
    long lastUs;
    String detail = "";
  }

  private final String setting;
  private final Counters<RtpCounter> counters;
  private final LongSupplier clockUs;
  private final GapListener gapListener;
  private final Map<RtpCounter, Cause> causes = new EnumMap<>(RtpCounter.class);
  private long frameCount;
  private long lastFrameUs;
  private long lastStoredUs = Timer.DISTANT_PAST_US;

  /** The time of the last stored frame, or of the last discard in a gap. */
  private long accountedUntilUs = Timer.DISTANT_PAST_US;

  private @Nullable String gapCause;
  private long gapStartUs;

  /** {@code setting} is the configuration key of the input. */
  InputMonitor(
      String setting,
      Counters<RtpCounter> counters,
      LongSupplier clockUs,
      GapListener gapListener) {
    this.setting = setting;
    this.counters = counters;
    this.clockUs = clockUs;
    this.gapListener = gapListener;
  }

  /** Reports a discard that leaves the evidence complete, such as that of a duplicate packet. */
  void reportDiscard(RtpCounter counter, String detail) {
    counters.increment(counter);
    Cause cause = causes.computeIfAbsent(counter, unused -> new Cause());
    cause.count++;
    cause.lastUs = clockUs.getAsLong();
    cause.detail = detail;
    cause.log.warn("RTP: " + setting + ": " + detail);
  }

  /** Reports a discard of media that the evidence lacks. */
  void reportGap(RtpCounter counter, String detail) {
    reportDiscard(counter, detail);
    extendGap(detail);
  }

  /** Extends the gap in the evidence to the present. A new gap gets {@code cause}. */
  void extendGap(String cause) {
    extendGap(cause, 0);
  }

  /** Does the same for missing media that is known to last {@code durationUs}. */
  void extendGap(String cause, long durationUs) {
    long nowUs = clockUs.getAsLong();
    if (gapCause == null) {
      long startUs = nowUs - durationUs;
      gapCause = cause;
      gapStartUs = startUs - accountedUntilUs <= MAX_FRAME_INTERVAL_US ? accountedUntilUs : startUs;
    }
    accountedUntilUs = nowUs;
  }

  /** Returns whether the input has stored no frame for over {@code durationUs}. */
  boolean isIdle(long durationUs) {
    return clockUs.getAsLong() - lastStoredUs > durationUs;
  }

  /** Ends any gap at a frame that the evidence has. */
  void onFrameStored(long captureTimeUs) {
    closeGap(Math.max(captureTimeUs, gapStartUs));
    accountedUntilUs = captureTimeUs;
    lastStoredUs = clockUs.getAsLong();
  }

  /** Counts a frame that the mesh has taken. */
  void onFrameSent() {
    counters.increment(RtpCounter.RTP_FRAMES_IN);
    frameCount++;
    lastFrameUs = clockUs.getAsLong();
  }

  void onTick() {
    if (clockUs.getAsLong() - accountedUntilUs > MAX_FRAME_INTERVAL_US) {
      closeGap(accountedUntilUs);
    } else if (gapCause != null && accountedUntilUs - gapStartUs >= GAP_FLUSH_INTERVAL_US) {
      gapListener.onGap(gapStartUs, accountedUntilUs, gapCause);
      gapStartUs = accountedUntilUs;
    }
  }

  private void closeGap(long endUs) {
    if (gapCause != null) {
      gapListener.onGap(gapStartUs, endUs, gapCause);
      gapCause = null;
    }
  }

  InputStatus getStatus(int receiveBufferBytes) {
    long nowUs = clockUs.getAsLong();
    List<InputStatus.Discard> discards =
        causes.entrySet().stream()
            .map(
                entry ->
                    new InputStatus.Discard(
                        entry.getKey(),
                        entry.getValue().count,
                        (nowUs - entry.getValue().lastUs) / 1000,
                        entry.getValue().detail))
            .toList();
    Long frameAgeMs = frameCount == 0 ? null : (nowUs - lastFrameUs) / 1000;
    return new InputStatus(setting, frameCount, frameAgeMs, receiveBufferBytes, discards);
  }
}
