package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** An island on a lossy radio has one bridge, whose cell has a round trip of 1.5 s. */
class CongestedBridgeTest {
  @Test
  void emergencyThatMissedItsFloodCrossesTheCellWithoutAnExtraRoundTrip() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 1, 5)
            .addDevice(Role.SCREEN, 500, 0, false)
            .addRelay()
            .simulate(
                """
                warmup_s: 12
                duration_s: 96
                radio: {base_loss: 0.2, shadow_share: 0, one_way_share: 0}
                cells:
                  - {name: cell, x_m: 0, y_m: 0, radius_m: 1, up_kbps: 1000, down_kbps: 2000,
                     delay_ms: 750, jitter_ms: 0, buffer_ms: 500, loss: 0}
                events:
                  - {at_s: 0, action: alert, devices: 2, text: Help, emergency: true,
                     count: 30, interval_s: 3}
                """);

    Double reachMs = run.assertPassed().metrics().get("alert_reach_max_ms");

    assertThat(reachMs).isNotNull().isLessThan(1500);
  }
}
