package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer that restarts beside others, when no cache has a keyframe. */
class RestartedViewerTest {
  /** Without the overlap, a join takes the 150 ms check, the camera's delay and the transfer. */
  @ParameterizedTest
  @CsvSource({"ideal, 175", "field, 230"})
  void joinOverlapsTheKeyCheck(String profile, double maxMedianMs) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(6, 4, 6)
            .simulate(
                """
                profile: %s
                warmup_s: 6
                duration_s: 11
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 11}
                  - {at_s: 0, action: watch, devices: '10,15', source: 1, duration_s: 11}
                  - {at_s: 1, action: crash, devices: 15, down_s: 1}
                  - {at_s: 2.8, action: crash, devices: 15, down_s: 1}
                  - {at_s: 4.6, action: crash, devices: 15, down_s: 1}
                  - {at_s: 6.4, action: crash, devices: 15, down_s: 1}
                  - {at_s: 8.2, action: crash, devices: 15, down_s: 1}
                """
                    .formatted(profile));

    assertThat(run.assertPassed().metrics().get("video_uncached_join_p50_ms"))
        .isLessThan(maxMedianMs);
  }
}
