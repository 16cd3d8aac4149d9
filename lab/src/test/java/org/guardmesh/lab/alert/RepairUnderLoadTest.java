package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Repair on the emulated radio, where its own messages compete with the alerts that it repairs. */
final class RepairUnderLoadTest {
  @Test
  void deliversACrushWithoutFillingTheChannelWithRequests() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(25, 10, 6)
            .addScreen(0, -5)
            .parseScenario(
                """
                warmup_s: 6
                duration_s: 7
                events:
                  - {at_s: 1, action: alert, devices: 1-250, text: Crush, spread_s: 0.1}
                """);
    TestRun run = new TestRun(scenario, MeshNode::new).finish();
    Checker checker = new Checker(scenario);
    run.getHistory().forEach(checker::accept);

    assertThat(checker.finish().violations()).isEmpty();
    assertThat(run.getEvents(HistoryEvent.AlertShow.class)).hasSize(250 * 251);
    assertThat(run.getCounter("alert_fetches")).as("fetches").isLessThan(10 * 251);
  }

  @Test
  void savesAndDeliversARollCallInOneRoomWithFewerRequestsThanSenders() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(15, 15, 1)
            .addScreen(0, -2)
            .simulate(
                """
                warmup_s: 10
                duration_s: 7
                events:
                  - {at_s: 0.5, action: talk, devices: 1, talkgroup: all, duration_s: 5}
                  - {at_s: 1, action: alert, devices: 1-225, text: Present, spread_s: 0.5}
                require: {voice_share: {min: 0.9}}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.AlertShow.class)).hasSize(225 * 226);
    assertThat(run.getCounter("alert_witness_rounds")).isLessThan(225);
  }

  @Test
  void deliversARollCallInADenseRoomWhoseMediaRepairsCollide() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(20, 10, 2)
            .addScreen(0, -2)
            .simulate(
                """
                warmup_s: 3
                duration_s: 8
                radio: {signals: false, base_loss: 0.2}
                events:
                  - {at_s: 0, action: talk, devices: 200, talkgroup: all, duration_s: 8}
                  - {at_s: 0, action: publish, devices: 120, duration_s: 8}
                  - {at_s: 0, action: watch, devices: 130-201, source: 120, duration_s: 8}
                  - {at_s: 0.5, action: jam, x_m: 20, y_m: 10, radius_m: 60, share: 0.6,
                     duration_s: 7.5}
                  - {at_s: 1, action: alert, devices: 1-200, text: Present, spread_s: 1}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.AlertShow.class)).hasSize(200 * 201);
  }

  @Test
  void deliversABurstToAJammedCrowdThatAlsoCarriesMedia() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(15, 8, 6)
            .addScreen(0, -5)
            .simulate(
                """
                warmup_s: 6
                duration_s: 12
                radio: {sense_range_m: 40}
                events:
                  - {at_s: 0, action: publish, devices: 50, duration_s: 12}
                  - {at_s: 0, action: watch, devices: 60-121, source: 50, duration_s: 12}
                  - {at_s: 0, action: talk, devices: 10, talkgroup: all, duration_s: 12}
                  - {at_s: 1, action: jam, x_m: 40, y_m: 20, radius_m: 80, share: 0.88,
                     duration_s: 11}
                  - {at_s: 2, action: alert, devices: 1-60, text: Crush, spread_s: 2}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.AlertShow.class)).hasSize(60 * 121);
    assertThat(run.getCounter("alert_media_suspensions")).isPositive();
  }
}
