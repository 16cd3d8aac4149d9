package org.guardmesh.node.warmup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.footage.FootageStorage;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.node.api.ApiServer;
import org.guardmesh.node.api.NodeReports;
import org.guardmesh.node.api.RollCallStatus;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.config.MapSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.net.Network;
import org.jspecify.annotations.Nullable;

/** A device of the warm-up venue: the real protocol, sessions and API, on a disk that discards. */
final class VirtualDevice {
  private final ArrayDeque<Storage.Completion> completions = new ArrayDeque<>();
  private final Network network;
  private final MeshNode mesh;
  private final Sessions sessions;
  private long deadlineUs;

  VirtualDevice(Credentials credentials, Network network, EventLoop loop) throws IOException {
    this.network = network;
    ProtocolEvents events = new ProtocolEvents();
    // Fixed entropy makes the warm-up repeatable. Its datagrams never leave the process.
    byte[] entropy = new byte[32];
    Arrays.fill(entropy, (byte) credentials.getDeviceId());
    mesh =
        new MeshNode(
            network.createNodeConfig(credentials),
            credentials,
            network,
            new DiscardingStorage(),
            events,
            entropy);
    Counters<NodeCounter> counters = mesh.getContext().getCounters(NodeCounter.class);
    sessions = new Sessions(mesh, events);
    sessions.addCaptureListener(mesh.openFootage(new DiscardingStorage(), Integer.MAX_VALUE));
    network.start(
        loop,
        (medium, address, datagram, signalDbm) -> {
          mesh.onDatagram(medium, address, datagram, signalDbm);
          requestPoll();
        },
        counters);
  }

  /** Serves the API on a free loopback port, and returns that port. */
  int startApi(EventLoop loop, String token) throws IOException {
    NodeReports reports =
        new NodeReports(
            mesh, network, new RollCallStatus(sessions, Path.of(""), () -> null), sessions);
    return new ApiServer(
            new ApiSettings(0, token, List.of(), MapSettings.NONE, null),
            token,
            mesh,
            sessions,
            reports,
            loop)
        .getPort();
  }

  long getTimeUs() {
    return network.getTimeUs();
  }

  long getCounter(MediaCounter counter) {
    return mesh.getContext().getCounters(MediaCounter.class).get(counter);
  }

  void requestPoll() {
    deadlineUs = 0;
  }

  void pollIfDue() {
    if (getTimeUs() < deadlineUs && completions.isEmpty()) {
      return;
    }
    for (int remaining = completions.size(); remaining > 0; remaining--) {
      completions.removeFirst().onComplete(null);
    }
    deadlineUs = mesh.poll();
    if (sessions.dispatchEvents()) {
      requestPoll();
    }
  }

  private final class DiscardingStorage implements Storage, FootageStorage {
    @Override
    public NavigableMap<String, Long> listFileSizes() {
      return new TreeMap<>();
    }

    @Override
    public void readFileAsync(String name, Consumer<byte @Nullable []> callback) {
      completions.add(failure -> callback.accept(null));
    }

    @Override
    public List<String> listFiles() {
      return List.of();
    }

    @Override
    public byte[] readFile(String name) throws IOException {
      throw new NoSuchFileException(name);
    }

    @Override
    public void append(String name, byte[] bytes, Completion completion) {
      completions.add(completion);
    }

    @Override
    public void delete(String name) {}

    @Override
    public void delete(String name, Completion completion) {
      completions.add(completion);
    }
  }
}
