package org.guardmesh.node.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhoneChecksTest {
  @ParameterizedTest
  @CsvSource({"61, OK", "59, WARN", "1, WARN", "-1, FAIL"})
  void verdictDependsOnTheRemainingValidity(int remainingDays, Doctor.Verdict expected) {
    Instant expiry = Instant.EPOCH.plus(Duration.ofDays(remainingDays));

    assertThat(PhoneChecks.judgeExpiry(expiry, Instant.EPOCH).verdict()).isEqualTo(expected);
  }
}
