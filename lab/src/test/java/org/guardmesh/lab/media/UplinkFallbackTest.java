package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.testing.KnownIssues.expectFailure;

import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** A feed must move to a working uplink when the camera's only radio neighbor crashes. */
class UplinkFallbackTest {
  private static final double MAX_FREEZE_MS = 1000;

  @Test
  void fallsBackToTheUplinkAfterItsHoldDown() {
    assertThat(measureFreezeMs(20)).isLessThan(MAX_FREEZE_MS);
  }

  @Test
  void freezesOnAFallbackDuringTheHoldDown() {
    double freezeMs = measureFreezeMs(16.4);

    expectFailure("media-5", () -> assertThat(freezeMs).isLessThan(MAX_FREEZE_MS));
  }

  /**
   * Returns the longest freeze of guard 1's feed at screen 3 if guard 2 crashes at {@code
   * crashTimeS}. Four restarts of relay 4 raise the hold-down to 8 s, so it ends at about 19 s.
   */
  private static double measureFreezeMs(double crashTimeS) {
    return new TestVenue()
        .addGuardGrid(2, 1, 16)
        .addScreen(32, 0)
        .addRelay()
        .simulate(
            """
            warmup_s: 5
            duration_s: 24
            radio: {one_way_share: 0, base_loss: 0, edge_loss: 0, shadow_share: 0}
            cells:
              - {name: c, x_m: 0, y_m: 0, radius_m: 500, up_kbps: 20000, down_kbps: 20000,
                 delay_ms: 10, jitter_ms: 0, buffer_ms: 200, loss: 0}
            events:
              - {at_s: 0, action: publish, devices: 1, duration_s: 24}
              - {at_s: 0, action: watch, devices: 3, source: 1, duration_s: 24}
              - {at_s: 1, action: crash, devices: 4, down_s: 1}
              - {at_s: 4, action: crash, devices: 4, down_s: 1}
              - {at_s: 7, action: crash, devices: 4, down_s: 1}
              - {at_s: 10, action: crash, devices: 4, down_s: 1}
              - {at_s: %s, action: crash, devices: 2}
            """
                .formatted(crashTimeS))
        .assertPassed()
        .metrics()
        .get("video_freeze_max_ms");
  }
}
