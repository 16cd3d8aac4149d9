package org.guardmesh.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Finds the busiest interval of a host's cores. Without Linux's statistics, all shares are 0. */
final class HostLoadMeter {
  static final Path STATISTICS_FILE = Path.of("/proc/stat");

  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;
  private static final int STEAL_INDEX = 7;

  private final Path statisticsFile;
  private long[] lastTicks = {};
  private double maxBusyShare;
  private double maxStealShare;

  HostLoadMeter(Path statisticsFile) {
    this.statisticsFile = statisticsFile;
  }

  /** Ends an interval and starts the next. */
  void takeSample() {
    long[] ticks = readTicks();
    double totalTicks = Arrays.stream(ticks).sum() - (double) Arrays.stream(lastTicks).sum();
    if (lastTicks.length > STEAL_INDEX && totalTicks > 0) {
      long idleTicks =
          ticks[IDLE_INDEX]
              - lastTicks[IDLE_INDEX]
              + ticks[IO_WAIT_INDEX]
              - lastTicks[IO_WAIT_INDEX];
      long stealTicks = ticks[STEAL_INDEX] - lastTicks[STEAL_INDEX];
      maxBusyShare = Math.max(maxBusyShare, 1 - idleTicks / totalTicks);
      maxStealShare = Math.max(maxStealShare, stealTicks / totalTicks);
    }
    lastTicks = ticks;
  }

  RunResult.HostLoad createResult(boolean hasRealTimePriority) {
    return new RunResult.HostLoad(maxBusyShare, maxStealShare, hasRealTimePriority);
  }

  private long[] readTicks() {
    try {
      return Files.readAllLines(statisticsFile).stream()
          .limit(1)
          .flatMap(line -> Arrays.stream(line.split(" +", -1)).skip(1).limit(STEAL_INDEX + 1))
          .mapToLong(Long::parseLong)
          .toArray();
    } catch (IOException unavailable) {
      return new long[0];
    }
  }
}
