package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the radio with ns-3 3.37 on every case that uses the model's 64-frame queue. */
class CalibrationTest {
  private static final int SEED_COUNT = 3;
  private static final Map<String, List<Map<String, Double>>> RESULTS = new HashMap<>();

  /** One row of the calibration file: ns-3's mean over three seeds. */
  private record Row(String name, String parameters, String metric, double expected) {
    /**
     * This chain is offered 95% of its capacity, where the median latency of a 20 s run varies
     * threefold between seeds, so no mean of three seeds is accurate to 5%.
     */
    boolean isNearSaturation() {
      return name.equals("e_unicast_chain_delayed")
          && parameters.contains("hops=4;offered_mbps=4;")
          && metric.equals("median_latency_ms");
    }
  }

  static Stream<Row> readStableRows() throws IOException {
    return readRows().filter(row -> !row.isNearSaturation());
  }

  @ParameterizedTest
  @MethodSource("readStableRows")
  void meanIsWithinFivePercentOfNs3(Row row) {
    double actual =
        RESULTS
            .computeIfAbsent(row.name() + row.parameters(), key -> measureSeeds(row, SEED_COUNT))
            .stream()
            .mapToDouble(metrics -> metrics.get(row.metric()))
            .average()
            .orElseThrow();
    double minTolerance =
        row.metric().endsWith("fraction") ? 0.02 : row.metric().endsWith("mbps") ? 0.2 : 0;
    assertThat(actual)
        .isCloseTo(row.expected(), within(Math.max(0.05 * row.expected(), minTolerance)));
  }

  @Test
  void ns3IsWithinTheInterquartileRangeNearSaturation() throws IOException {
    Row row = readRows().filter(Row::isNearSaturation).findFirst().orElseThrow();
    double[] latencies =
        measureSeeds(row, 60).stream()
            .mapToDouble(metrics -> metrics.get(row.metric()))
            .sorted()
            .toArray();
    assertThat(row.expected()).isBetween(latencies[15], latencies[44]);
  }

  /** Returns the cells of each row of a resource, without its header. */
  static Stream<String[]> readCsv(String resourceName) throws IOException {
    try (var input = CalibrationTest.class.getResourceAsStream(resourceName)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .skip(1)
          .map(line -> line.split(",", -1));
    }
  }

  private static Stream<Row> readRows() throws IOException {
    return readCsv("/ns3-calibration.csv")
        .map(fields -> new Row(fields[0], fields[1], fields[2], Double.parseDouble(fields[3])))
        .filter(row -> !row.name().endsWith("ns3_queue"));
  }

  private static List<Map<String, Double>> measureSeeds(Row row, int seedCount) {
    return LongStream.rangeClosed(1, seedCount)
        .mapToObj(seed -> new CalibrationCase(row.name(), row.parameters(), seed).measure())
        .toList();
  }
}
