package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Failures that users of other meshes report, played with whole nodes on the emulated network. */
class FieldFailuresTest {
  private static final String WORKING_CELL =
      """
      cells:
        - {name: c, x_m: 0, y_m: 0, radius_m: 500, up_kbps: 50000, down_kbps: 150000,
           delay_ms: 25, jitter_ms: 10, buffer_ms: 300, loss: 0.002}
      """;

  /** Guards 1 to 30 in three rows, screen 31 at the far end from guard 1, and relay 32. */
  private final TestVenue corridor =
      new TestVenue().addGuardGrid(10, 3, 11).addScreen(110, 11).addRelay();

  @Test
  void restartsCauseNoStormAndNewAlertsAreAcceptedAtOnce() {
    StringBuilder yaml = new StringBuilder("warmup_s: 5\nduration_s: 22\nevents:\n");
    for (int second = 0; second < 20; second += 2) {
      yaml.append(
              "  - {at_s: %d, action: crash, devices: 15, down_s: 0.1, disk: empty}\n"
                  .formatted(second))
          .append(
              "  - {at_s: %d.8, action: alert, devices: 15, text: Back on post}\n"
                  .formatted(second));
    }

    corridor
        .simulate(
            yaml + "require: {alert_reach_max_ms: {max: 1000}, airtime_busy_max: {max: 0.05}}")
        .assertPassed();
  }

  @Test
  void controlTrafficKeepsItsBudgetInASurgeAtThirtyPercentLoss() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(14, 10, 7)
            .simulate(
                """
                warmup_s: 5
                duration_s: 8
                radio: {base_loss: 0.3}
                events:
                  - {at_s: 2, action: move, devices: 1-70, by_m: [10, 30], scatter_m: 12, duration_s: 2}
                """);

    assertThat(run.getEvents(HistoryEvent.Airtime.class))
        .hasSize(8)
        .allMatch(second -> second.busyMean() <= 0.08 && second.busyMax() <= 0.15);
  }

  @Test
  void joinsMediaAndReceiptsWorkWithTwentyPercentOneWayLinks() {
    corridor
        .simulate(
            """
            warmup_s: 8
            duration_s: 12
            radio: {one_way_share: 0.2}
            events:
              - {at_s: 1, action: alert, devices: 1-30, text: Radio check, spread_s: 5}
              - {at_s: 1, action: publish, devices: 1, duration_s: 10}
              - {at_s: 2, action: watch, devices: 2-31, source: 1, duration_s: 9, spread_s: 3}
              - {at_s: 3, action: talk, devices: 30, talkgroup: all, duration_s: 5}
            require:
              video_join_max_ms: {max: 1000}
              video_live_share: {min: 0.97}
              voice_share: {min: 0.95}
              alert_saved_max_ms: {max: 1000}
              connected_share: {min: 1}
            """)
        .assertPassed();
  }

  @Test
  void islandThatOnlyHearsTheMeshStillBridgesThroughItsUplink() {
    // The partition leaves guards 1 to 3 and guard 4 joined only through the cell and the relay.
    new TestVenue()
        .addGuardGrid(3, 1, 2)
        .addGuard(36, 0)
        .addScreen(20, 0)
        .addRelay()
        .simulate(
            WORKING_CELL
                + """
                warmup_s: 8
                duration_s: 14
                radio: {one_way_share: 0}
                events:
                  - {at_s: 1, action: partition, devices: '1-4,6', duration_s: 13, one_way: true}
                  - {at_s: 6, action: alert, devices: 1, text: Only the uplink works both ways}
                require: {alert_reach_max_ms: {max: 2000}}
                """)
        .assertPassed();
  }

  @Test
  void alertsAndMediaReachAChainThatHangsOnOneGuard() {
    TestVenue venue = new TestVenue().addGuardGrid(5, 5, 5);
    for (int hop = 1; hop <= 6; hop++) {
      venue.addGuard(24 + 16 * hop, 10);
    }

    venue
        .simulate(
            """
            warmup_s: 8
            duration_s: 12
            radio: {one_way_share: 0}
            events:
              - {at_s: 1, action: alert, devices: 1-25, text: Radio check, spread_s: 5}
              - {at_s: 1, action: publish, devices: 1, duration_s: 10}
              - {at_s: 2, action: watch, devices: '2-25,31', source: 1, duration_s: 9}
              - {at_s: 3, action: talk, devices: 21, talkgroup: all, duration_s: 5}
            require:
              video_join_max_ms: {max: 1000}
              video_freeze_max_ms: {max: 1500}
              voice_share: {min: 0.95}
              alert_reach_max_ms: {max: 2000}
              connected_share: {min: 1}
            """)
        .assertPassed();
  }

  @Test
  void feedLeavesAnUplinkThatDropsEverythingAndReturnsToIt() {
    TestRun run =
        corridor.simulate(
            WORKING_CELL
                + """
                warmup_s: 8
                duration_s: 30
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 30}
                  - {at_s: 0, action: watch, devices: 31, source: 1, duration_s: 30}
                  - {at_s: 6, action: cell, name: c, loss: 1}
                  - {at_s: 7, action: alert, devices: 1, text: Sent into a black hole}
                  - {at_s: 12, action: cell, name: c, loss: 0.002}
                require: {video_freeze_max_ms: {max: 1000}, alert_reach_max_ms: {max: 1000}}
                """);

    run.assertPassed();
    List<HistoryEvent.Airtime> seconds = run.getEvents(HistoryEvent.Airtime.class);
    double meshTransmitMs = seconds.get(10).transmitMs();
    assertThat(seconds.get(4).transmitMs()).isLessThan(meshTransmitMs / 2);
    assertThat(seconds.get(28).transmitMs()).isLessThan(meshTransmitMs / 2);
  }

  @Test
  void flappingUplinkDoesNotKeepInterruptingAFeed() {
    StringBuilder yaml =
        new StringBuilder(
            WORKING_CELL
                + """
                warmup_s: 8
                duration_s: 26
                require: {video_freeze_max_ms: {max: 1000}, video_live_share: {min: 0.97}}
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 26}
                  - {at_s: 0, action: watch, devices: 31, source: 1, duration_s: 26}
                """);
    for (int second = 2; second < 26; second++) {
      yaml.append(
          "  - {at_s: %d, action: cell, name: c, loss: %d}\n".formatted(second, 1 - second % 2));
    }

    corridor.simulate(yaml.toString()).assertPassed();
  }

  @Test
  void wallClocksDaysApartChangeNothing() {
    corridor
        .simulate(
            """
            warmup_s: 8
            duration_s: 12
            events:
              - {at_s: 0, action: clock, devices: 11-20, step_s: 250000}
              - {at_s: 1, action: alert, devices: '1,15', text: Status, count: 20, interval_s: 0.2}
              - {at_s: 1, action: publish, devices: 1, duration_s: 10}
              - {at_s: 1, action: watch, devices: '20,31', source: 1, duration_s: 10}
              - {at_s: 2, action: talk, devices: 15, talkgroup: all, duration_s: 6}
              - {at_s: 3, action: clock, devices: '1,15', step_s: -600000}
              - {at_s: 4, action: clock, devices: 31, step_s: 600000}
            require:
              video_live_share: {min: 0.97}
              voice_share: {min: 0.95}
              alert_reach_max_ms: {max: 1000}
            """)
        .assertPassed();
  }

  @Test
  void stuckTalkButtonLosesTheFloorToTheNextTalker() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 1, 10)
            .simulate(
                """
                warmup_s: 4
                duration_s: 70
                events:
                  - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 70}
                  - {at_s: 55, action: talk, devices: 3, talkgroup: all, duration_s: 10}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.TalkRefused.class))
        .anyMatch(refused -> refused.device() == 1 && refused.reason().equals("time_limit"));
    assertThat(run.getEvents(HistoryEvent.TalkGrant.class))
        .extracting(HistoryEvent::device)
        .containsExactly(1, 3);
  }

  @Test
  void sourceLimitsTheRateOfKeyframes() {
    TestRun run =
        new TestRun(
            corridor.parseScenario(
                """
                warmup_s: 8
                duration_s: 6
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 6}
                  - {at_s: 0, action: watch, devices: 2-31, source: 1, duration_s: 6}
                """),
            MeshNode::new);
    for (int index = 0; index < 500; index++) {
      int viewer = 2 + index % 30;
      run.runUntil(1 + index * 0.01).getNode(viewer).getVideo().watch(1);
      run.getSimulation().requestPoll(viewer);
    }

    assertThat(run.finish().getEvents(HistoryEvent.VideoCapture.class))
        .filteredOn(frame -> frame.ref() == null && frame.timeMs() >= 1000)
        .hasSizeBetween(2, 17);
  }

  @Test
  void talkgroupsChangeInService() throws RefusedException {
    TestRun run =
        new TestRun(
            corridor.parseScenario(
                """
                warmup_s: 8
                duration_s: 8
                events: [{at_s: 0, action: talk, devices: 1, talkgroup: medics, duration_s: 8}]
                """),
            MeshNode::new);
    run.runUntil(2).getSimulation().getSessions(30).getTalkgroups().setDefaults(List.of("medics"));
    run.getSimulation().requestPoll(30);
    run.runUntil(6).getSimulation().getSessions(30).getTalkgroups().setDefaults(List.of("all"));
    run.getSimulation().requestPoll(30);

    assertThat(run.finish().getEvents(HistoryEvent.VoicePlay.class))
        .hasSizeGreaterThan(150)
        .allMatch(play -> play.device() == 30 && play.timeMs() >= 2000 && play.timeMs() <= 6000);
  }
}
