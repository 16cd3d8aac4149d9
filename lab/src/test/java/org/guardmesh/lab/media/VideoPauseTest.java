package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/**
 * What the pause for voice costs video when one guard has a poor link, and what viewers are told.
 */
class VideoPauseTest {
  private static final int SEED_COUNT = 8;
  private static final String LISTENER_SCENARIO = "regressions/distant-listener";

  @Test
  void listenerOnAPoorLinkStopsNoFeed() {
    new SeedSweep(LISTENER_SCENARIO).assertLimits(SEED_COUNT, 0);
  }

  @Test
  void crashedCameraIsReportedUnreachableDespiteShortPauses() throws IOException {
    String yaml =
        Files.readString(Path.of("../scenarios", LISTENER_SCENARIO + ".yaml"))
            .replace("devices: distant-guard.csv\n", "")
            .replace("require:", "  - {at_s: 5, action: crash, devices: 3}\nrequire:");
    Scenario scenario =
        ScenarioReader.parseScenario(
            yaml, SeedSweep.readScenario(LISTENER_SCENARIO).devices(), List.of());

    List<HistoryEvent.VideoRefused> refusals = collectRefusals(scenario);

    assertThat(refusals)
        .filteredOn(refusal -> refusal.device() == 5 && refusal.source() == 3)
        .extracting(HistoryEvent.VideoRefused::reason)
        .filteredOn("unreachable"::equals)
        .as("one report for each seed")
        .hasSize(SEED_COUNT);
  }

  @Test
  void feedThatPausesForVoiceIsReportedAsNoAirtime() {
    List<String> reasons =
        collectRefusals(SeedSweep.readScenario("regressions/distant-talker")).stream()
            .map(HistoryEvent.VideoRefused::reason)
            .toList();

    // A viewer out of the talker's range can stall without a pause of its own.
    assertThat(reasons).filteredOn("no_airtime"::equals).hasSizeGreaterThan(reasons.size() * 2 / 3);
  }

  private static List<HistoryEvent.VideoRefused> collectRefusals(Scenario scenario) {
    return IntStream.rangeClosed(1, SEED_COUNT)
        .mapToObj(seed -> new TestRun(scenario.withSeed(seed), MeshNode::new).finish())
        .flatMap(run -> run.getEvents(HistoryEvent.VideoRefused.class).stream())
        .toList();
  }
}
