package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** A jammed crowd of 48 guards loses its screen, and only guard 1 has cell coverage. */
class LoneBridgeTest {
  private static final int SEED_COUNT = 3;

  @Test
  void emergencyReachesCommandWithinTheDeadline() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(6, 8, 1.5)
            .addScreen(5, -5)
            .addDevice(Role.SCREEN, 500, 0, false)
            .addRelay()
            .parseScenario(
                """
                warmup_s: 4
                duration_s: 11
                cells:
                  - {name: cell, x_m: 0, y_m: 0, radius_m: 1, up_kbps: 1000, down_kbps: 2000,
                     delay_ms: 200, jitter_ms: 20, buffer_ms: 500, loss: 0}
                events:
                  - {at_s: 0, action: jam, x_m: 4, y_m: 5, radius_m: 30, share: 0.75, duration_s: 11}
                  - {at_s: 3, action: crash, devices: 49}
                  - {at_s: 4, action: alert, devices: 5, text: Crush, emergency: true}
                """);

    List<CheckResult.Violation> violations =
        IntStream.rangeClosed(1, SEED_COUNT)
            .mapToObj(seed -> new TestRun(scenario.withSeed(seed), MeshNode::new).finish())
            .flatMap(run -> run.checkHistory().violations().stream())
            .limit(1)
            .toList();

    assertThat(violations).isEmpty();
  }
}
