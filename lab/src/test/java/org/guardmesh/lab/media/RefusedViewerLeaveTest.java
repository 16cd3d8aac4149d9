package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** The viewers of 16 feeds, of which the newest are refused, leave at 20 s. */
class RefusedViewerLeaveTest {
  private static final String SCENARIO_NAME = "regressions/refused-feed-resumes";

  @Test
  void refusedFeedResumesOnlyIfAViewerRemains() throws IOException {
    String yaml =
        Files.readString(Path.of("../scenarios", SCENARIO_NAME + ".yaml"))
            .replace("devices: refused-feed-resumes.csv\n", "")
            .replace(
                "require:",
                "  - {at_s: 6, action: watch, devices: 13, source: 32, duration_s: 24}\nrequire:");
    Scenario scenario =
        ScenarioReader.parseScenario(
            yaml, SeedSweep.readScenario(SCENARIO_NAME).devices(), List.of());

    // On a third of the seeds, feed 32 has room in its own neighborhood and needs no resumption.
    List<Integer> resumedCounts =
        IntStream.rangeClosed(1, 15)
            .mapToObj(seed -> new TestRun(scenario.withSeed(seed), MeshNode::new).runUntil(20))
            .filter(run -> !isSending(run, 32))
            .limit(3)
            .map(RefusedViewerLeaveTest::countUnwatchedResumptions)
            .toList();

    assertThat(resumedCounts).as("runs in which feed 32 is suspended at 20 s").hasSize(3);
    // A leave is best effort, and crosses an overloaded channel.
    assertThat(resumedCounts.stream().mapToInt(Integer::intValue).sum()).isLessThan(4);
  }

  /** Asserts that feed 32 reaches its remaining viewer, and counts the others that resume. */
  private static int countUnwatchedResumptions(TestRun run) {
    List<Integer> refusedSources =
        IntStream.rangeClosed(1, 15)
            .mapToObj(index -> 2 * index)
            .filter(source -> !isSending(run, source))
            .toList();
    assertThat(refusedSources).hasSizeGreaterThan(3);
    Set<Integer> resumedSources = new HashSet<>();
    for (int timeS = 21; timeS <= 28; timeS++) {
      run.runUntil(timeS);
      refusedSources.stream().filter(source -> isSending(run, source)).forEach(resumedSources::add);
    }
    assertThat(run.getEvents(HistoryEvent.VideoShow.class))
        .anyMatch(show -> show.device() == 13 && show.source() == 32 && show.timeMs() > 20_000);
    return resumedSources.size();
  }

  private static boolean isSending(TestRun run, int source) {
    return run.getNode(source).getVideo().getFeeds().stream()
        .anyMatch(feed -> feed.source() == source && feed.isForwarding());
  }
}
