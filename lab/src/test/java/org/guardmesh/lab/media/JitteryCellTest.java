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

  @Test
  void losesSpeechToVideoWhenTheCellNarrows() {
    new SeedSweep("regressions/falling-cell-viewer").expectMiss("cells-3", 5, "voice_share");
  }

  @Test
  void losesVideoAfterTheCellRecovers() {
    new SeedSweep("regressions/recovering-cell-viewer")
        .expectMiss("viewer-7", 5, "video_base_share");
  }
}
