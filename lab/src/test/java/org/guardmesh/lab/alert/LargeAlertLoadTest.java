package org.guardmesh.lab.alert;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** A load of alerts that exceeds what a flood carries, but not the path's capacity. */
class LargeAlertLoadTest {
  @Test
  void reachesTheEndOfAFileOfGuardsWithinTheDeadline() {
    new SeedSweep("regressions/large-alert-load").assertLimits(1, 0);
  }
}
