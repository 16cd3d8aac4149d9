package org.guardmesh.lab.sim;

import java.io.PrintWriter;
import java.util.Locale;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.scenario.Scenario;

/** Prints how far a simulation has come. */
public final class RunProgress {
  private static final long CHECK_PERIOD_US = 100_000;
  private static final long INTERVAL_NS = 5_000_000_000L;

  private final Scenario scenario;
  private final String label;
  private final PrintWriter out;
  private final long startNs = System.nanoTime();
  private long lastPrintNs = startNs;

  public RunProgress(Scenario scenario, String label, PrintWriter out) {
    this.scenario = scenario;
    this.label = label;
    this.out = out;
  }

  /** Prints a line every few seconds of wall-clock time while {@code clock} advances. */
  public void start(HarnessClock clock) {
    clock.schedulePeriodically(
        scenario.getStartUs(),
        CHECK_PERIOD_US,
        () -> {
          if (System.nanoTime() - lastPrintNs >= INTERVAL_NS) {
            printLine(clock);
          }
        });
  }

  void printLine(HarnessClock clock) {
    lastPrintNs = System.nanoTime();
    out.printf(
        Locale.ROOT,
        "%s: %d devices, simulated time %.1f of %.1f s%s, wall time %.1f s%n",
        label,
        scenario.devices().size(),
        clock.getTimeUs() / 1e6,
        scenario.durationS(),
        clock.getTimeUs() < 0 ? " (warm-up)" : "",
        (lastPrintNs - startNs) / 1e9);
    out.flush();
  }
}
