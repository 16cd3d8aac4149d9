package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** Expected failure: a step in an uplink's round trip interrupts feeds that fit. */
class HandoverKnownIssuesTest {
  @Test
  void interruptsFeedsAfterAViewersHandover() {
    new SeedSweep("regressions/handover-feeds").expectMiss("media-4", 5, "video_live_share");
  }
}
