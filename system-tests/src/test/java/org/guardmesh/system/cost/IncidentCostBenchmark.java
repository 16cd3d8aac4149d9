package org.guardmesh.system.cost;

import static org.guardmesh.system.cost.IncidentRecorder.CAMERA_ID;
import static org.guardmesh.system.cost.IncidentRecorder.INCIDENT_COUNT;
import static org.guardmesh.system.cost.IncidentRecorder.INCIDENT_PERIOD_S;
import static org.guardmesh.system.cost.IncidentRecorder.INCIDENT_S;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.guardmesh.node.testing.SocketClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the CPU time of {@code guardmesh node} processes at their start, when idle, and in four
 * equal incidents. Each gets one device's datagrams from a simulated {@code sector-field}:
 *
 * <pre>
 * mvn test -pl system-tests -am -Dtest=IncidentCostBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 *
 * One node runs for each combination of {@code -Droles=forwarder,bystander,screen}, {@code
 * -Dcheckouts=A,B} and {@code -DjvmOptions=A;B}, all at the same time. {@code -Dtraces=FILE} stores
 * the simulation's traces, and reuses them if the file exists.
 */
class IncidentCostBenchmark {
  private static final long SECOND_US = 1_000_000;
  private static final long IDLE_US = 15 * SECOND_US;

  /** A process's cumulative scheduler statistics. */
  private record Usage(long uptimeUs, long cpuNs, long loopCpuNs, long loopWakeupCount) {
    String formatSince(Usage start) {
      double durationUs = (double) (uptimeUs - start.uptimeUs);
      return "%.2f%% (loop %.2f%%, %.0f wake-ups/s)"
          .formatted(
              (cpuNs - start.cpuNs) / durationUs / 10,
              (loopCpuNs - start.loopCpuNs) / durationUs / 10,
              (loopWakeupCount - start.loopWakeupCount) / durationUs * SECOND_US);
    }
  }

  @TempDir Path directory;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @Test
  void measureNodes() throws Exception {
    Map<String, DeviceTrace> traces = loadTraces();
    List<Callable<String>> measurements = new ArrayList<>();
    for (String role : System.getProperty("roles", "forwarder,bystander,screen").split(",", -1)) {
      DeviceTrace trace = Objects.requireNonNull(traces.get(role), "unknown role");
      for (String root : System.getProperty("checkouts", "..").split(",", -1)) {
        for (String options : System.getProperty("jvmOptions", "").split(";", -1)) {
          String title = "cost: %s %d of %s [%s]%n".formatted(role, trace.deviceId, root, options);
          measurements.add(() -> title + measureNode(trace, Path.of(root), options));
        }
      }
    }
    for (Future<String> report : executor.invokeAll(measurements)) {
      System.out.print(report.get());
    }
    executor.shutdown();
  }

  @SuppressWarnings("unchecked")
  private Map<String, DeviceTrace> loadTraces() throws Exception {
    Path file = Path.of(System.getProperty("traces", directory.resolve("traces").toString()));
    if (!Files.exists(file)) {
      Map<String, DeviceTrace> traces = IncidentRecorder.recordTraces();
      try (ObjectOutputStream output = new ObjectOutputStream(Files.newOutputStream(file))) {
        output.writeObject(traces);
      }
    }
    try (ObjectInputStream input = new ObjectInputStream(Files.newInputStream(file))) {
      return (Map<String, DeviceTrace>) input.readObject();
    }
  }

  private String measureNode(DeviceTrace trace, Path root, String jvmOptions) throws Exception {
    StringBuilder report = new StringBuilder();
    try (ReplayedNode node =
            new ReplayedNode(
                trace, root, jvmOptions, Files.createTempDirectory(directory, "node"));
        SocketClient client = node.connectClient()) {
      Future<?> replay =
          executor.submit(
              () -> {
                node.replayTrace();
                return null;
              });
      node.sleepUntil(trace.scenarioStartUs - IDLE_US);
      Usage usage = readUsage(node);
      report.append("  start: %.1f s of CPU time%n".formatted(usage.cpuNs / 1e9));
      node.sleepUntil(trace.scenarioStartUs - SECOND_US / 10);
      report.append("  idle: %s%n".formatted(readUsage(node).formatSince(usage)));
      for (int index = 0; index < INCIDENT_COUNT; index++) {
        report.append("  incident %d: ".formatted(index + 1));
        report.append(measureIncident(trace, node, client, index));
      }
      replay.get();
      report.append(
          "  sent %d datagrams (simulated: %d), showed %d frames (simulated: %d), %s%n"
              .formatted(
                  node.sentDatagramCount.get(),
                  trace.sentDatagramCount,
                  client.getVideoFrames().size(),
                  trace.shownFrameCount,
                  String.join(
                      ", ",
                      Files.readAllLines(Path.of("/proc/" + node.process.pid(), "status")).stream()
                          .filter(line -> line.matches("Vm(HWM|RSS):.*"))
                          .map(line -> line.replaceAll("\\s+", " "))
                          .toList())));
    }
    return report.toString();
  }

  private String measureIncident(
      DeviceTrace trace, ReplayedNode node, SocketClient client, int index) throws Exception {
    long startUs = trace.scenarioStartUs + SECOND_US * index * INCIDENT_PERIOD_S;
    long endUs = startUs + INCIDENT_S * SECOND_US;
    node.sleepUntil(startUs - SECOND_US / 50);
    Usage usage = readUsage(node);
    client.removeEvents("alerts");
    Future<Long> alertTimeUs =
        executor.submit(
            () -> {
              client.takeEvent("alerts");
              return node.getUptimeUs();
            });
    String join = "";
    if (!trace.watchTimesUs.isEmpty()) {
      long watchUs = trace.watchTimesUs.get(index);
      int frameCount = client.getVideoFrames().size();
      node.sleepUntil(watchUs);
      client.call("watch", "source", CAMERA_ID);
      while (client.getVideoFrames().size() == frameCount && node.getUptimeUs() < endUs) {
        Thread.sleep(1);
      }
      join = ", join %d ms".formatted((node.getUptimeUs() - watchUs) / 1_000);
    }
    node.sleepUntil(endUs);
    String cost = readUsage(node).formatSince(usage);
    if (!trace.watchTimesUs.isEmpty()) {
      client.call("unwatch", "source", CAMERA_ID);
    }
    long datagramCount =
        trace.arrivals.stream()
            .filter(arrival -> arrival.timeUs() >= startUs && arrival.timeUs() < endUs)
            .count();
    return "%s, %d datagrams/s, alert %d ms%s%n"
        .formatted(cost, datagramCount / INCIDENT_S, (alertTimeUs.get() - startUs) / 1_000, join);
  }

  /** The event loop runs on the JVM's main thread. Only the launcher's thread shares its name. */
  private static Usage readUsage(ReplayedNode node) throws IOException {
    long cpuNs = node.process.info().totalCpuDuration().orElseThrow().toNanos();
    long loopCpuNs = 0;
    long loopWakeupCount = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.process.pid(), "task"))) {
      for (Path thread : threads.toList()) {
        String[] fields = Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
        if (Files.readString(thread.resolve("comm")).strip().equals("java")) {
          loopCpuNs += Long.parseLong(fields[0]);
          loopWakeupCount += Long.parseLong(fields[2]);
        }
      }
    }
    return new Usage(node.getUptimeUs(), cpuNs, loopCpuNs, loopWakeupCount);
  }
}
