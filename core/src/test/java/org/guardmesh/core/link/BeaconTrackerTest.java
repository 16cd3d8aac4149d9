package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BeaconTrackerTest {

  private static final int INTERVAL_US = 1_000_000;

  private final BeaconTracker tracker = new BeaconTracker(INTERVAL_US, 0);

  @ParameterizedTest
  @CsvSource({
    "1249, 16",
    "1250, 24",
    "2399, 24",
    "2400, 64",
    "3600, 256",
    "6000, 4096",
    "6001, 65535"
  })
  void shouldRaiseTheCostWithSilence(long silenceMs, int expectedCost) {
    assertThat(tracker.toCurrentCost(16, 1000 * silenceMs)).isEqualTo(expectedCost);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 3600", "2, 0, 5600", "0, 0.5, 6600"})
  void shouldTolerateLongerSilenceOnALossyLinkOrUnderLoad(
      float lossIntervalCount, float utilization, long timeoutMs) {
    assertThat(tracker.isLost(lossIntervalCount, utilization, 1000 * (timeoutMs - 1))).isFalse();
    assertThat(tracker.isLost(lossIntervalCount, utilization, 1000 * (timeoutMs + 1))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 16000", "0.5, 64000", "0, 80000"})
  void shouldExpireARarelyHeardDeviceLater(float delivery, long timeoutMs) {
    assertThat(tracker.isExpired(delivery, 1000 * (timeoutMs - 1))).isFalse();
    assertThat(tracker.isExpired(delivery, 1000 * (timeoutMs + 1))).isTrue();
  }

  @Test
  void shouldCountLostBeaconsAcrossTheSequenceWrap() {
    assertThat(tracker.isSuccessor(createBeacon(254, INTERVAL_US))).isFalse();
    tracker.onBeacon(createBeacon(254, INTERVAL_US));

    assertThat(tracker.takeLostCount(createBeacon(1, INTERVAL_US))).isEqualTo(2);
    assertThat(tracker.isSuccessor(createBeacon(255, INTERVAL_US))).isTrue();
    assertThat(tracker.isSuccessor(createBeacon(253, INTERVAL_US))).isFalse();
  }

  @Test
  void shouldCountABeaconLostInALongSilenceOnce() {
    tracker.onBeacon(createBeacon(10, INTERVAL_US));
    assertThat(tracker.takeLostCountInSilence(3_000_000)).isZero();
    assertThat(tracker.takeLostCountInSilence(3_700_000)).isEqualTo(3);
    assertThat(tracker.takeLostCount(createBeacon(15, INTERVAL_US))).isOne();
  }

  @Test
  void shouldUseTheAnnouncedIntervalDownToTheMinimum() {
    tracker.onBeacon(createBeacon(1, 400_000));
    assertThat(tracker.getIntervalUs()).isEqualTo(400_000);
    tracker.onBeacon(createBeacon(2, 0));
    assertThat(tracker.getIntervalUs()).isEqualTo(250_000);
  }

  private static Beacon createBeacon(int sequence, int intervalUs) {
    return Beacon.create(sequence, intervalUs, 0, 0, false, 0);
  }
}
