package org.guardmesh.core.link;

import org.guardmesh.core.platform.Counter;

/** The scheduler's counters. */
public enum SchedulerCounter implements Counter {
  /** Datagrams handed to an interface. */
  DATAGRAMS_SENT,
  /** Bytes of those datagrams. */
  BYTES_SENT,
  /** Messages dropped because their deadline passed in the send queue. */
  SEND_DEADLINE_DROPS,
  /** Upload messages that were dropped because live media needs the airtime. */
  SEND_UPLOAD_DROPS,
  /** Messages dropped because the send queue of their class was full. */
  SEND_QUEUE_FULL_DROPS,
  /** Messages dropped because their destination had left the neighbor table. */
  SEND_NEIGHBOR_REMOVED_DROPS,
  /** Video and voice messages dropped while alerts had the whole of a saturated channel. */
  SEND_MEDIA_SUSPENDED_DROPS,
  /** Radio time of beacons, with the messages that other services add to them, in microseconds. */
  BEACON_AIRTIME_US,
  /** Radio time of the control class, in microseconds. */
  CONTROL_AIRTIME_US
}
