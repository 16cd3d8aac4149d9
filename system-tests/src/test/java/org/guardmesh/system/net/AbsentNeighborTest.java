package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.net.SystemNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unicast that waits for ARP stays in its socket's send buffer for 3 s. */
class AbsentNeighborTest {
  private static final int BROADCAST_COUNT = 20;

  /**
   * More than the send buffer holds, and fewer than the kernel's ARP queues, which drop their
   * oldest.
   */
  private static final int MAX_UNICAST_COUNT = 2_000;

  private static final int ABSENT_NEIGHBOR_COUNT = 50;

  @Test
  void fullUnicastBufferBlocksNeitherBroadcastsNorOtherNeighbors(@TempDir Path directory)
      throws Exception {
    Path config = Files.writeString(directory.resolve("node.conf"), "radio_interface = wlan0\n");
    try (Namespaces namespaces = new Namespaces()) {
      namespaces.add("sender");
      namespaces.add("receiver");
      namespaces.connect("sender", "wlan0", "receiver", "wlan0");
      namespaces.runScript(
          "sender",
          "ip address add 10.44.0.1/16 dev wlan0; ip neighbor add 10.44.0.2 lladdr 02:00:00:00:00:02 dev wlan0");
      // The receiver has the neighbors' addresses, and answers no ARP request.
      namespaces.runScript(
          "receiver",
          """
          ip link set wlan0 arp off address 02:00:00:00:00:02
          ip address add 10.44.0.2/16 dev wlan0
          for host in $(seq %d); do ip address add 10.44.1.$host/16 dev wlan0; done
          nft 'table ip test { chain in {
            type filter hook input priority 0; ip daddr 10.44.255.255 udp sport 8701 counter
            ip daddr 10.44.0.2 udp sport != 8701 udp dport 8701 counter
          }; }'
          """
              .formatted(ABSENT_NEIGHBOR_COUNT));

      Process sender =
          namespaces.startJava("sender", directory.resolve("log"), Sender.class, config.toString());

      assertThat(sender.waitFor()).isZero();
      // A source port other than 8701 shows that the unicast buffer was full.
      assertThat(namespaces.runScript("receiver", "nft list ruleset"))
          .contains("sport 8701 counter packets " + BROADCAST_COUNT + " ")
          .contains("dport 8701 counter packets " + BROADCAST_COUNT + " ");
    }
  }

  /** Fills the unicast buffer, and then sends to all and to a neighbor that is present. */
  static final class Sender {
    public static void main(String[] arguments) throws IOException {
      SystemNetwork network =
          new SystemNetwork(NodeSettings.read(Path.of(arguments[0])).interfaces());
      Counters<NodeCounter> counters = new Counters<>(NodeCounter.class);
      network.start(new EventLoop(), (medium, address, datagram, signalDbm) -> {}, counters);
      byte[] payload = new byte[Host.MAX_DATAGRAM_BYTES];
      for (int index = 0; index < MAX_UNICAST_COUNT; index++) {
        long host = 0x0a2c_0101L + index % ABSENT_NEIGHBOR_COUNT;
        network.send(Medium.RADIO, host << 16 | 8701, AccessClass.VI, payload);
      }
      for (int index = 0; index < BROADCAST_COUNT; index++) {
        network.send(Medium.RADIO, Host.BROADCAST, AccessClass.VI, payload);
        network.send(Medium.RADIO, 0x0a2c_0002L << 16 | 8701, AccessClass.VI, payload);
      }
    }
  }
}
