package org.guardmesh.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryJson;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.sim.Simulation;

/**
 * Simulates an incident while the nodes start. The scripted clients and the history's codec would
 * otherwise load and interpret their code during the first joins, which one thread times for a
 * whole shard.
 */
final class ClientWarmUp {
  private static final String SCENARIO =
      """
      name: client-warm-up
      warmup_s: 3
      duration_s: 7
      events:
        - {at_s: 0, action: alert, devices: 1-3, text: Warm-up}
        - {at_s: 0, action: publish, devices: 1, duration_s: 6}
        - {at_s: 0, action: watch, devices: 2-3, source: 1, duration_s: 6}
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 4}
      """;

  private ClientWarmUp() {}

  /** Uses the radio of {@code scenario}, and passes each decoded event to {@code history}. */
  static void simulateIncident(Scenario scenario, HistorySink history) {
    List<Device> devices =
        List.of(
            createDevice(1, Role.GUARD), createDevice(2, Role.GUARD), createDevice(3, Role.SCREEN));
    new Simulation(
            ScenarioReader.parseScenario(SCENARIO, devices, List.of()).withRadio(scenario.radio()),
            MeshNode::new,
            event -> {
              try {
                history.accept(HistoryJson.decodeEvent(HistoryJson.encodeEvent(event)));
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            })
        .run();
  }

  private static Device createDevice(int id, Role role) {
    return new Device(id, "warm-up-" + id, role, id, 0, true, List.of("all"));
  }
}
