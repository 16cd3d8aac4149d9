package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Host;
import org.guardmesh.lab.chaos.ChaosScenarios;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryReader;
import org.guardmesh.lab.history.HistoryWriter;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
  private static final String CAMERA =
      """
      warmup_s: 4
      duration_s: 8
      events:
        - {at_s: 1, action: publish, devices: 1, duration_s: 5}
        - {at_s: 1, action: watch, devices: 3, source: 1, duration_s: 5}
      """;

  private final TestVenue venue = new TestVenue().addGuardGrid(3, 1, 15);

  @Test
  void seedDeterminesTheHistoryByteForByte(@TempDir Path directory) throws IOException {
    Scenario scenario = ScenarioReader.readScenario(Path.of("../scenarios/gate.yaml"));

    byte[] history = recordHistory(scenario, directory.resolve("first"));

    assertThat(recordHistory(scenario, directory.resolve("second"))).isEqualTo(history);
    assertThat(recordHistory(scenario.withSeed(2), directory.resolve("other")))
        .isNotEqualTo(history);
  }

  @Test
  void exampleInTheManualPasses(@TempDir Path directory) throws IOException {
    String manual = Files.readString(Path.of("../docs/reference/scenarios.md"));
    Files.writeString(directory.resolve("devices.csv"), getCodeBlock(manual, "csv"));
    Path file = Files.writeString(directory.resolve("plan.yaml"), getCodeBlock(manual, "yaml"));

    TestRun run = new TestRun(ScenarioReader.readScenario(file), MeshNode::new).finish();

    run.assertPassed();
  }

  @Test
  void historyFileReadsBackEqual(@TempDir Path directory) throws IOException {
    Scenario scenario = ChaosScenarios.generateScenario(3, Profile.IDEAL);
    List<HistoryEvent> written = new ArrayList<>();
    Path file = directory.resolve(HistoryWriter.FILE_NAME);
    try (HistoryWriter writer = new HistoryWriter(file)) {
      new Simulation(scenario, MeshNode::new, writer.andThen(written::add)).run();
    }

    List<HistoryEvent> read = new ArrayList<>();
    HistoryReader.readHistory(file, read::add);

    assertThat(read).isEqualTo(written);
  }

  @Test
  void cameraFollowsTheLayerPatternFromEachKeyframe() {
    List<HistoryEvent.VideoCapture> frames =
        venue.simulate(CAMERA).getEvents(HistoryEvent.VideoCapture.class);

    assertThat(frames).hasSizeBetween(150, 151);
    assertThat(frames.get(0).ref()).isNull();
    int phase = 0;
    for (HistoryEvent.VideoCapture frame : frames) {
      phase = frame.ref() == null ? 0 : (phase + 1) % 4;
      assertThat(frame.layer()).isEqualTo(List.of(0, 2, 1, 2).get(phase));
      assertThat(frame.ref()).isIn(null, frame.frame() - List.of(4, 1, 2, 1).get(phase));
    }
  }

  @Test
  void restartedClientIssuesItsRequestsAgain() {
    TestRun run =
        venue.simulate(CAMERA + "  - {at_s: 2, action: crash, devices: '1,3', down_s: 1}");

    assertThat(run.getEvents(HistoryEvent.Publish.class))
        .extracting(HistoryEvent::timeMs)
        .containsExactly(1000.0, 3000.0);
    assertThat(run.getEvents(HistoryEvent.Watch.class))
        .extracting(HistoryEvent::timeMs)
        .containsExactly(1000.0, 3000.0);
    assertThat(run.getEvents(HistoryEvent.VideoCapture.class))
        .extracting(HistoryEvent.VideoCapture::frame)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void pausedClientSkipsNewRequestsAndEndsExpiredOnesOnResume() {
    TestRun run =
        venue.simulate(
            CAMERA
                + """
                  - {at_s: 3, action: pause, devices: '1,3', duration_s: 4}
                  - {at_s: 4, action: alert, devices: 1, text: skipped}
                """);

    assertThat(run.getHistory())
        .filteredOn(event -> event.timeMs() > 3000 && event.timeMs() < 7000)
        .allMatch(event -> event instanceof HistoryEvent.Airtime);
    assertThat(run.getHistory())
        .contains(new HistoryEvent.Unpublish(7000, 1), new HistoryEvent.Unwatch(7000, 3, 1));
  }

  @Test
  void overlappingFaultsEndWithTheLastOne() {
    TestRun run =
        venue.simulate(
            """
            warmup_s: 1
            duration_s: 6
            events:
              - {at_s: 1, action: pause, devices: 1, duration_s: 3}
              - {at_s: 2, action: pause, devices: 1, duration_s: 1}
              - {at_s: 1, action: crash, devices: 3, down_s: 1}
              - {at_s: 1.5, action: crash, devices: 3, down_s: 3}
            """);

    assertThat(run.getEvents(HistoryEvent.Resume.class))
        .containsExactly(new HistoryEvent.Resume(4000, 1));
    assertThat(run.getEvents(HistoryEvent.Restart.class))
        .containsExactly(new HistoryEvent.Restart(4500, 3));
  }

  @Test
  void componentsChangeAtTheInstantOfAFault() {
    TestRun run =
        venue.simulate(
            """
            warmup_s: 1
            duration_s: 3
            radio: {one_way_share: 0}
            events: [{at_s: 1.234, action: partition, devices: 3, duration_s: 1}]
            """);

    assertThat(run.getEvents(HistoryEvent.Components.class))
        .containsExactly(
            new HistoryEvent.Components(1234, List.of(List.of(3))),
            new HistoryEvent.Components(2234, List.of()));
  }

  @Test
  void processingDelayAppliesAtEachHop() {
    Scenario scenario =
        venue.parseScenario(
            """
            warmup_s: 5
            duration_s: 1
            events: [{at_s: 0, action: ping, devices: 1, targets: 3, interval_s: 9, duration_s: 1}]
            """);

    assertThat(simulate(scenario, new ProcessingDelay(7_000, 1_000), 1))
        .filteredOn(HistoryEvent.PingReceive.class::isInstance)
        .singleElement()
        .matches(receive -> receive.timeMs() > 14);
  }

  @ParameterizedTest
  @CsvSource({"1, IDEAL", "7, IDEAL", "7, FIELD"})
  void historyIsTheSameForAnyThreadCount(long seed, Profile profile) {
    Scenario scenario = ChaosScenarios.generateScenario(seed, profile);

    assertThat(simulate(scenario, ProcessingDelay.of(profile), 2))
        .isEqualTo(simulate(scenario, ProcessingDelay.of(profile), 1));
  }

  @Test
  void deviceClocksHaveRandomOriginsAndBoundedErrors() {
    List<Host> hosts = new ArrayList<>();
    Scenario scenario =
        new TestVenue().addGuardGrid(40, 1, 100).parseScenario("warmup_s: 1\nduration_s: 10");
    TestRun run =
        new TestRun(
            scenario,
            (config, credentials, host, storage, listener, entropy) -> {
              hosts.add(host);
              return new MeshNode(config, credentials, host, storage, listener, entropy);
            });
    run.runUntil(0);
    long[] originsUs = hosts.stream().mapToLong(Host::getTimeUs).toArray();
    run.runUntil(10);

    assertThat(originsUs).doesNotHaveDuplicates();
    assertThat(
            IntStream.range(0, 40)
                .mapToObj(index -> hosts.get(index).getTimeUs() - originsUs[index] - 10_000_000))
        .allMatch(driftUs -> Math.abs(driftUs) <= 1001)
        .anyMatch(driftUs -> driftUs > 500)
        .anyMatch(driftUs -> driftUs < -500);
    LongSummaryStatistics wallTimesMs =
        hosts.stream().mapToLong(Host::getWallTimeMs).summaryStatistics();
    assertThat(wallTimesMs.getMax() - wallTimesMs.getMin()).isBetween(2000L, 4000L);
  }

  private static List<HistoryEvent> simulate(
      Scenario scenario, ProcessingDelay delay, int threadCount) {
    List<HistoryEvent> history = new ArrayList<>();
    new Simulation(scenario, MeshNode::new, history::add, delay, threadCount, null).run();
    return history;
  }

  private static String getCodeBlock(String markdown, String language) {
    int start = markdown.indexOf('\n', markdown.indexOf("```" + language));
    return markdown.substring(start + 1, markdown.indexOf("```", start));
  }

  private static byte[] recordHistory(Scenario scenario, Path directory) throws IOException {
    PrintWriter output = new PrintWriter(new StringWriter());
    RecordedRun.execute(
        scenario,
        MeshNode::new,
        directory,
        new RecordedRun.Options(ProcessingDelay.DEFAULT, 1, false, null),
        output,
        output);
    return Files.readAllBytes(directory.resolve(HistoryWriter.FILE_NAME));
  }
}
