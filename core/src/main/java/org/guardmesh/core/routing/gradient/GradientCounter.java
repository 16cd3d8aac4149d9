package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.platform.Counter;

/** The counters of the command gradient. */
public enum GradientCounter implements Counter {
  /** Costs to command that were advertised ahead of the next beacon. */
  GRADIENT_UPDATES_TRIGGERED,
  /** Copies sent of the floods by which command rebuilds the costs after a stall. */
  GRADIENT_FLOOD_COPIES_SENT,
  /** Times that this node's path brought no new tick from command while another path did. */
  GRADIENT_BREAKS_DETECTED
}
