package org.guardmesh.node.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.Node;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.net.Network;

/** Devices in this JVM, each a whole {@link Node} on its own thread, on a {@link MemoryNetwork}. */
public final class LocalNodes implements AutoCloseable {
  public static final String TOKEN = "token-for-tests-only";
  public static final int SCREEN_ID = 3;

  private record RunningNode(Node node, Thread thread) {}

  private final Path directory;
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private final Map<Integer, RunningNode> nodes = new TreeMap<>();
  private final MemoryNetwork network = new MemoryNetwork();
  private final List<SocketClient> clients = new ArrayList<>();
  private final List<Socket> portReservations = new ArrayList<>();
  private boolean hasFixedPorts;

  /**
   * Starts two guards (devices 1 and 2) and a screen (3), on one LAN and talkgroup {@code north}.
   */
  public LocalNodes(Path directory) throws Exception {
    this(
        directory,
        IntStream.rangeClosed(1, SCREEN_ID)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "Device " + id,
                        id == SCREEN_ID ? Role.SCREEN : Role.GUARD,
                        new Position(id, 0),
                        List.of("north")))
            .toList(),
        id -> "lan_interface = lo");
    waitForRoutes();
  }

  /**
   * Starts {@code members}. {@code settings} gives each ID's interfaces and other configuration
   * lines.
   */
  public LocalNodes(Path directory, List<Member> members, IntFunction<String> settings)
      throws IOException {
    this.directory = directory;
    authority.enroll(members);
    for (Member member : members) {
      int id = member.id();
      Files.createDirectories(getConfigFile(id).getParent());
      Files.writeString(
          getConfigFile(id),
          settings.apply(id)
              + "\napi_port = 0\napi_origins = https://wall.example\napi_token = "
              + TOKEN);
      Files.write(
          getConfigFile(id).resolveSibling("credentials.bin"),
          authority.issueCredentials(id).encode());
      startNode(id);
    }
  }

  /** Waits until every running node has a route to every other. */
  public void waitForRoutes() throws Exception {
    for (int id : nodes.keySet()) {
      try (SocketClient client = connect(id)) {
        Waits.waitUntil(
            "device " + id + " has routes",
            () -> client.call("get_routes").at("/result/routes").size() == nodes.size() - 1);
      }
    }
  }

  /** Configures each node with its present API port, so that a page finds it after a restart. */
  public void fixPorts() throws IOException {
    hasFixedPorts = true;
    for (int id : nodes.keySet()) {
      String settings = Files.readString(getConfigFile(id));
      Files.writeString(
          getConfigFile(id), settings.replace("api_port = 0", "api_port = " + getPort(id)));
    }
  }

  public MemoryNetwork getNetwork() {
    return network;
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
    Credentials credentials = CredentialsFile.read(settings.credentialsFile());
    Network interfaces = network.attach(credentials.getMember(), settings.interfaces().getMedia());
    Thread thread =
        new Thread(
            () -> {
              try (Node node = new Node(settings, credentials, interfaces)) {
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
    int port = getPort(deviceId);
    network.detach(deviceId);
    RunningNode running = nodes.remove(deviceId);
    running.node().stop();
    running.thread().join();
    if (hasFixedPorts) {
      reservePort(port);
    }
  }

  /** Binds a socket that never listens, so the system assigns {@code port} to no other process. */
  private void reservePort(int port) {
    Socket reservation = new Socket();
    portReservations.add(reservation);
    try {
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws InterruptedException {
    closeClients();
    hasFixedPorts = false;
    for (int deviceId : List.copyOf(nodes.keySet())) {
      stopNode(deviceId);
    }
    for (Socket reservation : portReservations) {
      try {
        reservation.close();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
