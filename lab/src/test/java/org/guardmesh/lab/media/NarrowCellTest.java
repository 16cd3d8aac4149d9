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
  void keepsABaseLayerThatFitsOnALongRoundTrip() {
    new SeedSweep("regressions/long-narrow-cell-camera").assertLimits(5, 0);
  }

  @Test
  void refusesTalkersBehindADeepBuffer() {
    new SeedSweep("regressions/deep-cell-buffer-talkers").assertLimits(5, 0);
  }
}
