package org.guardmesh.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A comparison is fair only if each baseline works under a load that suits it. */
class BaselinesTest {
  private static final int DEVICE_COUNT = 48;

  private static Scenario createScenario(String events) {
    return new TestVenue()
        .addGuardGrid(12, 4, 8)
        .parseScenario("warmup_s: 20\nduration_s: 20\nevents:\n" + events);
  }

  static CheckResult checkRun(String protocol, Scenario scenario) {
    Checker checker = new Checker(scenario);
    new Simulation(scenario, Protocols.getFactory(protocol), checker).run();
    return checker.finish();
  }

  /** SMF meets every limit on about half of the seeds, and ODMRP on two fifths. */
  @ParameterizedTest
  @CsvSource({"flood, 10", "olsr:selector_hold_ms=2500, 8", "batman, 9", "smf, 2", "odmrp, 1"})
  void carriesVideoVoiceAndProbesOverSeveralHops(String protocol, int minPassCount) {
    Scenario scenario =
        createScenario(
            """
                - {at_s: 1, action: publish, devices: 1, duration_s: 15}
                - {at_s: 2, action: watch, devices: 48, source: 1, duration_s: 14}
                - {at_s: 3, action: talk, devices: 20, talkgroup: all, duration_s: 4}
                - {at_s: 1, action: ping, devices: 12, targets: 37, interval_s: 0.2, duration_s: 15}
                """);

    List<CheckResult> results =
        SeedSweep.mapSeeds(12, seed -> checkRun(protocol, scenario.withSeed(seed)));

    // The baselines never report a refusal, and ODMRP can deliver stale media.
    assertThat(results)
        .flatMap(CheckResult::violations)
        .map(CheckResult.Violation::promise)
        .isSubsetOf(Promise.SILENT_REFUSAL, Promise.VIDEO_STALE, Promise.VOICE_STALE);
    assertThat(results)
        .filteredOn(BaselinesTest::meetsEveryLimit)
        .hasSizeGreaterThanOrEqualTo(minPassCount);
  }

  private static boolean meetsEveryLimit(CheckResult result) {
    return result.violations().stream().allMatch(each -> each.promise() == Promise.SILENT_REFUSAL)
        && result.metrics().get("video_join_max_ms") < 1000
        && result.metrics().get("video_live_share") > 0.8
        && result.metrics().get("voice_share") > 0.8
        && result.metrics().get("route_outage_max_ms") < 1500;
  }

  @ParameterizedTest
  @ValueSource(strings = {"olsr", "batman"})
  void routeRecoversAfterItsTargetMoves(String protocol) {
    CheckResult result =
        checkRun(
            protocol,
            createScenario(
                """
                - {at_s: 0, action: ping, devices: 1, targets: 48, interval_s: 0.2, duration_s: 20}
                - {at_s: 2, action: move, devices: 48, by_m: [-50, 0], duration_s: 1}
                """));

    assertThat(result.metrics().get("route_outage_max_ms")).isLessThan(10_000);
  }

  @Test
  void relaySetsReachEveryDeviceWithFewerTransmissionsThanFlooding() {
    assertThat(countAlertTransmissions("flood")).isEqualTo(DEVICE_COUNT);
    assertThat(countAlertTransmissions("olsr")).isLessThan(DEVICE_COUNT / 2);
    assertThat(countAlertTransmissions("smf:mpr_coverage=0")).isLessThan(DEVICE_COUNT / 2);
  }

  private static long countAlertTransmissions(String protocol) {
    Scenario scenario =
        createScenario(
            "- {at_s: 1, action: alert, devices: 1, text: help}\nradio: {base_loss: 0, edge_loss: 0, shadow_share: 0}");
    TestRun run = new TestRun(scenario, Protocols.getFactory(protocol)).runUntil(5);
    assertThat(run.getEvents(HistoryEvent.AlertShow.class)).hasSize(DEVICE_COUNT);
    return run.getCounter("baseline_alert_transmissions");
  }

  @Test
  void repeatedWatchDoesNotReplayShownFrames() {
    List<Long> shownNumbers = new ArrayList<>();
    VideoApi.Listener listener =
        (VideoApi.Listener)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {VideoApi.Listener.class},
                (proxy, method, arguments) ->
                    shownNumbers.add(((VideoFrame) arguments[1]).number()));
    FeedBuffer buffer = new FeedBuffer(1, listener);
    byte[] keyframe = Fragment.encodeFrame(new VideoFrame(7, 0, -1, 0, new byte[9]), false).get(0);
    buffer.addFragment(Fragment.decode(keyframe), 0);

    buffer.setWatched(true, 0);
    buffer.setWatched(true, 0);

    assertThat(shownNumbers).containsExactly(7L);
  }

  @Test
  void parityRestoresAnyOneFragment() {
    byte[] payload = new byte[5001];
    new SplittableRandom(1).nextBytes(payload);
    List<byte[]> encoded = Fragment.encodeFrame(new VideoFrame(0, 0, -1, 0, payload), true);

    for (int lostIndex = 0; lostIndex < encoded.size(); lostIndex++) {
      List<Fragment> received = new ArrayList<>(encoded.stream().map(Fragment::decode).toList());
      received.remove(lostIndex);
      assertThat(Fragment.joinPayload(received)).isEqualTo(payload);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"aodv", "flood:hello_ms=100", "olsr:hello_ms=fast", "olsr:hello_ms=0"})
  void errorQuotesUnknownProtocolOrSetting(String specification) {
    assertThatThrownBy(() -> Protocols.getFactory(specification))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(specification.substring(specification.indexOf(':') + 1));
  }
}
