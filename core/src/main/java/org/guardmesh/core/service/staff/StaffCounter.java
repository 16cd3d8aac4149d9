package org.guardmesh.core.service.staff;

import org.guardmesh.core.platform.Counter;

/** What sign-in and the replication of assignments count. */
enum StaffCounter implements Counter {
  /** Sign-in attempts with a code that is not on the staff list. */
  SIGN_IN_REFUSED_UNKNOWN_CODE,
  /** Assignments that this node made, or received for the first time. */
  ASSIGNMENTS_APPLIED,
  /**
   * Assignments with a wrong signature or role, or of a device that this node does not know yet.
   */
  ASSIGNMENT_DROPPED_INVALID,
  /** Repair rounds that this node started, because a neighbor's digest was ahead. */
  ASSIGNMENT_REPAIR_ROUNDS,
  /** Repair requests that the rate limit left unanswered; the neighbor asks again. */
  ASSIGNMENT_REPAIR_DROPPED_RATE_LIMIT,
  /** Times that a neighbor's alert traffic announced suspensions that this node lacked. */
  SUSPENSION_CATCH_UPS,
  /** Those of them that ended by timeout, after which the node showed alerts again. */
  SUSPENSION_CATCH_UP_TIMEOUTS,
  /** Boots with no complete copy of the assignments. */
  ASSIGNMENT_LOSSES,
  /** Failed reads and writes of the stored assignments. */
  ASSIGNMENT_STORAGE_FAILURES
}
