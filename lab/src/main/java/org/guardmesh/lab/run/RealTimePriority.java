package org.guardmesh.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives the threads that carry datagrams Linux's lowest real-time priority. The nodes' nice level
 * does not suffice: a woken thread can still wait several milliseconds for a node's time slice.
 */
final class RealTimePriority {
  /** On fewer cores, a model that falls behind would starve the JVM's compiler and collector. */
  static final int MIN_CORE_COUNT = 4;

  /** On a saturated host, the priority starves the nodes instead of delaying the emulator. */
  private static final String ENABLED_PROPERTY = "guardmesh.real_time_priority";

  private RealTimePriority() {}

  /**
   * Returns whether the calling thread got the priority, which needs {@code chrt}, and {@code
   * CAP_SYS_NICE} or {@code RLIMIT_RTPRIO}. Its child threads and processes do not inherit it.
   */
  static boolean requestForCurrentThread() {
    if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT
        || !Boolean.parseBoolean(System.getProperty(ENABLED_PROPERTY, "true"))) {
      return false;
    }
    try {
      String threadId =
          String.valueOf(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName());
      return new ProcessBuilder("chrt", "--fifo", "--reset-on-fork", "--pid", "1", threadId)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException unsupported) {
      return false;
    }
  }
}
