package org.guardmesh.system.cost;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.sim.Simulation;

/** Simulates four equal incidents in {@code sector-field}, and records the devices' inputs. */
final class IncidentRecorder {
  static final int CAMERA_ID = 1569;
  static final int INCIDENT_COUNT = 4;
  static final int INCIDENT_S = 14;
  static final int INCIDENT_PERIOD_S = 15;

  /** Long enough for a node to finish its start, and then to idle. */
  static final int WARM_UP_S = 60;

  private static final Path SCENARIO_FILE = Path.of("../scenarios/sector-field.yaml");

  private IncidentRecorder() {}

  /**
   * Returns the traces by role. The forwarder is the watching handheld at the 90th percentile of
   * sent datagrams. The bystander and the screen receive the most datagrams of their kind.
   */
  static Map<String, DeviceTrace> recordTraces() throws IOException {
    Map<Integer, DeviceTrace> traces = new HashMap<>();
    Protocol.Factory factory =
        (config, credentials, host, storage, listener, entropy) -> {
          DeviceTrace trace = new DeviceTrace(config, credentials, host, entropy);
          traces.put(config.deviceId(), trace);
          return trace.recordArrivals(
              new MeshNode(config, credentials, host, storage, listener, entropy), host);
        };
    Scenario scenario = createScenario();
    Simulation simulation =
        new Simulation(
            scenario,
            factory,
            event -> {
              if (event instanceof HistoryEvent.Watch watch) {
                DeviceTrace trace = Objects.requireNonNull(traces.get(watch.device()));
                trace.watchTimesUs.add(Math.round(1_000 * watch.timeMs()));
              } else if (event instanceof HistoryEvent.VideoShow show) {
                Objects.requireNonNull(traces.get(show.device())).shownFrameCount++;
              }
            });
    simulation.runUntil(0);
    traces.forEach(
        (id, trace) ->
            trace.scenarioStartUs = simulation.getSessions(id).getTimeUs() - trace.bootClockUs);
    simulation.run();
    traces.forEach(
        (id, trace) -> {
          trace.sentDatagramCount = simulation.getCounters(id).getOrDefault("datagrams_sent", 0L);
          trace.watchTimesUs.replaceAll(timeUs -> timeUs + trace.scenarioStartUs);
        });
    traces.remove(CAMERA_ID);
    List<DeviceTrace> viewers =
        traces.values().stream()
            .filter(trace -> !trace.media.contains(Medium.LAN) && !trace.watchTimesUs.isEmpty())
            .sorted(Comparator.comparingLong(trace -> trace.sentDatagramCount))
            .toList();
    return Map.of(
        "forwarder", viewers.get(viewers.size() * 9 / 10),
        "bystander", findBusiestTrace(traces, false),
        "screen", findBusiestTrace(traces, true));
  }

  private static DeviceTrace findBusiestTrace(Map<Integer, DeviceTrace> traces, boolean isScreen) {
    return Collections.max(
        traces.values().stream()
            .filter(trace -> trace.media.contains(Medium.LAN) == isScreen)
            .filter(trace -> trace.watchTimesUs.isEmpty() != isScreen)
            .toList(),
        Comparator.comparingInt(trace -> trace.arrivals.size()));
  }

  /** Repeats the alert, feed and watches of the file's fight, without its other events. */
  private static Scenario createScenario() throws IOException {
    List<String> lines = Files.readAllLines(SCENARIO_FILE);
    StringBuilder yaml =
        new StringBuilder(
            lines.stream()
                .takeWhile(line -> !line.equals("events:"))
                .filter(line -> !line.matches("(warmup_s|duration_s|devices|walls):.*"))
                .collect(Collectors.joining("\n")));
    yaml.append(
        "\nwarmup_s: %d\nduration_s: %d\nevents:\n"
            .formatted(WARM_UP_S, INCIDENT_COUNT * INCIDENT_PERIOD_S));
    for (int index = 0; index < INCIDENT_COUNT; index++) {
      for (String line : lines) {
        if (line.contains("{at_s: 3,")) {
          yaml.append(
                  line.replace("at_s: 3,", "at_s: " + index * INCIDENT_PERIOD_S + ",")
                      .replace("duration_s: 34", "duration_s: " + INCIDENT_S))
              .append('\n');
        }
      }
    }
    Scenario venue = ScenarioReader.readScenario(SCENARIO_FILE);
    return ScenarioReader.parseScenario(yaml.toString(), venue.devices(), venue.walls());
  }
}
