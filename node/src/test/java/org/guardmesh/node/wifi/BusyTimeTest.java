package org.guardmesh.node.wifi;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.platform.Host;
import org.junit.jupiter.api.Test;

class BusyTimeTest {
  private final BusyTime busyTime = new BusyTime();

  private void addSample(long nowMs, long activeMs, long busyMs) {
    busyTime.addSample(1_000 * nowMs, new Nl80211.Survey(activeMs, busyMs));
  }

  private long getBusyUs(long nowMs) {
    return busyTime.getBusyUs(1_000 * nowMs);
  }

  @Test
  void readerWithAnotherIntervalSeesTheTrueShare() {
    addSample(0, 7_000, 300);
    addSample(50, 7_050, 320);
    long previousBusyUs = getBusyUs(60);

    for (long nowMs = 70; nowMs < 1_000; nowMs += 10) {
      if (nowMs % 50 == 0) {
        addSample(nowMs, 7_000 + nowMs, 300 + nowMs * 2 / 5);
      }
      if (nowMs % 30 == 0) {
        assertThat(getBusyUs(nowMs) - previousBusyUs).isEqualTo(12_000);
        previousBusyUs = getBusyUs(nowMs);
      }
    }
  }

  @Test
  void driverResetDoesNotDecreaseTheCounter() {
    addSample(0, 1_000, 500);
    addSample(50, 1_050, 510);
    addSample(100, 10, 1);
    addSample(150, 60, 21);

    assertThat(getBusyUs(200)).isEqualTo(30_000);
  }

  @Test
  void surveyThatDoesNotAdvanceIsUnavailable() {
    addSample(0, 1_000, 0);
    addSample(50, 1_050, 0);
    assertThat(getBusyUs(50)).isEqualTo(Host.UNAVAILABLE);

    for (long nowMs = 100; nowMs <= 700; nowMs += 50) {
      addSample(nowMs, 1_100, 10);
    }
    assertThat(getBusyUs(700)).isEqualTo(Host.UNAVAILABLE);
  }
}
