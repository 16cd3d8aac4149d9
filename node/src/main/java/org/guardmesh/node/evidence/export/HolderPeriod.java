package org.guardmesh.node.evidence.export;

/** A period in which one person held {@code device}, in recording time. */
record HolderPeriod(int device, long fromMs, long toMs) {
  /** The recorder looks for changes of holder every 2 s. */
  private static final long HOLDER_DELAY_MS = 2500;

  /**
   * Returns whether the person had a part of an activity from {@code startMs} to {@code endMs}. One
   * that began just before the next holder was noticed, and continued, is that holder's.
   */
  boolean overlaps(long startMs, long endMs) {
    return endMs >= fromMs && (endMs <= toMs || startMs < toMs - HOLDER_DELAY_MS);
  }

  /** Returns when the person's part of an activity from {@code startMs} began. */
  long getStartMs(long startMs) {
    return startMs + HOLDER_DELAY_MS >= fromMs ? startMs : fromMs;
  }
}
