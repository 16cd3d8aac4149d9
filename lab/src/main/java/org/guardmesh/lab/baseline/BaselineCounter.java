package org.guardmesh.lab.baseline;

import org.guardmesh.core.platform.Counter;

/** The baselines' counters. */
enum BaselineCounter implements Counter {
  /** Radio transmissions of an alert, by its sender or a relay. */
  BASELINE_ALERT_TRANSMISSIONS,
  /** First transmissions of a multicast packet by its source or a forwarder. */
  MULTICAST_FORWARDS,
  /** Requests for missing multicast packets. */
  MULTICAST_REPAIR_REQUESTS,
  /** Repeated transmissions of a multicast packet. */
  MULTICAST_REPAIRS,
  /** Unicast packets dropped for lack of a next hop. */
  NO_ROUTE,
  /** Packets dropped at their hop limit. */
  HOP_LIMIT,
  /** Unicast packets dropped at a full software queue. */
  QUEUE_FULL
}
