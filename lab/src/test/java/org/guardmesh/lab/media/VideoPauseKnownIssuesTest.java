package org.guardmesh.lab.media;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent.VideoRefused;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** Wrong reasons that viewers are given while video pauses for voice. */
@SeedSearch
class VideoPauseKnownIssuesTest {
  private static final int SEED_COUNT = 20;

  @Test
  void measureCrashedCamerasReportedAsNoAirtime() throws IOException {
    String name = "regressions/distant-talker";
    String yaml =
        Files.readString(Path.of("../scenarios", name + ".yaml"))
                .replace("devices: distant-guard.csv\n", "")
                .replace("share: 0.7", "share: 0.8")
            + "  - {at_s: 8, action: crash, devices: 3}\n";
    Scenario scenario =
        ScenarioReader.parseScenario(yaml, SeedSweep.readScenario(name).devices(), List.of());

    // The run ends 6 s after the crash. Without the talker, the report takes under 2 s.
    FailureRate.printRate(
        "speech-2",
        "no_airtime for a crashed camera",
        SEED_COUNT,
        seed ->
            simulateSeed(scenario, seed).getEvents(VideoRefused.class).stream()
                .filter(refusal -> refusal.device() == 5 && refusal.source() == 3)
                .reduce((earlier, later) -> later)
                .filter(refusal -> refusal.reason().equals("no_airtime"))
                .isPresent());
  }

  /** No device fails in this scenario. */
  @Test
  void measureConnectedCamerasReportedAsUnreachable() {
    Scenario scenario = SeedSweep.readScenario("regressions/jammed-cameras-voice");

    FailureRate.printRate(
        "speech-2",
        "unreachable for a connected camera",
        SEED_COUNT,
        seed -> {
          TestRun run = simulateSeed(scenario, seed);
          return run.checkHistory().metrics().getOrDefault("connected_share", 0.0) == 1
              && run.getEvents(VideoRefused.class).stream()
                  .anyMatch(refusal -> refusal.reason().equals("unreachable"));
        });
  }

  private static TestRun simulateSeed(Scenario scenario, int seed) {
    return new TestRun(scenario.withSeed(seed), MeshNode::new).finish();
  }
}
