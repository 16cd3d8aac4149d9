package org.guardmesh.lab.run;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.guardmesh.node.NodeMain;

/** Starts and signals this host's node processes. */
final class NodeLauncher implements AutoCloseable {
  private static final long NODE_MEMORY_MB = 80;

  /** Flags that bring a node to about 70 MB and 15 threads. */
  private static final List<String> LEAN_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          // The heap starts with room for a camera, because each growth takes a full collection.
          "-Xms30m",
          "-Xmx96m",
          "-XX:MinHeapFreeRatio=15",
          "-XX:+AlwaysPreTouch",
          // A survivor space holds the recent frames, whose promotion would fill the old
          // generation.
          "-Xmn10m",
          "-XX:SurvivorRatio=3",
          "-XX:TargetSurvivorRatio=90",
          "-XX:MaxTenuringThreshold=3",
          "-Xss256k",
          "-XX:ReservedCodeCacheSize=24m",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError");

  /**
   * Where they outnumber the cores, nodes yield to the emulator, whose lag every figure depends on.
   */
  private static final List<String> NICE_COMMAND = List.of("nice", "-n", "10");

  /**
   * Java cannot send SIGSTOP, so a shell does. When the launcher dies, the shell continues every
   * process that it stopped, which then reads the end of its own input and exits. It also deletes
   * the signals file.
   */
  private static final String SIGNAL_SCRIPT =
      """
      trap '' INT TERM HUP
      stopped=
      while read -r signal pid; do
        kill -s "$signal" "$pid"
        stopped="$stopped $pid"
      done
      for pid in $stopped; do kill -s CONT "$pid"; done
      rm -f "$1"
      """;

  private final IntFunction<List<String>> extraOptions;
  private final List<String> commandPrefix;
  private final Writer signalShell;

  /** Creates a launcher that adds {@code extraOptions}, by device ID, to each JVM's options. */
  NodeLauncher(int nodeCount, IntFunction<List<String>> extraOptions, Path signalsFile)
      throws IOException {
    commandPrefix =
        nodeCount > Runtime.getRuntime().availableProcessors() ? NICE_COMMAND : List.of();
    this.extraOptions = extraOptions;
    signalShell =
        new ProcessBuilder("sh", "-c", SIGNAL_SCRIPT, "sh", signalsFile.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .outputWriter();
  }

  /** Refuses a number of nodes that would exhaust this machine's memory. */
  static void checkMemory(int nodeCount) throws IOException {
    long totalMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    if (nodeCount * NODE_MEMORY_MB > totalMb) {
      throw new IOException(
          nodeCount
              + " nodes need about "
              + nodeCount * NODE_MEMORY_MB
              + " MB, and this machine has "
              + totalMb
              + " MB: use fewer devices, more hosts, or guardmesh sim");
    }
  }

  /** Puts the jars first, because the JVM archives no class that it finds after a directory. */
  static String sortClassPath(String classPath) {
    return Arrays.stream(classPath.split(File.pathSeparator))
        .sorted(Comparator.comparing(entry -> !entry.endsWith(".jar")))
        .collect(Collectors.joining(File.pathSeparator));
  }

  Process startNode(int deviceId, Path configFile, Path logFile) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(LEAN_OPTIONS);
    command.addAll(extraOptions.apply(deviceId));
    String classPath = sortClassPath(System.getProperty("java.class.path"));
    command.addAll(List.of("-cp", classPath, NodeMain.class.getName(), configFile.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("MALLOC_ARENA_MAX", "1");
    return builder.start();
  }

  synchronized void setPaused(Process process, boolean isPaused) throws IOException {
    signalShell.write((isPaused ? "STOP " : "CONT ") + process.pid() + "\n");
    signalShell.flush();
  }

  /** Continues every stopped process. */
  @Override
  public synchronized void close() {
    try {
      signalShell.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
