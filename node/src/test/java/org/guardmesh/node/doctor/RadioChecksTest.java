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

  @ParameterizedTest
  @CsvSource({
    "mt7915e, 24, FAIL",
    "mt7921u, 12, FAIL",
    "mt7925e, 24, FAIL",
    "mt7996e, 24, FAIL",
    "mt798x-wmac, 24, FAIL",
    "mt7921u, 6, OK",
    "mt76x2u, 24, OK",
    "ath9k, 24, OK"
  })
  void injectionRateFailsOnADriverThatIgnoresIt(
      String driverName, int broadcastMbps, Doctor.Verdict expected) {
    Doctor.Finding finding = RadioChecks.judgeInjectionRate(driverName, broadcastMbps);

    assertThat(finding.verdict()).isEqualTo(expected);
    assertThat(finding.detail()).contains(driverName);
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
