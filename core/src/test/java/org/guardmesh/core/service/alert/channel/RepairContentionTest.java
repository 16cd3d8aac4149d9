package org.guardmesh.core.service.alert.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RepairContentionTest {
  private static final Digest OWN = new Digest(100, 1, List.of());

  @ParameterizedTest
  @CsvSource({"11, true, false", "12, true, true", "12, false, false"})
  void isCongestedOnlyWithManyNeighborsOnAJammedChannel(
      int neighborCount, boolean isJammed, boolean isCongestionExpected) {
    assertThat(bootContention(neighborCount, isJammed).isCongested())
        .isEqualTo(isCongestionExpected);
  }

  @Test
  void letsALoneLaggardRequestAtFullSpeed() {
    RepairContention contention = bootContention(12, true);
    for (int count = 0; count < 50; count++) {
      contention.onRadioDigest(new Digest(200, 2, List.of()), OWN);
    }

    assertThat(contention.isLoneLaggard()).isTrue();
    assertThat(contention.isCrowdStorm()).isFalse();
    assertThat(contention.isHigh()).isFalse();
    assertThat(contention.getFilterIntervalUs()).isEqualTo(250_000);
  }

  @Test
  void backsOffWhenAllDigestsDiffer() {
    RepairContention contention = bootStorm(200);

    assertThat(contention.isLoneLaggard()).isFalse();
    assertThat(contention.isCrowdStorm()).isTrue();
    assertThat(contention.getBackoffUs()).isGreaterThan(1_000_000);
    assertThat(contention.getFilterIntervalUs()).isGreaterThan(250_000);
    assertThat(contention.getTurnIntervalUs(1)).isEqualTo(contention.getTurnIntervalUs(10));
  }

  @Test
  void backsOffWhenTheNeighborsLackTheSameRecords() {
    RepairContention contention = bootContention(12, true);
    for (int count = 0; count < 50; count++) {
      contention.onRadioDigest(OWN, OWN);
    }

    assertThat(contention.isLoneLaggard()).isFalse();
    assertThat(contention.isHigh()).isTrue();
  }

  @Test
  void givesANodeThatIsAheadMoreTurns() {
    assertThat(5 * bootStorm(50).getTurnIntervalUs(12))
        .isPositive()
        .isLessThan(bootStorm(200).getTurnIntervalUs(12));
  }

  @Test
  void spacesTheTurnsOfANodeWithoutNeighbors() {
    assertThat(bootContention(0, true).getTurnIntervalUs(0)).isGreaterThan(500);
  }

  private static RepairContention bootStorm(int neighborRecordCount) {
    RepairContention contention = bootContention(12, true);
    for (int hash = 2; hash < 50; hash++) {
      contention.onRadioDigest(new Digest(neighborRecordCount, hash, List.of()), OWN);
    }
    return contention;
  }

  private static RepairContention bootContention(int neighborCount, boolean isJammed) {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> devices = network.addGuards(1 + neighborCount);
    if (isJammed) {
      devices.get(0).reportJamming();
    }
    TestDevice.LinkStack stack = devices.get(0).bootLinkStack();
    for (TestDevice neighbor : devices.subList(1, devices.size())) {
      network.connect(devices.get(0), neighbor);
      neighbor.bootLinkStack();
    }
    network.runForMs(5000);
    return new RepairContention(stack.context(), stack.link());
  }
}
