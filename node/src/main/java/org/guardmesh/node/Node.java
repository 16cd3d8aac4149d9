package org.guardmesh.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.api.ApiServer;
import org.guardmesh.node.api.BatteryFile;
import org.guardmesh.node.api.NodeReports;
import org.guardmesh.node.api.RollCallStatus;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.TimerSlack;
import org.guardmesh.node.net.Network;
import org.guardmesh.node.rtp.RtpGateway;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.DataOwner;
import org.guardmesh.node.storage.FileStorage;
import org.guardmesh.node.storage.IoErrors;
import org.guardmesh.node.storage.UpdateArchive;
import org.jspecify.annotations.Nullable;

/** One running device: the protocol with its interfaces, disk and API, on the calling thread. */
public final class Node implements AutoCloseable {
  private static final int ENTROPY_BYTES = 32;

  private final DataDirectory dataDirectory;
  private final EventLoop loop = new EventLoop();
  private final TimerSlack timerSlack = new TimerSlack();
  private final FileStorage storage;
  private final List<FileStorage> storages = new ArrayList<>();
  private final Network network;
  private final MeshNode mesh;
  private final Sessions sessions;
  private final Counters<NodeCounter> counters;
  private final ApiServer api;
  private final NodeEvidence evidence;
  private final AtomicLong iterationCount = new AtomicLong();
  private @Nullable Runnable idleTask;
  private @Nullable String updatesDirectoryError;
  private boolean isStopping;

  /** Locks and reads the data directory, boots the protocol and opens the sockets. */
  public Node(NodeSettings settings, Credentials credentials, Network network) throws IOException {
    this.network = network;
    dataDirectory = DataDirectory.open(settings.dataDirectory());
    String token =
        settings.api().token() != null ? settings.api().token() : dataDirectory.loadToken();
    String owner = DataOwner.formatOwner(credentials);
    DataOwner.bindDirectory(settings, credentials);
    storage = dataDirectory.openStorage(loop);
    storages.add(storage);
    openUpdatesDirectory(settings, owner);
    ProtocolEvents events = new ProtocolEvents();
    byte[] entropy = new byte[ENTROPY_BYTES];
    new SecureRandom().nextBytes(entropy);
    mesh =
        new MeshNode(
            network.createNodeConfig(credentials),
            credentials,
            network,
            storage,
            List.copyOf(storages),
            DataOwner.listUpdateArchives(settings, owner).stream().map(UpdateArchive::new).toList(),
            events,
            entropy);
    mesh.getAlerts().setRetentionS(TimeUnit.HOURS.toSeconds(settings.retentionHours()));
    storages.forEach(FileStorage::checkWrites);
    storages.forEach(FileStorage::finishStartup);
    counters = mesh.getContext().getCounters(NodeCounter.class);
    sessions = new Sessions(mesh, events);
    RollCallStatus rollCallStatus =
        new RollCallStatus(sessions, settings.dataDirectory(), this::findDiskError);
    if (settings.batteryFile() != null) {
      rollCallStatus.setBatteryFile(BatteryFile.startPolling(settings.batteryFile(), loop));
    }
    mesh.getPresence().setStatusSource(rollCallStatus);
    mesh.getCalls().setPageOpenSource(sessions::isPageOpen);
    NodeReports reports = new NodeReports(mesh, network, rollCallStatus, sessions);
    api = new ApiServer(settings.api(), token, mesh, sessions, reports, loop);
    if (settings.api().port() == 0) {
      dataDirectory.writeApiPort(api.getPort());
    }
    evidence = new NodeEvidence(settings, mesh, sessions, loop);
    api.addOperations(evidence.createOperations());
    reports.setRecorderState(evidence::findRecorderState);
    rollCallStatus.setDetailsSource(() -> reports.getHealthDetails(evidence.getFootageStatus()));
    network.start(loop, mesh::onDatagram, counters);
    // A video output's watch can send a datagram at once.
    reports.setRtpGateway(RtpGateway.start(settings.rtp(), sessions, mesh.getContext(), loop));
  }

  /** Opens the second copy of the venue updates, which outlasts the loss of the data directory. */
  private void openUpdatesDirectory(NodeSettings settings, String owner) {
    Path configured = settings.updatesDirectory().resolve(owner);
    Path fallback = settings.getFallbackUpdatesDirectory().resolve(owner);
    try {
      storages.add(FileStorage.open(configured, loop));
    } catch (IOException exception) {
      updatesDirectoryError = "cannot open updates_directory: " + IoErrors.describe(exception);
      Log.warn(updatesDirectoryError);
    }
    try {
      // An earlier start may have stored updates only in the fallback.
      boolean isNeeded =
          Files.exists(fallback)
              ? !Files.exists(configured) || !Files.isSameFile(configured, fallback)
              : !Files.isWritable(configured);
      if (isNeeded) {
        storages.add(FileStorage.open(fallback, loop));
      }
    } catch (IOException exception) {
      Log.warn("cannot open the fallback for updates_directory: " + IoErrors.describe(exception));
    }
  }

  private @Nullable String findDiskError() {
    return storages.stream()
        .map(FileStorage::getError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(updatesDirectoryError);
  }

  public int getApiPort() {
    return api.getPort();
  }

  /** Returns the progress of the event loop. Any thread may call this. */
  long getIterationCount() {
    return iterationCount.get();
  }

  /** Runs {@code task} once on the event loop, after {@code delayMs}. */
  void runAfter(long delayMs, Runnable task) {
    loop.schedule(delayMs, task);
  }

  /** Runs {@code task} once, when the event loop would next wait. */
  void runWhenIdle(Runnable task) {
    idleTask = task;
  }

  /** Runs the node until {@link #stop}. A defect in the protocol ends it with an exception. */
  public void run() {
    while (!isStopping) {
      runIteration();
    }
    // Neighbors learn at once that the feed and the talk have ended.
    sessions.closeAll();
    pollProtocol();
    mesh.getContext().runShutdownTasks();
  }

  /** The JVM would interpret this for minutes if it were the body of the loop in {@link #run}. */
  private void runIteration() {
    long deadlineUs = pollProtocol();
    // A listener may have called the protocol, or have more alerts to read.
    boolean hasMoreWork = sessions.dispatchEvents();
    long timeoutUs = hasMoreWork ? 0 : timerSlack.getTimeoutUs(deadlineUs, network.getTimeUs());
    if (idleTask != null && timeoutUs > 0) {
      Runnable task = idleTask;
      idleTask = null;
      task.run();
      loop.runOnce(0);
    } else {
      loop.runOnce(timeoutUs);
    }
    counters.increment(NodeCounter.LOOP_ITERATIONS);
    iterationCount.lazySet(iterationCount.get() + 1);
  }

  private long pollProtocol() {
    long deadlineUs = mesh.poll();
    network.flush();
    return deadlineUs;
  }

  /** Makes {@link #run} return. Any thread may call this. */
  public void stop() {
    loop.execute(() -> isStopping = true);
  }

  /** Syncs the pending writes, closes the sockets and releases the data directory. */
  @Override
  public void close() throws IOException {
    storages.forEach(FileStorage::close);
    evidence.close();
    loop.close();
    dataDirectory.close();
  }
}
