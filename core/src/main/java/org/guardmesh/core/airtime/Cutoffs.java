package org.guardmesh.core.airtime;

/**
 * The first ranks that have no airtime in a neighborhood.
 *
 * <p>As in pre-congestion notification (RFC 5559) there are two. Admission follows a prediction,
 * and termination only an observed overload, so an admitted feed is not displaced by noise.
 *
 * @param admission applies to enhancement, and to flows that are still probing their path
 * @param termination applies to flows that have been admitted
 */
public record Cutoffs(long admission, long termination) {
  static final Cutoffs NONE = new Cutoffs(FlowRank.NO_CUTOFF, FlowRank.NO_CUTOFF);

  /** No cutoff refuses an emergency call, and nothing is admitted that would be terminated. */
  public Cutoffs {
    termination = Math.max(termination, FlowRank.getFirst(FlowClass.VOICE));
    admission = Math.max(Math.min(admission, termination), FlowRank.getFirst(FlowClass.VOICE));
  }

  /** Returns the first rank that a flow which is not probing must not send. */
  public long getSendCutoff() {
    return Math.min(termination, Math.max(admission, FlowRank.FIRST_OPTIONAL));
  }

  Cutoffs terminateFrom(long rank) {
    return new Cutoffs(admission, Math.min(termination, rank));
  }
}
