package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.CongestionSignal.Cause;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Detects that the radio has lost capacity, or that chunks are late on a loaded channel. */
final class OverloadDetector {
  private static final double LATE_VOICE_COUNT = 2.5;
  private static final double LATE_COUNT = 3;

  /** A keyframe delays a few chunks of voice, so the best feed yields only to this many. */
  private static final double PERSISTENT_LATE_VOICE_COUNT = 9;

  /** A keyframe overloads for less than this. */
  private static final long PERSISTENCE_US = 400_000;

  private static final long SPEECH_PERSISTENCE_US = 150_000;

  /** The repairs and the next chunk of voice pass in this time, at the nominal radio rate. */
  private static final long VOICE_PAUSE_US = 60_000;

  /** Among many talkers some chunk is always overdue, so this share of them must have one. */
  private static final double MIN_OVERDUE_TALKER_SHARE = 0.5;

  private static final long OVERDUE_MEMORY_US = 100_000;

  private final CongestionMeter meter;
  private long overloadStartUs = Timer.NEVER;
  private boolean isLate;

  OverloadDetector(CongestionMeter meter) {
    this.meter = meter;
  }

  /** Returns the current signals, in the order in which they apply. */
  List<CongestionSignal> detect(long nowUs) {
    double load = meter.getTerminationLoad();
    double feedLoad = load + meter.getSpeechMargin();
    boolean isVoiceLate = load > Thresholds.LATE_LOAD && getLateCount(true) >= LATE_VOICE_COUNT;
    isLate = isVoiceLate || (load > Thresholds.LATE_LOAD && getLateCount(false) >= LATE_COUNT);
    // Above the admission limit, a jammed channel has no capacity for a pinned feed's keyframe.
    boolean isPinAtRisk = load > Thresholds.VIDEO_LIMIT && meter.isPinJammed();
    overloadStartUs =
        isLate || isPinAtRisk || feedLoad > Thresholds.OVERLOAD
            ? Math.min(overloadStartUs, nowUs)
            : Timer.NEVER;
    if (overloadStartUs
        > nowUs
            - (isVoiceLate || meter.isJammed()
                ? 0
                : meter.getSpeechMargin() > 0 ? SPEECH_PERSISTENCE_US : PERSISTENCE_US)) {
      return List.of();
    }
    // Stopping the best feed helps only voice, and stopping the best talker helps nobody.
    long bestFeed = meter.findBestRank(false);
    long afterBestTalker =
        Math.max(
            FlowRank.getFirst(FlowClass.VOICE),
            Math.min(FlowRank.FIRST_VIDEO, meter.findBestRank(true) + 1));
    boolean hasFeed = bestFeed != FlowRank.NO_CUTOFF;
    boolean isVoiceFailing = getLateCount(true) >= PERSISTENT_LATE_VOICE_COUNT;
    double toleranceShare =
        !isVoiceLate ? 1 : meter.isJammed() ? 0 : Thresholds.LATE_VOICE_TOLERANCE_SHARE;
    List<CongestionSignal> signals = new ArrayList<>();
    if (isVoiceOverloaded() && (isVoiceFailing || !hasFeed || meter.isJammed())) {
      // A pinned feed yields only to voice that is actually late.
      signals.add(
          new CongestionSignal(
              Cause.OVERLOAD,
              isVoiceFailing || !hasFeed ? afterBestTalker : FlowRank.FIRST_UNPINNED_VIDEO,
              load - Thresholds.VOICE_OVERLOAD,
              0,
              0));
    }
    signals.add(
        new CongestionSignal(
            Cause.OVERLOAD, bestFeed + 1, feedLoad - Thresholds.OVERLOAD, toleranceShare, 0));
    if (isPinAtRisk) {
      signals.add(
          new CongestionSignal(
              Cause.OVERLOAD, FlowRank.FIRST_ROUTINE_VIDEO, load - Thresholds.VIDEO_LIMIT, 0, 0));
    }
    if (isLate) {
      signals.add(
          new CongestionSignal(
              isVoiceLate ? Cause.LATE_VOICE : Cause.LATE_VIDEO,
              isVoiceFailing || (isVoiceLate && !hasFeed) ? afterBestTalker : bestFeed + 1,
              load - Thresholds.LATE_LOAD,
              toleranceShare,
              0));
    }
    return signals;
  }

  /**
   * Returns the signal, if any, that an overdue chunk of {@code talker} causes. Voice has priority
   * at each sender, but not over hidden senders' video, and it expires before the meters show an
   * overload.
   */
  @Nullable CongestionSignal onVoiceOverdue(FlowMeter talker, long nowUs) {
    talker.setOverdueUs(nowUs);
    double excessLoad = meter.getRecentUtilization() - Thresholds.PAUSE_LOAD;
    int talkerCount = 0;
    int overdueCount = 0;
    for (FlowMeter flow : meter.getFlows()) {
      if (FlowRank.isVoice(flow.getRank()) && flow.getLoad() > 0) {
        talkerCount++;
        overdueCount += nowUs - flow.getOverdueUs() < OVERDUE_MEMORY_US ? 1 : 0;
      }
    }
    if (excessLoad <= 0 || overdueCount < MIN_OVERDUE_TALKER_SHARE * talkerCount) {
      return null;
    }
    // One keyframe fills a jammed channel, so no meter tells how much must yield.
    return new CongestionSignal(
        Cause.LATE_VOICE,
        FlowRank.FIRST_UNPINNED_VIDEO,
        meter.isJammed() ? CongestionSignal.ALL : excessLoad,
        Thresholds.LATE_VOICE_TOLERANCE_SHARE,
        (long) (VOICE_PAUSE_US * (meter.isJammed() ? meter.getSlowdown() : 1)));
  }

  /** Returns whether chunks are late, or voice or a pinned feed shares a full channel. */
  boolean isAnyFlowAtRisk() {
    return isLate || isVoiceOverloaded() || meter.isPinJammed();
  }

  private boolean isVoiceOverloaded() {
    return meter.getUtilization() > Thresholds.VOICE_OVERLOAD
        && meter.findBestRank(true) != FlowRank.NO_CUTOFF;
  }

  /** Returns the highest count of late chunks among the talkers, or among the feeds. */
  private double getLateCount(boolean isVoice) {
    double count = 0;
    for (FlowMeter flow : meter.getFlows()) {
      if (FlowRank.isVoice(flow.getRank()) == isVoice) {
        count = Math.max(count, flow.getLateCount());
      }
    }
    return count;
  }
}
