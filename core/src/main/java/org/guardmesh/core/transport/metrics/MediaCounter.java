package org.guardmesh.core.transport.metrics;

import org.guardmesh.core.platform.Counter;

/** The counters of video and voice. */
public enum MediaCounter implements Counter {
  /** Coded symbols sent as a chunk's first transmission on a link. */
  MEDIA_SYMBOLS_FORWARDED,
  /** Coded symbols sent in answer to a repair request. */
  MEDIA_SYMBOLS_REPAIRED,
  /** Symbols of keyframes that this device has combined and sent on the radio. */
  MEDIA_SYMBOLS_RECODED,
  /** Answers to such symbols that only state this device's rank. */
  MEDIA_RANK_REPORTS_SENT,
  /** Chunks of keyframes that went on to command by custody transfer, for lack of a next hop. */
  MEDIA_CORRIDORS_FAILED,
  /** Parts of chunks sent towards command for the first time at this device. */
  MEDIA_PARTS_FORWARDED,
  /** Parts sent again, because no device closer to command was heard to have them. */
  MEDIA_PARTS_RETRIED,
  /** Unanswered parts that started again, because the cost to command had risen. */
  MEDIA_PARTS_RESTARTED,
  /** Frames that only acknowledge parts. */
  MEDIA_ACKNOWLEDGEMENTS_SENT,
  /** Flows that this device has stopped, because its radio was overloaded. */
  MEDIA_FLOWS_TERMINATED,
  /** Requests for symbols of a feed. */
  MEDIA_SYMBOL_REQUESTS_SENT,
  /** Such requests that follow link state towards the source. */
  MEDIA_BRANCHES_REQUESTED,
  /** Notices that this device has left the tree of a feed. */
  MEDIA_PRUNES_SENT,

  /** Joins of a talker's tree. */
  MEDIA_JOINS_SENT,
  /** Repair requests sent. */
  MEDIA_REPAIR_REQUESTS_SENT,
  /** Calls for any neighbor that holds a missing chunk. */
  MEDIA_SOLICITS_SENT,
  /** Answers without data to joins, solicits and symbol requests. */
  MEDIA_STATUSES_SENT,
  /** Routed requests that ask a source for a keyframe, an announcement or a reply. */
  MEDIA_QUERIES_SENT,
  /** Those of them that were flooded, because the routed ones had brought no keyframe. */
  MEDIA_QUERIES_FLOODED,
  /** Custody offers that were sent without the chunk. */
  MEDIA_HANDOFFS_SENT,
  /** Claims of a command-bound chunk. */
  MEDIA_CLAIMS_SENT,
  /** Custody offers that no candidate was heard to claim. */
  MEDIA_CLAIM_TIMEOUTS,
  /** Chunks in custody that started again in a dead end, after a round had raised the costs. */
  MEDIA_DEAD_ENDS,
  /** Reports from forwarders that lack airtime for one of this device's streams. */
  MEDIA_LIMITS_RECEIVED,

  /** Failures to read or write the list of pinned feeds. */
  MEDIA_PIN_FILE_FAILURES,
  /** Chunks of base video or voice that were not sent, because their stream has no airtime here. */
  MEDIA_DROPPED_REFUSED,
  /** Base chunks that this device's camera pushed again, because command found them overdue. */
  MEDIA_CHUNKS_RESENT,
  /** Base chunks that this device's camera sent over a choked uplink, for lack of airtime. */
  MEDIA_CHUNKS_OFFLOADED,
  /** Keyframes published by this device's camera. */
  MEDIA_KEYFRAMES_PUBLISHED,
  /** Chunks not sent because their deadline passed in the queue, or a keyframe replaced them. */
  MEDIA_DROPPED_EXPIRED,
  /** Those of them that stopped a feed of over about 2.5 Mbps. Lower the camera's bit rate. */
  MEDIA_BIT_RATE_TOO_HIGH,
  /** Enhancement not sent for lack of airtime, and video for lack of uplink capacity. */
  MEDIA_DROPPED_SHED,
  /** Command-bound chunks for which no next hop remained. */
  MEDIA_DROPPED_NO_ROUTE,
  /** Symbols whose age could not be bounded, or was past the deadline. */
  MEDIA_DROPPED_STALE,
  /** Streams that a full table has evicted. */
  MEDIA_DROPPED_TABLE_FULL,
  /** Decoded chunks whose content did not parse. */
  MEDIA_DROPPED_MALFORMED,
  /** Whole frames that were too late, or out of order, for the client. */
  MEDIA_DROPPED_LATE_FRAME,
  /** Voice frames that a client sent without the floor. */
  MEDIA_DROPPED_NO_FLOOR
}
