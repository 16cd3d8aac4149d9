package org.guardmesh.core.service.presence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NearestGuardsTest {
  @ParameterizedTest
  @CsvSource({"14, 3, 14", "11, 4, 11", "33, 2, 33", "22, , 22", "200, 1, 40", "5, 12, 160"})
  void shouldUseThePostDistanceUnlessTheHopCountContradictsIt(
      double postDistanceM, Integer hopCount, double expectedM) {
    assertThat(NearestGuards.clampDistanceM(postDistanceM, hopCount)).isEqualTo(expectedM);
  }
}
