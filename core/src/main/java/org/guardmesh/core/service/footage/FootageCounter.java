package org.guardmesh.core.service.footage;

import org.guardmesh.core.platform.Counter;

/** The counters of the footage store, uploads and photos. */
public enum FootageCounter implements Counter {
  /** Bytes of this device's footage that were synced to its disk. */
  FOOTAGE_BYTES_STORED,
  /** Frames that were not stored, because the store or the disk was full, failing or too slow. */
  FOOTAGE_FRAMES_DROPPED,
  /** Clips deleted without a receipt, to make room for newer footage. */
  FOOTAGE_CLIPS_EVICTED,
  /** Clips that got priority, because an export awaits them. */
  FOOTAGE_CLIPS_AWAITED,
  /** Clips deleted after every recorder signed a receipt. */
  FOOTAGE_CLIPS_UPLOADED,
  /** Clips for which this recorder signed a receipt. */
  FOOTAGE_CLIPS_RECEIVED,
  /** Payload bytes that this recorder lacked and got by upload. */
  FOOTAGE_BYTES_RECEIVED,
  /** Blocks of clips and photos that this device sent. */
  FOOTAGE_BLOCKS_SENT,
  /** Requested blocks that did not arrive in time. */
  FOOTAGE_BLOCKS_LOST,
  /** Messages, clips and photos that failed authentication, parsing or their hash. */
  FOOTAGE_DROPPED_INVALID
}
