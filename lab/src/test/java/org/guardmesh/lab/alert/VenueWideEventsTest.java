package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** An order's confirmations and a revocation, on the emulated radio. */
final class VenueWideEventsTest {
  @Test
  void collectsEveryConfirmationAndRevokesWithoutDisturbingVoice() throws Exception {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(15, 4, 9)
            .addScreen(0, -5)
            .parseScenario(
                """
                warmup_s: 8
                duration_s: 45
                events:
                  - {at_s: 12, action: talk, devices: 60, talkgroup: all, duration_s: 15}
                """);
    TestRun run = new TestRun(scenario, MeshNode::new).runUntil(0);
    VenueWideEvents events = new VenueWideEvents(scenario, run.getSimulation());
    assertThat(events.confirmOrder(1)).isLessThan(10);
    run.runUntil(13);
    assertThat(events.revokeGuard(30)).hasSize(60).allMatch(delayMs -> delayMs < 500);
    run.finish();

    assertThat(run.getEvents(HistoryEvent.VoicePlay.class))
        .filteredOn(play -> play.device() == 1)
        .hasSizeGreaterThan(run.getEvents(HistoryEvent.VoiceCapture.class).size() * 95 / 100);
    assertThat(run.getCounter("venue_key_changes")).isEqualTo(60);
    assertThat(run.getEvents(HistoryEvent.VoicePlay.class))
        .filteredOn(play -> play.device() == 30)
        .isNotEmpty()
        .allMatch(play -> play.timeMs() < 13_500);
  }
}
