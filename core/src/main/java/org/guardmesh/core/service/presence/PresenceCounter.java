package org.guardmesh.core.service.presence;

import org.guardmesh.core.platform.Counter;

/** The roll call's counters. */
public enum PresenceCounter implements Counter {
  /** Batches that were sent again in a beacon, because no acknowledgement had arrived. */
  PRESENCE_BATCH_RETRANSMITTED,
  /** Batches that had arrived before. */
  PRESENCE_DROPPED_DUPLICATE,
  /** Bytes of reports sent towards command, retransmissions included. */
  PRESENCE_BYTES_SENT,
  /** Batches of reports that the next hop did not acknowledge in time. */
  PRESENCE_BATCH_TIMED_OUT,
  /** Reports that did not reach a next hop before they were too old to matter. */
  PRESENCE_DROPPED_EXPIRED,
  /** Failed reads and writes of a screen's stored roll call. */
  PRESENCE_STORAGE_FAILURES
}
