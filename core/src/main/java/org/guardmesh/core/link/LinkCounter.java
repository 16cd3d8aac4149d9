package org.guardmesh.core.link;

import org.guardmesh.core.platform.Counter;

/** The counters of the receive path and the neighbor table. */
public enum LinkCounter implements Counter {
  /** Datagrams dropped for their length or protocol version. */
  DATAGRAM_FORMAT_DROPS,
  /** Datagrams dropped because this node does not accept their key epoch. */
  DATAGRAM_EPOCH_DROPS,
  /** Datagrams dropped because authentication failed. */
  DATAGRAM_AUTHENTICATION_DROPS,
  /** Datagrams dropped because their sender is revoked. */
  DATAGRAM_REVOKED_DROPS,
  /** Datagrams dropped as duplicates, or as older than the replay window. */
  DATAGRAM_REPLAY_DROPS,
  /** Datagrams dropped because the neighbor table had no room for their sender. */
  NEIGHBOR_TABLE_FULL_DROPS,
  /** Authentic datagrams or messages that did not parse. */
  MALFORMED_DROPS,
  /** Messages skipped because no service handles their type. */
  MESSAGE_UNKNOWN_TYPE_DROPS,
  /** Messages dropped because their sender had not answered this node's challenge yet. */
  MESSAGE_UNVERIFIED_DROPS,
  /** Messages dropped because their datagram was not provably recent. */
  MESSAGE_STALE_DROPS,
  /** Neighbors that left the table, after silence or to make room. */
  NEIGHBORS_REMOVED,
  /** Beacons sent, early ones included. */
  BEACONS_SENT,
  /** Radio beacons that were not sent, because no neighbor depended on this node. */
  BEACONS_SKIPPED,
  /** Radio beacons sent while this node had just booted, or it or its neighbors were moving. */
  UNSETTLED_BEACONS_SENT,
  /** Batches of echoes that did not wait for a beacon. */
  URGENT_ECHOES_SENT
}
