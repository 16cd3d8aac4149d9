package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent.VideoRefused;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** Wrong reasons that viewers are given while video pauses for voice. */
class VideoPauseKnownIssuesTest {
  private static final int SEED_COUNT = 20;

  @Test
  void reportsACameraThatCrashesDuringALongPauseAsUnreachable() throws IOException {
    String name = "regressions/distant-talker";
    String yaml =
        Files.readString(Path.of("../scenarios", name + ".yaml"))
                .replace("devices: distant-guard.csv\n", "")
                .replace("share: 0.7", "share: 0.8")
            + "  - {at_s: 8, action: crash, devices: 3}\n";
    Scenario scenario =
        ScenarioReader.parseScenario(yaml, SeedSweep.readScenario(name).devices(), List.of());

    // The run ends 6 s after the crash. Without the talker, the report takes under 2 s.
    Optional<VideoRefused> wrongLastRefusal =
        simulateSeeds(scenario)
            .flatMap(
                run ->
                    run.getEvents(VideoRefused.class).stream()
                        .filter(refusal -> refusal.device() == 5 && refusal.source() == 3)
                        .reduce((earlier, later) -> later)
                        .stream())
            .filter(refusal -> refusal.reason().equals("no_airtime"))
            .findFirst();

    KnownIssues.expectFailure("speech-2", () -> assertThat(wrongLastRefusal).isEmpty());
  }

  /** No device fails in this scenario. */
  @Test
  void reportsNoConnectedCameraAsUnreachable() {
    Optional<VideoRefused> falseRefusal =
        simulateSeeds(SeedSweep.readScenario("regressions/jammed-cameras-voice"))
            .filter(run -> run.checkHistory().metrics().getOrDefault("connected_share", 0.0) == 1)
            .flatMap(run -> run.getEvents(VideoRefused.class).stream())
            .filter(refusal -> refusal.reason().equals("unreachable"))
            .findFirst();

    KnownIssues.expectFailure("speech-2", () -> assertThat(falseRefusal).isEmpty());
  }

  private static Stream<TestRun> simulateSeeds(Scenario scenario) {
    return IntStream.rangeClosed(1, SEED_COUNT)
        .mapToObj(seed -> new TestRun(scenario.withSeed(seed), MeshNode::new).finish());
  }
}
