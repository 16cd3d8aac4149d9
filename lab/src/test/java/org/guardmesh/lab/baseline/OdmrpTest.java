package org.guardmesh.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One camera and one viewer at the ends of a corridor of 90 guards, about 12 hops apart. */
class OdmrpTest {
  private static Scenario createScenario(String profile) {
    return new TestVenue()
        .addGuardGrid(30, 3, 8)
        .parseScenario(
            """
            profile: %s
            warmup_s: 15
            duration_s: 22
            events:
            - {at_s: 1, action: publish, devices: 1, duration_s: 20}
            - {at_s: 1, action: watch, devices: 90, source: 1, duration_s: 20}
            """
                .formatted(profile));
  }

  private static double measureMetric(String protocol, String profile, String metric) {
    return BaselinesTest.checkRun(protocol, createScenario(profile)).metrics().get(metric);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ideal", "field"})
  void servesADistantViewerOnlyWithRepair(String profile) {
    assertThat(measureMetric("odmrp", profile, "video_served_feed_count")).isEqualTo(1);
    assertThat(measureMetric("odmrp:repair_timeout_ms=0", profile, "video_served_feed_count"))
        .isZero();
  }

  @Test
  void usesLessAirtimeThanRelaySetFlooding() {
    assertThat(measureMetric("odmrp", "ideal", "airtime_busy_mean"))
        .isLessThan(measureMetric("smf", "ideal", "airtime_busy_mean") / 2);
  }
}
