package org.guardmesh.node.evidence;

import org.guardmesh.core.platform.Counter;

/** The recorder's counters. */
enum EvidenceCounter implements Counter {
  /** Video frames, voice frames and alerts that were queued for the disk. */
  EVIDENCE_RECORDS_QUEUED,
  /** Records dropped because the disk was full, failing or too slow. */
  EVIDENCE_RECORDS_DROPPED,
  /** Live feeds left unrecorded at the limit on simultaneous feeds. */
  EVIDENCE_FEEDS_SKIPPED
}
