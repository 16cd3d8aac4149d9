package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.SeedSweep.KnownMiss;
import org.junit.jupiter.api.Test;

/** An idle cell with jitter must carry video beside speech. */
class JitteryCellTest {
  /** About one seed in 20 misses the base share. */
  private static final KnownMiss LOW_BASE_SHARE =
      new KnownMiss("viewer-6", "video_base_share", 0.6, 1);

  @Test
  void keepsTheVideoOfAGuardWhoTalks() {
    new SeedSweep("regressions/jittery-cell-camera").assertLimits(24, 4, LOW_BASE_SHARE);
  }

  @Test
  void keepsTheVideoForAGuardWhoListens() {
    new SeedSweep("regressions/jittery-cell-viewer").assertLimits(24, 4, LOW_BASE_SHARE);
  }
}
