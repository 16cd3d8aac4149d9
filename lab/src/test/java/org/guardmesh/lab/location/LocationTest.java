package org.guardmesh.lab.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.presence.DeviceHealth;
import org.guardmesh.core.service.presence.NearestGuards;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.LocationProbe;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Locates guards on the field profile's fading radio. */
class LocationTest {
  private static final PresenceService.StatusSource OPEN_PAGE =
      new PresenceService.StatusSource() {
        @Override
        public boolean isPageOpen() {
          return true;
        }

        @Override
        public DeviceHealth getHealth() {
          return new DeviceHealth(null, "test", DeviceHealth.Disk.OK, null);
        }
      };

  @Test
  void shouldDispatchTheGuardsNearACallerWhoIsFarFromTheirPost() throws RefusedException {
    // Guards 1 to 7 and 8 to 14 are two rows of a concourse, and 14 walks to between 1, 2, 8 and 9.
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(7, 2, 10)
            .addScreen(30, -5)
            .parseScenario(
                """
                profile: field
                duration_s: 22
                events:
                  - {at_s: 0, action: move, devices: 14, by_m: [-55, -5], duration_s: 10}
                  - {at_s: 20, action: alert, devices: 14, text: Help, emergency: true}
                """);
    TestRun run = new TestRun(scenario, MeshNode::new).runUntil(0);
    for (int id = 1; id <= 14; id++) {
      run.getNode(id).getPresence().setStatusSource(OPEN_PAGE);
    }
    run.finish();
    MeshNode screen = run.getNode(15);
    ReportedPosition position =
        Objects.requireNonNull(screen.getAlerts().readAlerts("", 1).get(0).content().position());

    List<NearestGuards.Candidate> guards =
        new NearestGuards(
                screen.getContext(),
                screen.getKeyring().getDirectory(),
                screen.getRouting(),
                screen.getPresence())
            .rankGuards(14, position.position(), 0);

    assertThat(guards.subList(0, 2))
        .extracting(NearestGuards.Candidate::deviceId)
        .isSubsetOf(1, 2, 8, 9);
  }

  @ParameterizedTest
  @CsvSource({"3.8, true, 6", "3.5, false, 9"})
  void shouldLocateDisplacedGuardsWithAnHonestRadius(
      double exponent, boolean hasSignals, double maxErrorM) {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(11, 6, 7)
            .addScreen(35, -4)
            .parseScenario(
                """
                profile: field
                radio: {exponent: %s, signals: %s}
                patrol: {speed_mps: 1, radius_m: 3}
                warmup_s: 8
                duration_s: 36
                events:
                  - {at_s: 0, action: move, devices: '13,25,35,47', by_m: [39, 3], duration_s: 1}
                  - {at_s: 0, action: move, devices: '20,32,42,54', by_m: [-39, -3], duration_s: 1}
                  - {at_s: 25, action: alert, devices: '25,42', text: Help, emergency: true}
                """
                    .formatted(exponent, hasSignals));
    Checker checker = new Checker(scenario);
    LocationProbe probe = new LocationProbe(scenario, checker);
    Simulation simulation = new Simulation(scenario, MeshNode::new, probe);
    probe.start(simulation);

    simulation.run();

    Map<String, Double> metrics = checker.finish().metrics();
    assertThat(metrics.get("location_standing_p90_m")).isLessThan(maxErrorM);
    assertThat(metrics.get("location_standing_coverage")).isGreaterThan(0.85);
    assertThat(metrics.get("location_map_standing_p90_m")).isLessThan(2 * maxErrorM);
    assertThat(metrics.get("location_emergency_age_max_ms")).isLessThan(1000);
  }
}
