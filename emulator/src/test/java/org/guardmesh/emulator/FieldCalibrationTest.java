package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares the field profile with ns-3 3.37. The reference's profile "b" has path loss only, and
 * "c" adds shadowing and fading.
 */
class FieldCalibrationTest {
  private static final int SEED_COUNT = 3;
  private static final List<Result> RESULTS = new ArrayList<>();

  /** One row of the reference, with the emulator's mean over as many seeds. */
  private record Result(
      String profile,
      String name,
      String parameters,
      String metric,
      double expected,
      double actual) {
    double getError() {
      return Math.abs(actual - expected);
    }

    boolean isMismatch() {
      return getError() > Math.max(0.05 * expected, metric.endsWith("mbps") ? 0.2 : 0.03);
    }
  }

  @BeforeAll
  static void measureRows() throws IOException {
    Map<String, List<Map<String, Double>>> metricsByCase = new HashMap<>();
    for (String[] row : CalibrationTest.readCsv("/ns3-field-reference.csv").toList()) {
      String[] parameters = row[2].split(";distance_m=0?", -1);
      String metric = parameters.length == 1 ? row[3] : row[3] + "@" + parameters[1];
      List<Map<String, Double>> runs =
          metricsByCase.computeIfAbsent(
              row[0] + row[1] + parameters[0],
              unused ->
                  LongStream.rangeClosed(1, SEED_COUNT)
                      .mapToObj(
                          seed -> FieldCalibrationCase.measure(row[0], row[1], parameters[0], seed))
                      .toList());
      double actual = runs.stream().mapToDouble(run -> run.get(metric)).average().orElseThrow();
      RESULTS.add(new Result(row[0], row[1], row[2], row[3], Double.parseDouble(row[4]), actual));
    }
  }

  @Test
  void matches95PercentOfTheRowsWithoutFading() {
    assertMostRowsMatch(result -> result.profile().equals("b"), 470);
  }

  @Test
  void matches95PercentOfTheDistanceRowsWithFading() {
    assertMostRowsMatch(
        result -> result.profile().equals("c") && result.name().equals("distance"), 280);
  }

  @Test
  void meanErrorOfTheOtherDeliveryRatiosWithFadingIsUnder005() {
    double meanError =
        RESULTS.stream()
            .filter(result -> result.profile().equals("c") && !result.name().equals("distance"))
            .filter(result -> result.metric().endsWith("delivery_ratio"))
            .mapToDouble(Result::getError)
            .average()
            .orElseThrow();
    assertThat(meanError).isLessThan(0.05);
  }

  private static void assertMostRowsMatch(Predicate<Result> selector, int expectedRowCount) {
    List<Result> results = RESULTS.stream().filter(selector).toList();
    assertThat(results).hasSize(expectedRowCount);
    assertThat(results)
        .filteredOn(Result::isMismatch)
        .hasSizeLessThanOrEqualTo(expectedRowCount / 20);
  }
}
