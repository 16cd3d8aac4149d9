package org.guardmesh.core.service.alert.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.service.alert.channel.LagTracker.LinkState;
import org.guardmesh.core.service.alert.channel.LagTracker.Remedy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LagTrackerTest {
  private final LagTracker tracker = new LagTracker();

  @ParameterizedTest
  @CsvSource({
    "GOOD, 0.5, 400, 500, NONE",
    "GOOD, 0.5, 400, 600, VIDEO",
    "GOOD, 0.5, 401, 600, NONE",
    "GOOD, 0.5, 1, 1200, VIDEO",
    "GOOD, 0.5, 1, 1300, VIDEO_AND_VOICE",
    "GOOD, 0.5, 1, 3500, VIDEO_AND_VOICE",
    "GOOD, 0.5, 1, 3600, NONE",
    "GOOD, 0.4, 1, 2000, NONE",
    "GOOD, 0.4, 1, 2100, VIDEO",
    "GOOD, 0.25, 1, 2100, NONE",
    "UNSETTLED, 0.5, 1, 2000, NONE",
    "UNSETTLED, 0.5, 1, 2100, VIDEO",
    "POOR, 0.6, 1, 2100, NONE",
    "POOR, 0.7, 1, 2000, NONE",
    "POOR, 0.7, 1, 2100, VIDEO"
  })
  void selectsTheRemedyForAConstantLag(
      LinkState linkState, double busyShare, int lagCount, int lagMs, Remedy expected) {
    Remedy remedy = null;
    for (int timeMs = 0; timeMs <= lagMs; timeMs += 100) {
      remedy = tracker.addReport(1, lagCount, linkState, busyShare, 7_000_000 + timeMs * 1000L);
    }

    assertThat(remedy).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"59, NONE", "60, VIDEO"})
  void suspendsNothingForALagThatEndsSoonAtItsRate(int remainingCount, Remedy expected) {
    addReport(1, 100, 0);

    assertThat(addReport(1, remainingCount, 1000)).isEqualTo(expected);
  }

  @Test
  void startsANewEpisodeAfterAGapAndForEachDevice() {
    addReport(1, 5, 0);

    assertThat(addReport(2, 5, 900)).isEqualTo(Remedy.NONE);
    assertThat(addReport(1, 5, 1001)).isEqualTo(Remedy.NONE);
    assertThat(addReport(2, 5, 1500)).isEqualTo(Remedy.VIDEO);
  }

  private Remedy addReport(int deviceId, int lagCount, long timeMs) {
    return tracker.addReport(deviceId, lagCount, LinkState.GOOD, 0.5, timeMs * 1000);
  }
}
