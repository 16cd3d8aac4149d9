package org.guardmesh.lab.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A thread's cumulative times, from Linux's {@code schedstat} and {@code stat} files. */
record ThreadTimes(long runningNs, long runnableNs, long userTicks, long kernelTicks) {
  /** In {@code stat}, counted from the field after the thread's name. */
  private static final int USER_TICKS_INDEX = 11;

  /**
   * Returns the /proc directory of a JVM's main thread. The launcher's own thread has the process's
   * ID, and starts the only other thread that keeps the launcher's name.
   */
  static Optional<Path> findMainThread(long processId) {
    Path tasks = Path.of("/proc/" + processId + "/task");
    Path launcherThread = tasks.resolve(String.valueOf(processId));
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(tasks)) {
      String launcherName = Files.readString(launcherThread.resolve("comm"));
      for (Path thread : threads) {
        if (!thread.equals(launcherThread)
            && Files.readString(thread.resolve("comm")).equals(launcherName)) {
          return Optional.of(thread);
        }
      }
      return Optional.empty();
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  /** Returns nothing if the thread has ended. */
  static Optional<ThreadTimes> readTimes(Path threadDirectory) {
    try {
      String[] scheduler = Files.readString(threadDirectory.resolve("schedstat")).split(" ", -1);
      String status = Files.readString(threadDirectory.resolve("stat"));
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      return Optional.of(
          new ThreadTimes(
              Long.parseLong(scheduler[0]),
              Long.parseLong(scheduler[1]),
              Long.parseLong(fields[USER_TICKS_INDEX]),
              Long.parseLong(fields[USER_TICKS_INDEX + 1])));
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }
}
