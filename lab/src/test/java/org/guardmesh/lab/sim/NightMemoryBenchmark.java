package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Simulates a 12-hour night of 12 guards and a screen, with an incident and a restart every ten
 * minutes, and prints the live heap after each hour. It takes several minutes:
 *
 * <pre>mvn test -pl lab -am -Dtest=NightMemoryBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class NightMemoryBenchmark {
  private static final int HOUR_COUNT = 12;
  private static final int GUARD_COUNT = 12;
  private static final int INCIDENT_INTERVAL_S = 600;

  /** Guards with a higher ID, and the screen, run all night. */
  private static final int RESTARTED_GUARD_COUNT = 2;

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void measureHeap(int alertsPerGuardAndIncident) {
    TestVenue venue = new TestVenue().addGuardGrid(GUARD_COUNT / 2, 2, 12).addScreen(72, 6);
    Simulation simulation =
        new Simulation(
            venue.parseScenario(createScenario(alertsPerGuardAndIncident)),
            MeshNode::new,
            event -> {});
    StringBuilder report = new StringBuilder();
    for (int hour = 1; hour <= HOUR_COUNT; hour++) {
      simulation.runUntil(hour * 3_600_000_000L);
      System.gc();
      report
          .append(' ')
          .append(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000);
    }
    int alertCount =
        alertsPerGuardAndIncident * GUARD_COUNT * HOUR_COUNT * 3_600 / INCIDENT_INTERVAL_S;
    System.out.printf("night: %d alerts, kB of heap after each hour:%s%n", alertCount, report);
    assertThat(simulation.findNode(GUARD_COUNT + 1).getAlerts().readAlerts("", Integer.MAX_VALUE))
        .hasSize(alertCount);
  }

  private static String createScenario(int alertCount) {
    StringBuilder yaml = new StringBuilder("duration_s: " + HOUR_COUNT * 3_600);
    yaml.append("\npatrol: {speed_mps: 1, radius_m: 4}\nevents:\n");
    for (int index = 0; index < HOUR_COUNT * 3_600 / INCIDENT_INTERVAL_S; index++) {
      int timeS = index * INCIDENT_INTERVAL_S;
      yaml.append(
          String.format(
              Locale.ROOT,
              """
              - {at_s: %1$d, action: publish, devices: %2$d, duration_s: 30}
              - {at_s: %1$d, action: watch, devices: '1-2,13', source: %2$d, duration_s: 30}
              - {at_s: %1$d, action: talk, devices: %2$d, talkgroup: all, duration_s: 10}
              - {at_s: %3$d, action: crash, devices: %4$d, down_s: 20}
              """,
              timeS,
              RESTARTED_GUARD_COUNT + 1 + index % (GUARD_COUNT - RESTARTED_GUARD_COUNT),
              timeS + 100,
              1 + index % RESTARTED_GUARD_COUNT));
      if (alertCount > 0) {
        yaml.append(
            "- {at_s: %d, action: alert, devices: 1-12, text: Crowd pressure, count: %d, interval_s: 1}\n"
                .formatted(timeS, alertCount));
      }
    }
    return yaml.toString();
  }
}
