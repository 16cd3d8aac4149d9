package org.guardmesh.lab.run;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.lab.scenario.ClockErrors;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Seeds;
import org.guardmesh.node.net.EmulatedNetwork;
import org.jspecify.annotations.Nullable;

/**
 * One device of a run: its clocks, its files and its current process. Its state belongs to the
 * shard's client event loop; process and file operations run in order on the shard's worker.
 */
final class RealDevice {

  /** The shard's reaction to a device's changes, on the client event loop. */
  interface Listener {
    void onPowerState(int deviceId, PowerState state);

    void onSessionOpen(Device device, WebSocketSession session);

    /** Reports a process that ended without a crash action. */
    void onUnexpectedExit(int deviceId);
  }

  /** What a shard's devices share. */
  record Environment(
      HostResources host, EventLoop clientLoop, Executor worker, Listener listener) {}

  private final Device device;
  private final Environment environment;
  private final DeviceFiles files;
  private final InetSocketAddress emulatorAddress;
  private final int apiPort;
  private final SplittableRandom random;
  private final double driftPpm;
  private final int wallClockOffsetMs;
  private final String token = UUID.randomUUID().toString();
  private final CompletableFuture<Endpoint> endpoint = new CompletableFuture<>();
  private @Nullable Boot boot;
  private long wallClockStepMs;

  RealDevice(Device device, InetSocketAddress emulatorAddress, Environment environment)
      throws IOException {
    this.device = device;
    this.environment = environment;
    this.emulatorAddress = emulatorAddress;
    apiPort = environment.host().reservePort();
    files = DeviceFiles.of(environment.host().getDirectory(), device.id());
    random =
        Seeds.createRandom(
            environment.host().getScenario().seed(), Seeds.Stream.DEVICE, device.id());
    driftPpm = ClockErrors.drawDriftPpb(random) / 1000.0;
    wallClockOffsetMs = ClockErrors.drawWallClockOffsetMs(random);
  }

  /** Completes when the node first answers its API. */
  CompletableFuture<Endpoint> getEndpoint() {
    return endpoint;
  }

  /** Writes the device's files and starts its first JVM. The result completes on standby. */
  CompletableFuture<Void> prepare() {
    runOnWorker(() -> environment.host().initializeDevice(device.id(), files));
    return startProcess().standby;
  }

  /** Powers the device on. After a crash its JVM starts cold, as on a real handheld. */
  void boot() {
    Boot current = boot != null ? boot : startProcess();
    environment.listener().onPowerState(device.id(), PowerState.RUNNING);
    var unused = current.process.thenAccept(NodeProcess::powerOn);
  }

  void crash(Disk disk) {
    Boot ended = boot;
    boot = null;
    environment.listener().onPowerState(device.id(), PowerState.OFF);
    if (ended != null) {
      if (ended.session != null) {
        ended.session.close();
      }
      var unused = ended.process.thenAccept(NodeProcess::kill);
      runOnWorker(() -> ended.process.join().waitForExit());
    }
    runOnWorker(() -> files.restoreDisk(disk));
  }

  void setPaused(boolean isPaused) {
    Process process = Objects.requireNonNull(boot).process.join().getProcess();
    Threads.wrapTask(
            environment.host().getOutcome(),
            () -> environment.host().getLauncher().setPaused(process, isPaused))
        .run();
    boot.isPaused = isPaused;
    environment
        .listener()
        .onPowerState(device.id(), isPaused ? PowerState.PAUSED : PowerState.RUNNING);
  }

  void stepWallClock(long stepMs) {
    wallClockStepMs += stepMs;
    environment.host().getSignals().setWallClockStepMs(device.id(), wallClockStepMs);
  }

  void takeSnapshot() {
    runOnWorker(files::takeSnapshot);
  }

  /** Returns the API session of a node that is running and not paused, or null. */
  @Nullable WebSocketSession findSession() {
    return boot == null || boot.isPaused ? null : boot.session;
  }

  /** Returns the current process, or null if the device is down or its JVM is not started yet. */
  @Nullable NodeProcess findProcess() {
    return boot == null ? null : boot.process.getNow(null);
  }

  private Boot startProcess() {
    Boot started = new Boot(ClockErrors.drawOriginUs(random));
    boot = started;
    Map<String, Object> settings = createSettings(started.clockOriginUs);
    runOnWorker(
        () ->
            started.process.complete(
                environment
                    .host()
                    .startNode(
                        device.id(), files.writeConfig(settings), files.getLogFile(), started)));
    return started;
  }

  private Map<String, Object> createSettings(long clockOriginUs) {
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("api_port", apiPort);
    settings.put("api_token", token);
    settings.put("emulator", Endpoint.HOST + ":" + emulatorAddress.getPort());
    settings.put(
        "emulator_media",
        device.getMedia().stream().map(Medium::name).collect(Collectors.joining(" ")));
    settings.put("emulator_relays", environment.host().getRelayIds());
    settings.put("emulator_signals", environment.host().getSignalsFile());
    settings.put("clock_origin_us", clockOriginUs);
    settings.put("clock_drift_ppm", driftPpm);
    settings.put("wall_clock_offset_ms", wallClockOffsetMs);
    settings.put(
        "record", environment.host().getScenario().recorders().ids().contains(device.id()));
    settings.putAll(
        environment.host().getOptions().nodeSettings().getOrDefault(device.id(), Map.of()));
    return settings;
  }

  private void runOnWorker(Threads.IoTask task) {
    environment.worker().execute(Threads.wrapTask(environment.host().getOutcome(), task));
  }

  /** One process, from its start to its exit. Its events are ignored once it is not current. */
  private final class Boot implements NodeProcess.Listener {
    final long clockOriginUs;
    final CompletableFuture<NodeProcess> process = new CompletableFuture<>();
    final CompletableFuture<Void> standby = new CompletableFuture<>();
    boolean isPaused;
    @Nullable WebSocketSession session;

    Boot(long clockOriginUs) {
      this.clockOriginUs = clockOriginUs;
    }

    @Override
    public void onStandby() {
      runIfCurrent(() -> standby.complete(null));
    }

    @Override
    public void onReady(int boundPort) {
      Endpoint address = new Endpoint(boundPort, token);
      runIfCurrent(
          () ->
              new WebSocketSession(
                      () ->
                          EmulatedNetwork.toDeviceTimeUs(
                              System.nanoTime(), clockOriginUs, driftPpm),
                      opened -> onSessionOpen(opened, address),
                      environment.host().getOutcome())
                  .connect(environment.clientLoop(), address));
    }

    @Override
    public void onExit() {
      runIfCurrent(
          () -> {
            if (!endpoint.isDone()) {
              throw new IOException(
                  "device " + device.id() + " exited while starting; see " + files.getLogFile());
            }
            environment.listener().onUnexpectedExit(device.id());
          });
    }

    private void onSessionOpen(WebSocketSession opened, Endpoint address) {
      if (boot == this) {
        session = opened;
        environment.listener().onSessionOpen(device, opened);
        endpoint.complete(address);
      }
    }

    private void runIfCurrent(Threads.IoTask task) {
      CompletableFuture<?> outcome = environment.host().getOutcome();
      if (!outcome.isDone()) {
        environment
            .clientLoop()
            .execute(
                Threads.wrapTask(
                    outcome,
                    () -> {
                      if (boot == this) {
                        task.run();
                      }
                    }));
      }
    }
  }
}
