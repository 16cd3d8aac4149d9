package org.guardmesh.core.airtime;

import org.guardmesh.core.platform.Timer;

/**
 * A source's reservation for one flow, either around the source or on the path to command. The flow
 * is admitted or refused before its first frame, from headroom that is already known.
 */
public final class AdmissionController {
  /** A refused flow needs this much more, so that it does not return in a brief dip of the load. */
  static final double RESUME_MARGIN = 0.08;

  /**
   * A flow that was stopped once may return this far above the limit, which is well below the
   * overload. Most overloads are a fault's keyframes, and pass within a second.
   */
  static final double RETRY_TOLERANCE = 0.12;

  /** The headroom must last this long, and a step longer for each better flow that waits too. */
  private static final long RESUME_DELAY_US = 200_000;

  private static final int MAX_WAITING_COUNT = 3;
  private static final long MIN_HOLD_US = 1_000_000;
  private static final long MAX_HOLD_US = 8_000_000;

  /** A termination this soon after the previous one's end doubles the hold. */
  private static final long RECURRENCE_US = 6_000_000;

  private enum State {
    UNDECIDED,
    ADMITTED,
    REFUSED
  }

  private State state = State.UNDECIDED;
  private long roomStartUs = Timer.NEVER;
  private double resumeHeadroom;
  private long holdUs;
  private long holdEndUs = Timer.DISTANT_PAST_US;
  private long resumedUs = Timer.DISTANT_PAST_US;

  public boolean isRefused() {
    return state == State.REFUSED;
  }

  public boolean isAdmitted() {
    return state == State.ADMITTED;
  }

  /** Decides on a flow that wants to send, while {@code waitingCount} better ones are refused. */
  public void update(double headroom, int waitingCount, long nowUs) {
    if (state == State.UNDECIDED) {
      state = headroom >= 0 ? State.ADMITTED : State.REFUSED;
      resumeHeadroom = RESUME_MARGIN;
    } else if (state == State.REFUSED) {
      roomStartUs = headroom >= resumeHeadroom ? Math.min(roomStartUs, nowUs) : Timer.NEVER;
      long delayUs = RESUME_DELAY_US * (1 + Math.min(MAX_WAITING_COUNT, waitingCount));
      if (nowUs >= holdEndUs && roomStartUs <= nowUs - delayUs) {
        state = State.ADMITTED;
        resumedUs = nowUs;
      }
    }
  }

  /** Stops an admitted flow, because a forwarder has no airtime for it. */
  public void terminate(long nowUs) {
    if (state != State.REFUSED) {
      holdUs =
          nowUs - resumedUs < RECURRENCE_US
              ? Math.min(MAX_HOLD_US, Math.max(MIN_HOLD_US, 2 * holdUs))
              : MIN_HOLD_US;
      holdEndUs = nowUs + holdUs;
      resumeHeadroom = holdUs == MIN_HOLD_US ? -RETRY_TOLERANCE : RESUME_MARGIN;
      roomStartUs = Timer.NEVER;
      state = State.REFUSED;
    }
  }

  /** Makes the flow wait like a refused one, because the overload is not a passing one. */
  public void requireFullHeadroom() {
    resumeHeadroom = RESUME_MARGIN;
  }

  /** Ends the hold after a termination, because its cause has evidently gone. */
  public void endHold() {
    holdEndUs = Timer.DISTANT_PAST_US;
  }

  /** Ends the reservation or the refusal, so that the next {@link #update} decides anew. */
  public void release() {
    state = State.UNDECIDED;
    roomStartUs = Timer.NEVER;
  }
}
