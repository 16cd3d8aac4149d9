package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.UdpSocket;
import org.guardmesh.node.wifi.BeaconBatcher;
import org.guardmesh.node.wifi.DriverSampler;
import org.guardmesh.node.wifi.RadioAddresses;
import org.guardmesh.node.wifi.SocketBacklog;
import org.guardmesh.node.wifi.WifiDevice;
import org.jspecify.annotations.Nullable;

/**
 * UDP on one subnet of the radio or the LAN.
 *
 * <p>Java cannot bind a socket to a device, so one socket binds the interface's address and a
 * second one its subnet's broadcast address. The radio and the LAN therefore need distinct subnets.
 *
 * <p>Broadcasts also leave through the second socket. Unicast to an absent neighbor waits 3 s for
 * ARP in the first one's send buffer, and can fill it. Each destination then gets a socket of its
 * own.
 */
final class UdpLink implements Link {
  private static final int MAX_OVERFLOW_SOCKET_COUNT = 128;

  private final EventLoop loop;
  private final Medium medium;
  private final InterfaceBinding binding;
  private final InetAddress broadcastAddress;
  private final InetAddress ownAddress;
  private final int port;
  private final DatagramReceiver receiver;
  private final Counters<NodeCounter> counters;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(Host.MAX_DATAGRAM_BYTES);
  private final UdpSocket unicastSocket;
  private final UdpSocket broadcastSocket;
  private final Map<Long, UdpSocket> overflowSockets = new HashMap<>();
  private @Nullable UdpSocket beaconSocket;
  private @Nullable SocketBacklog broadcastBacklog;
  private @Nullable DriverSampler sampler;
  private @Nullable LanFramer framer;

  UdpLink(
      EventLoop loop,
      Medium medium,
      InterfaceBinding binding,
      int port,
      DatagramReceiver receiver,
      Counters<NodeCounter> counters)
      throws IOException {
    this.loop = loop;
    this.medium = medium;
    this.binding = binding;
    this.port = port;
    this.receiver = receiver;
    this.counters = counters;
    ownAddress = binding.address();
    broadcastAddress = InterfaceBinding.toInetAddress(binding.getBroadcastHost());
    unicastSocket = openSocket(ownAddress);
    try {
      broadcastSocket = openSocket(broadcastAddress);
    } catch (IOException exception) {
      unicastSocket.close();
      throw exception;
    }
  }

  private UdpSocket openSocket(InetAddress address) throws IOException {
    // The extra byte reveals an oversized datagram.
    return new UdpSocket(
        loop,
        new InetSocketAddress(address, port),
        Host.MAX_DATAGRAM_BYTES + 1,
        address.equals(broadcastAddress),
        this::onDatagram);
  }

  /** Moves the reception of routine beacons to a third socket. */
  void startBatching(BeaconBatcher batcher) throws IOException {
    try {
      beaconSocket = openSocket(broadcastAddress);
      batcher.splitBroadcasts(broadcastSocket, beaconSocket);
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  /** Starts to read the queue length, busy time and signal strengths of a Wi-Fi interface. */
  void startSignals(WifiDevice device) {
    broadcastBacklog = SocketBacklog.forChannel(broadcastSocket.getChannel());
    sampler = DriverSampler.start(device);
  }

  /** Passes every packet through {@code framer}. */
  void startFraming(LanFramer framer) {
    this.framer = framer;
  }

  /** Packs an IPv4 address and a port into the protocol's opaque address. */
  static long packAddress(InetSocketAddress address) {
    int host = NetUtil.ipv4AddressToInt((Inet4Address) address.getAddress());
    return Integer.toUnsignedLong(host) << 16 | address.getPort();
  }

  private static int unpackHost(long address) {
    return (int) (address >>> 16);
  }

  static InetSocketAddress unpackAddress(long address) throws UnknownHostException {
    return new InetSocketAddress(
        InterfaceBinding.toInetAddress(unpackHost(address)), (int) (address & 0xffff));
  }

  /** Returns whether {@code address} is in this link's subnet. */
  boolean containsAddress(long address) {
    return binding.containsHost(unpackHost(address));
  }

  /**
   * Returns DSCP CS6, AF41, default or CS1, which Linux maps to a unicast frame's access class.
   * Only the radio is marked, because switches and routers may drop CS6.
   */
  private int getTypeOfService(AccessClass accessClass) {
    if (medium != Medium.RADIO) {
      return 0;
    }
    return switch (accessClass) {
      case VO -> 48 << 2;
      case VI -> 34 << 2;
      case BE -> 0;
      case BK -> 8 << 2;
    };
  }

  @Override
  public String getAddress() {
    return ownAddress.getHostAddress();
  }

  private void onDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    if (sender.getPort() == port && sender.getAddress().equals(ownAddress)) {
      return; // The kernel loops this node's own broadcasts back.
    }
    if (datagram.remaining() > Host.MAX_DATAGRAM_BYTES) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
      return;
    }
    byte[] bytes = new byte[datagram.remaining()];
    datagram.get(bytes);
    // An overflow socket sends from another port.
    long address = (packAddress(sender) & ~0xffffL) | port;
    int signalDbm =
        sampler == null
            ? Host.SIGNAL_UNAVAILABLE
            : sampler.getSignalDbm(RadioAddresses.findMacAddress(unpackHost(address)));
    byte[] complete =
        framer == null
            ? bytes
            : framer.receivePacket(address, bytes, reply -> sendFramerPacket(address, reply));
    if (complete != null) {
      receiver.onDatagram(address, complete, signalDbm);
    }
  }

  private void sendFramerPacket(long address, byte[] packet) {
    try {
      sendPacket(address, AccessClass.BE, packet);
    } catch (IOException exception) {
      counters.increment(NodeCounter.SEND_DROPPED_ERROR);
    }
  }

  @Override
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    if (framer == null) {
      return sendPacket(address, accessClass, bytes);
    }
    boolean isSent = true;
    for (byte[] packet : framer.createPackets(bytes)) {
      isSent &= sendPacket(address, accessClass, packet);
    }
    framer.createProbes(bytes).forEach(probe -> sendFramerPacket(Host.BROADCAST, probe));
    return isSent;
  }

  private boolean sendPacket(long address, AccessClass accessClass, byte[] bytes)
      throws IOException {
    sendBuffer.clear().put(bytes).flip();
    if (address != Host.BROADCAST) {
      unicastSocket.setTypeOfService(getTypeOfService(accessClass));
      return unicastSocket.send(sendBuffer, unpackAddress(address))
          || sendOverflow(address, accessClass);
    }
    broadcastSocket.setTypeOfService(getTypeOfService(accessClass));
    SocketBacklog.Transmission transmission =
        () -> broadcastSocket.send(sendBuffer, new InetSocketAddress(broadcastAddress, port));
    return broadcastBacklog == null
        ? transmission.send()
        : broadcastBacklog.sendFrame(accessClass, bytes.length, transmission);
  }

  private boolean sendOverflow(long address, AccessClass accessClass) throws IOException {
    UdpSocket socket = overflowSockets.get(address);
    if (socket == null) {
      if (overflowSockets.size() == MAX_OVERFLOW_SOCKET_COUNT) {
        closeOverflowSockets();
      }
      socket =
          new UdpSocket(loop, new InetSocketAddress(ownAddress, 0), 1, (datagram, sender) -> {});
      overflowSockets.put(address, socket);
    }
    socket.setTypeOfService(getTypeOfService(accessClass));
    return socket.send(sendBuffer, unpackAddress(address));
  }

  private void closeOverflowSockets() {
    overflowSockets.values().forEach(UdpSocket::close);
    overflowSockets.clear();
  }

  /** Counts only broadcasts: the protocol would otherwise pause while unicast waits for ARP. */
  @Override
  public int getQueueLength(AccessClass accessClass) {
    return broadcastBacklog == null
        ? Host.UNAVAILABLE
        : broadcastBacklog.getFrameCount(accessClass);
  }

  @Override
  public long getBusyUs() {
    return sampler == null ? Host.UNAVAILABLE : sampler.getBusyUs();
  }

  @Override
  public void close() {
    unicastSocket.close();
    broadcastSocket.close();
    closeOverflowSockets();
    if (beaconSocket != null) {
      beaconSocket.close();
    }
    if (sampler != null) {
      sampler.close();
    }
  }
}
