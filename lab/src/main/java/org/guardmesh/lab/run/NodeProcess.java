package org.guardmesh.lab.run;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** One boot of a node: a JVM that warms up, or waits on standby, until {@link #powerOn}. */
final class NodeProcess {
  private static final String STANDBY_LINE = "standby";
  private static final String READY_PREFIX = "ready api_port=";

  /** Receives a process's progress, on the thread that reads its output. */
  interface Listener {
    void onStandby();

    void onReady(int apiPort);

    void onExit();
  }

  private final Process process;
  private long usageStartNs = System.nanoTime();
  private long usageStartCpuNs;
  private volatile Optional<Path> eventLoopThread = Optional.empty();

  NodeProcess(Process process, Listener listener) {
    this.process = process;
    Threads.startThread("node-output", () -> readOutput(listener));
  }

  Process getProcess() {
    return process;
  }

  void powerOn() {
    try {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
    } catch (IOException closedPipe) {
      // The process has exited, which the listener learns from the end of its output.
    }
  }

  /** Asks the node to exit, by ending its input. */
  void requestExit() {
    try {
      process.getOutputStream().close();
    } catch (IOException closedPipe) {
      // The process has exited already.
    }
  }

  void kill() {
    process.toHandle().destroyForcibly();
  }

  void waitForExit() {
    process.onExit().join();
  }

  void restartUsage() {
    usageStartNs = System.nanoTime();
    usageStartCpuNs = getCpuNs();
  }

  ProcessUsage measureUsage(int deviceId) {
    double cpuShare = (getCpuNs() - usageStartCpuNs) / (double) (System.nanoTime() - usageStartNs);
    return new ProcessUsage(deviceId, cpuShare, readMemoryMb());
  }

  /** Returns nothing before the node is ready, or where the system does not report the times. */
  Optional<ThreadTimes> readEventLoopTimes() {
    return eventLoopThread.flatMap(ThreadTimes::readTimes);
  }

  private long getCpuNs() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private double readMemoryMb() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/smaps_rollup"))) {
      return lines
              .filter(line -> line.startsWith("Pss:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum()
          / 1024.0;
    } catch (IOException | UncheckedIOException unavailable) {
      return 0;
    }
  }

  private void readOutput(Listener listener) {
    try (BufferedReader output = process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.equals(STANDBY_LINE)) {
          listener.onStandby();
        } else if (line.startsWith(READY_PREFIX)) {
          eventLoopThread = ThreadTimes.findMainThread(process.pid());
          listener.onReady(Integer.parseInt(line.substring(READY_PREFIX.length())));
        }
      }
    } catch (IOException closedPipe) {
      // The same as the end of the output.
    }
    waitForExit();
    listener.onExit();
  }
}
