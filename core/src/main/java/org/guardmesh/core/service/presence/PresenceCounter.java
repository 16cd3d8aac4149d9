package org.guardmesh.core.service.presence;

import org.guardmesh.core.platform.Counter;

/** The roll call's counters. */
public enum PresenceCounter implements Counter {
  /** Bytes of reports sent towards command, retransmissions included. */
  PRESENCE_BYTES_SENT,
  /** Batches of reports that the next hop did not acknowledge in time. */
  PRESENCE_BATCH_TIMED_OUT,
  /** Reports that did not reach a next hop before they were too old to matter. */
  PRESENCE_DROPPED_EXPIRED,
  /** Failed reads and writes of a screen's stored roll call. */
  PRESENCE_STORAGE_FAILURES
}
