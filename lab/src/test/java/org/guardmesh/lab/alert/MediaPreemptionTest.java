package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MediaPreemptionTest {
  @Test
  void neighborThatCannotHearDoesNotKeepVideoSuspended() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 2, 5)
            .simulate(
                """
                warmup_s: 6
                duration_s: 14
                events:
                  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 100, share: 0.3, duration_s: 14}
                  - {at_s: 0, action: publish, devices: 1, duration_s: 14}
                  - {at_s: 0, action: watch, devices: 2-5, source: 1, duration_s: 14}
                  - {at_s: 1, action: partition, devices: 1-5, one_way: true, duration_s: 13}
                  - {at_s: 4, action: alert, devices: 2, text: Device 6 never gets this}
                """);

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(500);
    assertThat(run.getCounter("alert_media_suspensions")).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.35, 0.55})
  void neighborThatHasJustStoppedHearingDoesNotSuspendVideo(double jamShare) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 3, 3)
            .simulate(
                """
                warmup_s: 8
                duration_s: 10
                events:
                  - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 100, share: %s, duration_s: 10}
                  - {at_s: 0, action: publish, devices: 1, duration_s: 10}
                  - {at_s: 0, action: watch, devices: 2-5, source: 1, duration_s: 10}
                  - {at_s: 3, action: partition, devices: 1-8, one_way: true, duration_s: 7}
                  - {at_s: 3, action: alert, devices: 2, text: Missed by 9, count: 12, interval_s: 0.5}
                """
                    .formatted(jamShare));

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.VideoRefused.class)).isEmpty();
    assertThat(run.getCounter("alert_media_suspensions")).isZero();
  }

  @Test
  void cameraThatLeavesAGroupOnAnIdleChannelKeepsItsVideo() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(4, 4, 2)
            .simulate(
                """
                warmup_s: 8
                duration_s: 10
                radio: {signals: false}
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 10}
                  - {at_s: 0, action: watch, devices: 2, source: 1, duration_s: 10}
                  - {at_s: 3, action: move, devices: 1-2, by_m: [-60, 0], duration_s: 2}
                """);

    Double freezeMs = run.assertPassed().metrics().get("video_freeze_max_ms");

    assertThat(freezeMs).isLessThan(1000);
  }

  @Test
  void devicesThatRestartOneAfterAnotherDoNotSuspendVideo() {
    StringBuilder scenario =
        new StringBuilder(
            """
            warmup_s: 6
            duration_s: 12
            events:
              - {at_s: 0, action: jam, x_m: 0, y_m: 0, radius_m: 100, share: 0.2, duration_s: 12}
              - {at_s: 0, action: publish, devices: 1, duration_s: 12}
              - {at_s: 0, action: watch, devices: 2-10, source: 1, duration_s: 12}
              - {at_s: 2, action: alert, devices: 2-10, text: Missed while down}
            """);
    for (int deviceId = 11; deviceId <= 30; deviceId++) {
      scenario.append(
          "  - {at_s: 1, action: crash, devices: %d, down_s: %s}\n"
              .formatted(deviceId, 4 + (deviceId - 11) / 5.0));
    }

    TestRun run = new TestVenue().addGuardGrid(6, 5, 3).simulate(scenario.toString());

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(500);
    assertThat(run.getCounter("send_media_suspended_drops")).isZero();
  }
}
