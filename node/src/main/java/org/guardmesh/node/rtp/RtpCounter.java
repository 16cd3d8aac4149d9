package org.guardmesh.node.rtp;

import org.guardmesh.core.platform.Counter;

/** The RTP gateway's counters. */
enum RtpCounter implements Counter {
  /** Packets dropped because they came from an address that is not allowed to send. */
  RTP_DROPPED_FOREIGN,
  /** Packets dropped because their header or payload was malformed or too large. */
  RTP_DROPPED_MALFORMED,
  /** Packets dropped as duplicates, as overdue, or as part of a second stream on one port. */
  RTP_DROPPED_OUT_OF_ORDER,
  /** Packets dropped because their payload type was not that of the input's stream. */
  RTP_DROPPED_PAYLOAD_TYPE,
  /**
   * Telephone events, comfort noise and keepalives, which a working sender also sends when idle.
   */
  RTP_DROPPED_SIGNALING,
  /** Runs of packets that did not reach an input in time. */
  RTP_LOSSES_IN,
  /** Frames that an input passed on, but that some viewers cannot show. */
  RTP_FRAME_WARNINGS,
  /** Frames dropped because a packet was lost and no keyframe has followed. */
  RTP_DROPPED_UNDECODABLE,
  /** Frames dropped because their deadline had passed. */
  RTP_DROPPED_LATE,
  /** Frames dropped because the camera or the floor was refused. */
  RTP_DROPPED_REFUSED,
  /** Frames not sent because their codec has no payload format here. */
  RTP_DROPPED_UNSUPPORTED,
  /** Packets that the operating system did not accept. */
  RTP_DROPPED_SEND_ERROR,
  /** Frames passed from an RTP input to the mesh. */
  RTP_FRAMES_IN,
  /** Frames passed from the mesh to an RTP output. */
  RTP_FRAMES_OUT
}
