package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class PhotoMetricsTest {
  private static final int SCREEN_ID = 5;
  private static final String KEY = "5.1";

  @Test
  void countsLateAndMissingPhotosButNotDisconnectedTime() {
    TestHistory history = new TestHistory();
    history.add(
        new HistoryEvent.PhotoSend(1000, SCREEN_ID, KEY),
        new HistoryEvent.Components(1000, List.of(List.of(3))),
        new HistoryEvent.PhotoShow(1500, 1, KEY),
        new HistoryEvent.PhotoShow(6100, 2, KEY),
        new HistoryEvent.Components(9000, List.of()),
        new HistoryEvent.PhotoShow(10_000, 3, KEY));

    assertThat(history.check().metrics())
        .containsEntry("photo_reach_share", 0.5)
        .containsEntry("photo_reach_p50_ms", 1000.0)
        .containsEntry("photo_reach_max_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void photoPassesAFeedAndReachesARestartedGuardBeforeAnyoneConfirms() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(8, 2, 12)
            .addScreen(0, -5)
            .simulate(
                """
                warmup_s: 8
                duration_s: 10
                profile: field
                events:
                  - {at_s: 0.5, action: publish, devices: 8, duration_s: 5}
                  - {at_s: 0.5, action: watch, devices: '1-7,17', source: 8, duration_s: 5}
                  - {at_s: 1.5, action: crash, devices: 12, down_s: 3}
                  - {at_s: 2, action: order, devices: 17, text: Missing child, photo_bytes: 40000,
                     confirm_after_s: 0, confirm_spread_s: 0}
                require:
                  photo_reach_share: {min: 1}
                  video_served_feed_share: {min: 1}
                  order_confirm_max_ms: {max: 8000}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.OrderConfirm.class)).hasSize(16);
    for (HistoryEvent.OrderConfirm press : run.getEvents(HistoryEvent.OrderConfirm.class)) {
      assertThat(run.getEvents(HistoryEvent.PhotoShow.class))
          .anyMatch(show -> show.device() == press.device() && show.timeMs() <= press.timeMs());
    }
  }

  @Test
  void photoReachesAnIslandOverAChokedCell() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 2, 10)
            .addScreen(0, -500)
            .addRelay()
            .simulate(
                """
                warmup_s: 12
                duration_s: 20
                cells:
                  - {name: cell, x_m: 0, y_m: 0, radius_m: 100, up_kbps: 1500, down_kbps: 4500,
                     delay_ms: 250, jitter_ms: 300, buffer_ms: 3000, loss: 0.1}
                events:
                  - {at_s: 1, action: order, devices: 7, text: Missing child, photo_bytes: 40000}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.PhotoShow.class))
        .extracting(HistoryEvent::device)
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7);
  }
}
