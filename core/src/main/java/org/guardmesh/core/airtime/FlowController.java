package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.airtime.CongestionSignal.Cause;
import org.guardmesh.core.airtime.FlowState.Phase;
import org.guardmesh.core.platform.Timer;

/**
 * The only class that admits, pauses or stops a flow. Each bottleneck has an instance. It sheds
 * from the last rank up, only as much as a {@link CongestionSignal} needs, and starts and resumes
 * flows in rank order. See journal/design/flow-controller.md.
 */
final class FlowController {
  /** Flows after this position in the start queue share its slot. */
  private static final int MAX_QUEUE_POSITION = 3;

  /** The headroom arrives late, so only this many stopped flows may retry without it. */
  private static final int MAX_RETRY_COUNT = 2;

  /** Late chunks do not show how much load must go, so they cost this much in each step. */
  private static final double LATE_STEP_LOAD = 0.03;

  /** The flows from {@code firstRank} to {@code lastRank} yield since {@code startUs}. */
  private record Pause(long firstRank, long lastRank, long startUs, Cause cause, long endUs) {
    boolean covers(long rank, long nowUs) {
      return nowUs < endUs && rank >= firstRank && rank <= lastRank;
    }
  }

  private final Bottleneck bottleneck;
  private final Thresholds.Timing timing;
  private final List<Pause> pauses = new ArrayList<>(0);
  private long stoppedUs = Timer.DISTANT_PAST_US;

  FlowController(Bottleneck bottleneck, Thresholds.Timing timing) {
    this.bottleneck = bottleneck;
    this.timing = timing;
  }

  FlowState getState(Flow flow, long nowUs) {
    return pauses.isEmpty() || flow.state.isStopped()
        ? flow.state
        : applyPauses(flow.getRank(), flow.state, nowUs);
  }

  /** Returns whether a pause has stopped every flow of {@code rank}, known or not. */
  boolean isStopped(long rank, long nowUs) {
    return applyPauses(rank, FlowState.PENDING, nowUs).isStopped();
  }

  /** Returns whether the bottleneck does not yet show the effect of the last stop. */
  boolean isSettling(long nowUs) {
    return nowUs - stoppedUs < timing.settlingUs();
  }

  /** Decides on a pending flow, or resumes a stopped one whose turn it is. */
  void requestAdmission(Flow flow, long nowUs) {
    if (flow.state.isAdmitted() || nowUs < flow.state.retryUs() - timing.slotUs()) {
      return;
    }
    double headroom = bottleneck.getHeadroom(flow.getRank());
    int waitingCount = bottleneck.countWaitingBefore(flow.getRank());
    if (!flow.state.isStopped()) {
      flow.state =
          headroom >= 0
              ? FlowState.ADMITTED
              : new FlowState(Phase.STOPPED, Cause.NO_HEADROOM, nowUs);
      return;
    }
    boolean isFirstRetry =
        flow.state.isShed() && flow.holdUs == timing.minHoldUs() && waitingCount < MAX_RETRY_COUNT;
    double retryTolerance = bottleneck.allowsEarlyRetry() ? Thresholds.RETRY_TOLERANCE : 0;
    boolean fits = headroom >= (isFirstRetry ? -retryTolerance : Thresholds.RESUME_MARGIN);
    flow.headroomSinceUs = fits ? Math.min(flow.headroomSinceUs, nowUs) : Timer.NEVER;
    long delayUs = timing.slotUs() * (1 + Math.min(MAX_QUEUE_POSITION, waitingCount));
    if (flow.headroomSinceUs <= nowUs - delayUs && nowUs >= flow.state.retryUs()) {
      release(flow);
      flow.state = FlowState.ADMITTED;
      flow.admittedUs = nowUs;
    }
  }

  /** Ends an admission or a stop, so that the next request is decided anew. */
  void release(Flow flow) {
    flow.state = FlowState.PENDING;
    flow.headroomSinceUs = Timer.NEVER;
  }

  /** Stops {@code flow} because another device has, and waits for the effect. */
  void onRemoteLimit(Flow flow, long nowUs) {
    stop(flow, Cause.REMOTE_LIMIT, nowUs);
  }

  /** Pauses or stops the flows that {@code signal} needs, and returns whether any yields. */
  boolean onSignal(CongestionSignal signal, long nowUs) {
    boolean isTotal = signal.excessLoad() == CongestionSignal.ALL;
    if (signal.pauseUs() > 0 && isTotal) {
      pause(signal, signal.firstRank(), FlowRank.NO_CUTOFF, nowUs);
      return true;
    }
    if (signal.pauseUs() == 0 && !isTotal && isSettling(nowUs) && !isFeedOverload(signal)) {
      return true;
    }
    List<Flow> victims = selectVictims(signal);
    if (signal.pauseUs() == 0) {
      for (Flow victim : victims) {
        stop(victim, signal.cause(), nowUs);
        victim.onShed();
      }
    } else if (!victims.isEmpty()) {
      victims.sort(Comparator.comparingLong(Flow::getRank));
      pause(signal, victims.get(0).getRank(), victims.get(victims.size() - 1).getRank(), nowUs);
    }
    return !victims.isEmpty();
  }

  /** Voice yields only in a step that finds no video to shed. */
  private List<Flow> selectVictims(CongestionSignal signal) {
    List<Flow> candidates = new ArrayList<>(bottleneck.getFlows());
    candidates.removeIf(
        flow ->
            flow.getRank() < signal.firstRank() || flow.getLoad() == 0 || flow.state.isStopped());
    if (candidates.stream().anyMatch(flow -> !FlowRank.isVoice(flow.getRank()))) {
      candidates.removeIf(flow -> FlowRank.isVoice(flow.getRank()));
    }
    candidates.sort(
        Comparator.comparingDouble(bottleneck::getTolerance)
            .thenComparingLong(flow -> -flow.getRank()));
    boolean isStepwise =
        signal.pauseUs() == 0
            && (signal.cause() == Cause.LATE_VIDEO || signal.cause() == Cause.LATE_VOICE);
    List<Flow> victims = new ArrayList<>();
    double shedLoad = isFeedOverload(signal) ? sumDrainingLoad() : 0;
    for (Flow flow : candidates) {
      if (signal.excessLoad() - shedLoad <= signal.toleranceShare() * bottleneck.getTolerance(flow)
          || (isStepwise && shedLoad >= LATE_STEP_LOAD)) {
        break;
      }
      victims.add(flow);
      shedLoad += flow.getLoad();
    }
    return victims;
  }

  /** Such a signal need not wait for the last stop to show, since talkers can start faster. */
  private static boolean isFeedOverload(CongestionSignal signal) {
    return signal.cause() == Cause.OVERLOAD && !FlowRank.isVoice(signal.firstRank());
  }

  /** Returns the load of the flows that have been stopped, and that the averages still include. */
  private double sumDrainingLoad() {
    double load = 0;
    for (Flow flow : bottleneck.getFlows()) {
      load += flow.state.isStopped() ? flow.getLoad() : 0;
    }
    return load;
  }

  private void stop(Flow flow, Cause cause, long nowUs) {
    stoppedUs = nowUs;
    if (flow.state.isStopped()) {
      return;
    }
    boolean isRecurring = nowUs - flow.admittedUs < timing.maxHoldUs();
    flow.holdUs =
        Math.max(
            timing.minHoldUs(), isRecurring ? Math.min(timing.maxHoldUs(), 2 * flow.holdUs) : 0);
    flow.headroomSinceUs = Timer.NEVER;
    flow.state = new FlowState(Phase.STOPPED, cause, nowUs + flow.holdUs);
  }

  private void pause(CongestionSignal signal, long firstRank, long lastRank, long nowUs) {
    long startUs = nowUs;
    long endUs = nowUs + signal.pauseUs();
    for (int index = pauses.size() - 1; index >= 0; index--) {
      Pause pause = pauses.get(index);
      if (pause.endUs() <= nowUs) {
        pauses.remove(index);
      } else if (pause.firstRank() == firstRank && pause.lastRank() == lastRank) {
        startUs = pause.startUs();
        endUs = Math.max(endUs, pauses.remove(index).endUs());
      }
    }
    pauses.add(new Pause(firstRank, lastRank, startUs, signal.cause(), endUs));
  }

  private FlowState applyPauses(long rank, FlowState unpaused, long nowUs) {
    FlowState state = unpaused;
    for (Pause pause : pauses) {
      if (!pause.covers(rank, nowUs)) {
        continue;
      }
      if (FlowRank.isVoice(rank) || pause.endUs() - pause.startUs() > Thresholds.MAX_PAUSE_US) {
        return new FlowState(Phase.STOPPED, pause.cause(), pause.endUs());
      }
      if (pause.endUs() > state.getPauseEndUs()) {
        state = new FlowState(Phase.PAUSED, pause.cause(), pause.endUs());
      }
    }
    return state;
  }
}
