package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Uploads on a channel whose utilization never falls. */
class StarvedUploadTest extends FootageTestBase {
  @Test
  void routineFootageIsUploadedWithinTenMinutes() {
    guards.forEach(guard -> guard.device.reportBusyPercent(100));
    network.runForMs(10_000);
    captureForS(2);
    network.runForMs(15_000);
    assertThat(recorder.archivedPayloads).isEmpty();

    network.runForMs(585_000);

    assertThat(recorder.archivedPayloads).hasSize(40);
  }
}
