package org.guardmesh.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.net.EmulatorSignals;

/** What the shards of one host share, including every node process that is still alive. */
final class HostResources implements AutoCloseable {
  private static final long EXIT_TIMEOUT_S = 20;

  /** A store to a file that is mapped from a disk can block for as long as a writeback takes. */
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  private final Scenario scenario;
  private final Path directory;
  private final RunOptions options;
  private final CompletableFuture<?> outcome;
  private final VenueAuthority authority;
  private final Path signalsFile;
  private final EmulatorSignals signals;
  private final NodeLauncher launcher;
  private final String relayIds;
  private final List<NodeProcess> processes = new ArrayList<>();
  private final List<SocketChannel> portReservations = new ArrayList<>();
  private boolean isClosed;

  /**
   * Prepares {@code directory} for a run.
   *
   * @param outcome completed exceptionally by any part of the run that fails
   */
  HostResources(
      RunPlan plan,
      Path directory,
      RunOptions options,
      IntFunction<List<String>> jvmOptions,
      CompletableFuture<?> outcome)
      throws IOException {
    scenario = plan.scenario();
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.options = options;
    this.outcome = outcome;
    authority = scenario.createAuthority();
    relayIds =
        scenario.devices().stream()
            .filter(device -> device.role() == Role.RELAY)
            .map(device -> String.valueOf(device.id()))
            .collect(Collectors.joining(" "));
    signalsFile =
        Files.createTempFile(
            Files.isWritable(MEMORY_DIRECTORY) ? MEMORY_DIRECTORY : this.directory,
            "guardmesh-signals-",
            ".bin");
    signals = new EmulatorSignals(signalsFile);
    launcher = new NodeLauncher(plan.countLocalDevices(), jvmOptions, signalsFile);
  }

  Scenario getScenario() {
    return scenario;
  }

  RunOptions getOptions() {
    return options;
  }

  Path getDirectory() {
    return directory;
  }

  CompletableFuture<?> getOutcome() {
    return outcome;
  }

  EmulatorSignals getSignals() {
    return signals;
  }

  Path getSignalsFile() {
    return signalsFile;
  }

  NodeLauncher getLauncher() {
    return launcher;
  }

  /** Returns the relays' IDs, separated by spaces. */
  String getRelayIds() {
    return relayIds;
  }

  /**
   * Returns a TCP port for a node's API. A socket that never listens holds it for the whole run, so
   * that the system does not assign it to another process while the node is down.
   */
  synchronized int reservePort() throws IOException {
    SocketChannel reservation = SocketChannel.open();
    portReservations.add(reservation);
    reservation.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(null);
    return reservation.socket().getLocalPort();
  }

  synchronized void initializeDevice(int deviceId, DeviceFiles files) throws IOException {
    files.initialize(authority.issueCredentials(deviceId), options.keepsDisks());
  }

  synchronized NodeProcess startNode(
      int deviceId, Path configFile, Path logFile, NodeProcess.Listener listener)
      throws IOException {
    if (isClosed) {
      throw new IOException("the run has ended");
    }
    NodeProcess process =
        new NodeProcess(launcher.startNode(deviceId, configFile, logFile), listener);
    processes.removeIf(each -> !each.getProcess().isAlive());
    processes.add(process);
    return process;
  }

  /** Returns once every node has exited. Those that ignore the request are killed. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processes.forEach(NodeProcess::requestExit);
    launcher.close();
    CompletableFuture.allOf(
            processes.stream()
                .map(each -> each.getProcess().onExit())
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, EXIT_TIMEOUT_S, TimeUnit.SECONDS)
        .join();
    processes.forEach(NodeProcess::kill);
    processes.forEach(NodeProcess::waitForExit);
    try {
      for (SocketChannel reservation : portReservations) {
        reservation.close();
      }
      Files.deleteIfExists(signalsFile);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
