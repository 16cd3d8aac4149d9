package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One feed, one talker and 20 alerts among 150 or 400 guards that all hear each other. */
class CrowdedRoomTest {
  @ParameterizedTest
  @CsvSource({"crowded-room, 2", "muster-room, 1"})
  void keepsVideoAndVoiceLive(String name, int seedCount) {
    new SeedSweep("regressions/" + name).assertLimits(seedCount, 0);
  }
}
