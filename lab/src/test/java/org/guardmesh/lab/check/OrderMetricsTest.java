package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class OrderMetricsTest {
  private static final int SCREEN_ID = 5;
  private static final String ORDER_ID = "order";

  private static HistoryEvent createListing(double timeMs, int device, Integer... guards) {
    return new HistoryEvent.ConfirmationShow(timeMs, device, ORDER_ID, List.of(guards));
  }

  @Test
  void countsLateAndMissingConfirmationsButNotDisconnectedTime() {
    TestHistory history = new TestHistory();
    for (int guard = 1; guard <= 4; guard++) {
      history.add(new HistoryEvent.OrderConfirm(1000, guard, ORDER_ID));
    }
    history.add(
        new HistoryEvent.Components(1000, List.of(List.of(3))),
        createListing(1500, SCREEN_ID, 1),
        createListing(1700, 1, 1),
        createListing(5000, SCREEN_ID, 1, 2),
        new HistoryEvent.Components(9000, List.of()),
        createListing(10_000, SCREEN_ID, 3));

    assertThat(history.check().metrics())
        .containsEntry("order_confirm_share", 0.5)
        .containsEntry("order_confirm_p50_ms", 1000.0)
        .containsEntry("order_confirm_max_ms", Double.POSITIVE_INFINITY)
        .containsEntry("order_receipt_p50_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void reportsAListedGuardWhoHasNotConfirmed() {
    assertThat(new TestHistory().add(createListing(1000, SCREEN_ID, 1)).listBrokenPromises())
        .containsExactly(Promise.CORRUPT);
  }

  @Test
  void measuresTheWorstRollCallOverConnectedGuards() {
    TestHistory history =
        new TestHistory()
            .add(
                new HistoryEvent.RollCall(500, SCREEN_ID, List.of(1, 2, 3)),
                new HistoryEvent.Components(1000, List.of(List.of(3, 4))),
                new HistoryEvent.RollCall(2000, SCREEN_ID, List.of(1, 3, 4, SCREEN_ID)));

    assertThat(history.check().metrics()).containsEntry("roll_call_share", 0.5);
  }

  @Test
  void scriptedGuardsConfirmAnOrderOnceAlsoAcrossARestart() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 2, 10)
            .addScreen(0, -5)
            .simulate(
                """
                warmup_s: 8
                duration_s: 12
                events:
                  - {at_s: 1, action: order, devices: 7, text: Evacuate, confirm_spread_s: 2}
                  - {at_s: 1.5, action: crash, devices: 2, down_s: 2}
                  - {at_s: 11, action: roll_call, devices: 7}
                require:
                  order_confirm_max_ms: {max: 8000}
                  order_receipt_max_ms: {max: 8000}
                  roll_call_share: {min: 1}
                """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.OrderConfirm.class))
        .extracting(HistoryEvent::device)
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
  }
}
