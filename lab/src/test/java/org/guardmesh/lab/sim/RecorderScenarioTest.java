package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class RecorderScenarioTest {
  private final TestVenue venue = new TestVenue().addGuardGrid(3, 1, 14).addScreen(42, 0);

  @Test
  void recorderReceivesFootageAfterPartitionAndPowerLoss() {
    TestRun run =
        venue.simulate(
            """
        warmup_s: 5
        duration_s: 90
        profile: field
        recorders: 4
        events:
          - {at_s: 0, action: partition, devices: 1, duration_s: 13}
          - {at_s: 1, action: publish, devices: 1, duration_s: 9}
          - {at_s: 12, action: crash, devices: 1, down_s: 1}
        """);

    run.assertPassed();
    assertThat(run.getCounter("footage_clips_uploaded")).isEqualTo(2);
    assertThat(run.getCounter("footage_bytes_received"))
        .isEqualTo(
            run.getEvents(HistoryEvent.VideoCapture.class).stream()
                .mapToLong(HistoryEvent.VideoCapture::bytes)
                .sum());
  }

  @Test
  void onlyScreenCanRecord() {
    assertThatThrownBy(() -> venue.parseScenario("duration_s: 1\nrecorders: 1"))
        .hasMessageContaining("recorders")
        .hasMessageContaining("guard");
  }
}
