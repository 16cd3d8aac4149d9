package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.platform.Counter;

/** The counters of the command gradient. */
public enum GradientCounter implements Counter {
  /** Adverts sent to pass one of command's rounds on. */
  GRADIENT_ROUND_ADVERTS_SENT,
  /** Rounds that this node has joined. */
  GRADIENT_ROUNDS_JOINED,
  /** Those of them in which enough peers had sent their adverts, so that it sent none. */
  GRADIENT_ROUNDS_ON_STANDBY,
  /** Those of them that raised its cost, so that it discarded the earlier adverts. */
  GRADIENT_ROUNDS_WITH_RISE,
  /** Times that this node's path brought no new tick from command while another path did. */
  GRADIENT_BREAKS_DETECTED
}
