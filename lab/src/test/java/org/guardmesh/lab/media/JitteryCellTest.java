package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** An idle cell with jitter must carry video beside speech. */
class JitteryCellTest {
  @Test
  void keepsTheVideoOfAGuardWhoTalks() {
    new SeedSweep("regressions/jittery-cell-camera").assertLimits(5, 0);
  }

  @Test
  void keepsTheVideoForAGuardWhoListens() {
    new SeedSweep("regressions/jittery-cell-viewer").assertLimits(5, 0);
  }
}
