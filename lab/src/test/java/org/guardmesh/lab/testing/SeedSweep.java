package org.guardmesh.lab.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.function.Executable;

/** Judges a scenario on the seeds from 1, because any change to the core shifts each history. */
public final class SeedSweep {
  private final Scenario scenario;
  private final Protocol.Factory factory;

  /** An open bug by which {@code metric} misses its limit, but stays in {@code [min, max]}. */
  public record KnownMiss(String bugId, String metric, double min, double max) {
    private boolean covers(CheckResult.LimitOutcome outcome) {
      Double value = outcome.value();
      return !outcome.isMet()
          && outcome.metric().equals(metric)
          && value != null
          && min <= value
          && value <= max;
    }
  }

  public SeedSweep(Scenario scenario, Protocol.Factory factory) {
    this.scenario = scenario;
    this.factory = factory;
  }

  public SeedSweep(String scenarioName) {
    this(readScenario(scenarioName), MeshNode::new);
  }

  /** Reads the bundled scenario at {@code scenarios/NAME.yaml}. */
  public static Scenario readScenario(String name) {
    return ScenarioReader.readScenario(Path.of("../scenarios", name + ".yaml"));
  }

  /** Returns whether one of {@code metrics} was measured, and misses its required limit. */
  public static boolean missesLimit(CheckResult result, String... metrics) {
    return result.requirements().stream()
        .filter(outcome -> List.of(metrics).contains(outcome.metric()))
        .anyMatch(outcome -> outcome.value() != null && !outcome.isMet());
  }

  /**
   * Asserts every promise and limit on {@code seedCount} seeds, except that {@code maxMissCount} of
   * them may have {@code knownMisses}. Each of those is reported as an expected failure.
   */
  public void assertLimits(int seedCount, int maxMissCount, KnownMiss... knownMisses) {
    List<CheckResult> results =
        mapSeeds(seedCount, this::simulateSeed).stream().filter(SeedSweep::isConnected).toList();
    assertThat(results.size()).as("connected seeds").isGreaterThan(3 * seedCount / 4);
    for (CheckResult result : results) {
      assertThat(result.violations()).isEmpty();
      result.requirements().forEach(outcome -> assertLimit(outcome, knownMisses));
    }
    assertThat(results.stream().filter(result -> !result.isPassed()).count())
        .as("seeds that miss a limit")
        .isLessThanOrEqualTo(maxMissCount);
  }

  private static void assertLimit(CheckResult.LimitOutcome outcome, KnownMiss... knownMisses) {
    Executable assertion = () -> assertThat(outcome).matches(CheckResult.LimitOutcome::isMet);
    Stream.of(knownMisses)
        .filter(miss -> miss.covers(outcome))
        .findFirst()
        .ifPresentOrElse(
            miss -> KnownIssues.expectFailure(miss.bugId(), assertion), () -> assertAll(assertion));
  }

  /** Prints how many of {@code seedCount} seeds miss a limit of {@code metrics}. */
  public void printMissRate(String bugId, int seedCount, String... metrics) {
    printFailureRate(
        bugId, String.join(" or ", metrics), seedCount, result -> missesLimit(result, metrics));
  }

  /** Prints how many of {@code seedCount} seeds are connected and satisfy {@code showsBug}. */
  public void printFailureRate(
      String bugId, String symptom, int seedCount, Predicate<CheckResult> showsBug) {
    Predicate<CheckResult> isFailure = showsBug.and(SeedSweep::isConnected);
    FailureRate.printRate(
        bugId,
        symptom + " in " + scenario.name(),
        seedCount,
        seed -> isFailure.test(simulateSeed(seed)));
  }

  /**
   * Returns the result of {@code simulation} for each of the seeds from 1, computed in parallel.
   */
  public static <T> List<T> mapSeeds(int seedCount, IntFunction<T> simulation) {
    return IntStream.rangeClosed(1, seedCount).parallel().mapToObj(simulation).toList();
  }

  /** A seed's random links can disconnect the venue, which no node influences. */
  private static boolean isConnected(CheckResult result) {
    return !missesLimit(result, "connected_share");
  }

  private CheckResult simulateSeed(int seed) {
    return new TestRun(scenario.withSeed(seed), factory).finish().checkHistory();
  }
}
