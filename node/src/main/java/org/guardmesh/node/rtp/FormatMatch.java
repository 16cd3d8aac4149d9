package org.guardmesh.node.rtp;

/**
 * Whether a packet is in an input's format. The input has no session description, so it learns the
 * stream's payload type from this.
 */
enum FormatMatch {
  /** The packet cannot start a stream. */
  NONE,
  /** The packet can start a stream, but cannot replace one that has proved to be media. */
  POSSIBLE,
  /** The packet can start a stream, or replace one that has ended. */
  CERTAIN
}
