package org.guardmesh.core.routing;

import org.guardmesh.core.platform.Counter;

/** The counters of backbone election, flooding, link state and unicast. */
public enum RoutingCounter implements Counter {
  /** This node joined or left the backbone. */
  BACKBONE_STATUS_CHANGED,
  /** Floods that this node originated. */
  FLOOD_ORIGINATED,
  /** Floods received for the first time. */
  FLOOD_RECEIVED,
  /** Floods that this node forwarded on the radio as a member. */
  FLOOD_FORWARDED,
  /** Copies of piggybacked floods that this node added to its radio broadcasts. */
  FLOOD_PIGGYBACKED,
  /** Delayed radio transmissions of a flood, for a neighbor that probably missed it. */
  FLOOD_BACKUP_SENT,
  /** Backups that were called for but exceeded their budget. */
  FLOOD_BACKUP_SUPPRESSED,
  /** Floods ignored because the duplicate filter was full. */
  FLOOD_DROPPED_FILTER_FULL,
  /** Floods delivered but not forwarded, because too many were awaiting transmission. */
  FLOOD_DROPPED_QUEUE_FULL,
  /** Copies not forwarded, as their sender was unverified or their datagram too old. */
  FLOOD_DROPPED_UNVERIFIED,
  /** Floods of media signals or pings that this node did not send, as alerts were overdue. */
  FLOOD_DROPPED_SUSPENDED,
  /** Routed media signals or pings that this node did not send, as alerts or voice were overdue. */
  PACKET_DROPPED_SUSPENDED,
  /** Versions of this node's link-state record. */
  LINK_STATE_ORIGINATED,
  /** Bytes of link state that this node sent. */
  LINK_STATE_BYTES_SENT,
  /** Link-state updates that were not copied to the bridging uplinks, for lack of budget. */
  LINK_STATE_DROPPED_UPLINK_BUDGET,
  /** Shortest-path computations. */
  ROUTE_TABLE_COMPUTED,
  /** Routed packets that this node originated. */
  PACKET_ORIGINATED,
  /** Routed packets that this node sent to a next hop. */
  PACKET_FORWARDED,
  /** Bulk packets that asked for no acknowledgement, because the channel was busy. */
  PACKET_SENT_UNACKNOWLEDGED,
  /** Versions of this landmark's area record. */
  AREA_RECORDS_ORIGINATED,
  /** Area records sent to a neighbor that lacked them. */
  AREA_RECORDS_REPAIRED,
  /** Routed packets that reached this node as their destination. */
  PACKET_DELIVERED,
  /** Routed packets that a next hop did not acknowledge in time. */
  PACKET_HOP_FAILED,
  /** Of those, the ones that it acknowledged afterwards. */
  PACKET_ACKNOWLEDGED_LATE,
  /** Unacknowledged packets that were not sent again, because most hops here are failing. */
  PACKET_DROPPED_RETRY_BUDGET,
  /** Routed packets flooded around the destination's last known location. */
  PACKET_FLOODED_LOCALLY,
  /** Routed packets flooded through the whole venue, for lack of a route. */
  PACKET_FLOODED_GLOBALLY,
  /** Routed packets that had no working route while the flood budget was exhausted. */
  PACKET_DROPPED_NO_ROUTE,
  /** Second copies of a routed packet, from a lost acknowledgement or a loop. */
  PACKET_DROPPED_DUPLICATE,
  /** Routed packets that used all of their 255 hops. */
  PACKET_DROPPED_HOP_LIMIT,
  /** Routed packets ignored because the duplicate filter was full. */
  PACKET_DROPPED_FILTER_FULL,
  /** Unacknowledged packets that were too old to resend after the process was paused. */
  PACKET_DROPPED_EXPIRED,
  /** Flooded or routed payloads of a type that this version does not handle. */
  ROUTING_DROPPED_UNKNOWN_TYPE
}
