package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

class CellOffloadTest {
  @Test
  void feedsThatTheRadioRefusesReachCommandOverAChokedCell() {
    new SeedSweep("regressions/offload-beside-jam").assertLimits(3, 0);
  }
}
