package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delay on an uplink must not refuse a talker whose speech the network can carry. */
class UplinkRefusalTest {
  @ParameterizedTest
  @ValueSource(strings = {"choked-listener", "choked-cell-beside-mesh", "handover-listener"})
  void refusesNoTalkerWithARadioPath(String name) {
    new SeedSweep("regressions/" + name).assertLimits(5, 0);
  }

  @Test
  void refusesNoTalkerForItsOwnHandover() {
    new SeedSweep("regressions/handover-talkers").assertLimits(5, 0);
  }
}
