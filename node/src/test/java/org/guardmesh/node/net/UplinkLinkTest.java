package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay's sockets on loopback addresses, one of which another socket holds. */
class UplinkLinkTest {
  private static final String BUSY_HOST = "127.92.0.1";
  private static final String FREE_HOST = "127.92.0.2";

  private final EventLoop loop = new EventLoop();
  private final List<byte[]> datagrams = new ArrayList<>();
  private DatagramChannel occupant;
  private int port;

  @BeforeEach
  void occupyAddress() throws IOException {
    occupant = DatagramChannel.open().bind(new InetSocketAddress(BUSY_HOST, 0));
    port = occupant.socket().getLocalPort();
  }

  @AfterEach
  void closeSockets() throws IOException {
    occupant.close();
    loop.close();
  }

  @Test
  void servesTheOtherAddressesAndBindsTheMissingOneLater() throws Exception {
    UplinkLink link = openLink(FREE_HOST, BUSY_HOST);
    assertThat(link.listBindErrors()).singleElement().asString().contains(BUSY_HOST + ":" + port);
    assertReceives(FREE_HOST);

    occupant.close();
    link.openMissingSockets();

    assertThat(link.listBindErrors()).isEmpty();
    assertReceives(BUSY_HOST);
    try (DatagramChannel other = DatagramChannel.open()) {
      other.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      assertThatThrownBy(() -> other.bind(new InetSocketAddress(BUSY_HOST, port)))
          .isInstanceOf(BindException.class);
    }
  }

  @Test
  void servesTheOtherAddressesWithoutTheFirst() throws Exception {
    assertThat(openLink(BUSY_HOST, FREE_HOST).getAddress()).isEqualTo(FREE_HOST);
    assertReceives(FREE_HOST);
  }

  @Test
  void failsWithoutAnyAddress() {
    assertThatThrownBy(() -> openLink(BUSY_HOST)).hasMessageContaining("cannot bind UDP");
  }

  private UplinkLink openLink(String... hosts) throws IOException {
    List<InterfaceBinding> bindings = new ArrayList<>();
    for (String host : hosts) {
      bindings.add(new InterfaceBinding((Inet4Address) InetAddress.getByName(host), 8));
    }
    return new UplinkLink(
        loop,
        bindings,
        port,
        (sender, bytes, signalDbm) -> datagrams.add(bytes),
        () -> 0,
        new Counters<>(NodeCounter.class));
  }

  private void assertReceives(String host) throws Exception {
    datagrams.clear();
    try (DatagramChannel guard = DatagramChannel.open()) {
      guard.send(ByteBuffer.allocate(40), new InetSocketAddress(host, port));
      Waits.waitUntil(
          host + " receives a datagram",
          () -> {
            loop.runOnce(10_000);
            return !datagrams.isEmpty();
          });
    }
  }
}
