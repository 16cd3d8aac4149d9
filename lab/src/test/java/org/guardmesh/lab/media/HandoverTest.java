package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An uplink's own round trip must not stop feeds that fit. */
class HandoverTest {
  @ParameterizedTest
  @ValueSource(strings = {"handover-feeds", "short-handover-feeds", "handover-camera"})
  void keepsFeedsThroughAHandover(String name) {
    new SeedSweep("regressions/" + name).assertLimits(5, 0);
  }

  @Test
  void keepsSpeechBesideAlertsOnAPathThatCountsAsChoked() {
    new SeedSweep("regressions/long-round-trip-alerts").assertLimits(5, 0);
  }

  @Test
  void keepsSpeechAfterAHandoverToANarrowCell() {
    new SeedSweep("regressions/narrow-handover-speech").assertLimits(10, 0);
  }

  @Test
  void startsFeedsOnALongRoundTrip() {
    new SeedSweep("regressions/long-round-trip-joins").assertLimits(10, 0);
  }
}
