package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeLoadTest {
  @Test
  void bothScalesRunFromZeroToOne() {
    assertThat(List.of(TreeLoad.getPressure(0), TreeLoad.getOverload(0, 0))).containsOnly(0.0);
    assertThat(List.of(TreeLoad.getPressure(1), TreeLoad.getOverload(1, 0))).containsOnly(1.0);
  }

  @Test
  void overloadStartsOnlyAtFullPressure() {
    assertThat(IntStream.rangeClosed(0, 100).mapToDouble(percent -> percent / 100.0))
        .allMatch(load -> TreeLoad.getOverload(load, 0) == 0 || TreeLoad.getPressure(load) == 1)
        .anyMatch(load -> TreeLoad.getPressure(load) > 0.4 && TreeLoad.getPressure(load) < 0.6)
        .anyMatch(
            load -> TreeLoad.getOverload(load, 0) > 0.4 && TreeLoad.getOverload(load, 0) < 0.6);
  }

  @Test
  void feedWithAnAllowanceBacksOffLaterAndNeverFully() {
    assertThat(TreeLoad.getOverload(0.48, 0)).isGreaterThan(0.4);
    assertThat(TreeLoad.getOverload(0.48, 0.45)).isZero();
    assertThat(TreeLoad.getOverload(1, 0.45)).isBetween(0.3, 0.9);
  }

  @Test
  void interpolationIsLinear() {
    assertThat(TreeLoad.interpolate(10, 30, 0.25)).isEqualTo(15);
  }
}
