package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.cli.Main;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.testing.SocketClient;
import picocli.CommandLine;

/**
 * Enrolled {@code guardmesh node} processes on real interfaces, each in its own network namespace.
 *
 * <pre>
 * guard 1 - guard 2 - guard 3 - screen 4 = LAN = relay 7 - NAT - guard 8
 *     \     /             \     /
 *    intruder             guard 5
 * </pre>
 */
final class NamespaceVenue implements AutoCloseable {
  static final int SCREEN = 4;
  static final int LOST_GUARD = 5;
  static final int INTRUDER = 6;
  static final int RELAY = 7;
  static final int CELL_GUARD = 8;

  private static final int[][] RADIO_LINKS = {
    {1, 2}, {2, 3}, {3, SCREEN}, {3, LOST_GUARD}, {SCREEN, LOST_GUARD}, {1, INTRUDER}, {2, INTRUDER}
  };
  private static final String ROSTER =
      """
      1,Gate,guard,0,0,true,north
      2,Concourse,guard,20,0,true,north
      3,Tunnel,guard,40,0,true,north
      4,Command,screen,60,0,true,north
      5,Lost handheld,guard,50,10,true,north
      7,Relay,relay,60,0,false,
      8,Car park,guard,300,0,false,north
      """;

  private final Path directory;
  private final Namespaces namespaces = new Namespaces();
  private final Map<Integer, Process> nodes = new HashMap<>();
  private final Map<Integer, Integer> apiPorts = new HashMap<>();

  NamespaceVenue(Path directory) throws Exception {
    this.directory = directory;
  }

  Namespaces getNamespaces() {
    return namespaces;
  }

  /** Creates the network and the bundles. The intruder's bundle is from another venue. */
  void setUp() throws Exception {
    for (int id = 1; id <= CELL_GUARD; id++) {
      namespaces.add(String.valueOf(id));
      apiPorts.put(id, namespaces.forwardPort(String.valueOf(id), ApiSettings.DEFAULT_PORT));
    }
    namespaces.addRadio(List.of(RADIO_LINKS));
    setUpInfrastructure();
    enrollVenue("venue", ROSTER);
    enrollVenue("other-venue", "6,Unenrolled,guard,0,0,true,north\n");
  }

  private void enrollVenue(String name, String rosterRows) throws IOException {
    Path roster =
        Files.writeString(
            directory.resolve(name + ".csv"),
            "id,name,role,x_m,y_m,radio,talkgroups\n" + rosterRows);
    String venue = directory.resolve(name).toString();
    assertThat(new CommandLine(Main.class).execute("venue", "init", "--venue", venue)).isZero();
    assertThat(
            new CommandLine(Main.class)
                .execute(
                    "venue",
                    "enroll",
                    roster.toString(),
                    "--venue",
                    venue,
                    "--output",
                    directory.resolve("bundles").toString(),
                    "--relay",
                    "198.51.100.7:8702"))
        .isZero();
  }

  /** Revokes a device, through the screen's node. */
  void revoke(int deviceId) throws Exception {
    String venue = directory.resolve("venue").toString();
    assertThat(
            startCommand(SCREEN, "venue", "revoke", String.valueOf(deviceId), "--venue", venue)
                .waitFor())
        .isZero();
  }

  private void setUpInfrastructure() throws Exception {
    namespaces.add("nat");
    namespaces.connect("4", "eth0", "7", "eth0");
    namespaces.connect("7", "wan0", "nat", "wan0");
    namespaces.connect("8", "cell0", "nat", "cell0");
    namespaces.runScript("4", "ip address add 10.45.0.4/24 dev eth0");
    namespaces.runScript(
        "7", "ip address add 10.45.0.7/24 dev eth0; ip address add 198.51.100.7/24 dev wan0");
    namespaces.runScript(
        "8", "ip address add 100.64.0.8/24 dev cell0; ip route add default via 100.64.0.1");
    namespaces.runScript(
        "nat",
        """
        ip address add 198.51.100.1/24 dev wan0
        ip address add 100.64.0.1/24 dev cell0
        echo 1 >/proc/sys/net/ipv4/ip_forward
        nft 'table ip nat { chain out { type nat hook postrouting priority 100; oif wan0 masquerade random; }; }'
        """);
  }

  Path getFile(int deviceId, String name) {
    return directory.resolve("bundles").resolve(String.valueOf(deviceId)).resolve(name);
  }

  void startNodes(int... deviceIds) throws IOException {
    for (int id : deviceIds) {
      nodes.put(id, startCommand(id, "node"));
    }
    for (int id : deviceIds) {
      assertThat(nodes.get(id).inputReader().readLine())
          .as("%s", Files.readString(getFile(id, "log")))
          .startsWith("ready");
    }
  }

  /** Sends SIGTERM, and returns the exit code. */
  int stopNode(int deviceId) throws InterruptedException {
    Process process = nodes.remove(deviceId);
    process.destroy();
    return process.waitFor();
  }

  /** Starts a {@code guardmesh} command on a device, with the device's configuration. */
  Process startCommand(int deviceId, String... arguments) throws IOException {
    return namespaces.startJava(
        String.valueOf(deviceId),
        getFile(deviceId, "log"),
        Main.class,
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--config", getFile(deviceId, "node.conf").toString()))
            .toArray(String[]::new));
  }

  SocketClient connect(int deviceId) throws Exception {
    return new SocketClient(
        apiPorts.get(deviceId), DataDirectory.findToken(getFile(deviceId, "data")));
  }

  /** Makes one successful call on a device, and returns its result. */
  JsonNode call(int deviceId, String operation, Object... namesAndValues) throws Exception {
    try (SocketClient client = connect(deviceId)) {
      JsonNode reply = client.call(operation, namesAndValues);
      assertThat(reply.has("result")).as("%s", reply).isTrue();
      return reply.get("result");
    }
  }

  @Override
  public void close() throws Exception {
    namespaces.close();
  }
}
