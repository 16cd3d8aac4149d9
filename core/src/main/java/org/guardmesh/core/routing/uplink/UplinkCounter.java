package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.platform.Counter;

/** The uplink's counters. */
public enum UplinkCounter implements Counter {
  /** Probes that this guard sent to relays. */
  UPLINK_PROBES_SENT,
  /** Probes that this relay answered. */
  UPLINK_PROBES_ANSWERED,
  /** Times that a path to a relay stopped answering or filled with queue. */
  UPLINK_PATH_FAILURES,
  /** Times that this guard chose another relay, or none. */
  UPLINK_RELAY_CHANGES,
  /** Times that this guard became the bridge of its radio component. */
  UPLINK_BRIDGE_ELECTIONS
}
