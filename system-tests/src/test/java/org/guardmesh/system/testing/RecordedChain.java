package org.guardmesh.system.testing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;

/** Four node processes in a line: guard 1 is three radio hops from screen 4, which records. */
public final class RecordedChain {
  public static final int SCREEN = 4;

  private RecordedChain() {}

  /**
   * Starts the nodes in {@code directory}/cluster, with the recording in {@code
   * directory}/recording.
   */
  public static Cluster start(
      Path directory, Map<String, String> guardSettings, Map<String, String> screenSettings)
      throws IOException {
    return start(directory, guardSettings, Map.of(), screenSettings);
  }

  /** Also configures guard 2, which reads {@code forwarderSettings} at each of its starts. */
  public static Cluster start(
      Path directory,
      Map<String, String> guardSettings,
      Map<String, String> forwarderSettings,
      Map<String, String> screenSettings)
      throws IOException {
    Map<String, String> recorderSettings = new HashMap<>(screenSettings);
    recorderSettings.put("record_directory", directory.resolve("recording").toString());
    recorderSettings.put("record_reserve_mib", "0");
    return Cluster.start(
        createScenario(),
        directory.resolve("cluster"),
        Map.of(1, guardSettings, 2, forwarderSettings, SCREEN, recorderSettings));
  }

  public static Scenario createScenario() {
    List<Device> chain =
        IntStream.rangeClosed(1, SCREEN)
            .mapToObj(
                id ->
                    new Device(
                        id,
                        "Device " + id,
                        id == SCREEN ? Role.SCREEN : Role.GUARD,
                        16 * (id - 1),
                        0,
                        true,
                        List.of("north")))
            .toList();
    return ScenarioReader.parseScenario(
        "{name: chain, warmup_s: 0, duration_s: 900, radio: {one_way_share: 0}, recorders: 4}",
        chain,
        List.of());
  }
}
