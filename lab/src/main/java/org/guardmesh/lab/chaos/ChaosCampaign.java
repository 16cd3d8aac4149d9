package org.guardmesh.lab.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.guardmesh.lab.scenario.Profile;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds in parallel, and reports them in seed order. */
public final class ChaosCampaign {
  private static final int PROGRESS_INTERVAL_SEEDS = 50;

  /** Lets the other threads work ahead while the oldest seed is slow. */
  private static final int QUEUED_SEEDS_PER_THREAD = 64;

  /** Far above the time of the slowest seed, so that only an endless loop in a node reaches it. */
  private static final long SEED_TIMEOUT_S = 900;

  private record PendingRun(long seed, Future<ChaosRun> result) {}

  private final Map<Long, Thread> threadsBySeed = new ConcurrentHashMap<>();
  private final @Nullable SeedKind kind;
  private final @Nullable Profile profile;
  private final int threadCount;
  private final @Nullable Path outputDirectory;
  private final PrintWriter output;
  private final Map<String, Long> totals = new TreeMap<>();
  private int finishedCount;
  private int failedCount;

  /**
   * Creates a campaign.
   *
   * @param kind the kind of every seed, or null for all kinds
   * @param profile the profile of every seed, or null for both
   * @param outputDirectory receives each seed's files, if present
   */
  public ChaosCampaign(
      @Nullable SeedKind kind,
      @Nullable Profile profile,
      int threadCount,
      @Nullable Path outputDirectory,
      PrintWriter output) {
    this.kind = kind;
    this.profile = profile;
    this.threadCount = threadCount;
    this.outputDirectory = outputDirectory;
    this.output = output;
  }

  /** Runs {@code seedCount} consecutive seeds, and returns whether every promise held in all. */
  public boolean runSeeds(long firstSeed, int seedCount) throws IOException, InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    ArrayDeque<PendingRun> pendingRuns = new ArrayDeque<>();
    int submittedCount = 0;
    try {
      while (finishedCount < seedCount) {
        while (submittedCount < seedCount
            && pendingRuns.size() < threadCount * QUEUED_SEEDS_PER_THREAD) {
          long seed = firstSeed + submittedCount++;
          pendingRuns.add(new PendingRun(seed, executor.submit(() -> runSeed(seed))));
        }
        reportRun(awaitRun(pendingRuns.remove()), seedCount);
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      executor.shutdownNow();
    }
    totals.forEach((name, total) -> output.printf(Locale.ROOT, "%,14d  %s%n", total, name));
    output.println(failedCount == 0 ? "PASS" : "FAIL");
    return failedCount == 0;
  }

  private ChaosRun runSeed(long seed) throws IOException {
    threadsBySeed.put(seed, Thread.currentThread());
    try {
      return ChaosRun.execute(
          seed,
          selectKind(seed),
          selectProfile(seed),
          outputDirectory == null ? null : outputDirectory.resolve("seed-" + seed));
    } finally {
      threadsBySeed.remove(seed);
    }
  }

  private SeedKind selectKind(long seed) {
    return kind == null ? SeedKind.select(seed) : kind;
  }

  private Profile selectProfile(long seed) {
    return profile == null ? ChaosScenarios.drawProfile(seed) : profile;
  }

  private ChaosRun awaitRun(PendingRun run) throws ExecutionException, InterruptedException {
    try {
      return run.result().get(SEED_TIMEOUT_S, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      StringBuilder failure = new StringBuilder("no result after " + SEED_TIMEOUT_S + " s");
      Thread thread = threadsBySeed.get(run.seed());
      if (thread != null) {
        Arrays.stream(thread.getStackTrace())
            .forEach(frame -> failure.append("\n\tat ").append(frame));
      }
      return new ChaosRun(run.seed(), List.of(failure.toString()), Map.of());
    }
  }

  private void reportRun(ChaosRun run, int seedCount) {
    run.totals().forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (!run.failures().isEmpty()) {
      failedCount++;
      run.failures().forEach(failure -> output.println("seed " + run.seed() + ": " + failure));
      output.printf(
          Locale.ROOT,
          "  replay: ./guardmesh chaos --seed %d --seeds 1 --kind %s --profile %s --output out/chaos%n",
          run.seed(),
          selectKind(run.seed()).name().toLowerCase(Locale.ROOT),
          selectProfile(run.seed()).name().toLowerCase(Locale.ROOT));
    }
    if (++finishedCount % PROGRESS_INTERVAL_SEEDS == 0 || finishedCount == seedCount) {
      output.println(finishedCount + " of " + seedCount + " seeds run, " + failedCount + " failed");
    }
    output.flush();
  }
}
