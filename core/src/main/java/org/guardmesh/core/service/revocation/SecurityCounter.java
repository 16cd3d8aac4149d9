package org.guardmesh.core.service.revocation;

import org.guardmesh.core.platform.Counter;

/** What the security service counts. */
enum SecurityCounter implements Counter {
  /** The authority's updates that this node applied in this boot, other than from its disk. */
  VENUE_UPDATES_APPLIED,
  /** New venue keys that this node adopted. */
  VENUE_KEY_CHANGES,
  /** Requests under the recovery key, sent after a datagram with an unknown key epoch. */
  VENUE_RECOVERY_REQUESTS,
  /** Datagrams that arrived before their key, and were processed once it came. */
  VENUE_BUFFERED_DATAGRAMS,
  /**
   * Datagrams of a newer key epoch whose key did not come in time, or that overflowed the buffer.
   */
  VENUE_BUFFERED_DATAGRAM_DROPS,
  /** Updates that the venue authority did not sign, or that this release cannot parse. */
  VENUE_UPDATE_DROPPED_INVALID,
  /** Updates left out of a reply by the rate limit; the neighbor asks again. */
  VENUE_UPDATE_DROPPED_RATE_LIMIT,
  /** Failed reads and writes of the stored updates. */
  VENUE_STORAGE_FAILURES
}
