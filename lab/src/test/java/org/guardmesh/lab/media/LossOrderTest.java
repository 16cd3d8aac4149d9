package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.SeedSweep.KnownMiss;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss order at bottlenecks that the radio's average load does not show. */
class LossOrderTest {
  private static final int SEED_COUNT = 5;

  @ParameterizedTest
  @ValueSource(strings = {"slow-uplink-speech", "downlink-all-call", "downlink-pin"})
  void keepsTheBestFlowOnASlowCell(String name) {
    new SeedSweep("regressions/" + name).assertLimits(SEED_COUNT, 0);
  }

  /** About one seed in ten misses the emergency's share by a few percent. */
  @Test
  void keepsAnEmergencyBesideTalkersOnASlowCell() {
    new SeedSweep("regressions/uplink-talkers")
        .assertLimits(40, 9, new KnownMiss("record-8", "voice_emergency_share", 0.85, 1));
  }

  @Test
  void holdsAnUploadForLiveVideo() {
    new SeedSweep("regressions/upload-displaces-video").assertLimits(10, 0);
  }

  @Test
  void refusesNoTalkerForJitter() {
    new SeedSweep("regressions/jittery-uplink-talkers").assertLimits(SEED_COUNT, 0);
  }

  /** Two thirds of the seeds miss if video does not pause. */
  @Test
  void pausesVideoWhileVoiceGoesMissing() {
    new SeedSweep("regressions/simultaneous-feeds").assertLimits(12, 0);
  }

  /** The mean is 0.89, and about 0.81 if the pause does not grow while the loss recurs. */
  @Test
  void keepsMostSpeechBesideTheViewersOfManyCameras() {
    Scenario scenario = SeedSweep.readScenario("regressions/jammed-cameras-voice");

    List<Double> voiceShares =
        SeedSweep.mapSeeds(
            32,
            seed ->
                new TestRun(scenario.withSeed(seed), MeshNode::new)
                    .finish()
                    .checkHistory()
                    .metrics()
                    .getOrDefault("voice_share", 0.0));

    assertThat(voiceShares.stream().collect(Collectors.averagingDouble(share -> share)))
        .isGreaterThan(0.87);
  }

  @Test
  void refusesTalkersBeforeASlowRadioCollapses() {
    new SeedSweep("regressions/room-talkers")
        .assertLimits(
            7,
            4,
            new KnownMiss("sim-2", "voice_worst_talker_share", 0.3, 1),
            new KnownMiss("row-7", "voice_emergency_share", 0.85, 1));
  }

  @Test
  void reportsTheFeedsThatADownlinkRefuses() {
    TestRun run =
        new TestRun(SeedSweep.readScenario("regressions/downlink-pin"), MeshNode::new).finish();

    assertThat(run.getEvents(HistoryEvent.VideoRefused.class))
        .filteredOn(refusal -> refusal.reason().equals("no_airtime"))
        .extracting(HistoryEvent.VideoRefused::source)
        .contains(4)
        .doesNotContain(2);
    assertThat(run.getEvents(HistoryEvent.PreviewShow.class)).isNotEmpty();
  }

  /** One feed has 7.5 base frames a second, so 45 in the last 6 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void refusesFeedsBehindASlowViewerUntilOneIsServed(int seed) {
    ReceiverBottleneck bottleneck = new ReceiverBottleneck(64, deviceId -> deviceId == 4);
    bottleneck.setRateKbps(800);

    TestRun run =
        new TestRun(SeedSweep.readScenario("regressions/slow-receiver").withSeed(seed), bottleneck)
            .finish();

    assertThat(run.getEvents(HistoryEvent.VideoRefused.class))
        .anyMatch(refusal -> refusal.source() == 3 && refusal.reason().equals("no_airtime"));
    assertThat(run.getEvents(HistoryEvent.VideoShow.class))
        .filteredOn(show -> show.source() == 1 && show.timeMs() >= 8_000)
        .hasSizeGreaterThan(25);
  }
}
