package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one medium, which follow the state and address of its interface.
 *
 * <p>Java cannot bind a socket to a device, so one socket binds the interface's address and a
 * second one its subnet's broadcast address. The radio and the LAN therefore need distinct subnets.
 */
final class UdpInterface {
  private final Medium medium;
  private final @Nullable String name;
  private final int port;
  private final EventLoop loop;
  private final Network.Receiver receiver;
  private final Counters<NodeCounter> counters;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(Host.MAX_DATAGRAM_BYTES);
  private @Nullable InterfaceBinding binding;
  private @Nullable UdpSocket unicastSocket;
  private @Nullable UdpSocket broadcastSocket;
  private @Nullable InetSocketAddress broadcastDestination;
  private String loggedState = "";

  /** A null {@code name} binds every interface, and a {@code port} of 0 any free port. */
  UdpInterface(
      Medium medium,
      @Nullable String name,
      int port,
      EventLoop loop,
      Network.Receiver receiver,
      Counters<NodeCounter> counters) {
    this.medium = medium;
    this.name = name;
    this.port = port;
    this.loop = loop;
    this.receiver = receiver;
    this.counters = counters;
  }

  /** Packs an IPv4 address and a port into the protocol's opaque address. */
  static long packAddress(InetSocketAddress address) {
    int host = NetUtil.ipv4AddressToInt((Inet4Address) address.getAddress());
    return Integer.toUnsignedLong(host) << 16 | address.getPort();
  }

  private static InetSocketAddress unpackAddress(long address) throws UnknownHostException {
    return new InetSocketAddress(
        InterfaceBinding.toInetAddress((int) (address >>> 16)), (int) (address & 0xffff));
  }

  /** Returns DSCP CS6, AF41, default or CS1, which Linux maps to the 802.11 access class. */
  private static int getTypeOfService(AccessClass accessClass) {
    return switch (accessClass) {
      case VO -> 48 << 2;
      case VI -> 34 << 2;
      case BE -> 0;
      case BK -> 8 << 2;
    };
  }

  boolean isUp() {
    return binding != null;
  }

  Network.InterfaceState getState() {
    return new Network.InterfaceState(
        medium,
        Objects.requireNonNullElse(name, "any"),
        binding == null ? null : binding.address().getHostAddress());
  }

  /** Opens, closes or rebinds the sockets if the interface has changed since the last call. */
  void refresh() {
    try {
      InterfaceBinding current =
          name == null ? getWildcardBinding() : InterfaceBinding.lookUp(name, medium);
      if (!current.equals(binding)) {
        closeSockets();
        openSockets(current);
        logState("up at " + current.address().getHostAddress(), Log::info);
      }
    } catch (IOException exception) {
      closeSockets();
      logState("unavailable: " + exception.getMessage(), Log::warn);
    }
  }

  private static InterfaceBinding getWildcardBinding() throws UnknownHostException {
    InetAddress wildcard = InterfaceBinding.toInetAddress(0);
    return new InterfaceBinding(wildcard, wildcard, 0);
  }

  private void openSockets(InterfaceBinding current) throws IOException {
    unicastSocket = openSocket(current.address());
    if (medium != Medium.UPLINK) {

      broadcastSocket = openSocket(current.broadcastAddress());
      broadcastDestination = new InetSocketAddress(current.broadcastAddress(), port);
    }
    binding = current;
  }

  private UdpSocket openSocket(InetAddress address) throws IOException {
    // The extra byte reveals an oversized datagram.
    return new UdpSocket(
        loop, new InetSocketAddress(address, port), Host.MAX_DATAGRAM_BYTES + 1, this::onDatagram);
  }

  private void closeSockets() {
    if (unicastSocket != null) {
      unicastSocket.close();
    }
    if (broadcastSocket != null) {
      broadcastSocket.close();
    }
    unicastSocket = null;
    broadcastSocket = null;
    binding = null;
  }

  private void logState(String state, Consumer<String> logger) {
    if (!state.equals(loggedState)) {
      loggedState = state;
      counters.increment(NodeCounter.INTERFACE_CHANGES);
      logger.accept(medium.name().toLowerCase(Locale.ROOT) + " interface " + state);
    }
  }

  private void onDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    if (binding != null
        && sender.getPort() == port
        && sender.getAddress().equals(binding.address())) {
      return; // The kernel loops this node's own broadcasts back.
    }
    if (datagram.remaining() > Host.MAX_DATAGRAM_BYTES) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
      return;
    }
    byte[] bytes = new byte[datagram.remaining()];
    datagram.get(bytes);
    receiver.onDatagram(medium, packAddress(sender), new Datagram(bytes));
  }

  void send(long address, AccessClass accessClass, byte[] bytes) {
    if (unicastSocket == null) {
      counters.increment(NodeCounter.SEND_DROPPED_INTERFACE_DOWN);
      return;
    }
    try {
      InetSocketAddress destination =
          address == Host.BROADCAST
              ? Objects.requireNonNull(broadcastDestination, "broadcast on an uplink")
              : unpackAddress(address);
      unicastSocket.setTypeOfService(getTypeOfService(accessClass));
      if (!unicastSocket.send(sendBuffer.clear().put(bytes).flip(), destination)) {
        counters.increment(NodeCounter.SEND_DROPPED_BUFFER_FULL);
      }
    } catch (IOException exception) {
      counters.increment(NodeCounter.SEND_DROPPED_ERROR);
    }
  }
}
