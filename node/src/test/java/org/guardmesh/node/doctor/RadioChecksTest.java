package org.guardmesh.node.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.node.wifi.Nl80211.Station;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RadioChecksTest {
  @ParameterizedTest
  @CsvSource({"2, 3, OK", "128, 129, OK", "2, 130, WARN", "127, 2462, WARN", "128, 2462, FAIL"})
  void stationVerdictDependsOnTableAndRoster(
      int stationCount, int deviceCount, Doctor.Verdict expected) {
    assertThat(RadioChecks.judgeStationCount(stationCount, 128, deviceCount).verdict())
        .isEqualTo(expected);
  }

  @Test
  void rateWarningNamesTheSlowNeighbor() {
    Doctor.Finding finding =
        RadioChecks.judgeRates(
            List.of(new Station(1, -60, 24), new Station(2, -60, 0), new Station(3, -60, 6)), 24);

    assertThat(finding.verdict()).isEqualTo(Doctor.Verdict.WARN);
    assertThat(finding.detail()).startsWith("00:00:00:00:00:03 sends at 6 Mbps");
  }
}
