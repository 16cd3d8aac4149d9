package org.guardmesh.cli;

import java.io.IOException;
import java.util.Locale;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;

/** Reports a venue that does not fit in the Java heap as an input error. */
final class HeapLimit {
  /** Less than an idle device without neighbors takes. */
  private static final long MIN_DEVICE_BYTES = 32 << 10;

  /** A simulation that holds no memory once it has thrown. */
  interface Task<R> {
    R run() throws IOException;
  }

  private HeapLimit() {}

  static <R> R runWithinHeap(Scenario scenario, Task<R> simulation) throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    InputException error =
        new InputException(
            String.format(
                Locale.ROOT,
                "%s: %,d devices do not fit in a Java heap of %,d MiB. Simulate fewer devices or a"
                    + " shorter time, or raise the limit, such as with GUARDMESH_JAVA_OPTS=-Xmx%dg.",
                scenario.name(),
                scenario.devices().size(),
                heapBytes >> 20,
                1 + Math.max((2 * heapBytes) >> 30, scenario.devices().size() / 1000)));
    if (scenario.devices().size() * MIN_DEVICE_BYTES > heapBytes) {
      throw error;
    }
    try {
      return simulation.run();
    } catch (OutOfMemoryError | RuntimeException e) {
      if (e instanceof OutOfMemoryError || e.getCause() instanceof OutOfMemoryError) {
        throw error;
      }
      throw e;
    }
  }
}
