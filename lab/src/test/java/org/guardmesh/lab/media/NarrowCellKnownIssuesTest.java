package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** A narrow cell must carry the speech that fits, and refuse the rest. */
class NarrowCellKnownIssuesTest {
  @Test
  void losesSpeechToVideoOnALongRoundTrip() {
    new SeedSweep("regressions/narrow-cell-after-handover").expectMiss("cells-1", 5, "voice_share");
  }

  @Test
  void losesSpeechToVideoInAShallowBuffer() {
    new SeedSweep("regressions/shallow-cell-buffer").expectMiss("cells-2", 5, "voice_share");
  }

  @Test
  void refusesNoTalkerBehindADeepBuffer() {
    new SeedSweep("regressions/deep-cell-buffer-talkers")
        .expectMiss("cells-3", 5, "talk_floor_share");
  }
}
