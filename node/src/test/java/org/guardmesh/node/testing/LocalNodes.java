package org.guardmesh.node.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.Node;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.net.Network;

/**
 * Two guards (devices 1 and 2) and a screen (device 3) in this JVM, each a whole {@link Node} on
 * its own thread. They share a loss-free in-memory LAN, and talkgroup {@code north}.
 */
public final class LocalNodes implements AutoCloseable {
  public static final String TOKEN = "token-for-tests-only";
  public static final int SCREEN_ID = 3;

  private record RunningNode(Node node, Thread thread) {}

  private final Path directory;
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private final Map<Integer, RunningNode> nodes = new TreeMap<>();
  private final Map<Long, BiConsumer<Integer, byte[]>> inboxes = new ConcurrentHashMap<>();
  private final List<SocketClient> clients = new ArrayList<>();

  public LocalNodes(Path directory) throws Exception {
    this.directory = directory;
    authority.enroll(
        IntStream.rangeClosed(1, SCREEN_ID)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "Device " + id,
                        id == SCREEN_ID ? Role.SCREEN : Role.GUARD,
                        new Position(id, 0),
                        List.of("north")))
            .toList());
    for (int id = 1; id <= SCREEN_ID; id++) {
      Files.createDirectories(getConfigFile(id).getParent());
      Files.writeString(
          getConfigFile(id),
          "lan_interface = lo\napi_port = 0\napi_origins = https://wall.example\napi_token = "
              + TOKEN);
      Files.write(
          getConfigFile(id).resolveSibling("credentials.bin"),
          authority.issueCredentials(id).encode());
      startNode(id);
    }
    for (int id = 1; id <= SCREEN_ID; id++) {
      try (SocketClient client = connect(id)) {
        Waits.waitUntil(
            "device " + id + " has routes",
            () -> client.call("get_routes").at("/result/routes").size() == 2);
      }
    }
  }

  /** Returns a signed update that enrolls one more guard. */
  public byte[] createVenueUpdate() {
    int index = authority.getRoster().getVersion();
    authority.enroll(List.of(new Member(9, "Device 9", Role.GUARD, new Position(0, 0), List.of())));
    return authority.getRoster().getUpdates().get(index).toByteArray();
  }

  public VenueAuthority getAuthority() {
    return authority;
  }

  public Path getConfigFile(int deviceId) {
    return directory.resolve(deviceId + "/node.conf");
  }

  public int getPort(int deviceId) {
    return nodes.get(deviceId).node().getApiPort();
  }

  public SocketClient connect(int deviceId) throws Exception {
    SocketClient client = new SocketClient(getPort(deviceId), TOKEN);
    clients.add(client);
    return client;
  }

  public void closeClients() {
    clients.forEach(SocketClient::close);
    clients.clear();
  }

  public void startNode(int deviceId) {
    CompletableFuture<Node> started = new CompletableFuture<>();
    NodeSettings settings = NodeSettings.read(getConfigFile(deviceId));
    Thread thread =
        new Thread(
            () -> {
              try (Node node =
                  new Node(
                      settings,
                      authority.issueCredentials(deviceId),
                      new MemoryNetwork(deviceId))) {
                started.complete(node);
                node.run();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              } finally {
                started.completeExceptionally(
                    new AssertionError("device " + deviceId + " did not start"));
              }
            });
    thread.start();
    nodes.put(deviceId, new RunningNode(started.join(), thread));
  }

  /** Restarts a node with the lines of {@code settings} added to its configuration. */
  public void restartNode(int deviceId, String settings) throws Exception {
    stopNode(deviceId);
    Files.writeString(getConfigFile(deviceId), "\n" + settings, StandardOpenOption.APPEND);
    startNode(deviceId);
  }

  public void stopNode(int deviceId) throws InterruptedException {
    inboxes.remove((long) deviceId);
    RunningNode running = nodes.remove(deviceId);
    running.node().stop();
    running.thread().join();
  }

  @Override
  public void close() throws InterruptedException {
    closeClients();
    for (int deviceId : List.copyOf(nodes.keySet())) {
      stopNode(deviceId);
    }
  }

  private final class MemoryNetwork implements Network {
    private final int deviceId;
    private final long originNs = System.nanoTime();

    MemoryNetwork(int deviceId) {
      this.deviceId = deviceId;
    }

    @Override
    public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
      inboxes.put(
          (long) deviceId,
          (senderId, bytes) ->
              loop.execute(
                  () ->
                      receiver.onDatagram(
                          Medium.LAN, senderId, new Datagram(bytes), SIGNAL_UNAVAILABLE)));
    }

    @Override
    public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
      inboxes.forEach(
          (receiverId, inbox) -> {
            if (receiverId == address || (address == BROADCAST && receiverId != deviceId)) {
              inbox.accept(deviceId, bytes);
            }
          });
    }

    @Override
    public Set<Medium> getMedia() {
      return Set.of(Medium.LAN);
    }

    @Override
    public List<Long> getRelayAddresses() {
      return List.of();
    }

    @Override
    public List<InterfaceState> getInterfaceStates() {
      return List.of(new InterfaceState(Medium.LAN, "memory", String.valueOf(deviceId)));
    }

    @Override
    public long getTimeUs() {
      return deviceId * 3_600_000_000L + (System.nanoTime() - originNs) / 1_000;
    }

    @Override
    public long getWallTimeMs() {
      return System.currentTimeMillis();
    }

    @Override
    public boolean isUplinkAttached() {
      return false;
    }
  }
}
