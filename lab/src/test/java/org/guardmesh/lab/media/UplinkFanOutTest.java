package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay serves every guard that its cell can carry. */
class UplinkFanOutTest {
  @ParameterizedTest
  @ValueSource(strings = {"uplink-listeners", "uplink-viewers", "uplink-restart"})
  void servesEveryGuardWithoutARadio(String name) {
    new SeedSweep("regressions/" + name).assertLimits(1, 0);
  }
}
