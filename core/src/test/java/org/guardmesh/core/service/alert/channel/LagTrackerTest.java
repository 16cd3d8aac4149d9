package org.guardmesh.core.service.alert.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.service.alert.channel.LagTracker.LinkState;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LagTrackerTest {
  private final LagTracker tracker = new LagTracker();

  @ParameterizedTest
  @CsvSource({
    "GOOD, 0.5, 400, 500,",
    "GOOD, 0.5, 400, 600, BASE",
    "GOOD, 0.5, 401, 600,",
    "GOOD, 0.5, 1, 800, BASE",
    "GOOD, 0.5, 1, 900, PINNED_BASE",
    "GOOD, 0.5, 1, 1200, PINNED_BASE",
    "GOOD, 0.5, 1, 1300, VOICE",
    "GOOD, 0.5, 1, 3500, VOICE",
    "GOOD, 0.5, 1, 3600,",
    "GOOD, 0.4, 1, 2000,",
    "GOOD, 0.4, 1, 2100, BASE",
    "GOOD, 0.25, 1, 2100,",
    "UNSETTLED, 0.5, 1, 2000,",
    "UNSETTLED, 0.5, 1, 2100, BASE",
    "POOR, 0.6, 1, 2100,",
    "POOR, 0.7, 1, 2000,",
    "POOR, 0.7, 1, 2100, BASE",
    "JAMMED, 1, 1, 300,",
    "JAMMED, 1, 1, 500, BASE",
    "JAMMED, 1, 1, 700, PINNED_BASE",
    "JAMMED, 1, 1, 800, VOICE",
    "JAMMED, 1, 1, 8000, VOICE",
    "JAMMED, 1, 401, 8000,"
  })
  void selectsTheFirstClassForAConstantLag(
      LinkState linkState,
      double busyShare,
      int lagCount,
      int lagMs,
      @Nullable FlowClass expected) {
    FlowClass firstClass = null;
    for (int timeMs = 0; timeMs <= lagMs; timeMs += 100) {
      firstClass = tracker.addReport(1, lagCount, linkState, busyShare, 7_000_000 + timeMs * 1000L);
    }

    assertThat(firstClass).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"59,", "60, PINNED_BASE"})
  void suspendsNothingForALagThatEndsSoonAtItsRate(
      int remainingCount, @Nullable FlowClass expected) {
    addReport(1, 100, 0);

    assertThat(addReport(1, remainingCount, 1000)).isEqualTo(expected);
  }

  @Test
  void startsANewEpisodeAfterAGapAndForEachDevice() {
    addReport(1, 5, 0);

    assertThat(addReport(2, 5, 900)).isNull();
    assertThat(addReport(1, 5, 1001)).isNull();
    assertThat(addReport(2, 5, 1500)).isEqualTo(FlowClass.BASE);
  }

  @ParameterizedTest
  @CsvSource({"3000, VOICE", "3001,"})
  void episodeOutlastsALongerGapInAJam(int gapMs, @Nullable FlowClass expected) {
    tracker.addReport(1, 1, LinkState.JAMMED, 1, 0);

    assertThat(tracker.addReport(1, 1, LinkState.JAMMED, 1, gapMs * 1000L)).isEqualTo(expected);
  }

  private @Nullable FlowClass addReport(int deviceId, int lagCount, long timeMs) {
    return tracker.addReport(deviceId, lagCount, LinkState.GOOD, 0.5, timeMs * 1000);
  }
}
