package org.guardmesh.lab.run;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.guardmesh.lab.history.HistoryJson;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * This host's part of a scenario that runs as one process for each device, in real time. Closing
 * it, or any end of this JVM, stops every process.
 *
 * <pre>{@code
 * try (Cluster cluster = Cluster.start(scenario, directory)) {
 *   URI page = cluster.getEndpoint(1).getPageUri("/handheld.html");
 *   cluster.scheduleAction(new Action.Crash(cluster.getTimeS(), DeviceIds.of(2), 3.0, Disk.KEEP));
 * }
 * }</pre>
 */
public final class Cluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private final CompletableFuture<RunResult> outcome = new CompletableFuture<>();
  private final Map<Integer, Shard> shardsByDeviceId = new HashMap<>();
  private final List<Shard> shards = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::stop, "cluster-shutdown");
  private final EventLoop monitorLoop = Threads.createEventLoop("monitor");
  private final Queue<OverloadWarning> warnings = new ConcurrentLinkedQueue<>();
  private final HostResources host;
  private final SharedClock clock;
  private @Nullable HistoryMerger history;
  private @Nullable Arbiter arbiter;
  private @Nullable Coordinator coordinator;
  private boolean isStopped;

  private Cluster(
      RunPlan plan, Path directory, RunOptions options, IntFunction<List<String>> jvmOptions)
      throws IOException {
    host = new HostResources(plan, directory, options, jvmOptions, outcome);
    clock = new SharedClock(plan.hosts().isFirstLocal());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts every node on this machine with no history, and returns when all answer their API. */
  public static Cluster start(Scenario scenario, Path directory) throws IOException {
    return start(scenario, directory, Map.of());
  }

  /** Starts every node as above, adding {@code nodeSettings} to the configurations by device ID. */
  public static Cluster start(
      Scenario scenario, Path directory, Map<Integer, Map<String, String>> nodeSettings)
      throws IOException {
    Cluster cluster =
        launch(
            scenario,
            directory,
            new RunOptions(Hosts.LOCAL, false, nodeSettings, false),
            event -> {});
    try {
      cluster.waitForNodes();
    } catch (IOException | RuntimeException failure) {
      cluster.close();
      throw failure;
    }
    return cluster;
  }

  /**
   * Starts this host's part and returns at once. The scenario begins when every host is ready.
   *
   * @param history gets the events of all hosts in time order, on the first host only
   */
  public static Cluster launch(
      Scenario scenario, Path directory, RunOptions options, HistorySink history)
      throws IOException {
    RunPlan plan = RunPlan.create(scenario, options.hosts());

    NodeLauncher.checkMemory(plan.countLocalDevices());
    // All hosts wait for the slowest, and a restart on any of them is faster with the archive.
    List<String> jvmOptions = ClassArchive.prepare(scenario.devices().size(), directory);
    Cluster cluster = launch(plan, directory, options, history, deviceId -> jvmOptions);
    Threads.startThread(
        "client-warm-up",
        Threads.wrapTask(
            cluster.outcome, () -> ClientWarmUp.simulateIncident(scenario, event -> {})));
    return cluster;
  }

  static Cluster launch(
      RunPlan plan,
      Path directory,
      RunOptions options,
      HistorySink history,
      IntFunction<List<String>> jvmOptions)
      throws IOException {
    HistoryJson.prepareEncoding();
    Cluster cluster = new Cluster(plan, directory, options, jvmOptions);
    try {
      cluster.startParts(plan, history);
    } catch (IOException | RuntimeException failure) {
      cluster.close();
      throw failure;
    }
    return cluster;
  }

  /**
   * Returns the API of a device on this host, waiting for its node to answer for the first time.
   */
  public Endpoint getEndpoint(int deviceId) throws IOException {
    Shard shard =
        Objects.requireNonNull(shardsByDeviceId.get(deviceId), "the device is not on this host");
    CompletableFuture<Endpoint> endpoint = shard.getEndpoint(deviceId);
    if (!waitFor(endpoint, START_TIMEOUT) || !endpoint.isDone()) {
      throw new IOException(
          "device "
              + deviceId
              + " did not start; see "
              + DeviceFiles.of(host.getDirectory(), deviceId).getLogFile());
    }
    return endpoint.join();
  }

  /** Returns once every node on this host has answered its API. */
  public void waitForNodes() throws IOException {
    for (int deviceId : shardsByDeviceId.keySet()) {
      getEndpoint(deviceId);
    }
  }

  /** Returns the scenario's time: negative in the warm-up, and infinitely so before. */
  public double getTimeS() {
    return clock.hasEpoch() ? clock.getTimeUs() / 1e6 : Double.NEGATIVE_INFINITY;
  }

  /** Returns the hosts that the start of the scenario waits for. Only the first host knows them. */
  public List<String> listPendingHosts() {
    return Objects.requireNonNull(coordinator, "this is not the first host").listPendingHosts();
  }

  /** Returns how far this host's model has been behind real time, before the end. */
  public RunResult.Lag measureModelLag() throws IOException {
    CompletableFuture<ArbiterResult> result = getArbiter().measure();
    waitFor(result, START_TIMEOUT);
    return RunResult.Lag.of(Stream.of(result.join().modelLag()));
  }

  /** Removes and returns the warnings of all hosts so far. Only the first host gets them. */
  public List<OverloadWarning> takeWarnings() {
    return Stream.generate(warnings::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Adds an action, usually at {@link #getTimeS}, to a scenario that is running on one host. */
  public void scheduleAction(Action action) {
    if (action instanceof Action.NetworkChange change) {
      getArbiter().scheduleAction(change);
    } else {
      shards.forEach(shard -> shard.scheduleAction(action));
    }
  }

  /** Returns whether the scenario has ended on this host within {@code timeout}. */
  public boolean waitForEnd(Duration timeout) throws IOException {
    return waitFor(
        coordinator != null
            ? outcome
            : CompletableFuture.allOf(
                shards.stream().map(Shard::getEnd).toArray(CompletableFuture<?>[]::new)),
        timeout);
  }

  /** Returns the measurements of all hosts, on the first host and after the end. */
  public RunResult getResult() {
    return Objects.requireNonNull(outcome.getNow(null), "the scenario has not ended");
  }

  @Override
  public void close() {
    stop();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook has run or is running.
    }
  }

  private void startParts(RunPlan plan, HistorySink sink) throws IOException {
    if (plan.hosts().isFirstLocal()) {
      history =
          new HistoryMerger(
              plan.shards().size() + 1, plan.scenario().getEndUs() / 1000.0, sink, outcome);
    }
    arbiter = new Arbiter(plan, clock, host.getSignals(), history, outcome);
    if (history != null) {
      coordinator = new Coordinator(plan, clock, arbiter, history, warnings::add, outcome);
    }
    InetSocketAddress address =
        coordinator != null ? coordinator.getAddress() : plan.hosts().resolveCoordinator();
    for (ShardPlan shardPlan : plan.listLocalShards()) {
      Shard shard = new Shard(plan, shardPlan, address, host, clock, arbiter);
      shards.add(shard);
      shardPlan.devices().forEach(device -> shardsByDeviceId.put(device.id(), shard));
    }
    startMonitor(plan);
  }

  private void startMonitor(RunPlan plan) {
    OverloadSampler sampler =
        new OverloadSampler(
            clock, getArbiter(), shards.stream().map(Shard::getDistributor).toList());
    OverloadMonitor monitor =
        new OverloadMonitor(
            plan.hosts().names().get(plan.hosts().localIndex()),
            coordinator != null ? warnings::add : shards.get(0)::sendWarning);
    long endUs = plan.scenario().getEndUs();
    long lastSampleUs = endUs + TimeUnit.MILLISECONDS.toMicros(OverloadSampler.PERIOD_MS);
    var unused =
        monitorLoop.scheduleWithFixedDelay(
            Threads.wrapTask(
                outcome,
                () -> {
                  if (clock.hasEpoch() && clock.getTimeUs() <= lastSampleUs) {
                    monitor.checkSample(sampler.takeSample(endUs));
                  }
                }),
            0,
            OverloadSampler.PERIOD_MS,
            TimeUnit.MILLISECONDS);
  }

  private synchronized void stop() {
    if (isStopped) {
      return;
    }
    isStopped = true;
    outcome.completeExceptionally(new IOException("the run was interrupted"));
    Threads.stopEventLoop(monitorLoop);
    if (coordinator != null) {
      coordinator.close();
    }
    if (arbiter != null) {
      arbiter.close();
    }
    if (history != null) {
      history.close();
    }
    shards.forEach(Shard::close);
    host.close();
  }

  private Arbiter getArbiter() {
    return Objects.requireNonNull(arbiter);
  }

  /**
   * Returns whether {@code event} completes in time, and throws the run's failure if it has one.
   */
  private boolean waitFor(CompletableFuture<?> event, Duration timeout) throws IOException {
    try {
      CompletableFuture.anyOf(event, outcome).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException expired) {
      return false;
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the run was interrupted");
    } catch (ExecutionException failure) {
      Throwable cause =
          failure.getCause() instanceof UncheckedIOException wrapper
              ? wrapper.getCause()
              : failure.getCause();
      if (cause instanceof IOException inputOutput) {
        throw inputOutput;
      }
      throw new IllegalStateException("the harness failed", cause);
    }
  }
}
