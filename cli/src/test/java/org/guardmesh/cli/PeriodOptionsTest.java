package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeriodOptionsTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/London");

  @ParameterizedTest
  @CsvSource({"2027-10-31 01:30, occurs twice", "2027-03-28 01:30, does not exist"})
  void refusesALocalTimeInADaylightSavingTransition(String text, String cause) {
    assertThatThrownBy(() -> PeriodOptions.parseTimeMs("--to", text, ZONE))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("--to", text, cause);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-10-31 00:30, 2027-10-30T23:30:00Z",
    "2027-10-31 01:30+00:00, 2027-10-31T01:30:00Z"
  })
  void readsAnUnambiguousTime(String text, Instant expected) {
    assertThat(PeriodOptions.parseTimeMs("--to", text, ZONE)).isEqualTo(expected.toEpochMilli());
  }
}
