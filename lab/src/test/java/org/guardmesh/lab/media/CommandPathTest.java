package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Media on its way to command: custody transfer, the gradient and command's demand. */
class CommandPathTest {
  private static final int OVERLOAD_FEED_COUNT = 20;

  @Test
  void oneCopyServesEveryScreen() {
    String events =
        """
        warmup_s: 6
        duration_s: 6
        events:
          - {at_s: 0, action: publish, devices: 1, duration_s: 6}
          - {at_s: 0, action: watch, devices: SCREENS, source: 1, duration_s: 6}
        """;
    TestVenue venue = new TestVenue().addGuardGrid(6, 2, 12).addScreen(72, 6);
    for (int count = 0; count < 10; count++) {
      venue.addDevice(Role.SCREEN, 72, 6, false);
    }

    TestRun one = venue.simulate(events.replace("SCREENS", "14"));
    TestRun all = venue.simulate(events.replace("SCREENS", "13-23"));

    assertThat(all.assertPassed().metrics().get("video_base_share")).isGreaterThan(0.99);
    assertThat(all.getCounter("media_symbols_forwarded"))
        .isLessThan(one.getCounter("media_symbols_forwarded") * 3 / 2);
  }

  @Test
  void unwatchedCameraStopsUsingTheRadio() {
    TestRun run =
        new TestRun(
            new TestVenue()
                .addGuardGrid(4, 1, 12)
                .addScreen(48, 0)
                .parseScenario(
                    """
        warmup_s: 6
        duration_s: 6
        events:
          - {at_s: 0, action: publish, devices: 1, duration_s: 6}
        """),
            MeshNode::new);

    long sentCount = run.runUntil(2).getCounter("media_symbols_forwarded");

    assertThat(sentCount).isPositive();
    assertThat(run.finish().getCounter("media_symbols_forwarded")).isEqualTo(sentCount);
    assertThat(run.getNode(5).getVideo().getFeeds())
        .extracting(VideoApi.Feed::source)
        .containsExactly(1);
  }

  @Test
  void feedTakesALongDetourSoonAfterItsPathIsCut() {
    // A ring of 60 guards: the camera is 8 guards from command one way, and 52 the other.
    TestVenue venue = new TestVenue();
    for (int index = 0; index < 60; index++) {
      venue.addGuard(70 * Math.cos(index * Math.PI / 30), 70 * Math.sin(index * Math.PI / 30));
    }
    TestRun run =
        venue
            .addScreen(76, 0)
            .simulate(
                """
        warmup_s: 8
        duration_s: 10
        events:
          - {at_s: 0, action: publish, devices: 9, duration_s: 10}
          - {at_s: 0, action: watch, devices: 61, source: 9, duration_s: 10}
          - {at_s: 3, action: crash, devices: 3-6}
        """);

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(1000);
  }

  @Test
  void chunksLeaveADeadEndThatIsFullOfGuards() {
    // A ring that is three guards wide, in which costs behind a break rise slowly.
    TestVenue venue = new TestVenue();
    for (int index = 0; index < 240; index++) {
      int columnIndex = index / 3;
      double radiusM = 90 + 8 * (index % 3);
      double angle = columnIndex * Math.PI / 40;
      venue.addGuard(radiusM * Math.cos(angle), radiusM * Math.sin(angle));
    }
    TestRun run =
        venue
            .addScreen(110, 0)
            .simulate(
                """
        warmup_s: 8
        duration_s: 6
        events:
          - {at_s: 0, action: publish, devices: 76, duration_s: 6}
          - {at_s: 0, action: watch, devices: 241, source: 76, duration_s: 6}
          - {at_s: 2, action: crash, devices: 13-27}
        """);

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(800);
    assertThat(run.getCounter("media_dead_ends")).isPositive();
  }

  /** On about one seed in seven, no crashed guard has custody of a chunk at that instant. */
  @Test
  void chunkThatDiesWithItsCustodianIsResent() {
    assertThat(IntStream.rangeClosed(1, 6).mapToLong(CommandPathTest::countResentChunks))
        .filteredOn(count -> count > 0)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  private static long countResentChunks(int seed) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(30, 3, 8)
            .addScreen(240, 8)
            .simulate(
                """
        seed: SEED
        warmup_s: 8
        duration_s: 4
        events:
          - {at_s: 0, action: publish, devices: 1, duration_s: 4}
          - {at_s: 0, action: watch, devices: 91, source: 1, duration_s: 4}
          - {at_s: 2.015, action: crash, devices: '3-12,33-42,63-72', down_s: 0.01}
        """
                    .replace("SEED", String.valueOf(seed)));

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(1000);
    return run.getCounter("media_chunks_resent");
  }

  @Test
  void everyFeedReturnsAtOnceAfterCommandWasCutOff() {
    StringBuilder scenario = new StringBuilder("warmup_s: 6\nduration_s: 12\nevents:\n");
    for (int source = 1; source <= 7; source++) {
      scenario.append(
          """
            - {at_s: 0, action: publish, devices: %1$d, duration_s: 12}
            - {at_s: 0, action: watch, devices: 9, source: %1$d, duration_s: 12}
          """
              .formatted(source));
    }
    scenario.append("  - {at_s: 3, action: partition, devices: 9, duration_s: 5}");

    TestRun run =
        new TestVenue().addGuardGrid(4, 2, 4).addScreen(16, 2).simulate(scenario.toString());

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.VideoRefused.class))
        .filteredOn(refusal -> refusal.timeMs() > 5_600 && refusal.timeMs() < 8_000)
        .noneMatch(refusal -> refusal.reason().equals("no_airtime"));
    assertThat(
            run.getEvents(HistoryEvent.VideoShow.class).stream()
                .filter(show -> show.timeMs() > 8_000 && show.timeMs() < 10_000)
                .map(HistoryEvent.VideoShow::source)
                .distinct())
        .hasSize(7);
  }

  @Test
  void resumedGuardsDoNotDrawTheFeedToTheirChokedUplinks() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(24, 3, 10)
            .addScreen(240, 10)
            .addRelay()
            .simulate(
                """
        warmup_s: 10
        duration_s: 9
        cells:
          - {name: choked, x_m: 0, y_m: 0, radius_m: 300, up_kbps: 1500, down_kbps: 4500, delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
        events:
          - {at_s: 0, action: publish, devices: 1, duration_s: 9}
          - {at_s: 0, action: watch, devices: 73, source: 1, duration_s: 9}
          - {at_s: 2, action: pause, devices: '3,26-27,51', duration_s: 4}
        """);

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(400);
  }

  @Test
  void feedReturnsAfterTheOnlyScreenRestarts() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(5, 2, 12)
            .addScreen(60, 6)
            .simulate(
                """
    warmup_s: 30
    duration_s: 12
    events:
      - {at_s: 0, action: publish, devices: 1, duration_s: 12}
      - {at_s: 0, action: watch, devices: 11, source: 1, duration_s: 12}
      - {at_s: 2, action: crash, devices: 11, down_s: 5}
    """);

    assertThat(run.assertPassed().metrics().get("video_join_max_ms")).isLessThan(2000);
  }

  @Test
  void commandRefusesTheFeedsThatDoNotFitAndKeepsTheRestLive() {
    List<Long> liveFeedCounts =
        SeedSweep.mapSeeds(5, seed -> countLiveFeeds(simulateOverload(seed)));

    assertThat(liveFeedCounts).allMatch(count -> count < OVERLOAD_FEED_COUNT);
    assertThat(liveFeedCounts.stream().collect(Collectors.averagingLong(count -> count)))
        .isGreaterThanOrEqualTo(4);
  }

  @Test
  @SeedSearch
  void measureOverloadsWithFewLiveFeeds() {
    FailureRate.printRate(
        "command-overload",
        "under 4 live feeds",
        40,
        seed -> countLiveFeeds(simulateOverload(seed)) < 4);
  }

  private static TestRun simulateOverload(int seed) {
    StringBuilder scenario = new StringBuilder("warmup_s: 6\nduration_s: 16\nevents:\n");
    TestVenue venue = new TestVenue();
    // Pairs of cameras along one corridor, so that only the approach to command carries them all.
    for (int source = 1; source <= OVERLOAD_FEED_COUNT; source++) {
      venue.addGuard(60 + source / 2 * 24, source % 2 * 6);
      scenario.append(
          "  - {at_s: %s, action: publish, devices: %d, duration_s: 16}\n"
              .formatted(source * 0.2, source));
      scenario.append(
          "  - {at_s: %s, action: watch, devices: 21, source: %d, duration_s: 16}\n"
              .formatted(source * 0.2, source));
    }
    venue.addScreen(-10, 3).addGuardGrid(40, 2, 8);
    return venue.simulate("seed: " + seed + "\n" + scenario);
  }

  /**
   * Asserts that {@code run} has passed and has refused a feed, and counts the feeds that are live
   * at its end.
   */
  private static long countLiveFeeds(TestRun run) {

    run.assertPassed();
    Map<Integer, Long> lateFrameCounts =
        run.getEvents(HistoryEvent.VideoShow.class).stream()
            .filter(show -> show.timeMs() > 12_000)
            .collect(Collectors.groupingBy(HistoryEvent.VideoShow::source, Collectors.counting()));
    assertThat(run.getEvents(HistoryEvent.VideoRefused.class))
        .anyMatch(refusal -> refusal.reason().equals("no_airtime"));
    // Four seconds hold 30 base frames.
    return lateFrameCounts.values().stream().filter(count -> count >= 25).count();
  }

  @Test
  void pinReachesTheOtherScreensAndTheCamera() throws RefusedException {
    TestRun run =
        new TestRun(
                new TestVenue()
                    .addGuardGrid(3, 1, 12)
                    .addScreen(36, 0)
                    .addDevice(Role.SCREEN, 36, 0, false)
                    .parseScenario(
                        """
        warmup_s: 6
        duration_s: 6
        events:
          - {at_s: 0, action: publish, devices: 1, duration_s: 6}
        """),
                MeshNode::new)
            .runUntil(1);

    assertThatThrownBy(() -> run.getNode(2).getVideo().setPinned(1, true, failure -> {}))
        .isInstanceOf(RefusedException.class);
    run.getNode(5).getVideo().setPinned(1, true, failure -> {});
    run.runUntil(3);
    assertThat(List.of(1, 4))
        .allMatch(device -> run.getNode(device).getVideo().getFeeds().get(0).isPinned());
    run.getNode(4).getVideo().setPinned(1, false, failure -> {});
    run.runUntil(5);
    assertThat(List.of(1, 5))
        .noneMatch(device -> run.getNode(device).getVideo().getFeeds().get(0).isPinned());
  }
}
