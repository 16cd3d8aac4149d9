package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/**
 * Refusals and calls on the audit's network: two rows of ten devices, without interface signals.
 */
class CorridorRefusalTest {
  private static final String HEADER =
      """
      name: corridor
      warmup_s: 8
      duration_s: 20
      radio: {one_way_share: 0, signals: false, base_loss: 0.03, edge_loss: 0.03, shadow_share: 0}
      events:
      """;

  private static final String SPEECH =
      "  - {at_s: 0, action: talk, devices: 4, talkgroup: all, duration_s: 20}\n";

  private static final String THREE_FEEDS =
      """
        - {at_s: 0, action: publish, devices: '1,7,14', duration_s: 20}
        - {at_s: 0, action: watch, devices: '2-11,13-16,20', source: 1, duration_s: 20}
        - {at_s: 0, action: watch, devices: '3-5,12,15,17,18,20', source: 7, duration_s: 20}
        - {at_s: 0, action: watch, devices: '8,20', source: 14, duration_s: 20}
        - {at_s: 8.5, action: watch, devices: 19, source: 1, duration_s: 11.5}
        - {at_s: 8.5, action: watch, devices: 19, source: 14, duration_s: 11.5}
      """;

  private static final int CALLEE_ID = 18;
  private static final int[] CAMERA_IDS = {1, 3, 6, 8, 9, 11, 12, 14, 16, 17};

  /** A refusal, and how long it was in force. */
  private record Period(HistoryEvent.VideoRefused refusal, double durationMs) {}

  @Test
  void reportsNoConnectedSourceAsUnreachableInAShortage() {
    for (int seed = 1; seed <= 4; seed++) {
      TestRun run = startShortage("", seed).finish();

      assertThat(listPeriods(run, "unreachable")).allMatch(period -> period.durationMs() < 5_000);
      assertThat(listPeriods(run, "no_airtime")).isNotEmpty();
    }
  }

  @Test
  @SeedSearch
  void measureRefusalsOfFeedsThatFitOnceAnotherIsPinned() {
    String pin = "  - {at_s: 8, action: pin, devices: 20, source: 7, duration_s: 12}\n";

    FailureRate.printRate(
        "row-19",
        "a pin refuses a feed that fits",
        30,
        seed ->
            !listAirtimeRefusals(THREE_FEEDS + pin, seed).isEmpty()
                && listAirtimeRefusals(THREE_FEEDS, seed).isEmpty());
  }

  @Test
  @SeedSearch
  void measureLostStartsOfCallsInAShortage() {
    String calls =
        """
          - {at_s: 2.3, action: talk, devices: 1, talkgroup: call-1, duration_s: 2}
          - {at_s: 2.5, action: talk, devices: 2, talkgroup: call-2, duration_s: 2}
          - {at_s: 2.7, action: talk, devices: 3, talkgroup: call-3, duration_s: 2}
        """;

    FailureRate.printRate(
        "audit-2",
        "a call is heard late",
        100,
        seed -> {
          TestRun run = startShortage(calls, seed).runUntil(4);
          return IntStream.rangeClosed(1, 3).anyMatch(id -> isCallHeardLate(run, id));
        });
  }

  /** Returns whether the callee's first frame comes over 700 ms after the caller's. */
  private static boolean isCallHeardLate(TestRun run, int callerId) {
    double startMs =
        run.getEvents(HistoryEvent.VoiceCapture.class).stream()
            .filter(capture -> capture.device() == callerId)
            .mapToDouble(HistoryEvent.VoiceCapture::timeMs)
            .min()
            .orElse(Double.MAX_VALUE);
    return run.getEvents(HistoryEvent.VoicePlay.class).stream()
        .filter(play -> play.device() == CALLEE_ID && play.source() == callerId)
        .limit(1)
        .anyMatch(play -> play.timeMs() - startMs > 700);
  }

  /** Offers ten feeds and {@code events} to devices that each receive 1.5 Mbps. */
  private static TestRun startShortage(String events, int seed) {
    ReceiverBottleneck bottleneck = new ReceiverBottleneck(64);
    TestRun run =
        new TestRun(createScenario(formatTenFeeds() + events, seed), bottleneck).runUntil(0.5);
    bottleneck.setRateKbps(1_500);
    return run;
  }

  private static Scenario createScenario(String events, int seed) {
    List<Device> devices = new ArrayList<>();
    for (int id = 1; id <= 20; id++) {
      int column = (id - 1) / 2;
      Role role = id > 18 ? Role.SCREEN : Role.GUARD;
      List<String> talkgroups =
          id == CALLEE_ID ? List.of("all", "call-1", "call-2", "call-3") : List.of("all");
      devices.add(
          new Device(id, "device-" + id, role, 15 * column, 6 * (id % 2), true, talkgroups));
    }
    return ScenarioReader.parseScenario(HEADER + events, devices, List.of()).withSeed(seed);
  }

  /** The screens watch every feed, and two distant guards each. */
  private static String formatTenFeeds() {
    StringBuilder events = new StringBuilder(SPEECH);
    for (int camera : CAMERA_IDS) {
      events.append(
          """
            - {at_s: 1, action: publish, devices: %d, duration_s: 19}
            - {at_s: 1, action: watch, devices: '%d,%d,19,20', source: %d, duration_s: 19}
          """
              .formatted(camera, (camera + 5) % 18 + 1, (camera + 9) % 18 + 1, camera));
    }
    return events.toString();
  }

  private static List<Period> listAirtimeRefusals(String events, int seed) {
    TestRun run = new TestRun(createScenario(SPEECH + events, seed), MeshNode::new).finish();
    return listPeriods(run, "no_airtime");
  }

  /** A refusal is in force until the watch's next frame or refusal, or its end. */
  private static List<Period> listPeriods(TestRun run, String reason) {
    List<Period> periods = new ArrayList<>();
    Map<List<Integer>, HistoryEvent.VideoRefused> refusalsByWatch = new HashMap<>();
    for (HistoryEvent event : run.getHistory()) {
      HistoryEvent.VideoRefused ended = null;
      if (event instanceof HistoryEvent.VideoRefused refusal) {
        ended = refusalsByWatch.put(List.of(refusal.device(), refusal.source()), refusal);
      } else if (event instanceof HistoryEvent.VideoShow show) {
        ended = refusalsByWatch.remove(List.of(show.device(), show.source()));
      } else if (event instanceof HistoryEvent.Unwatch unwatch) {
        ended = refusalsByWatch.remove(List.of(unwatch.device(), unwatch.source()));
      }
      if (ended != null && ended.reason().equals(reason)) {
        periods.add(new Period(ended, event.timeMs() - ended.timeMs()));
      }
    }
    return periods;
  }
}
