package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** An idle cell with jitter must carry video beside speech. */
class JitteryCellTest {
  @Test
  void losesTheVideoOfAGuardWhoTalks() {
    new SeedSweep("regressions/jittery-cell-camera").expectMiss("viewer-6", 5, "video_base_share");
  }

  @Test
  void losesTheVideoForAGuardWhoListens() {
    new SeedSweep("regressions/jittery-cell-viewer").expectMiss("viewer-6", 5, "video_base_share");
  }
}
