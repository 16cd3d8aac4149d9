package org.guardmesh.lab.testing;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Reports how often a known issue shows. It asserts nothing about the rate, so a fix passes. */
public final class FailureRate {
  private static final int MAX_LISTED_SEED_COUNT = 10;

  private FailureRate() {}

  /**
   * Prints which of the seeds from 1 satisfy {@code showsBug}. The system property {@code
   * seedCount} replaces {@code defaultSeedCount}.
   */
  public static void printRate(
      String bugId, String symptom, int defaultSeedCount, IntPredicate showsBug) {
    int seedCount = Integer.getInteger("seedCount", defaultSeedCount);
    List<Integer> seeds =
        IntStream.rangeClosed(1, seedCount).parallel().filter(showsBug).boxed().toList();
    System.out.println(
        "failure rate of %s: %d of %d seeds (%s); first seeds %s"
            .formatted(
                bugId,
                seeds.size(),
                seedCount,
                symptom,
                seeds.stream().limit(MAX_LISTED_SEED_COUNT).toList()));
  }
}
