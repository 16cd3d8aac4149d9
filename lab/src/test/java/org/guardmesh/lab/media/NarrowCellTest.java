package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** A narrow cell must carry the speech that fits, and refuse the rest. */
class NarrowCellTest {
  @Test
  void keepsSpeechBesideVideoOnALongRoundTrip() {
    new SeedSweep("regressions/narrow-cell-after-handover").assertLimits(5, 0);
  }

  @Test
  void losesSpeechToVideoInAShallowBuffer() {
    new SeedSweep("regressions/shallow-cell-buffer").expectMiss("cells-2", 5, "voice_share");
  }

  @Test
  void losesAViewersSpeechToVideoInAShallowBuffer() {
    new SeedSweep("regressions/shallow-cell-buffer-viewer").expectMiss("cells-2", 5, "voice_share");
  }

  @Test
  void keepsABaseLayerThatFitsOnALongRoundTrip() {
    new SeedSweep("regressions/long-narrow-cell-camera").assertLimits(5, 0);
  }

  @Test
  void refusesTalkersBehindADeepBuffer() {
    new SeedSweep("regressions/deep-cell-buffer-talkers").assertLimits(5, 0);
  }
}
