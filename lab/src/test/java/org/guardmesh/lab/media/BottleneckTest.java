package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Video behind a rate limit that the channel's busy time does not show. */
class BottleneckTest {
  /** Two feeds cross the middle of a corridor. */
  private static final String SCENARIO =
      """
      warmup_s: 8
      duration_s: 20
      radio: {one_way_share: 0}
      events:
        - {at_s: 0, action: publish, devices: '1,12', duration_s: 20}
        - {at_s: 0, action: watch, devices: 2-8, source: 1, duration_s: 20}
        - {at_s: 0, action: watch, devices: 5-11, source: 12, duration_s: 20}
      """;

  private static final int VIEWERS_PER_FEED = 7;

  @Test
  void baseLayerSurvivesTheLimitAndEnhancementReturnsAfterIt() {
    TestVenue venue = new TestVenue();
    for (int column = 0; column < 6; column++) {
      venue.addGuard(15 * column, 0).addGuard(15 * column, 6);
    }
    ReceiverBottleneck bottleneck = new ReceiverBottleneck(64);
    TestRun run = new TestRun(venue.parseScenario(SCENARIO), bottleneck).runUntil(2);
    assertThat(run.getCounter("media_congestion_reports_sent")).isZero();

    bottleneck.setRateKbps(1_800);
    run.runUntil(12);
    bottleneck.setRateKbps(Integer.MAX_VALUE);
    run.finish().assertPassed();

    assertThat(getShownShare(run, true, 4_000, 12_000)).isGreaterThan(0.8);
    assertThat(getShownShare(run, true, 13_000, 19_000)).isGreaterThan(0.98);
    assertThat(getShownShare(run, false, 13_000, 19_000)).isGreaterThan(0.3);
  }

  /** Returns the shown share of the base or enhancement frames that were captured in the range. */
  private static double getShownShare(TestRun run, boolean isBase, double startMs, double endMs) {
    Map<String, Long> showCounts =
        run.getEvents(HistoryEvent.VideoShow.class).stream()
            .collect(
                Collectors.groupingBy(
                    show -> show.source() + "/" + show.frame(), Collectors.counting()));
    return run.getEvents(HistoryEvent.VideoCapture.class).stream()
            .filter(capture -> (capture.layer() == 0) == isBase)
            .filter(capture -> capture.timeMs() >= startMs && capture.timeMs() < endMs)
            .mapToLong(
                capture -> showCounts.getOrDefault(capture.device() + "/" + capture.frame(), 0L))
            .average()
            .orElseThrow()
        / VIEWERS_PER_FEED;
  }
}
